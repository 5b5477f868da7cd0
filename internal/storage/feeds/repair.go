package feeds

import (
	"iter"
	"slices"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// Views are repaired when they are read, so their steps come to hold at many positions. One task repairs them all: it reads a
// producer's samples once, and then hides ever more of them, for each earlier position in turn.

// A Stretch is some of a view's steps, and the position at which they last held.
type Stretch struct {
	First, Last int64
	Base        uint64
	Changes     Changes // since then, once it is in a task
}

func (s Stretch) within(g engine.Grid) engine.Grid {
	return engine.Grid{Start: max(g.Start, s.First), End: min(g.End, s.Last), Step: g.Step}
}

// Stretches follow one another, and no two have the same base.
type Stretches []Stretch

// Has reports whether one has a base.
func (all Stretches) Has(base uint64) bool {
	return slices.ContainsFunc(all, func(s Stretch) bool { return s.Base == base })
}

// within returns the steps of a grid that have a base.
func (all Stretches) within(g engine.Grid, base uint64) engine.Grid {
	for _, s := range all {
		if s.Base == base {
			return s.within(g)
		}
	}
	return noSteps(g)
}

func noSteps(g engine.Grid) engine.Grid {
	g.End = g.Start - g.Step
	return g
}

// A repair is what a producer has changed in one view.
type repair struct {
	turn      uint64 // the evaluator's. With any other, the producer in hand has changed nothing
	stretches Stretches
	steps     engine.Grid
}

// findRepair reports whether the producer in hand has anything to add to a target.
func (e *Evaluator) findRepair(t *Target) bool {
	if t.Repair == nil {
		return true
	}
	steps := t.Repair.changedBy(e.producer.index, t.View.Def, t.Grid)
	if steps.Start > steps.End {
		return false
	}
	e.repairs[t.View.Number] = repair{e.turn, t.Repair, steps}
	for _, s := range t.Repair {
		if s.First <= steps.End && steps.Start <= s.Last && !slices.Contains(e.bases, s.Base) {
			e.bases = append(e.bases, s.Base)
		}
	}
	return true
}

// stepsReading returns the stretch's steps in a grid that a change can have altered.
func (s Stretch) stepsReading(def *plan.Definition, g engine.Grid, c Change) engine.Grid {
	return StepsReading(def, s.within(g), c.First, c.Last)
}

// changedBy returns a grid's steps from the first to the last that a producer can have altered.
func (all Stretches) changedBy(producer int32, def *plan.Definition, g engine.Grid) engine.Grid {
	steps := engine.Grid{Start: batch.Forever, End: batch.Never, Step: g.Step}
	for _, s := range all {
		change, changed := s.Changes.of(producer)
		if !changed {
			continue
		}
		if read := s.stepsReading(def, g, change); read.Start <= read.End {
			steps.Start = min(steps.Start, read.Start)
			steps.End = max(steps.End, read.End)
		}
	}
	return steps
}

// addChanged adds the feeders that a repair has to evaluate.
func (all Stretches) addChanged(producers *numberSet, def *plan.Definition, g engine.Grid, feeders []Feeder) {
	for _, s := range all {
		for c := range s.Changes.Among(feeders) {
			if read := s.stepsReading(def, g, c); read.Start <= read.End {
				producers.add(c.Producer)
			}
		}
	}
}

// Changed yields those feeders, each with the steps at which it will be evaluated.
func (all Stretches) Changed(def *plan.Definition, g engine.Grid, feeders []Feeder) iter.Seq2[Feeder, engine.Grid] {
	return func(yield func(Feeder, engine.Grid) bool) {
		var changed numberSet
		all.addChanged(&changed, def, g, feeders)
		for _, producer := range changed.appendTo(nil) {
			if at, _ := find(feeders, producer); !yield(feeders[at], all.changedBy(producer, def, g)) {
				return
			}
		}
	}
}

func (e *Evaluator) stepsChanged(v *cells.View, g engine.Grid) engine.Grid {
	if r := &e.repairs[v.Number]; r.turn == e.turn {
		return Stretch{First: r.steps.Start, Last: r.steps.End}.within(g)
	}
	return noSteps(g)
}

// withOldPasses returns all the passes, from the latest position back.
func (e *Evaluator) withOldPasses(names shape.List, fresh program.Pass) []program.Pass {
	slices.Sort(e.bases)
	later := 0
	for _, base := range slices.Backward(e.bases) {
		old := e.passAt(base, names, &e.Old)
		old.Part = fresh.Part
		old.Narrow = func(p *cells.Patch, g engine.Grid) engine.Grid {
			if g = e.repairs[p.View.Number].stretches.within(g, base); g.Start > g.End {
				return g
			}
			return e.stepsFed(p, g)
		}
		e.passes = append(e.passes, old)
		if base > e.task.Position {
			later++
		}
	}
	e.passes = slices.Insert(e.passes, later, fresh)
	return e.passes
}
