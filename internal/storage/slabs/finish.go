package slabs

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"sync"
	"time"

	"vouch/internal/promql/cells"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/feeds"
	"vouch/internal/storage/slabs/block"
)

var errNoRepair = errors.New("the steps cannot be repaired, and must be computed afresh")

// A finisher is the memory for turning patches into a slab.
type finisher struct {
	encoder block.Encoder
	writer  slabWriter
	stale   []block.Block
}

var finishers = sync.Pool{New: func() any { return new(finisher) }}

// finishSlab makes the job's n-th slab, installs it, and passes it on. All evaluating is over by then.
func (j *Job) finishSlab(n int) {
	s, first := j.work.s, n*slabViews
	needs := j.needs[first:min(first+slabViews, len(j.needs))]
	patches := j.evaluators[0].Fresh.Patches()[first:]
	var marks [slabViews]mark
	s.mu.RLock()
	for i := range needs {
		marks[i] = markOf(needs[i].view)
		if needs[i].view.closed { // Its later producers may have been passed over.
			marks[i] = refused
		}
	}
	s.mu.RUnlock()

	f := finishers.Get().(*finisher)
	defer finishers.Put(f)
	f.writer.begin(j.task.Position, j.work.kind.follows())
	for i := range needs {
		b, err := j.blockOf(first+i, f)
		patches[i].GiveUp(err)
		if err == nil && marks[i] != refused {
			f.writer.add(entry{needs[i].view.ID, marks[i], b.Data})
		}
	}
	if f.writer.entries > 0 {
		data := f.writer.end()
		if kind := j.work.kind; kind.follows() || !kind.isOfHeld() { // Otherwise nothing keeps the slab: its blocks are copied out.
			data = bytes.Clone(data)
		}
		if !j.work.kind.isOfHeld() {
			s.outbox.post(post{slab: data, clock: s.Clock(), first: !j.task.Again})
		}
		_ = eachSlab(data, func(one slab) bool { // It has just been written.
			s.editor.install(one)
			return true
		})
	}

	s.mu.Lock()
	defer s.mu.Unlock()
	for i := range needs {
		j.settle(&needs[i], patches[i], j.task.Targets[first+i].Repair != nil)
	}
	if s.schedule.unshared {
		s.shareCores(s.Clock())
	}
}

// addUp returns what some cores have for a view. old is nil unless it is repaired.
func addUp(evaluators []*feeds.Evaluator, view *cells.View) (fresh, old *cells.Patch) {
	fresh, old = evaluators[0].Fresh.Of(view), evaluators[0].Old.Of(view)
	for _, e := range evaluators[1:] {
		fresh.Include(e.Fresh.Of(view))
		if old != nil {
			old.Include(e.Old.Of(view))
		}
	}
	return fresh, old
}

// blockOf returns that of the i-th need.
func (j *Job) blockOf(i int, f *finisher) (block.Block, error) {
	fresh, old := addUp(j.evaluators, j.task.Targets[i].View)
	if old != nil && !fresh.Failed() {
		j.work.s.counts.repairs.Add(1)
	}
	return f.blockOf(j.work.s, &j.needs[i], j.task.Position, fresh, old)
}

// blockOf returns a need's steps as of a position. It looks for deletions after the last read, since one is announced before any sample goes.
func (f *finisher) blockOf(s *Summaries, n *need, position uint64, fresh, old *cells.Patch) (block.Block, error) {
	switch {
	case fresh.Failed():
		return block.Block{}, fresh.Err()
	case s.deleted(n.view, n.grid, position):
		return block.Block{}, rosterview.ErrExpired
	case old == nil:
		return f.encoder.Encode(fresh), nil
	case old.Err() == cells.ErrTooWide:
		return block.Block{}, old.Err()
	case old.Failed(), old.Failure != nil, old.Fragile, s.deleted(n.view, n.grid, n.base):
		return block.Block{}, errNoRepair
	}
	f.stale = f.stale[:0]
	for _, r := range overlapping(n.stale, n.grid.Start, n.grid.End) {
		b, err := r.load()
		if err != nil {
			return block.Block{}, errNoRepair
		}
		f.stale = append(f.stale, b.Within(n.grid.Start, n.grid.End))
	}
	b, ok := f.encoder.Repair(f.stale, old, fresh)
	clear(f.stale)
	if !ok {
		return block.Block{}, errNoRepair
	}
	return b, nil
}

// settle acts on how a need has fared. The caller holds the lock.
func (j *Job) settle(n *need, p *cells.Patch, repaired bool) {
	s, v, err := j.work.s, n.view, p.Err()
	switch {
	case v.closed:
	case p.Failure != nil && v.class == learned && j.overBudget(err) == "":
		s.views.close(v, fmt.Sprintf("evaluating it fails: %.200s", p.Failure))
	case err != nil:
		j.settleFailure(n, p)
	case !repaired && v.held != nil:
		v.measure(n, p)
		v.held.isCostly.Store(v.costly() && v.cost > 10*time.Millisecond) // A small view may only have met a pause.
		s.views.weighHeld(v, len(n.feeders))
	case !repaired:
		v.measure(n, p)
		if j.work.kind != NewSteps { // Its grid may have gone on without it.
			s.schedule.lookAt(v)
		}
	}
}

func (j *Job) settleFailure(n *need, p *cells.Patch) {
	s, v, err := j.work.s, n.view, p.Err()
	times, costly := errors.AsType[feeds.Costly](err)
	switch why := j.overBudget(err); {
	case why != "":
		if !s.views.shorten(v) && !v.cutOff(n.grid.Start, s.Clock()) {
			s.views.close(v, why)
		}
	case err == errNoRepair:
		s.counts.rebuilds.Add(1)
		again := *n
		again.changed = len(n.feeders)
		j.work.needs = append(j.work.needs, again)
	case err == cells.ErrTooWide:
		v.outgrow(p)
		v.forgetGroups()
		j.work.needs = append(j.work.needs, *n) // It comes again in shorter parts.
	case costly:
		v.plainCost = feeds.PlainCost(v.Def, n.feeders...)
		v.cost = time.Duration(float64(times) * float64(v.plainCost))
		s.schedule.unshared = true
	case errors.Is(err, rosterview.ErrExpired): // The next job has a later position.
		j.err = err
	default:
		j.err = err
		v.rest(s.Clock())
	}
}

func (j *Job) overBudget(err error) (why string) {
	_, over := errors.AsType[feeds.OverBudget](err)
	switch {
	case over || err == cells.ErrTooHeavy || errors.Is(err, cells.ErrOverrun):
		return err.Error()
	case err == cells.ErrTooLarge:
		return j.budget.CheckView(j.budget.ViewBytes + 1)
	case err == cells.ErrFull:
		return j.budget.full()
	}
	return ""
}

// measure learns from a patch that all the view's feeders have gone into.
func (v *view) measure(n *need, p *cells.Patch) {
	const spareGroups = 64
	v.weight = v.weightOf(p)
	if len(p.View.Keys()) > 2*max(1, p.Groups())+spareGroups && v.cells == p.View {
		v.forgetGroups()
	}
	v.plainCost = feeds.PlainCost(v.Def, n.feeders...)
	// It is single steps that the budget is about. Several cost less each, but a view that is too slow to keep up has no others.
	if each, sure := v.confirm(p.Took / time.Duration(n.grid.Len())); sure && (n.grid.Len() == 1 || each > v.cost) {
		old := cmp.Or(v.cost, each)
		v.cost = (3*old + min(each, 4*old+time.Microsecond)) / 4
	}
}

// confirm keeps a measurement that could make the view costly until the next, and then gives the lesser. One alone may have met a pause of the process.
func (v *view) confirm(took time.Duration) (_ time.Duration, sure bool) {
	doubted := v.doubtedCost
	v.doubtedCost = 0
	switch {
	case doubted != 0:
		return min(took, doubted), true
	case took > v.plainCost && !v.costly():
		v.doubtedCost = took
		return 0, false
	}
	return took, true
}
