package engine

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/operator"
	"vouch/internal/sched/meter"
)

// The stock engine sorts classic buckets into their histograms anew at every step. Here that is done once.

// histogramQuantile evaluates a prepared call of that function. It returns nil if that is for the stock engine, and may then have put the operand's value in its place.
func (ev *evaluation) histogramQuantile(call *parser.Call, g Grid) (promql.Matrix, error) {
	rank, isConstant := numberOf(call.Args[0])
	isUsual := isConstant && 0 <= rank && rank <= 1
	if !isUsual || ev.infoDepth > 0 || g.Len() < 2 || g.Len() > maxScanSteps {
		return nil, nil
	}
	operand, err := ev.operand(call.Args[1], g)
	if err != nil {
		return nil, err
	}
	histograms, ok := classicHistograms(operand)
	results := promql.Matrix{}
	for i := 0; ok && i < len(histograms); i++ {
		var result promql.Series
		result, ok = histograms[i].quantiles(rank, g)
		if err := cmp.Or(ev.ctx.Err(), ev.meter.Charge(ev.ctx, meter.Cost{Work: int64(len(histograms[i]) * g.Len())}), ev.keep(sizeOf(result))); err != nil {
			return nil, err
		}
		results = append(results, result)
	}
	if ok && !results.ContainsSameLabelset() {
		return results, nil
	}
	call.Args[1] = standIn(filled(operand, g), call.Args[1].PositionRange())
	return nil, nil
}

// A classicHistogram is its buckets, in order.
type classicHistogram []bucketSeries

type bucketSeries struct {
	bound float64
	promql.Series
}

// classicHistograms reports false if some series is no bucket, or two are the same one.
func classicHistograms(m promql.Matrix) (all []classicHistogram, ok bool) {
	var sorter operator.Histograms
	for _, s := range m {
		place, bound, ok := sorter.Place(s.Metric)
		if !ok || len(s.Histograms) > 0 {
			return nil, false
		} else if place == len(all) {
			all = append(all, nil)
		}
		all[place] = append(all[place], bucketSeries{bound, s})
	}
	for _, h := range all {
		slices.SortFunc(h, func(a, b bucketSeries) int { return cmp.Compare(a.bound, b.bound) })
		for i := 1; i < len(h); i++ {
			if h[i].bound == h[i-1].bound {
				return nil, false
			}
		}
	}
	return all, true
}

// quantiles uses the histogram up. It reports false if the stock engine would remark on some step.
func (h classicHistogram) quantiles(rank float64, g Grid) (result promql.Series, ok bool) {
	result.Metric = DropName(operator.HistogramOf(h[0].Metric))
	result.Floats = make([]promql.FPoint, 0, len(h[0].Floats))
	buckets := make(promql.Buckets, 0, len(h))
	for step := range g.Len() {
		buckets = buckets[:0]
		for i := range h {
			if b := &h[i]; len(b.Floats) > 0 && b.Floats[0].T == g.At(step) {
				buckets = append(buckets, promql.Bucket{UpperBound: b.bound, Count: b.Floats[0].F})
				b.Floats = b.Floats[1:]
			}
		}
		if len(buckets) == 0 {
			continue
		}
		value, forcedToRise, _, _, _, _ := promql.BucketQuantile(rank, buckets)
		if forcedToRise {
			return result, false
		}
		result.Floats = append(result.Floats, promql.FPoint{T: g.At(step), F: value})
	}
	return result, true
}
