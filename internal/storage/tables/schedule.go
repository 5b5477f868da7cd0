package tables

import (
	"cmp"
	"maps"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/tables/block"
	"vouch/internal/wire/batch"
)

// These are in milliseconds. They decide what summaries cost, and never what they say.
const (
	// A step waits this long at most for the shard's slowest few producers, so that its tables are computed together.
	gatherFor = 4000
	// recent is how far back steps are repaired along with each new one.
	recent = 5 * 60_000
	// A table that a read has repaired is left to its readers for so long. They will be back before the job has ended.
	leaveToReads = 3000
	// copyFor is how long a step that is due is left to the replica that should compute it.
	copyFor = 8000
	// A table whose next step is older than backlogAfter is waiting for its producers' backlogs.
	backlogAfter   = 30_000
	restAfterError = 5000
	tidyEvery      = 30_000
	scanEvery      = 1000
	// A view that nobody has declared is idle once it has not been read for so long. It then catches up only now and then.
	idleAfter, idleCatchUp = 3 * 60_000, 30 * 60_000
)

// mostChanges bounds the repairs that go with a step, counted by table and producer. However late the
// fleet is, new steps then still come out on time. The other repairs wait for the next step, or for a read.
const mostChanges = 30_000

// mostLearnedHistory is a few seconds of work in each shard.
const mostLearnedHistory = 150_000_000

type schedule struct {
	cores    float64 // for new steps; 0 sets no limit
	reviewAt int64
	unshared bool // a probe has found a cost since the cores were shared out
	unfilled int  // tables
	shed     int

	late            []int64 // for sealedEnough
	pending         []*table
	nextDue, scanAt int64 // of the tables that are not pending
	historyAt       int64 // when to look at their history again, unless some have yet to be filled
}

// tableSchedule is a table's part in that.
type tableSchedule struct {
	due       int64     // its newest step that is worth computing
	waiting   bool      // it lacks that step
	dueAt     int64     // since when
	heldBy    *producer // it is late for the next step; it belongs to the goroutine that calls NewSteps
	tidyAt    int64
	restUntil int64
	askAfter  int64 // for its history
	behind    bool  // it lacks history, or some is out of date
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
	tb.unfilled, tb.behind = false, false
}

// Tend says that the caller will keep asking for NewSteps, so that a read may leave those to it. If
// copying, another replica computes them. Else they may take so many cores, or any number if that is 0.
func (t *Tables) Tend(copying bool, cores float64) {
	t.tended.Store(true)
	t.copying.Store(copying)
	t.mu.Lock()
	defer t.mu.Unlock()
	t.schedule.cores = cores
}

// Resuming says whether the shard is making up for an outage of all its replicas. Every table then lacks the same steps,
// and the background fills them at a fraction of what it would cost each read, and each replica, to compute its own.
// So if there are manyTables, reads leave that to it, and the replicas that copy wait for the one that computes.
func (t *Tables) Resuming(so bool) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	t.resuming.Store(so && len(t.tables) > manyTables)
}

// Work is what some tables need, as of one position. It is for one goroutine.
type Work struct {
	t       *Tables
	now     *publication
	purpose purpose
	tables  []*table
	needs   []need
	// peerBusy means that the replica which was asked has yet to finish its own history.
	peerBusy  bool
	confirmed bool    // its tables' extents were brought to a position a moment ago
	reader    *reader // if it is for one
}

type purpose byte

const (
	forHistory purpose = iota
	forNewSteps
	forRead
)

// Empty reports whether there is nothing to do.
func (w *Work) Empty() bool { return len(w.needs) == 0 }

// Split takes the work's needs away, in parts that may be started side by side.
func (w *Work) Split(most int) (parts []*Work) {
	for needs := range slices.Chunk(w.needs, len(w.needs)/most+1) {
		parts = append(parts, &Work{t: w.t, now: w.now, purpose: w.purpose, needs: needs})
	}
	w.needs = nil
	return parts
}

// Start returns a job for as much of the work as one should take. The rest stays in the work, and comes up again if it is dropped.
func (w *Work) Start() *Job {
	w.t.mu.RLock()
	some, rest := takeNeeds(slices.DeleteFunc(w.needs, func(n need) bool { return w.purpose != forRead && n.table.shed && n.table.costly() })) // A probe may just have found that.
	w.needs = rest
	w.t.mu.RUnlock()
	var queue *turns.Queue // History goes by the cores that are spare, and must not hold a turn while it rests.
	if w.purpose == forNewSteps {
		queue = w.t.queue()
	}
	j := w.t.newJob(w.now.position, some, queue.Background())
	w.t.mu.RLock()
	defer w.t.mu.RUnlock()
	for _, p := range j.pieces {
		if w.purpose != forRead && w.t.schedule.cores > 0 && p.table.class != forRule && p.table.cost.Load() == 0 && !p.repairing {
			p.probe.left = probed
		}
	}
	return j
}

// NewSteps returns the steps that have become due, and the recent ones that late samples have changed.
// It also does the tables' housekeeping. One goroutine at a time may call it.
func (t *Tables) NewSteps() *Work {
	w := &Work{t: t, now: t.now.Load(), purpose: forNewSteps}
	t.review(w.now.clock)
	if t.nothingDue(w.now.clock) {
		return w
	}
	limit, sealed := t.gathered(w.now.clock)
	candidates, untidy := t.scan(limit, w.now.clock)
	s, joiner := w.validate(), new(block.Joiner)
	for _, tb := range untidy {
		s.tidy(tb, w.now.clock, joiner)
	}
	for _, tb := range candidates {
		if t.advanceDue(tb, limit, sealed, w.now.clock) {
			w.tables = append(w.tables, tb)
		}
	}
	w.refresh(s)
	if !slices.ContainsFunc(w.needs, func(n need) bool { return n.stale == nil }) {
		t.summarized.Store(limit)
	}
	return w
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
		if next := tb.due + tb.step(); tb.waiting || next <= limit && (tb.eager(clock) || tb.behind) {
			candidates = append(candidates, tb)
		} else if next > limit {
			s.nextDue = min(s.nextDue, next)
		}
		if tb.tidyAt <= clock {
			untidy = append(untidy, tb)
		}
	}
	s.pending = candidates
	return candidates, untidy
}

// gathered returns the time up to which nearly all of the shard's producers are complete, or have had long enough,
// and that up to which all are.
func (t *Tables) gathered(clock int64) (limit, sealed int64) {
	all, _, _ := t.roster.since(-1)
	var late []int64
	for _, p := range all {
		if p != nil && p.seal.Load() < clock {
			late = append(late, p.seal.Load())
		}
	}
	return max(clock-gatherFor, sealedBut(late, len(all)/32, clock)), sealedBut(late, 0, clock)
}

// sealedBut returns the time up to which all but so many producers are complete, given the seals before a limit.
func sealedBut(late []int64, spared int, limit int64) int64 {
	if len(late) <= spared {
		return limit
	}
	slices.Sort(late)
	return late[spared]
}

// advanceDue reports whether a table has a step to compute. A few of its feeders may still be missing
// from it, since putting those in afterwards is cheaper than reading all the others a second time.
func (t *Tables) advanceDue(tb *table, limit, sealed, clock int64) bool {
	due := partial.Floor(limit, tb.step())
	if due > sealed && due > tb.due {
		if tb.heldBy != nil && tb.heldBy.seal.Load() < tb.due+tb.step() && !tb.waiting {
			return false
		}
		due = partial.Floor(t.sealedEnough(tb, due), tb.step())
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if due = max(due, tb.oldest(clock)-tb.step()); due > tb.due {
		if !tb.waiting {
			tb.dueAt = clock
		}
		tb.due, tb.waiting = due, true
	}
	tb.waiting = tb.waiting && tb.eager(clock) && !tb.closed
	return tb.waiting
}

// sealedEnough returns the time, up to a step, through which all but an eighth of a table's feeders are complete.
// When the whole fleet is late, every table waits, and each look must cost it no more than the seal of one producer.
func (t *Tables) sealedEnough(tb *table, step int64) int64 {
	feeders, _ := t.feedersOf(tb) // The validator meets the same error.
	late := t.schedule.late[:0]
	for _, f := range feeders {
		if seal := f.seal.Load(); seal < step {
			late = append(late, seal)
		}
	}
	t.schedule.late, tb.heldBy = late, nil
	sealed := sealedBut(late, len(feeders)/8, step)
	for i := 0; sealed < step && i < len(feeders) && tb.heldBy == nil; i++ {
		if feeders[i].seal.Load() == sealed {
			tb.heldBy = feeders[i].producer
		}
	}
	return sealed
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

func (w *Work) validate() *validator {
	return &validator{Tables: w.t, position: w.now.position, published: w.now.position, asked: map[question][]change{}, turns: w.t.queue().Background()}
}

// refresh works out what the tables need, and notes which of them need nothing.
func (w *Work) refresh(s *validator) {
	defer s.turns.Stop()
	if w.purpose == forRead {
		w.reader.validate(s.published)
		w.needs = w.reader.worthAsking()
		return
	}
	w.needs = w.needs[:0]
	var sound []extent
	changes := 0
	for _, tb := range w.tables {
		w.t.mu.RLock()
		extents, from, due, closed := tb.extents, tb.oldest(w.now.clock), tb.due, tb.closed
		w.t.mu.RUnlock()
		if w.purpose == forNewSteps {
			from = max(from, due-recent)
			if (changes > mostChanges || w.now.clock < tb.repairedAt.Load()+leaveToReads) && len(extents) > 0 {
				from = max(from, extents[len(extents)-1].Grid.End+1)
			}
		}
		first := len(w.needs)
		var err error
		sound = sound[:0]
		if !closed {
			sound, w.needs, err = s.sort(tb, extents, from, min(due, w.now.clock), sound, w.needs)
		}
		for _, n := range w.needs[first:] {
			changes += len(n.changes)
		}
		w.t.mu.Lock()
		if err != nil {
			w.needs, tb.restUntil = w.needs[:first], w.now.clock+restAfterError
		} else {
			if !w.confirmed {
				tb.confirm(extents, sound)
			}
			w.needs = append(w.needs[:first], w.narrow(tb, due, w.needs[first:])...)
		}
		w.t.mu.Unlock()
	}
	w.confirmed = w.purpose == forNewSteps
}

// narrow keeps the needs that belong to this kind of work. The caller holds the lock.
func (w *Work) narrow(tb *table, due int64, needs []need) []need {
	const mostNew = 8
	isNew := func(n need) bool { return n.stale == nil && n.grid.End == due && n.grid.Len() <= mostNew }
	if w.purpose == forHistory {
		if tb.shed && tb.costly() { // Its history would take hours, and be out of date at once.
			needs = nil
		} else if tb.eager(w.now.clock) { // Its new steps and their repairs are seen to anyway.
			needs = slices.DeleteFunc(needs, func(n need) bool {
				return isNew(n) && len(tb.extents) > 0 && tb.waiting || n.stale != nil && n.grid.Start > due-recent
			})
		}
		if tb.class >= learned && tb.history > plan.MostLearnedSteps*tb.step() {
			needs = lastAsked(tb, needs)
		}
		if tb.history > tb.declared && workOf(needs) > mostLearnedHistory {
			if !w.t.shorten(tb) {
				w.t.close(tb, "filling its history would take too long for a query that nobody has declared")
			}
			return nil
		} else if len(needs) == 0 && (!w.t.resuming.Load() || due+tb.step() > w.now.clock-backlogAfter) {
			w.t.markFilled(tb)
		}
		return needs
	}
	tb.waiting = false
	if tb.class >= learned && tb.unfilled && len(tb.extents) == 0 { // Its history comes first, which may show that it costs too much.
		return nil
	}
	kept := needs[:0]
	for _, n := range needs {
		if n.stale == nil && !isNew(n) {
			tb.behind, n.grid = true, engine.Grid{Start: max(n.grid.Start, due), End: n.grid.End, Step: n.grid.Step}
		}
		if n.grid.Start <= n.grid.End {
			kept, tb.waiting = append(kept, n), tb.waiting || n.stale == nil
		}
	}
	return kept
}

// lastAsked narrows some needs to the steps that a read has last found missing.
func lastAsked(tb *table, needs []need) (kept []need) {
	asked := tb.asked.Load()
	for i := 0; asked != nil && i < len(needs); i++ {
		n := needs[i]
		n.grid, n.stale = tb.steps(max(n.grid.Start, asked.Start), min(n.grid.End, asked.End)), nil
		if n.grid.Start <= n.grid.End {
			kept = append(kept, n)
		}
	}
	return kept
}

// History returns what the most valuable tables lack of their older steps. One goroutine at a time may call it.
func (t *Tables) History() *Work {
	w, mostTables := &Work{t: t, now: t.now.Load(), purpose: forHistory}, 512
	if t.resuming.Load() && !t.copying.Load() {
		mostTables *= 4 // The work is split, and the tables of each part share their reads.
	}
	var tables []*table
	t.mu.Lock()
	if s := &t.schedule; s.unfilled > 0 || w.now.clock >= s.historyAt || !t.tended.Load() {
		for _, tb := range t.inOrder() {
			if tb.behind && tb.due != batch.Never && max(tb.restUntil, tb.askAfter) <= w.now.clock && len(tb.busy) == 0 {
				tables = append(tables, tb)
			}
		}
		if tables == nil {
			s.historyAt = w.now.clock + scanEvery
		}
	}
	t.mu.Unlock()
	popular := slices.DeleteFunc(slices.Clone(tables), func(tb *table) bool { return !tb.popular() })
	for _, w.tables = range slices.AppendSeq([][]*table{popular}, slices.Chunk(tables, mostTables)) {
		w.refresh(w.validate())
		if !w.Empty() {
			break
		}
	}
	return w
}

// Overdue keeps only what should not be left any longer to the replica that computes for the shard.
func (w *Work) Overdue() {
	w.t.mu.Lock()
	defer w.t.mu.Unlock()
	w.needs = slices.DeleteFunc(w.needs, func(n need) bool {
		if w.purpose == forNewSteps {
			return n.stale != nil || n.table.shed || n.table.costly() && n.table.class != forRule || w.now.clock < n.table.dueAt+copyFor || w.t.resuming.Load()
		} else if !w.peerBusy || n.table.popular() && !w.t.resuming.Load() { // The replica that computes may not know that it is.
			return false
		}
		n.table.askAfter = w.now.clock + 300
		return true
	})
}

// CatchUp does all the work that is due, here and now.
func (t *Tables) CatchUp() (err error) {
	for _, next := range []func() *Work{t.NewSteps, t.History} {
		for w := next(); !w.Empty() && err == nil; w = next() {
			j := w.Start()
			for j.Step() {
			}
			err = j.Err()
		}
	}
	return err
}
