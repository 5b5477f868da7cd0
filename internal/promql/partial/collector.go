package partial

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
)

const (
	// maxCatchUp bounds the work after a collector has stalled. The shard repairs older steps.
	maxCatchUp = 60_000
	// maxRowBytes keeps one view from filling a batch.
	maxRowBytes = 64 << 10
)

// An Evaluator computes the partials that a collector sends for one producer.
type Evaluator struct {
	index *plan.Index

	generation uint64
	names      []labels.Labels
	tasks      []Task
	frame      Frame
	overrun    map[plan.ID]bool // views that are left to the shard, which drops them if it fares no better
}

// NewEvaluator returns an evaluator of the views.
func NewEvaluator(slices []*plan.View) *Evaluator {
	e := &Evaluator{index: plan.NewIndex(), overrun: map[plan.ID]bool{}}
	for _, s := range slices {
		e.index.Add(s)
	}
	return e
}

// Partials evaluates the steps in (after, through] whose windows lie wholly after since. series is
// all that the producer has, in the same order for as long as generation stays the same.
func (e *Evaluator) Partials(series []promql.Series, generation uint64, since, after, through int64) (partials []batch.Partial) {
	if e.names == nil || generation != e.generation {
		e.bind(series, generation)
	}
	e.frame.Load(e.names, series)
	for i := range e.tasks {
		t := &e.tasks[i]
		def := t.View.Def
		g := Steps(max(after, since+def.Reach-1, through-maxCatchUp), through, def.Step)
		if g.End < g.Start || e.overrun[t.View.ID] {
			continue
		}
		r := e.frame.Evaluate(t, g)
		if errors.Is(r.Err, ErrOverrun) {
			e.overrun[t.View.ID] = true
		}
		if r.Err != nil || len(r.rows) > maxRowBytes || slices.Contains(r.Notes, Unusual) {
			continue // The shard meets the same trouble when it repairs, and can record it.
		}
		var groups []labels.Labels
		if _, known := t.Yields(r.rows, e.names, nil); !known { // Only the engine gives such rows, and it names them all.
			groups = slices.Clone(r.Groups)
		}
		for step := range g.Len() {
			partials = append(partials, batch.Partial{View: t.View.ID, Step: g.At(step), Groups: groups, Rows: slices.Clone(r.Rows(step))})
		}
	}
	return partials
}

func (e *Evaluator) bind(series []promql.Series, generation uint64) {
	e.generation, e.names, e.tasks = generation, make([]labels.Labels, len(series)), nil
	for i, s := range series {
		e.names[i] = s.Metric
	}
	for _, m := range e.index.Match(e.names) {
		e.tasks = append(e.tasks, Bind(m, e.names, nil))
	}
}
