package tables

import (
	"slices"

	"vouch/internal/sched/turns"
	"vouch/internal/wire/batch"
)

// repairedFor is how far back a round repairs, in milliseconds. It covers the usual panel. Older steps are left to History.
const repairedFor = 70 * 60_000

// rounds is what the next round must look at. It is guarded by Tables.mu.
type rounds struct {
	after      uint64          // the changes up to this position have been seen to
	newestStep int64           // of any table; later samples change nothing
	recheck    map[*table]bool // they have been given extents from before that position
	unindexed  bool            // some tables' feeders may not be in the index
}

// Served is a position at which the recent steps of all views that are kept up have been repaired. It is advice on where to cut,
// and a Read does not rely on it.
func (t *Tables) Served() uint64 { return t.served.Load() }

// NextServed returns a channel that is closed when Served has moved.
func (t *Tables) NextServed() <-chan struct{} { return t.servedMoved.Next() }

// serve needs the lock.
func (t *Tables) serve(position uint64) {
	if position > t.Served() {
		t.served.Store(position)
		t.servedMoved.Raise()
	}
}

// Round returns the repairs for all samples that have come since the last one. Its cost follows the producers that
// have sent some for steps that were already computed. One goroutine at a time may call it, and must finish the work.
func (t *Tables) Round() *Work {
	return t.newWork(Repairs, func(w *Work, s *validator) {
		served := &validator{Tables: t, position: min(t.Served(), s.position), asked: map[question][]change{}}
		for _, dirty := range t.dirtySpans(w.now, s.turns) {
			w.lookForRepairs(served, s, dirty)
		}
	})
}

// dirtySpans returns the steps that may have changed since the last round, with the most valuable tables first.
func (t *Tables) dirtySpans(now *publication, task *turns.Task) (spans []span) {
	t.mu.Lock()
	todo := t.rounds
	t.rounds = rounds{after: now.position, newestStep: todo.newestStep}
	t.mu.Unlock()
	changes, _ := t.changeLog.all(search{todo.after, now.position, todo.newestStep})
	if len(changes)+len(todo.recheck) == 0 && !todo.unindexed {
		return nil
	}
	if t.hasNewSeries(changes) || todo.unindexed {
		t.indexFeeders(task)
	}
	earliest := t.fed.reachedBy(changes)
	for tb := range todo.recheck {
		earliest[tb] = batch.Never
	}

	t.mu.Lock()
	defer t.mu.Unlock()
	for tb, first := range earliest {
		from := max(first, tb.oldest(now.clock))
		if from < now.clock-repairedFor {
			from = now.clock - repairedFor
			tb.behind = tb.behind || tb.eager(now.clock) && !tb.closed
		}
		if tb.eager(now.clock) && from <= tb.newest() {
			spans = append(spans, span{tb, from, tb.newest()})
		}
	}
	slices.SortFunc(spans, func(a, b span) int { return inPriority(a.table, b.table) })
	return spans
}

// hasNewSeries reports whether any of the changes' producers may feed a table that the index does not list for it.
func (t *Tables) hasNewSeries(changes []change) bool {
	changed, _, _ := t.roster.since(t.fed.seen)
	return slices.ContainsFunc(changed, func(p *producer) bool {
		if p == nil {
			return false
		}
		_, found := findChange(changes, p.index)
		return found
	})
}

func (t *Tables) indexFeeders(task *turns.Task) {
	_, _, t.fed.seen = t.roster.since(t.fed.seen)
	t.mu.Lock()
	tables := slices.DeleteFunc(slices.Clone(t.inOrder()), func(tb *table) bool { return len(tb.extents) == 0 })
	t.mu.Unlock()
	for _, tb := range tables {
		task.Yield()
		_, _ = t.feedersOf(tb) // Whoever reads the table meets the same error.
	}
}

// lookForRepairs first brings the extents to the position that was last served. They then make one stretch,
// and a producer's old values are computed at one position for all tables.
func (w *Work) lookForRepairs(served, s *validator, dirty span) {
	tb := dirty.table
	w.t.mu.RLock()
	extents := tb.extents
	w.t.mu.RUnlock()
	aligned, needs, err := served.sort(tb, extents, dirty.from, dirty.to, served.sound[:0], nil)
	served.sound = aligned
	aligned = withStale(aligned, needs)
	if err != nil || slices.ContainsFunc(needs, func(n need) bool { return n.stale == nil }) {
		aligned = extents
	}
	s.sound, needs, err = s.sort(tb, aligned, dirty.from, dirty.to, s.sound[:0], needs[:0])
	w.t.mu.Lock()
	defer w.t.mu.Unlock()
	if err != nil {
		tb.restUntil = w.now.clock + restAfterError
		return
	}
	tb.confirm(extents, s.sound)
	for _, n := range needs {
		if n.stale != nil && !n.after(s.position) {
			w.needs = append(w.needs, n)
		}
	}
}

// write stores an extent that this replica has computed, and passes it on. A round may have passed its position
// meanwhile, so the next must look at it. The caller holds the lock.
func (t *Tables) write(tb *table, r extent, kind Kind) {
	t.store(tb, r)
	if tb.class == unplanned {
		return
	}
	t.post(post{view: tb.view.ID, shed: tb.shed, extent: r})
	switch {
	case r.position >= t.rounds.after:
	case kind == NewSteps: // That is most tables, and few producers have samples for so new a step.
		t.rounds.after = r.position
	case t.rounds.recheck == nil:
		t.rounds.recheck = map[*table]bool{tb: true}
	default:
		t.rounds.recheck[tb] = true
	}
}
