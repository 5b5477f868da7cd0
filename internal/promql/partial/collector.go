package partial

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/shape"
	"vouch/internal/summary"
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
	groups     groupStates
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
	e.frame.Load(shape.Of(e.names...), series)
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
		if r.Err != nil || slices.Contains(r.Notes, Unusual) {
			continue // The shard meets the same trouble when it repairs, and can record it.
		}
		e.groups.reset(def.Merge.Kind, g.Len())
		r.AddTo(&e.groups, g.Start)
		partials = e.groups.appendPartials(partials, t, g)
	}
	return partials
}

func (e *Evaluator) bind(series []promql.Series, generation uint64) {
	e.generation, e.names, e.tasks = generation, make([]labels.Labels, len(series)), nil
	for i, s := range series {
		e.names[i] = s.Metric
	}
	var binder Binder
	for _, m := range e.index.Match(e.names) {
		e.tasks = append(e.tasks, Task{m.View, binder.Bind(m, e.names)})
	}
}

// groupStates is the Sink of one task.
type groupStates struct {
	kind      summary.Kind
	steps     int
	keys      []string
	positions map[string]int
	states    []summary.State // by group, then step
}

func (s *groupStates) reset(kind summary.Kind, steps int) {
	if s.positions == nil || len(s.keys) > 256 { // Clearing a map costs its largest size ever.
		s.positions = map[string]int{}
	}
	clear(s.positions)
	s.kind, s.steps, s.keys, s.states = kind, steps, s.keys[:0], s.states[:0]
}

func (s *groupStates) States(key string, _ int64) []summary.State {
	group, known := s.positions[key]
	if !known {
		group = len(s.keys)
		s.positions[key], s.keys = group, append(s.keys, key)
		s.states = slices.Grow(s.states, s.steps)[:len(s.states)+s.steps]
		for i := group * s.steps; i < len(s.states); i++ {
			s.states[i].Reset(s.kind)
		}
	}
	return s.states[group*s.steps:][:s.steps]
}

// appendPartials adds one for each step, or none if they are too large.
func (s *groupStates) appendPartials(partials []batch.Partial, t *Task, g engine.Grid) []batch.Partial {
	var groups []labels.Labels
	for i := 0; t.Groups == nil && i < len(s.keys); i++ { // Only the engine gives groups that a server cannot foresee.
		l, _ := LabelsOf(s.keys[i])
		groups = append(groups, l)
	}
	first, bytes := len(partials), 0
	for step := range s.steps {
		p := batch.Partial{View: t.View.ID, Step: g.At(step), Groups: groups}
		for group, key := range s.keys {
			if state := &s.states[group*s.steps+step]; !state.Empty() {
				p.Rows = AppendRow(p.Rows, key, state)
			}
		}
		partials, bytes = append(partials, p), bytes+len(p.Rows)
	}
	if bytes > maxRowBytes {
		return partials[:first]
	}
	return partials
}
