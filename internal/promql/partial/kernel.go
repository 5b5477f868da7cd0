package partial

import (
	"strconv"
	"unique"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/column"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/window"
)

// A kernel evaluates an expression over floats whose label matching is already done. It has a
// fixed list of outputs, each of which may have a value at a step.
type kernel interface {
	width() int
	labels(output int, series []labels.Labels) labels.Labels
	eval(f *Frame, t int64) []cell
}

type cell struct {
	v  float64
	ok bool
}

// take returns n empty cells that last until the next step.
func (f *Frame) take(n int) []cell {
	f.cells = append(f.cells, make([]cell, n)...)
	return f.cells[len(f.cells)-n:]
}

// instantKernel is an instant selector.
type instantKernel struct {
	series []int32
	offset int64
}

func (k *instantKernel) width() int { return len(k.series) }

func (k *instantKernel) labels(i int, series []labels.Labels) labels.Labels {
	return series[k.series[i]]
}

func (k *instantKernel) eval(f *Frame, t int64) []cell {
	if f.far.in {
		last := rangeKernel{series: k.series, span: engine.Lookback.Milliseconds(), offset: k.offset, signature: unique.Make(strconv.FormatInt(k.offset, 10))}
		return f.fromRawStore(&last, window.Functions[""], t)
	}
	out, t := f.take(len(k.series)), t-k.offset
	for i, s := range k.series {
		if f.columns != nil {
			out[i].v, out[i].ok = f.columns.Latest(s, t-engine.Lookback.Milliseconds(), t)
			continue
		}
		points := f.series[s].Floats
		if n := column.Count(points, t); n > 0 {
			p := points[n-1]
			out[i] = cell{p.F, p.T > t-engine.Lookback.Milliseconds() && !value.IsStaleNaN(p.F)}
		}
	}
	return out
}

// pointKernel hands each value to one of Prometheus's functions of a number, such as abs.
type pointKernel struct {
	in      kernel
	call    *parser.Call
	scalars []promql.Vector // the arguments after the first
}

func (k *pointKernel) width() int { return k.in.width() }

func (k *pointKernel) labels(i int, series []labels.Labels) labels.Labels {
	return engine.DropName(k.in.labels(i, series))
}

func (k *pointKernel) eval(f *Frame, t int64) []cell {
	cells, c := k.in.eval(f, t), &f.call
	c.args = append(append(c.args[:0], c.in[:]), k.scalars...)
	function, args := promql.FunctionCalls[k.call.Func.Name], c.args
	for i := range cells {
		args[0][0].F, c.helper.Out = cells[i].v, c.out[:0]
		if cells[i].ok {
			result, _ := function(args, nil, k.call.Args, &c.helper)
			if cells[i].ok = len(result) > 0; cells[i].ok {
				cells[i].v = result[0].F
			}
		}
	}
	return cells
}

// bucketKernel is histogram_quantile over classic histograms.
type bucketKernel struct {
	in      kernel
	rank    float64
	bounds  []float64 // of each input
	members [][]int32
}

func (k *bucketKernel) width() int { return len(k.members) }

func (k *bucketKernel) labels(i int, series []labels.Labels) labels.Labels {
	return k.in.labels(int(k.members[i][0]), series).MatchLabels(false, labels.BucketLabel)
}

func (k *bucketKernel) eval(f *Frame, t int64) []cell {
	in := k.in.eval(f, t)
	out := f.take(len(k.members))
	for i, members := range k.members {
		f.buckets = f.buckets[:0]
		for _, m := range members {
			if in[m].ok {
				f.buckets = append(f.buckets, promql.Bucket{UpperBound: k.bounds[m], Count: in[m].v})
			}
		}
		if len(f.buckets) > 0 {
			v, forcedMonotonic, _, _, _, _ := promql.BucketQuantile(k.rank, f.buckets)
			out[i] = cell{v, true}
			f.forced = f.forced || forcedMonotonic
		}
	}
	return out
}
