package slabs

import (
	"cmp"
	"slices"

	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
)

// mostLearnedHistory is a few seconds of work in each shard.
const mostLearnedHistory = 150_000_000

// manyUnfilled is more views than a few dashboards have.
const manyUnfilled = 256

// askEvery is how often a view looks again, in milliseconds, for steps that are left to others.
const askEvery = 500

// History returns what the most valuable views lack of their older steps: backfills, and the repairs that are too old
// for a round. One goroutine at a time may call it.
func (s *Summaries) History() *Work {
	const mostViews = 4096
	workFor := func(views []*view) *Work {
		return s.newWork(History, func(w *Work, x *validator) { w.findHistory(x, views) })
	}
	byClass, popular := s.viewsBehind()
	w := workFor(s.byFeeders(popular))
	for i := 0; i < len(byClass) && w.Empty(); i++ {
		for views := range slices.Chunk(s.byFeeders(byClass[i]), mostViews) {
			if w = workFor(views); !w.Empty() {
				break
			}
		}
	}
	return w
}

// byFeeders puts together the views that the same producers feed, as those of one depot or service do. A job has room for only
// some views, and binds and reads each of its producers anew. So a producer should be in few jobs.
func (s *Summaries) byFeeders(views []*view) []*view {
	type keyed struct {
		*view
		feeders [3]int32 // how many, the first and the last, which few sets share
	}
	task := s.help.Load().taskFor(History)
	defer task.Stop()
	all := make([]keyed, len(views))
	for i, v := range views {
		task.Yield()
		all[i].view = v
		if feeders, _ := s.feedersOf(v); len(feeders) > 0 { // The validator meets the same error.
			all[i].feeders = [3]int32{int32(len(feeders)), feeders[0].Producer, feeders[len(feeders)-1].Producer}
		}
	}
	slices.SortFunc(all, func(a, b keyed) int {
		return cmp.Or(slices.Compare(a.feeders[:], b.feeders[:]), cmp.Compare(a.rank, b.rank))
	})
	for i := range all {
		views[i] = all[i].view
	}
	return views
}

// leavesToBackfill reports whether a read from a time on is to go without a view that has only some extents so far. A backfill shares
// its reads among many views. If each were looked into and computed for its own readers, those would take the cores that it needs.
func (s *Summaries) leavesToBackfill(v *view, extents []extent, from int64) bool {
	if len(extents) > 0 && extents[0].Grid.Start <= from || !s.help.Load().Turns.IsCrowded() {
		return false
	}
	s.mu.RLock()
	defer s.mu.RUnlock()
	return v.unfilled && v.class == declared && s.views.unfilled > manyUnfilled
}

// viewsBehind lists the popular ones twice.
func (s *Summaries) viewsBehind() (byClass [unplanned + 1][]*view, popular []*view) {
	clock := s.Clock()
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.views.unfilled == 0 && clock < s.schedule.historyAt && s.tended.Load() {
		return byClass, nil
	}
	found := false
	for _, v := range s.views.inOrder() {
		if v.behind && v.restUntil <= clock && (v.askAfter <= clock || !s.tended.Load()) {
			found = true
			byClass[v.class] = append(byClass[v.class], v)
			if v.popular() {
				popular = append(popular, v)
			}
		}
	}
	if !found {
		s.schedule.historyAt = clock + 2*askEvery
	}
	return byClass, popular
}

func (w *Work) findHistory(x *validator, views []*view) {
	if len(views) == 0 {
		return
	}
	seals := gather(w.s.Feeds, w.now.Clock)
	for _, v := range views {
		feeders, _ := w.s.feedersOf(v) // The validator meets the same error.
		due := seals.dueStep(v.step, feeders)
		w.look(x, span{v, batch.Never, due}, func(needs []need) []need { return w.keepHistory(v, due, needs) })
	}
}

// keepHistory keeps the needs that no other kind of work sees to, and notes a view that is filled. The caller holds the lock.
func (w *Work) keepHistory(v *view, due int64, needs []need) []need {
	s := w.s
	clock := w.now.Clock
	var newSteps int
	if v.goesWithoutHistory() {
		needs = nil
	} else if v.eager(clock) {
		needs = slices.DeleteFunc(needs, func(n need) bool {
			if len(v.extents) > 0 && v.isNew(n, clock) && (!s.Copying() || n.grid.Start > clock-overdueAfter && !v.missed) {
				newSteps = n.grid.Len()
				return true
			}
			return n.stale != nil && v.owes(n, clock) && !v.missed
		})
	}
	if v.class >= learned && v.history > plan.MostLearnedSteps*v.step {
		needs = lastAsked(v, needs)
	}
	catchingUp := newSteps > mostNew || s.resuming.Load() && (newSteps > 1 || due+v.step <= clock-backlogAfter)
	switch {
	case v.history > v.declared && workOf(s.Feeds, needs) > mostLearnedHistory:
		if !s.views.shorten(v) {
			s.views.close(v, "filling its history would take too long for a query that nobody has declared")
		}
		return nil
	case len(needs) > 0:
	case catchingUp:
		const quickestPace = 8 // of a backlog of the whole shard
		v.askAfter = clock + min(max(4*askEvery, (clock-due)/quickestPace), 20*askEvery)
	default:
		s.views.markFilled(v)
	}
	return needs
}

// lastAsked narrows some needs to the steps that a read has last found missing.
func lastAsked(v *view, needs []need) (kept []need) {
	asked := v.asked.Load()
	for i := 0; asked != nil && i < len(needs); i++ {
		n := needs[i]
		n.grid = v.steps(max(n.grid.Start, asked.Start), min(n.grid.End, asked.End))
		n.stale = nil
		if n.grid.Start <= n.grid.End {
			kept = append(kept, n)
		}
	}
	return kept
}
