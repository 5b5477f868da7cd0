package partial

import (
	"slices"
	"unique"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/column"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/window"
)

// maxShared bounds the values that a frame keeps for other tasks.
const maxShared = 1 << 18

// rangeKernel hands each series' window to Prometheus's own function, such as rate.
type rangeKernel struct {
	series       []int32
	call         *parser.Call
	scalars      []promql.Vector
	span, offset int64
	use          column.Use
	per          float64               // what an increase is divided by, in rate and increase
	signature    unique.Handle[string] // the same for kernels that differ only in their series
}

// rangeCall is the memory that such calls share.
type rangeCall struct {
	signature unique.Handle[string] // of the last
	function  promql.FunctionCall
	args      []promql.Vector // of a pointKernel
	in        [1]promql.Sample
	helper    promql.EvalNodeHelper
	window    [1]promql.Series
	out       [1]promql.Sample
	annotated bool
}

// A functionCache is what one call has given on one grid. Dashboards and rules take the same rate of a
// series many times over, and differ in how they group it.
type functionCache struct {
	signature unique.Handle[string]
	grid      engine.Grid
	ends      []int32 // by series: where its steps end in Frame.shared, or 0
}

func (k *rangeKernel) width() int { return len(k.series) }

func (k *rangeKernel) labels(i int, series []labels.Labels) labels.Labels {
	if function.KeepsName.In(k.call) {
		return series[k.series[i]]
	}
	return engine.DropName(series[k.series[i]])
}

func (k *rangeKernel) eval(f *Frame, t int64) []cell {
	out := k.values(f, t)
	f.rated = f.rated || k.per != 0 && slices.ContainsFunc(out, func(c cell) bool { return c.ok })
	return out
}

func (k *rangeKernel) values(f *Frame, t int64) []cell {
	if f.far.in {
		if function := window.Functions[k.call.Func.Name]; function != nil {
			return f.fromRawStore(k, function, t)
		}
		return f.fromRawSamples(k, t)
	}
	out, g := f.take(len(k.series)), f.grid
	ends, steps, left := f.functionCache(k.signature), 1, int32(1)
	if g.Start < g.End {
		steps, left = g.Len(), int32((g.End-t)/g.Step)+1
	}
	for i, s := range k.series {
		if ends != nil && ends[s] == 0 && len(f.shared)+steps <= maxShared {
			f.shared = k.over(f.shared, f, s, g)
			if !f.call.annotated && f.result.Err == nil { // The next task has to meet the annotation too.
				ends[s] = int32(len(f.shared))
			}
		}
		if ends != nil && ends[s] > 0 {
			out[i] = f.shared[ends[s]-left]
		} else {
			k.over(out[i:i], f, s, engine.Grid{Start: t, End: t, Step: g.Step})
		}
	}
	return out
}

// over appends a series' value at each step.
func (k *rangeKernel) over(dst []cell, f *Frame, series int32, g engine.Grid) []cell {
	if f.columns != nil {
		return k.overColumns(dst, f, series, g)
	} else if k.per != 0 {
		return k.rates(dst, f, series, g)
	}
	return k.calls(dst, f, series, f.withoutMarkers(series), g)
}

// calls is over by way of Prometheus's function.
func (k *rangeKernel) calls(dst []cell, f *Frame, series int32, points []promql.FPoint, g engine.Grid) []cell {
	c := &f.call
	if c.signature != k.signature {
		c.signature, c.function = k.signature, engine.Function(k.call.Func.Name)
	}
	c.window[0].Metric, c.helper.LookbackDelta = f.names.Shapes()[series], engine.Lookback // Functions read only the metric's name and type.
	from, to := column.Count(points, g.Start-k.offset-k.span), column.Count(points, g.Start-k.offset)
	for t := g.Start; t <= g.End; t += g.Step {
		for to < len(points) && points[to].T <= t-k.offset {
			to++
		}
		for from < to && points[from].T <= t-k.offset-k.span {
			from++
		}
		var v cell
		if from < to && f.spend(to-from) {
			c.window[0].Floats, c.helper.Ts, c.helper.Out = points[from:to], t, c.out[:0]
			result, annos := c.function(k.scalars, c.window[:], k.call.Args, &c.helper)
			c.annotated = c.annotated || len(annos) > 0
			if len(result) > 0 {
				v = cell{result[0].F, true}
			}
		}
		dst = append(dst, v)
	}
	return dst
}

// functionCache returns the ends of a call's function cache on the present grid, or nil if there is no room for one.
func (f *Frame) functionCache(signature unique.Handle[string]) []int32 {
	g := f.grid
	if g.Start == g.End { // The views of every grid that has this step share it.
		g.Step = 0
	}
	for i := range f.functionCaches {
		if s := &f.functionCaches[i]; s.signature == signature && s.grid == g {
			return s.ends
		}
	}
	const maxFunctionCaches = 64
	n := len(f.functionCaches)
	if n == maxFunctionCaches || (n+1)*f.names.Len() > maxShared {
		return nil
	}
	f.functionCaches = slices.Grow(f.functionCaches, 1)[:n+1]
	f.functionCaches[n] = functionCache{signature, g, append(f.functionCaches[n].ends[:0], make([]int32, f.names.Len())...)}
	return f.functionCaches[n].ends
}

func (f *Frame) withoutMarkers(series int32) []promql.FPoint {
	if f.live[series] == nil {
		f.live[series] = withoutMarkers(f.series[series].Floats)
	}
	return f.live[series]
}

func withoutMarkers(points []promql.FPoint) []promql.FPoint {
	marker := func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) }
	if slices.ContainsFunc(points, marker) {
		return slices.DeleteFunc(slices.Clone(points), marker)
	}
	return points
}
