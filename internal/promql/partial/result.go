package partial

import (
	"math"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
)

// A Result is a task's values on a run of steps. It is valid until the frame's next Evaluate.
type Result struct {
	Annotations []Annotation
	Err         error // ErrOverrun, or the expression fails on these samples and only the exact path can say how
	// Fragile means that evaluating again might give other bytes, so these cannot be retracted:
	// a raw histogram's reset hint depends on where storage began its chunk.
	Fragile bool

	view       *plan.View
	keys       []string                    // of the groups
	groupOf    []int32                     // for each output
	items      []uint64                    // likewise, in a distinct count
	cells      []cell                      // by step, then output
	histograms []*histogram.FloatHistogram // like cells, or empty if all are floats

	points []promql.FPoint // in place of cells, by output
	ends   []int           // of each output's
	step   int64
}

// take lays out the engine's result as a kernel's would be.
func (r *Result) take(m promql.Matrix, g engine.Grid) error {
	if len(m)*g.Len() > maxSamples {
		return overrun("it has too many results")
	}
	outputs, signed := make([]labels.Labels, len(m)), false
	r.cells = append(r.cells, make([]cell, len(m)*g.Len())...)
	for i, s := range m {
		outputs[i] = s.Metric
		at := func(t int64) int { return int((t-g.Start)/g.Step)*len(m) + i }
		for _, p := range s.Floats {
			r.cells[at(p.T)] = cell{p.F, true}
		}
		if len(s.Histograms) > 0 && len(r.histograms) == 0 {
			r.histograms = append(r.histograms, make([]*histogram.FloatHistogram, len(r.cells))...)
		}
		for _, p := range s.Histograms {
			r.cells[at(p.T)].ok, r.histograms[at(p.T)] = true, p.H
			r.Fragile = r.Fragile || p.H.CounterResetHint != histogram.GaugeType
			signed = signed || isMinusZero(p.H.Count) || isMinusZero(p.H.Sum)
		}
	}
	if signed && r.view.Def.Merge.Kind == summary.Value {
		r.Annotations = append(r.Annotations, Unusual)
	}
	r.keys, r.groupOf, r.items = groupOutputs(r.view.Def.Merge, outputs)
	return nil
}

// isMinusZero finds what a summary cannot keep of a histogram, whose fields it holds as exact sums.
func isMinusZero(f float64) bool { return f == 0 && math.Signbit(f) }

// Groups counts those that its values may fall in.
func (r *Result) Groups() int { return len(r.keys) }

// A Sink has a state for each group and step.
type Sink interface {
	// States returns a group's, from a step on.
	States(key string, from int64) []summary.State
}

// AddTo adds the values to their groups' states. first is the result's first step. A group that has no
// value is not asked for.
func (r *Result) AddTo(sink Sink, first int64) {
	if r.Err != nil {
		return
	}
	filter, width, from := r.view.Filter, len(r.groupOf), 0
	var states []summary.State
	add := func(output, step int, v float64, h *histogram.FloatHistogram) {
		if filter.Op != 0 && h == nil && !compare(filter.Op, v, filter.Threshold) {
			return
		}
		if states == nil {
			states = sink.States(r.keys[r.groupOf[output]], first)
		}
		switch {
		case r.items != nil:
			states[step].AddItem(r.items[output])
		case h != nil:
			states[step].AddHistogram(h)
		default:
			states[step].Add(v)
		}
	}
	for output, group := range r.groupOf {
		if output > 0 && group != r.groupOf[output-1] {
			states = nil
		}
		for ; len(r.ends) > 0 && from < r.ends[output]; from++ {
			add(output, int((r.points[from].T-first)/r.step), r.points[from].F, nil)
		}
		for step, i := 0, output; i < len(r.cells); step, i = step+1, i+width {
			if c := r.cells[i]; c.ok && len(r.histograms) > 0 {
				add(output, step, c.v, r.histograms[i])
			} else if c.ok {
				add(output, step, c.v, nil)
			}
		}
	}
}
