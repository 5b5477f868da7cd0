package slabs

import (
	"maps"
	"slices"

	"vouch/internal/sched/turns"
	"vouch/internal/storage/feeds"
	"vouch/internal/wire/batch"
)

// sweep moves the checked position on to a published one. task may be nil.
func (e *editor) sweep(position uint64, task *turns.Task) {
	e.findFeeders(task)
	e.Lock()
	defer e.Unlock()
	e.sweepLocked(position)
}

// findFeeders does the slow part of a sweep beforehand. After a start that is seconds, in which slabs could not be installed.
func (e *editor) findFeeders(task *turns.Task) {
	unsettled, _ := e.s.Reached(feeds.Changes{}) // The sweep meets the same errors.
	for _, v := range e.viewsOf(unsettled) {
		if task != nil {
			task.Yield()
		}
		_, _ = e.s.feedersOf(v)
	}
}

func (e *editor) sweepLocked(position uint64) {
	s := e.s
	s.mu.RLock()
	waitsForPlan := len(s.views.loaded) > 0 // Those extents would be passed over.
	s.mu.RUnlock()
	if position < s.checked.Load() || waitsForPlan {
		return
	}
	x := s.validatorForMany(position)
	for _, v := range e.reached(position) {
		e.check(v, x)
	}
	e.sweptAt = s.Clock()
	s.checked.Store(position)
}

// reached returns at least the views that have a step which has changed since the checked position.
func (e *editor) reached(position uint64) []*view {
	s := e.s
	s.mu.RLock()
	search := between(s.checked.Load(), position, s.views.newestRead)
	s.mu.RUnlock()
	changes, known := s.Changes(search)
	if known && s.roster.Retains(s.checked.Load()) == nil {
		if changes.Empty() {
			return nil
		}
		if inputs, err := s.Reached(changes); err == nil {
			return e.viewsOf(inputs)
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Collect(maps.Values(s.views.byID))
}

// viewsOf returns those of some inputs that have a step which can read their changes. One that waits for a backlog has none.
func (e *editor) viewsOf(inputs []feeds.Reach) []*view {
	s := e.s
	found := make([]*view, 0, len(inputs))
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, reach := range inputs {
		for v := s.views.byInput[reach.Input]; v != nil; v = v.sibling {
			if len(v.extents) > 0 && reach.First <= v.newest()-v.Def.Lag {
				found = append(found, v)
			}
		}
	}
	return found
}

func (e *editor) check(v *view, x *validator) {
	s := e.s
	s.mu.RLock()
	x.take(v, batch.Never, batch.Forever)
	s.mu.RUnlock()
	extents, altered := x.bringForward()
	if !altered {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if stepsOf(extents) < stepsOf(x.extents) {
		v.fallBehind()
		s.schedule.lookAt(v)
	}
	s.views.setExtents(v, extents)
	s.markStale(v)
}

// bringForward returns the extents in hand as they must be once the validator's position is the checked one.
// Those that have changed are pinned, and those of which that cannot be told are left out.
func (x *validator) bringForward() (_ []extent, altered bool) {
	for rest := x.extents; len(rest) > 0; {
		stretch, base := x.firstStretch(rest)
		rest = rest[len(stretch):]
		staysPinned := !x.unpins && !slices.ContainsFunc(stretch, isOpen)
		if base >= x.position || staysPinned {
			x.sound = append(x.sound, stretch...)
			continue
		}
		first := len(x.sound)
		x.sort(stretch, stretch[0].Grid.Start, stretch[len(stretch)-1].Grid.End)
		altered = altered || stepsOf(x.sound[first:]) < stepsOf(stretch) || slices.ContainsFunc(stretch, isPinned)
		for i := first; i < len(x.sound); i++ {
			x.sound[i].pinned = false
		}
	}
	if x.err != nil { // They may yet turn out to be sound.
		for i := range x.extents {
			x.extents[i].pin(x.checked)
		}
		return x.extents, true
	}
	for _, n := range x.needs {
		for _, r := range n.stale {
			r.pin(x.checked)
			x.sound = replace(x.sound, r)
		}
	}
	return x.sound, altered
}

// markStale has the next round look at a view. The caller holds the lock.
func (s *Summaries) markStale(v *view) {
	if !v.stale && !s.Copying() && v.held == nil {
		v.stale = true
		s.stale = append(s.stale, v)
	}
}
