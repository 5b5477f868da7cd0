package slabs

import (
	"maps"
	"slices"
	"sync/atomic"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/ration"
	"vouch/internal/wire/batch"
)

// These are in milliseconds. They decide what summaries cost, and never what they say.
const (
	// newFor is how long a step that a view has yet to get counts as new. After that it is history.
	newFor = 16 * 60_000
	// A view whose next step is older than backlogAfter is waiting for its producers' backlogs.
	backlogAfter   = 30_000
	restAfterError = 5000
)

// mostNew is how many steps any view gets at once, without waiting for its turn in History.
const mostNew = 8

// A schedule says when there is work. Steps fall due by grid, so between two steps no view is looked at. It is guarded by Summaries.mu.
type schedule struct {
	cores    float64 // for new steps; 0 sets no limit
	unshared bool    // a probe has found a cost since the cores were shared out
	shed     int     // views

	limit   atomic.Int64 // the grids' steps up to this time have fallen due; readers look without the lock
	pending []*view      // they may lack such a step

	lookedAt           int64 // at the producers' seals
	reviewAt, tidiedAt int64
	historyAt          int64 // when to look for history again, unless some views have yet to be filled
}

// lookAt has NewSteps look at a view before its grid's next step.
func (s *schedule) lookAt(v *view) {
	v.unfedAt = batch.Never
	if !v.pending && v.held == nil {
		v.setPending(true)
		s.pending = append(s.pending, v)
	}
}

func (s *schedule) setShed(v *view, so bool) {
	if so == v.shed {
		return
	}
	if so {
		s.shed++
	} else {
		s.shed--
		s.lookAt(v)
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	v.shed = so
}

// Tend says that the caller will keep asking for work. If copying, another replica is the writer.
// Else new steps may take so many cores, or any number if that is 0.
func (s *Summaries) Tend(copying bool, cores float64) {
	s.tended.Store(true)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.schedule.cores = cores
	if s.copying.Swap(copying) == copying {
		return
	}
	for _, v := range s.views.inOrder() {
		v.due = batch.Never
		s.schedule.lookAt(v)
		s.markStale(v)
	}
	s.wake(NewSteps)
	s.wake(Repairs)
}

// Copying reports whether another replica is the writer.
func (s *Summaries) Copying() bool { return s.copying.Load() }

// Resuming says whether the shard is making up for an outage of all its replicas. Every view then lacks the same steps,
// and the writer fills them together. If there are many views, that takes too long for a reader to wait.
func (s *Summaries) Resuming(so bool) {
	const manyViews = 1000
	s.mu.RLock()
	defer s.mu.RUnlock()
	s.resuming.Store(so && len(s.views.byID)-len(s.views.held) > manyViews)
}

// NewSteps returns the steps that have become due, or none if another replica is the writer.
// It also does the housekeeping. One goroutine at a time may call it.
func (s *Summaries) NewSteps() *Work { return s.newWork(NewSteps, (*Work).findNewSteps) }

func (w *Work) findNewSteps(*validator) {
	s := w.s
	s.review(w.now.Clock)
	s.editor.tidySome(w.task)
	if !w.anyDue() {
		return
	}
	seals := gather(s.Feeds, w.now.Clock)
	base := plan.BaseStep.Milliseconds()
	w.leavesLate = s.givesWay() && cells.Floor(seals.limit, base) <= s.schedule.limit.Load()
	w.stepped = Stepped{Whole: seals.limit, Through: seals.limit, Position: w.now.Position}
	pending := w.takePending(&seals)
	w.needs = make([]need, 0, len(pending))
	for views := range slices.Chunk(pending, 256) {
		w.task.Yield()
		w.findSteps(views, &seals)
	}
	if w.Empty() {
		w.noteStepped()
	}
}

// givesWay reports whether a backlog is short of cores, though people have given way. The views that wait for it then get their steps
// together with the next usual one. Each would otherwise have them once its own hosts had come, and every host would be read for each of its groups.
func (s *Summaries) givesWay() bool { return s.help.Load().Turns.Rations().Bounds(ration.LateRules) }

// isOfBacklog reports whether a step that has only now become due is late by more than a usual step.
func isOfBacklog(step, clock int64) bool { return step < clock-plan.BaseStep.Milliseconds() }

// anyDue spares most calls a look at every producer.
func (w *Work) anyDue() bool {
	s := w.s
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Copying() {
		for _, v := range s.schedule.pending {
			v.setPending(false)
		}
		s.schedule.pending = nil
		return false
	}
	awaitsBaseStep := cells.Floor(w.now.Clock, plan.BaseStep.Milliseconds()) > s.Stepped().Through
	due := len(s.schedule.pending) > 0 || awaitsBaseStep || w.now.Clock >= s.schedule.lookedAt+1000
	for step := range s.views.byGrid() {
		due = due || cells.Floor(w.now.Clock, step) > s.schedule.limit.Load()
	}
	return due || !s.tended.Load()
}

// takePending returns the views that lack a step up to the seals' limit, unless they are stalled. They stay pending until they have it.
func (w *Work) takePending(seals *seals) []*view {
	s := w.s
	limit, clock := seals.limit, w.now.Clock
	s.mu.Lock()
	defer s.mu.Unlock()
	grids := s.views.byGrid()
	for _, step := range slices.Sorted(maps.Keys(grids)) {
		if cells.Floor(limit, step) > s.schedule.limit.Load() || !s.tended.Load() {
			for _, v := range grids[step] {
				s.schedule.lookAt(v)
			}
		}
	}
	s.schedule.limit.Store(limit)
	s.schedule.lookedAt = clock
	var taken []*view
	s.schedule.pending = slices.DeleteFunc(s.schedule.pending, func(v *view) bool {
		lacksStep := max(v.newest(), v.unfedAt)+v.step <= limit
		v.setPending(lacksStep && v.eager(clock) && !v.newborn())
		switch {
		case !v.pending || v.restUntil > clock:
		case seals.lasts(v.stall, v.newest()+v.step, clock), w.leavesLate && clock < v.stall.until && isOfBacklog(v.stall.due+v.step, clock):
			w.stepped.Whole = min(w.stepped.Whole, min(v.stall.due, v.newest())+v.step-1)
		default:
			taken = append(taken, v)
		}
		return !v.pending
	})
	return taken
}

func (w *Work) findSteps(views []*view, seals *seals) {
	s := w.s
	clock := w.now.Clock
	first := len(w.needs)
	var failed []*view
	stalls := make([]stall, 0, len(views)) // by need
	for _, v := range views {
		feeders, err := s.feedersOf(v)
		if err != nil {
			failed = append(failed, v)
			continue
		}
		due := seals.dueStep(v.step, feeders)
		w.stepped.Whole = min(w.stepped.Whole, due+v.step-1)
		w.needs = append(w.needs, need{view: v, feeders: feeders, grid: v.steps(due, due)})
		stalls = append(stalls, seals.stallOf(feeders, v.step, due, clock))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, v := range failed {
		v.rest(clock)
	}
	found := w.needs[first:]
	w.needs = w.needs[:first]
	for i, n := range found {
		v := n.view
		v.stall = stalls[i]
		v.due = max(v.due, n.grid.End)
		n.grid.Start = max(v.newest()+v.step, v.oldest(clock))
		if len(n.feeders) == 0 {
			v.unfedAt = n.grid.End
			continue
		} else if n.grid.Start > n.grid.End {
			continue
		} else if w.leavesLate && isOfBacklog(n.grid.End, clock) {
			w.stepped.Whole = min(w.stepped.Whole, n.grid.Start-1)
			continue
		}
		if !v.isNew(n, clock) { // All but the newest are left to History.
			v.fallBehind()
			n.grid.Start = n.grid.End
		}
		w.needs = append(w.needs, n)
	}
}

// isNew reports whether a need is for the steps after the view's last, and those are few enough. The caller holds the lock.
func (v *view) isNew(n need, clock int64) bool {
	fellBehind := v.class < learned && len(v.extents) > 0 && n.grid.Start >= clock-newFor
	return n.missing() && n.grid.Start > v.newest() && (fellBehind || n.grid.Len() <= mostNew)
}
