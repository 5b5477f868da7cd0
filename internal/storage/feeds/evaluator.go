package feeds

import (
	"cmp"
	"errors"
	"iter"
	"maps"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/program"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/window"
	"vouch/internal/sched/share"
	"vouch/internal/storage/rawstore"
	"vouch/internal/wire/batch"
)

// An Evaluator adds some of a task's producers to its own sheets. It is for one goroutine.
type Evaluator struct {
	// Fresh has a patch for each target, in their order. Old has one for each repair, with each of its stretches as it was.
	Fresh, Old cells.Sheet

	*Feeds
	task    *Task
	probes  []probe // by target
	claim   share.Claim
	claimed int64

	// These are of the producer in hand.
	turn     uint64 // counts them
	producer *producer
	lineage  *lineage
	desk     *desk               // the task's in that
	refs     []storage.SeriesRef // of its series
	units    []unit
	only     map[*cells.View]bool // if not nil, the views that read that lineage
	saved    batch.Span
	repairs  []repair // by view number
	bases    []uint64 // of their stretches
	passes   []program.Pass

	frame   program.Frame
	narrow  func(*cells.Patch, engine.Grid) engine.Grid // stepsToEvaluate, which is bound only once
	matched []int32
	matches []program.Match
	debts   []debt // by view number
	offers  offerReader
}

// A unit is one producer's part in a target.
type unit struct{ target, series int32 }

var evaluators = sync.Pool{New: func() any {
	e := new(Evaluator)
	e.narrow = e.stepsToEvaluate
	return e
}}

// NewEvaluator returns one with empty sheets.
func (f *Feeds) NewEvaluator(t *Task, limits cells.Limits) *Evaluator {
	e := evaluators.Get().(*Evaluator)
	e.Feeds = f
	e.task = t
	e.frame.MaxBytes = t.Limits.EvaluationBytes
	e.frame.Stopwatch = f.Stopwatch
	e.claim = program.Working.Claim()
	e.claimed = 0
	e.probes = append(e.probes[:0], make([]probe, len(t.Targets))...)
	e.Fresh.Limits = limits
	e.Old.Limits = limits
	for i := range t.Targets {
		target := &t.Targets[i]
		e.Fresh.Add(target.View, target.Grid).Expected = target.Bytes
		if target.Repair != nil {
			e.Old.Add(target.View, target.Grid).Expected = target.Bytes
			e.repairs = append(e.repairs, make([]repair, max(0, int(target.View.Number)+1-len(e.repairs)))...)
		}
	}
	return e
}

// Release ends the use of the evaluator, and of its sheets.
func (e *Evaluator) Release() {
	const keptBytes = 64 << 20
	worthKeeping := e.Fresh.Bytes()+e.Old.Bytes() <= keptBytes && !e.frame.Heavy()
	e.claim.Release()
	e.Fresh.Reset()
	e.Old.Reset()
	e.Feeds = nil
	e.task = nil
	e.lineage = nil
	e.desk = nil
	e.refs = nil
	if worthKeeping {
		evaluators.Put(e)
	}
}

// Evaluate adds a producer to every patch that it feeds. What goes wrong is noted in those patches.
func (e *Evaluator) Evaluate(producer int32) {
	all, horizon, _ := e.roster.since(-1)
	e.turnTo(all[producer])
	list, err := e.seriesOf(e.producer, horizon)
	units := e.listUnits()
	if err != nil {
		e.failAll(units, err)
		return
	}
	if len(units) == 0 {
		return
	}
	evaluated := 0
	if d := e.task.divided[producer]; d != nil {
		evaluated = e.evaluatePart(d, units, list.lineage)
	} else if e.task.anyPrivate {
		evaluated = e.evaluateEachLineage(units, list.lineage)
	} else {
		evaluated = e.evaluateLineage(units, list.lineage)
	}
	e.noteProbes(units)
	e.counts.evaluated.Add(uint64(evaluated))
	if e.task.Desk == ForPlan && !e.task.Again && evaluated+e.offers.accepted > 0 {
		e.producer.helped.Store(evaluated == 0)
	}
	if held := e.Fresh.Bytes() + e.Old.Bytes(); held > e.claimed+1<<20 {
		e.claim.Grow(int(held - e.claimed))
		e.claimed = held
	}
}

func (e *Evaluator) turnTo(p *producer) {
	e.producer = p
	e.bases = e.bases[:0]
	e.turn++
	clear(e.offers.left)
	e.only = nil
	e.offers.accepted = 0
	e.saved = batch.Span{From: p.first.Load() - 1, To: p.last.Load()}
}

func (e *Evaluator) listUnits() []unit {
	t := e.task
	e.units = e.units[:0]
	e.fed.mu.RLock()
	defer e.fed.mu.RUnlock()
	for u := range t.unitsOf(e.fed.of(e.producer.index)) {
		if len(e.Old.Patches()) > 0 && !e.findRepair(&t.Targets[u.target]) {
			continue
		}
		if u.series <= t.brief[u.target].fewSeries || e.isWithinBudget(u) {
			e.units = append(e.units, u)
		}
	}
	return e.units
}

// unitsOf yields those of a producer that feeds some inputs.
func (t *Task) unitsOf(inputs []feeding) iter.Seq[unit] {
	return func(yield func(unit) bool) {
		first, _ := slices.BinarySearchFunc(inputs, t.firstInput, func(f feeding, input int32) int { return cmp.Compare(f.input, input) })
		for _, fed := range inputs[first:] {
			if int(fed.input-t.firstInput) >= len(t.byInput) {
				return
			}
			for n := t.byInput[fed.input-t.firstInput]; n > 0; n = t.brief[n-1].sibling {
				if !yield(unit{n - 1, fed.series}) {
					return
				}
			}
		}
	}
}

// isWithinBudget gives the patch up if it is not, and the producer has steps to add.
func (e *Evaluator) isWithinBudget(u unit) bool {
	patch := e.Fresh.Patches()[u.target]
	if e.task.Limits.CheckProducer(e.producer.id, patch.View.Def, int(u.series)) == "" {
		return true
	}
	g := e.stepsFed(patch, patch.Grid)
	if g.Start > g.End || patch.Failed() {
		return false
	}
	series, err := e.countSeriesRead(e.task.Targets[u.target].Input, g)
	if why := e.task.Limits.CheckProducer(e.producer.id, patch.View.Def, series); why != "" {
		err = OverBudget(why)
	}
	patch.GiveUp(err)
	return err == nil
}

// countSeriesRead leaves out those of the producer's that some steps cannot see, as they had ended or have been deleted.
func (e *Evaluator) countSeriesRead(in *Input, g engine.Grid) (int, error) {
	span := batch.Span{From: g.Start - in.view.Def.Reach, To: g.End - in.view.Def.Lag}
	read := map[uint64]bool{}
	for _, selector := range in.view.Selectors() {
		found, err := e.cfg.Series(e.producer.id, span, selector...)
		if err != nil {
			return 0, err
		}
		for _, name := range found {
			read[name.Hash()] = true
		}
	}
	return len(read), nil
}

// StepsReading returns the steps of g at which a definition reads samples from one time to another.
func StepsReading(def *plan.Definition, g engine.Grid, first, last int64) engine.Grid {
	return program.StepsReading(def, g, batch.Span{From: first - 1, To: last})
}

// stepsFed returns those of a patch's steps that the producer is to be added to.
func (e *Evaluator) stepsFed(p *cells.Patch, g engine.Grid) engine.Grid {
	switch {
	case e.only != nil && !e.only[p.View]:
		return noSteps(g)
	case e.Old.Of(p.View) != nil:
		return e.stepsChanged(p.View, g)
	}
	return program.StepsReading(p.View.Def, g, e.saved)
}

// stepsToEvaluate is stepsFed less those for which its collector's partials were taken.
func (e *Evaluator) stepsToEvaluate(p *cells.Patch, g engine.Grid) engine.Grid {
	if left, anyTaken := e.offers.left[p]; anyTaken {
		return left
	}
	return e.stepsFed(p, g)
}

// evaluateEachLineage is for a task of which some views reach series that are only in lists of their own.
func (e *Evaluator) evaluateEachLineage(units []unit, shared *lineage) (evaluated int) {
	byLineage := map[*lineage][]unit{}
	for _, u := range units {
		l := cmp.Or(e.task.Targets[u.target].Input.privateLineage(e.producer.index), shared)
		byLineage[l] = append(byLineage[l], u)
	}
	for _, l := range slices.SortedFunc(maps.Keys(byLineage), func(a, b *lineage) int { return cmp.Compare(a.number, b.number) }) {
		e.only = map[*cells.View]bool{}
		for _, u := range byLineage[l] {
			e.only[e.task.Targets[u.target].View] = true
		}
		evaluated += e.evaluateLineage(byLineage[l], l)
	}
	return evaluated
}

// evaluateLineage counts the views for which the collector's partials were not enough.
func (e *Evaluator) evaluateLineage(units []unit, l *lineage) (evaluated int) {
	d := &l.desks[e.task.Desk]
	d.mu.Lock()
	defer d.mu.Unlock()
	if e.task.Once {
		return e.evaluateOnce(units, l)
	}
	list := e.prepare(units, l)
	e.takeOffers(list.names)
	fresh := e.passAt(e.task.Position, list.names, &e.Fresh)
	e.offerRecent(&fresh)
	defer e.settleRecent()
	return e.run(&d.kept.program, list.names, fresh)
}

// prepare turns to a lineage whose desk's lock is held, and returns the list that its program is then bound to.
func (e *Evaluator) prepare(units []unit, l *lineage) *seriesList {
	list := e.turnToLineage(l)
	e.use(e.desk)
	e.bind(units, list)
	return list
}

func (e *Evaluator) turnToLineage(l *lineage) *seriesList {
	list := l.latest.Load()
	d := &l.desks[e.task.Desk]
	planned := &l.desks[ForPlan]
	if d.refs == nil && d != planned && planned.mu.TryLock() { // Looking them up takes longer than a first read.
		d.refs = slices.Clone(planned.refs[:min(len(planned.refs), list.names.Len())])
		planned.mu.Unlock()
	}
	d.refs = append(d.refs, make([]storage.SeriesRef, list.names.Len()-len(d.refs))...)
	e.lineage = l
	e.desk = d
	e.refs = d.refs
	return list
}

// run makes the pass for the sheet Fresh, and those for Old.
func (e *Evaluator) run(p *program.Program, names shape.List, fresh program.Pass) (evaluated int) {
	fresh.Unreadable = noteUnreadable
	if len(e.bases) == 0 {
		return e.frame.Run(p, names, fresh)
	}
	defer func() { e.passes = slices.Delete(e.passes, 0, len(e.passes)) }()
	return e.frame.Run(p, names, e.withOldPasses(names, fresh)...)
}

func (e *Evaluator) passAt(position uint64, names shape.List, sheet *cells.Sheet) program.Pass {
	source, err := e.cfg.Samples(position, e.producer.id, names, e.refs)
	if err != nil {
		source = unreadable{err}
	}
	pass := program.Pass{Source: source, Sheet: sheet, Span: e.saved}
	if isPlain := len(e.Old.Patches())+len(e.offers.left) == 0 && e.only == nil; !isPlain {
		pass.Span = batch.Span{From: batch.Never, To: batch.Forever}
		pass.Narrow = e.narrow
	}
	return pass
}

// unreadable are samples whose every read fails. That matters only to the views that need one.
type unreadable struct{ err error }

func (u unreadable) Read([]promql.Series, []int64, int64) error                 { return u.err }
func (u unreadable) Aggregate([]int32, *window.Series, func(int32, bool)) error { return u.err }
func (u unreadable) Hide([]promql.Series) error                                 { return u.err }

// noteUnreadable leaves steps to the exact path if their samples are lost. No later try would find those, and so the backfill can end.
func noteUnreadable(p *cells.Patch, g engine.Grid, err error) {
	if errors.Is(err, rawstore.ErrLost) {
		p.Note(cells.Failed, g)
	} else {
		p.GiveUp(err)
	}
}

// failAll is for a producer whose series cannot be listed.
func (e *Evaluator) failAll(units []unit, err error) {
	for _, u := range units {
		patch := e.Fresh.Patches()[u.target]
		g := e.stepsFed(patch, patch.Grid)
		if g.Start > g.End {
			continue
		}
		noteUnreadable(patch, g, err)
		if old := e.Old.Of(patch.View); old != nil {
			old.GiveUp(err)
		}
	}
}
