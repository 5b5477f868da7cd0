package feeds

import (
	"cmp"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/column"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/share"
	"vouch/internal/storage/rawstore"
)

// An Evaluator adds some of a task's producers to its own sheets. It is for one goroutine.
type Evaluator struct {
	// Fresh has a patch for each target, in their order. Old has one for each repair, as of the position Before.
	Fresh, Old cells.Sheet

	*Feeds
	task    *Task
	probes  []probe // by target
	claim   share.Claim
	claimed int64

	// These are of the producer in hand.
	producer *producer
	lineage  *lineage
	units    []unit

	lapAt, shared time.Duration // when the last unit ended, and what each of a producer's owes for its samples
	preloaded     int           // keeps the compiler from dropping the loads
	frame         partial.Frame
	current       partial.Task
	columns       column.Reader
	after         []int64
	samples       []promql.Series
	offers        offerReader
	labelCache    labelCache
}

// A unit is one producer's part in a patch.
type unit struct {
	target   *Target
	patch    *cells.Patch
	probe    *probe
	lineage  *lineage
	binding  *partial.Binding
	series   int32
	position uint64
	grid     engine.Grid
	claim    *partial.StepStates // its collector's partial, if that is being audited

	fromColumns bool
}

var evaluators = sync.Pool{New: func() any { return new(Evaluator) }}

// NewEvaluator returns one with empty sheets.
func (f *Feeds) NewEvaluator(t *Task, limits cells.Limits) *Evaluator {
	e := evaluators.Get().(*Evaluator)
	e.Feeds = f
	e.task = t
	e.frame.MaxBytes = t.Limits.EvaluationBytes
	e.claim = partial.Working.Claim()
	e.claimed = 0
	e.probes = append(e.probes[:0], make([]probe, len(t.Targets))...)
	e.Fresh.Limits = limits
	e.Old.Limits = limits
	for i := range t.Targets {
		target := &t.Targets[i]
		e.Fresh.Add(target.View, target.Grid)
		if target.Repair {
			e.Old.Add(target.View, target.Grid)
		}
	}
	return e
}

// Release ends the use of the evaluator, and of its sheets.
func (e *Evaluator) Release() {
	const keptPoints, keptBytes = 1 << 19, 64 << 20
	worthKeeping := e.Fresh.Bytes()+e.Old.Bytes() <= keptBytes
	e.claim.Release()
	e.Fresh.Reset()
	e.Old.Reset()
	clear(e.units[:cap(e.units)])
	e.columns.Open(nil, nil, 0)
	e.Feeds = nil
	e.task = nil
	points := 0
	for _, s := range e.samples[:cap(e.samples)] {
		points += cap(s.Floats)
	}
	if worthKeeping && points <= keptPoints {
		evaluators.Put(e)
	}
}

// Evaluate adds a producer to every patch that it feeds. What goes wrong is noted in those patches.
func (e *Evaluator) Evaluate(producer int32) {
	all, horizon, _ := e.roster.since(-1)
	e.producer = all[producer]
	list, err := e.seriesOf(e.producer, horizon)
	units := e.listUnits()
	if err != nil {
		e.fail(err, units...)
		return
	}
	for i := range units {
		units[i].lineage = cmp.Or(units[i].target.Input.privateLineage(producer), list.lineage)
	}
	byLineage := func(a, b unit) int { return cmp.Compare(a.lineage.number, b.lineage.number) }
	slices.SortStableFunc(units, byLineage)
	helped := true
	for same := range runs(units, byLineage) {
		helped = e.evaluateLineage(same) && helped
	}
	if len(units) > 0 && !e.task.Again {
		e.producer.helped.Store(helped)
	}
	if held := e.Fresh.Bytes() + e.Old.Bytes(); held > e.claimed+1<<20 {
		e.claim.Grow(int(held - e.claimed))
		e.claimed = held
	}
}

func (e *Evaluator) listUnits() []unit {
	p, t := e.producer, e.task
	saved := Change{First: p.first.Load(), Last: p.last.Load()}
	change, changed := t.Changes.of(p.index)
	e.units = e.units[:0]
	e.fed.mu.RLock()
	defer e.fed.mu.RUnlock()
	for _, fed := range e.fed.of(p.index) {
		if int(fed.input) >= len(t.byInput) {
			break
		}
		for n := t.byInput[fed.input]; n > 0; n = t.Targets[n-1].sibling {
			if !t.Targets[n-1].Repair {
				e.addUnits(int(n-1), fed.series, saved)
			} else if changed {
				e.addUnits(int(n-1), fed.series, change)
			}
		}
	}
	return e.units
}

func (e *Evaluator) addUnits(target int, series int32, span Change) {
	t := e.task
	u := unit{target: &t.Targets[target], patch: e.Fresh.Patches()[target], probe: &e.probes[target], series: series, position: t.Position}
	def := u.target.View.Def
	u.grid = StepsReading(def, u.target.Grid, span.First, span.Last)
	if u.grid.Start > u.grid.End || u.patch.Failed() {
		return
	}
	if series > u.target.fewSeries {
		if why := t.Limits.CheckProducer(e.producer.id, def, int(series)); why != "" {
			u.patch.GiveUp(OverBudget(why))
			return
		}
	}
	u.probe.producers++
	e.units = append(e.units, u)
	if u.target.Repair {
		u.patch = e.Old.Of(u.target.View)
		u.position = t.Before
		e.units = append(e.units, u)
	}
}

// StepsReading returns the steps of g at which a definition reads samples from one time to another.
func StepsReading(def *plan.Definition, g engine.Grid, first, last int64) engine.Grid {
	from, to := first+def.Lag, last+def.Reach-1
	if from <= g.Start && g.End <= to {
		return g
	}
	return cells.Steps(max(g.Start, from)-1, min(g.End, to), def.Step)
}

// evaluateLineage reports whether the collector's partials were enough.
func (e *Evaluator) evaluateLineage(units []unit) (helped bool) {
	e.lineage = units[0].lineage
	e.lineage.mu.Lock()
	defer e.lineage.mu.Unlock()
	e.bind(units)
	left := e.takeOffers(units)
	helped = !slices.ContainsFunc(left, func(u unit) bool { return u.claim == nil })
	e.counts.evaluated.Add(uint64(len(left)))
	e.evaluateFromRawStore(e.evaluateFromColumns(left))
	return helped
}

// fail is for units whose samples cannot be read.
func (e *Evaluator) fail(err error, units ...unit) {
	for _, u := range units {
		// No later try would find samples that are lost, so these steps are left to the exact path, and the backfill can end.
		if errors.Is(err, rawstore.ErrLost) && u.position == e.task.Position {
			u.patch.Note(cells.Failed, u.grid)
		} else {
			u.patch.GiveUp(err)
		}
	}
}
