package tables

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/column"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/sched/share"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/roster"
	"vouch/internal/storage/tables/block"
)

const (
	// passWidth keeps steps that lie far apart from sharing a read of everything between.
	passWidth = int64(time.Hour / time.Millisecond)
	// keptPoints bounds the memory that a job leaves for the next.
	keptPoints = 1 << 19
	// leastViewBytes is the memory that evaluating a view may take, however small the shard's budget.
	leastViewBytes = 64 << 20
	// mostStates is what a job is meant to hold. It stops at three times that.
	mostStates, stateBytes = 200_000, 150
)

// A Job meets some needs, as of one position. It goes producer by producer, so that each series is read
// once, and each function of it computed once for each grid, however many views use it.
// It is for one goroutine.
type Job struct {
	*Tables
	*scratch
	position      uint64
	budget        Budget
	pieces        []*piece
	states, bytes int64 // that the pieces hold, the latter as they would be stored
	claim         share.Claim
	claimed       int64
	err           error
	turns         *turns.Task
	lapAt, shared time.Duration // when the last unit ended, and what each of a producer's owes for its samples
	work          *Work         // that it is a part of
}

// A piece is a need in hand.
type piece struct {
	// What every unit uses comes first, and is copied from the table, so that it takes few lines of the processor's cache.
	view        *plan.View
	repairing   bool
	fromColumns bool
	redo        bool                        // the repair cannot be done after all
	fewSeries   int32                       // see Budget.fewSeries
	readByAll   struct{ first, last int64 } // a producer whose samples span these times feeds every step
	took        time.Duration
	overBudget  string
	err         error
	probe       probe
	fresh       block.Builder

	need
	old     block.Builder // what is to be taken out of the stale extent
	failure error         // of the expression itself, on some producer's samples
}

// scratch is the memory that jobs pass on to one another.
type scratch struct {
	arena      block.Arena
	inHand     []piece
	preloaded  int // keeps the compiler from dropping the loads
	agenda     agenda
	units      []unit
	frame      partial.Frame
	current    partial.Task
	columns    column.Reader
	after      []int64
	samples    []promql.Series
	offers     offerReader
	labelCache labelCache
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (w *Work) newJob(needs []need) *Job {
	t, position := w.t, w.now.position
	j := &Job{Tables: t, scratch: scratches.Get().(*scratch), position: position, budget: t.Budget(), turns: w.task, work: w}
	j.frame.MaxBytes, j.claim = max(leastViewBytes, 2*j.budget.ShardBytes), partial.Working.Claim()
	j.inHand = slices.Grow(j.inHand[:0], len(needs))[:len(needs)]
	j.pieces = make([]*piece, len(needs))
	for i, n := range needs {
		p := &j.inHand[i]
		p.need, p.repairing = n, n.repairable() && retractable(n, position)
		j.pieces[i] = p
	}
	j.plan()
	return j
}

// retractable reports whether evaluating the changed producers at the stale extent's position gives the very
// values that went into it. A collector on another kind of processor may have rounded differently.
func retractable(n need, position uint64) bool {
	clean := n.table.view.Def.Merge.Kind != summary.Ranks
	for _, r := range n.stale {
		r.Annotations(n.grid.Start, n.grid.End, func(note block.Annotation) {
			clean = clean && note.Text != block.Failed && note.Text != partial.Unusual
		})
	}
	return clean && !slices.ContainsFunc(n.changes, func(c change) bool {
		at, _ := find(n.feeders, c.producer)
		return c.underPartials || n.stale[0].position > position && n.feeders[at].offered.Load() >= n.grid.Start
	})
}

// Step does one producer's work, or stores the results and reports that there is no more.
func (j *Job) Step() (more bool) {
	j.turns.Yield()
	units := j.nextUnits()
	if len(units) == 0 {
		if j.finish() {
			return true
		}
		j.Abandon()
		return false
	}
	p, isNew := units[0].feeder.producer, func(u unit) bool { return u.piece.stale == nil && u.claim == nil }
	anyNew := slices.ContainsFunc(units, isNew)
	for i := range units {
		units[i].piece.probe.left--
	}
	left := j.takeOffers(units)
	if anyNew {
		p.helped.Store(!slices.ContainsFunc(left, isNew))
	}
	j.evaluate(left)
	return true
}

// Err says why some table has not got its steps, if its raw samples could not be read.
func (j *Job) Err() error { return j.err }

// Abandon ends a job that has more to do.
func (j *Job) Abandon() {
	j.turns.Stop()
	j.claim.Release()
	j.arena.Release()
	clear(j.units)
	clear(j.agenda.entries)
	for i := range j.inHand {
		p := &j.inHand[i]
		*p = piece{fresh: p.fresh, old: p.old}
	}
	j.columns.Open(nil, nil, 0)
	points := 0
	for _, s := range j.samples[:cap(j.samples)] {
		points += cap(s.Floats)
	}
	if points <= keptPoints {
		scratches.Put(j.scratch)
	}
	j.scratch = nil
}

var errTooWide = errors.New("the piece has too many groups for its steps")

// outgrows reports whether a result might take the job's states past their bound. How many groups a view has
// cannot be told from its text: count_values may make new ones at every step.
func (j *Job) outgrows(p *piece, r *partial.Result) bool {
	if p.fresh.Grid.Start == p.fresh.Grid.End {
		return false
	}
	steps := int64(p.grid.Len())
	own, more := int64(p.fresh.Groups())*steps, int64(r.Groups())*steps
	return j.states+more > 3*mostStates && own+more > mostStates/32
}

// add gives up a large piece once the job holds more than the shard could store.
func (j *Job) add(p *piece, r *partial.Result, first int64) {
	groups, bytes := p.fresh.Groups(), p.fresh.LeastSize()
	r.AddTo(&p.fresh, first)
	if p.fresh.Groups() == groups {
		return
	}
	j.states, j.bytes = j.states+int64((p.fresh.Groups()-groups)*p.grid.Len()), j.bytes+p.fresh.LeastSize()-bytes
	if held := stateBytes*j.states + 2*j.bytes; held > j.claimed+1<<20 { // A group's key is in the builder, and then in its block.
		j.claim.Grow(int(held - j.claimed))
		j.claimed = held
	}
	if j.bytes/2 > j.budget.ShardBytes && p.fresh.LeastSize() > j.budget.ViewBytes/16 {
		p.overBudget = j.budget.full()
	}
}

// finish stores the pieces' extents. It reports whether some repair has failed, and is to be computed afresh.
func (j *Job) finish() (again bool) {
	const together = 64 // Readers wait while the lock is held.
	var redo []*piece
	for pieces := range slices.Chunk(j.pieces, together) {
		var extents [together]extent
		for i, p := range pieces {
			j.turns.Yield()
			j.heedDeletions(p)
			if b, ok := j.blockOf(p); ok {
				extents[i] = extent{b, j.position}
			} else if p.overBudget == "" && p.err == nil {
				p.repairing, p.redo, redo = false, false, append(redo, p)
			}
		}
		j.mu.Lock()
		for i, p := range pieces {
			j.keep(p, extents[i])
		}
		if j.schedule.unshared {
			j.shareCores(j.clock())
		}
		j.mu.Unlock()
	}
	if j.work.kind != Repairs { // Those go out with the end of their round.
		j.outbox.news.Raise()
	}
	j.counts.rebuilds.Add(uint64(len(redo)))
	j.pieces = redo
	j.plan()
	return redo != nil
}

// heedDeletions comes after a piece's last read, since a deletion is announced before any sample goes.
func (j *Job) heedDeletions(p *piece) {
	if j.deleted(p.table, p.grid, j.position) {
		p.err, j.err = roster.ErrExpired, roster.ErrExpired
	} else if p.repairing && j.deleted(p.table, p.grid, p.stale[0].position) {
		p.redo = true
	}
}

func (j *Job) blockOf(p *piece) (_ block.Block, ok bool) {
	if p.overBudget != "" || p.err != nil || p.redo {
		return block.Block{}, false
	}
	fresh := p.fresh.Block()
	if !p.repairing {
		return fresh, true
	}
	j.counts.repairs.Add(1)
	kind := p.table.view.Def.Merge.Kind
	b := j.arena.NewBuilder(kind, p.grid)
	ok = !slices.ContainsFunc(overlapping(p.stale, p.grid.Start, p.grid.End), func(r extent) bool { return b.Add(r.Block) != nil })
	// A maximum can be taken back once a larger one is in, and a lone value only before another is.
	if kind == summary.Min || kind == summary.Max {
		ok = ok && b.Add(fresh) == nil && b.Retract(&p.old)
	} else {
		ok = ok && b.Retract(&p.old) && b.Add(fresh) == nil
	}
	return b.Block(), ok
}

// keep takes a piece's extent, which may be empty. The caller holds the lock.
func (j *Job) keep(p *piece, r extent) {
	tb := p.table
	switch {
	case p.overBudget != "":
		if !j.shorten(tb) && !j.cutOff(tb, p.grid) {
			j.close(tb, p.overBudget)
		}
	case p.failure != nil && tb.class == learned:
		j.close(tb, fmt.Sprintf("evaluating it fails: %.200s", p.failure))
	case p.err == errTooWide:
		tb.groups = max(4*tb.groups, 4*p.fresh.Groups(), 4*mostStates/p.grid.Len())
		j.work.needs = append(j.work.needs, p.need) // It comes again in shorter pieces.
	case p.err == errCostly:
		tb.plainCost, j.schedule.unshared = plainCost(&p.need), true
		tb.cost.Store(int64(p.probe.least * float64(tb.plainCost)))
	case errors.Is(p.err, roster.ErrExpired): // The next job has a later position.
	case p.err != nil:
		tb.restUntil = j.clock() + restAfterError
	case r.Data != nil:
		j.write(tb, r, j.work.kind)
	}
	if r.Data != nil && !p.repairing {
		tb.groups, tb.plainCost = p.fresh.Groups(), plainCost(&p.need)
		// It is single steps that the budget is about. Several cost less each, but a view that is too slow to keep up has no others.
		if each := int64(p.took) / int64(p.grid.Len()); p.grid.Len() == 1 || each > tb.cost.Load() {
			old := cmp.Or(tb.cost.Load(), each)
			tb.cost.Store((3*old + min(each, 4*old+1000)) / 4)
		}
	}
}
