package tables

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/batch"
)

// These are in milliseconds. They decide what summaries cost, and never what they say.
const (
	// A step waits this long at most for the shard's slowest few producers, so that its tables are computed together.
	gatherFor = 4000
	// newFor is how long a step that a table has yet to get counts as new. After that it is history.
	newFor = 16 * 60_000
	// A table whose next step is older than backlogAfter is waiting for its producers' backlogs.
	backlogAfter   = 30_000
	restAfterError = 5000
	tidyEvery      = 30_000
	scanEvery      = 1000
	// A view that nobody has declared is idle once it has not been read for so long. It then catches up only now and then.
	idleAfter, idleCatchUp = 3 * 60_000, 30 * 60_000
)

type schedule struct {
	cores    float64 // for new steps; 0 sets no limit
	reviewAt int64
	unshared bool // a probe has found a cost since the cores were shared out
	unfilled int  // tables
	shed     int

	pending         []*table
	nextDue, scanAt int64 // of the tables that are not pending
	historyAt       int64 // when to look at their history again, unless some have yet to be filled
}

// tableSchedule is a table's part in that.
type tableSchedule struct {
	due       int64     // its newest step that is worth computing
	waiting   bool      // it lacks that step
	heldBy    *producer // it is late for the next step; it belongs to the goroutine that calls NewSteps
	tidyAt    int64
	restUntil int64
	askAfter  int64 // for its history
	behind    bool  // it lacks history, or some is out of date
	missed    bool  // the writer may have repaired it while this replica was not listening
	unfilled  bool  // it has never had all the history that the plan asks for
	shed      bool  // there is no time to keep it up to date
}

func (tb *table) use(clock int64) {
	tb.used.Store(clock)
	tb.reads.Add(1)
}

// popular reports whether a table is read every second or so. If it lacks history, each of those reads goes to raw samples.
func (tb *table) popular() bool { return tb.reads.Load() >= 32 }

func (tb *table) idle(clock int64) bool {
	return tb.class >= learned && clock-tb.used.Load() > max(idleAfter, 4*tb.step())
}

// eager reports whether the table's new steps are computed before anybody asks.
func (tb *table) eager(clock int64) bool { return !tb.shed && tb.class != unplanned && !tb.idle(clock) }

// newborn reports whether a table is waiting for its first steps. History finds its feeders and binds them, so that no other table waits for that.
func (tb *table) newborn() bool { return tb.unfilled && len(tb.extents) == 0 }

// fallBehind has History look at the table.
func (tb *table) fallBehind() { tb.behind = tb.class != unplanned && !tb.closed }

func (t *Tables) markUnfilled(tb *table) {
	if !tb.unfilled && !tb.closed {
		tb.unfilled, tb.behind = true, true
		t.schedule.unfilled++
	}
}

func (t *Tables) markFilled(tb *table) {
	if tb.unfilled {
		t.schedule.unfilled--
	}
	tb.unfilled, tb.behind, tb.missed = false, false, false
}

// Tend says that the caller will keep asking for work. If copying, another replica is the writer.
// Else new steps may take so many cores, or any number if that is 0.
func (t *Tables) Tend(copying bool, cores float64) {
	t.tended.Store(true)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.schedule.cores = cores
	if t.copying.Swap(copying) == copying {
		return
	}
	for _, tb := range t.tables {
		tb.due, tb.waiting = batch.Never, false
	}
	t.schedule.scanAt = 0
	t.rounds.unindexed = true
	t.wake(NewSteps)
	t.wake(Repairs)
}

// Copying reports whether another replica is the writer.
func (t *Tables) Copying() bool { return t.copying.Load() }

// Resuming says whether the shard is making up for an outage of all its replicas. Every table then lacks the same steps,
// and the writer fills them together. If there are many tables, that takes too long for a reader to wait.
func (t *Tables) Resuming(so bool) {
	const manyTables = 1000
	t.mu.RLock()
	defer t.mu.RUnlock()
	t.resuming.Store(so && len(t.tables) > manyTables)
}

// NewSteps returns the steps that have become due, or none if another replica is the writer.
// It also does the tables' housekeeping. One goroutine at a time may call it.
func (t *Tables) NewSteps() *Work { return t.newWork(NewSteps, t.findNewSteps) }

func (t *Tables) findNewSteps(w *Work, s *validator) {
	clock := w.now.clock
	t.review(clock)
	if t.nothingDue(clock) {
		return
	}
	seals := t.gathered(clock)
	candidates, untidy := t.scan(seals.limit, clock)
	var joiner block.Joiner
	for _, tb := range untidy {
		s.tidy(tb, clock, &joiner)
	}
	for _, tb := range candidates {
		if due, ok := t.advanceDue(tb, &seals, clock); ok {
			w.look(s, due, func(needs []need) []need { return tb.keepNew(needs, due.to, clock) })
		}
	}
	if w.Empty() && !t.Copying() {
		t.noteSummarized(seals.limit)
	}
}

// keepNew leaves to History all but the newest of too many steps. The caller holds the lock.
func (tb *table) keepNew(needs []need, due, clock int64) []need {
	needs = slices.DeleteFunc(needs, func(n need) bool { return n.stale != nil || n.grid.End != due })
	for i := range needs {
		if !tb.isNew(needs[i], clock) {
			tb.behind = true
			needs[i].grid.Start = due
		}
	}
	tb.waiting = len(needs) > 0
	return needs
}

// mostNew is how many steps any table gets at once, without waiting for its turn in History.
const mostNew = 8

// isNew reports whether a need is for the steps after the table's last, and those are few enough. The caller holds the lock.
func (tb *table) isNew(n need, clock int64) bool {
	fellBehind := tb.class < learned && len(tb.extents) > 0 && n.grid.Start >= clock-newFor
	return n.stale == nil && n.grid.Start > tb.newest() && (n.grid.Len() <= mostNew || fellBehind)
}

func (t *Tables) noteSummarized(through int64) {
	step := plan.BaseStep.Milliseconds()
	if before := t.summarized.Swap(through); before/step != through/step {
		t.mu.Lock()
		defer t.mu.Unlock()
		t.announce()
	}
}

// nothingDue spares most calls a look at every producer.
func (t *Tables) nothingDue(clock int64) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	s := &t.schedule
	return t.ordered != nil && len(s.pending) == 0 && clock < min(s.nextDue, s.scanAt) && t.tended.Load()
}

// scan returns the tables that may have a step due by a limit, and those to be tidied. Most calls find
// nothing new, so they look only at what the call before has left.
func (t *Tables) scan(limit, clock int64) (candidates, untidy []*table) {
	s := &t.schedule
	t.mu.Lock()
	defer t.mu.Unlock()
	all := s.pending
	if t.ordered == nil || limit >= s.nextDue || clock >= s.scanAt || !t.tended.Load() {
		all, s.nextDue, s.scanAt = t.inOrder(), batch.Forever, clock+scanEvery
	}
	candidates = s.pending[:0]
	for _, tb := range all {
		if tb.closed && tb.class != unplanned || tb.restUntil > clock {
			continue
		}
		if tb.newborn() {
			continue
		}
		switch next := tb.due + tb.step(); {
		case t.Copying():
		case tb.waiting || next <= limit && tb.eager(clock):
			candidates = append(candidates, tb)
		case next > limit:
			s.nextDue = min(s.nextDue, next)
		}
		if tb.tidyAt <= clock {
			untidy = append(untidy, tb)
		}
	}
	s.pending = candidates
	return candidates, untidy
}

// seals is how far the shard's producers have come.
type seals struct {
	limit  int64   // up to which nearly all are complete, or have had long enough
	sealed int64   // up to which all are
	late   []int64 // memory for dueStep
}

func (t *Tables) gathered(clock int64) seals {
	all, _, _ := t.roster.since(-1)
	var late []int64
	for _, p := range all {
		if p != nil && p.seal.Load() < clock {
			late = append(late, p.seal.Load())
		}
	}
	return seals{max(clock-gatherFor, sealedBut(late, len(all)/32, clock)), sealedBut(late, 0, clock), late}
}

// sealedBut returns the time up to which all but so many producers are complete, given the seals before a limit.
func sealedBut(late []int64, spared int, limit int64) int64 {
	if len(late) <= spared {
		return limit
	}
	slices.Sort(late)
	return late[spared]
}

// advanceDue returns the steps that a table has to compute, if any.
func (t *Tables) advanceDue(tb *table, seals *seals, clock int64) (_ span, ok bool) {
	t.mu.RLock()
	due, waiting := tb.due, tb.waiting
	t.mu.RUnlock()
	// When the whole fleet is late, every table waits, and each look must cost it no more than the seal of one producer.
	held := tb.heldBy != nil && tb.heldBy.seal.Load() < due+tb.step()
	if held && !waiting {
		return span{}, false
	} else if !held && due+tb.step() <= seals.limit {
		due, tb.heldBy = t.dueStep(tb, seals)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if due = max(due, tb.oldest(clock)-tb.step()); due > tb.due {
		tb.due, tb.waiting = due, true
	}
	tb.waiting = tb.waiting && tb.eager(clock) && !tb.closed && tb.newest() < tb.due && !t.Copying()
	return span{tb, tb.newest() + 1, tb.due}, tb.waiting
}

// dueStep returns the newest through which all but an eighth of a table's feeders are complete, and who holds back the next.
// Putting those few in afterwards is cheaper than reading all the others a second time.
func (t *Tables) dueStep(tb *table, seals *seals) (due int64, heldBy *producer) {
	due = partial.Floor(seals.limit, tb.step())
	if due <= seals.sealed {
		return due, nil
	}
	feeders, _ := t.feedersOf(tb) // The validator meets the same error.
	seals.late = seals.late[:0]
	for _, f := range feeders {
		if seal := f.seal.Load(); seal < due {
			seals.late = append(seals.late, seal)
		}
	}
	sealed := sealedBut(seals.late, len(feeders)/8, due)
	for i := 0; sealed < due && i < len(feeders) && heldBy == nil; i++ {
		if feeders[i].seal.Load() == sealed {
			heldBy = feeders[i].producer
		}
	}
	return partial.Floor(sealed, tb.step()), heldBy
}

// inOrder returns the tables with the most valuable first, and next to each other those that read the same
// metric. The list never changes. The caller holds the lock.
func (t *Tables) inOrder() []*table {
	if t.ordered == nil {
		t.ordered, t.schedule.scanAt = slices.SortedFunc(maps.Values(t.tables), inPriority), 0
	}
	return t.ordered
}

func inPriority(a, b *table) int {
	if a.class != b.class {
		return cmp.Compare(a.class, b.class)
	}
	return cmp.Compare(a.rank, b.rank)
}
