package partial

import (
	"errors"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/column"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/window"
)

// An Annotation is one of the engine's annotations.
type Annotation = cells.Annotation

// Unusual is as in package cells.
const Unusual = cells.Unusual

var bucketsOutOfOrder = []Annotation{Annotation(annotations.HistogramQuantileForcedMonotonicityInfo.Error())}

// A Frame is one producer's samples, with the scratch memory to evaluate tasks over them.
type Frame struct {
	// MaxBytes, if not zero, lowers the memory that one evaluation may take.
	MaxBytes int64
	maxTime  time.Duration // likewise its time

	names  shape.List
	series []promql.Series
	live   [][]promql.FPoint // each series' floats less its stale markers, once asked for

	columns  *column.Reader // if not nil, it has the samples in place of series
	unpacked []promql.FPoint

	functionCaches []functionCache
	shared         []cell

	grid    engine.Grid
	cells   []cell
	call    rangeCall
	rated   bool // a rate or an increase has had a value in this task
	forced  bool // a histogram's buckets were out of order
	timing  timing
	buckets promql.Buckets
	result  Result
	watch   stopwatch
	far     rawAccess
}

// Load points the frame at samples, which are in time order and include stale markers.
// names are the labels that tasks were bound to, and series has an element for each.
func (f *Frame) Load(names shape.List, series []promql.Series) {
	f.names, f.series, f.functionCaches, f.shared = names, series, f.functionCaches[:0], f.shared[:0]
	f.live = slices.Grow(f.live[:0], len(series))[:len(series)]
	clear(f.live)
	f.columns = nil
	f.far.rawStore, f.timing = nil, timing{windows: f.timing.windows}
}

// Evaluate computes the task's partials on g, which is a range grid.
func (f *Frame) Evaluate(t *Task, g engine.Grid) (r *Result) {
	// The view would meet the same samples after a restart, so a bug that it provokes must not end the process.
	defer func() {
		if bug := recover(); bug != nil {
			Panics.Add(1)
			f.result.Err, r = overrun(bug), &f.result
		}
	}()
	f.resetResult(t)
	f.far.in = f.columns == nil && f.far.rawStore != nil && t.View.Def.Long()
	floats := f.far.in || f.columns != nil || !slices.ContainsFunc(t.Series, func(i int32) bool { return len(f.series[i].Histograms) > 0 })
	if t.kernel == nil || !floats || !f.runKernel(t, g) {
		f.resetResult(t)
		f.result.Err = f.runEngine(t, g)
	}
	return &f.result
}

func (f *Frame) resetResult(t *Task) {
	clear(f.result.histograms)
	f.result = Result{view: t.View, cells: f.result.cells[:0], histograms: f.result.histograms[:0], points: f.result.points[:0], ends: f.result.ends[:0]}
}

// runKernel reports false if it met something that the engine would annotate.
func (f *Frame) runKernel(t *Task, g engine.Grid) bool {
	r := &f.result
	r.keys, r.groupOf, r.items, r.step = t.Groups.keys, t.groupOf, t.Groups.items, g.Step
	f.grid, f.call.annotated, f.watch = g, false, stopwatch{task: t}
	f.rated, f.forced = false, false
	if k, plain := t.kernel.(*rangeKernel); plain && f.far.in && g.Len() >= manySteps && window.Functions[k.call.Func.Name] != nil {
		f.pointsFromRawStore(k, window.Functions[k.call.Func.Name], g)
	} else {
		f.evalSteps(t.kernel, g)
	}
	if f.call.annotated || r.Err != nil {
		return !f.call.annotated
	}
	if f.rated || len(r.points) > 0 {
		r.Annotations = t.Annotations
	}
	if f.forced && len(r.Annotations) == 0 {
		r.Annotations = bucketsOutOfOrder
	} else if f.forced {
		r.Annotations = slices.Concat(r.Annotations, bucketsOutOfOrder)
	}
	return true
}

func (f *Frame) evalSteps(k kernel, g engine.Grid) {
	for at, more := g.Start, true; at <= g.End && more; at += g.Step {
		f.cells = f.cells[:0]
		f.result.cells = append(f.result.cells, k.eval(f, at)...)
		more = !f.call.annotated && f.spend(len(f.cells))
	}
}

func (f *Frame) runEngine(t *Task, g engine.Grid) error {
	r := &f.result
	value, annos, err := f.evalWithin(t, g, f.queryable(t, g))
	if err != nil {
		return err
	} else if err := f.checkLabels(t, value.(promql.Matrix)); err != nil {
		return err
	}
	for _, note := range annos {
		if errors.Is(note, annotations.PossibleNonCounterInfo) || errors.Is(note, annotations.HistogramQuantileForcedMonotonicityInfo) {
			r.Annotations = append(r.Annotations, Annotation(note.Error()))
		} else {
			r.Annotations = append(r.Annotations, Unusual)
		}
	}
	return r.take(value.(promql.Matrix), g)
}

// Steps returns the multiples of step in (after, through].
func Steps(after, through, step int64) engine.Grid { return cells.Steps(after, through, step) }

// Floor rounds t down to a multiple of step.
func Floor(t, step int64) int64 { return cells.Floor(t, step) }
