package finish

import (
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/operator"
)

func (p *Program) call(e *parser.Call) node {
	switch e.Func.Name {
	case "vector":
		if number, ok := Constant(e.Args[0]); ok {
			return func(*run) promql.Vector { return promql.Vector{{F: number}} }
		}
	case "absent":
		if operand := p.compile(e.Args[0]); operand != nil {
			return absent(operand)
		}
	case "histogram_quantile":
		rank, ok := Constant(e.Args[0])
		if operand := p.compile(e.Args[1]); operand != nil && ok && 0 <= rank && rank <= 1 {
			return histogramQuantile(rank, operand)
		}
	}
	return nil
}

// absent leaves it to the engine to label a result.
func absent(operand node) node {
	return func(r *run) promql.Vector {
		if len(operand(r)) == 0 {
			return r.decline()
		}
		return nil
	}
}

func histogramQuantile(rank float64, operand node) node {
	return func(r *run) promql.Vector {
		results, buckets := r.histogramsOf(operand(r))
		for i := range results {
			value, forcedToRise, _, _, _, _ := promql.BucketQuantile(rank, buckets[i])
			if forcedToRise {
				return r.decline()
			}
			results[i].F = value
		}
		return r.dropNames(results)
	}
}

// histogramsOf sorts the samples of classic buckets into their histograms.
func (r *run) histogramsOf(samples promql.Vector) (series promql.Vector, buckets []promql.Buckets) {
	const usualBuckets = 16
	var histograms operator.Histograms
	for _, s := range samples {
		place, bound, ok := histograms.Place(s.Metric)
		if !ok {
			return r.decline(), nil
		}
		if place == len(series) {
			series = append(series, promql.Sample{Metric: operator.HistogramOf(s.Metric)})
			buckets = append(buckets, make(promql.Buckets, 0, usualBuckets))
		}
		buckets[place] = append(buckets[place], promql.Bucket{UpperBound: bound, Count: s.F})
	}
	return series, buckets
}
