package tables

import (
	"slices"

	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
)

// mostLearnedHistory is a few seconds of work in each shard.
const mostLearnedHistory = 150_000_000

// askEvery is how often a table looks again, in milliseconds, for steps that are left to others.
const askEvery = 500

// History returns what the most valuable tables lack of their older steps: backfills, and the repairs that are too old
// for a round. One goroutine at a time may call it.
func (t *Tables) History() (w *Work) {
	mostTables := 512
	if t.resuming.Load() && !t.Copying() {
		mostTables *= 4 // The work is split, and the tables of each part share their reads.
	}
	behind := t.tablesBehind()
	popular := slices.DeleteFunc(slices.Clone(behind), func(tb *table) bool { return !tb.popular() })
	for _, tables := range slices.AppendSeq([][]*table{popular}, slices.Chunk(behind, mostTables)) {
		if w = t.newWork(History, func(w *Work, s *validator) { w.findHistory(s, tables) }); !w.Empty() {
			break
		}
	}
	return w
}

func (t *Tables) tablesBehind() (tables []*table) {
	clock := t.clock()
	t.mu.Lock()
	defer t.mu.Unlock()
	s := &t.schedule
	if s.unfilled == 0 && clock < s.historyAt && t.tended.Load() {
		return nil
	}
	for _, tb := range t.inOrder() {
		if tb.behind && tb.restUntil <= clock && (tb.askAfter <= clock || !t.tended.Load()) && len(tb.busy) == 0 {
			tables = append(tables, tb)
		}
	}
	if tables == nil {
		s.historyAt = clock + scanEvery
	}
	return tables
}

func (w *Work) findHistory(s *validator, tables []*table) {
	if len(tables) == 0 {
		return
	}
	seals := w.t.gathered(w.now.clock)
	for _, tb := range tables {
		due, _ := w.t.dueStep(tb, &seals)
		w.look(s, span{tb, batch.Never, due}, func(needs []need) []need { return w.keepHistory(tb, due, needs) })
	}
}

// keepHistory keeps the needs that no other kind of work sees to, and notes a table that is filled. The caller holds the lock.
func (w *Work) keepHistory(tb *table, due int64, needs []need) []need {
	t, clock := w.t, w.now.clock
	var newSteps int
	if tb.shed && tb.costly() { // Its history would take hours, and be out of date at once.
		needs = nil
	} else if tb.eager(clock) {
		needs = slices.DeleteFunc(needs, func(n need) bool {
			if len(tb.extents) > 0 && tb.isNew(n, clock) && (!t.Copying() || n.grid.Start > clock-overdueAfter && !tb.missed) {
				newSteps = n.grid.Len()
				return true
			}
			return n.stale != nil && tb.owes(n, clock) && !tb.missed
		})
	}
	if tb.class >= learned && tb.history > plan.MostLearnedSteps*tb.step() {
		needs = lastAsked(tb, needs)
	}
	catchingUp := newSteps > mostNew || t.resuming.Load() && (newSteps > 1 || due+tb.step() <= clock-backlogAfter)
	switch {
	case tb.history > tb.declared && workOf(needs) > mostLearnedHistory:
		if !t.shorten(tb) {
			t.close(tb, "filling its history would take too long for a query that nobody has declared")
		}
		return nil
	case len(needs) > 0:
	case catchingUp:
		tb.askAfter = clock + 4*askEvery
	default:
		t.markFilled(tb)
	}
	return needs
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
