package slabs

import (
	"slices"

	"vouch/internal/sched/turns"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
)

// These are in milliseconds.
const (
	tidyEvery = 60_000
	// settledAfter is the age from which a step is seldom repaired.
	settledAfter = 30_000
)

// tidySome goes on through the views, at a pace that takes it round once in tidyEvery.
func (e *editor) tidySome(task *turns.Task) {
	now := e.s.Now()
	e.Lock()
	overdue := e.sweptAt < now.Clock-tidyEvery // No writer is heard of, and the change log does not last.
	e.Unlock()
	if overdue {
		e.sweep(now.Position, task)
	}
	x := &validator{s: e.s, unpins: true} // Each view was pinned at a position of its own, so they would share no search.
	for _, v := range e.untidy(now.Clock) {
		task.Yield()
		e.tidy(v, now.Clock, x)
	}
}

func (e *editor) untidy(clock int64) (some []*view) {
	e.s.mu.Lock()
	defer e.s.mu.Unlock()
	all, schedule := e.s.views.inOrder(), &e.s.schedule
	turn := func(t int64) int64 { return t/tidyEvery*int64(len(all)) + t%tidyEvery*int64(len(all))/tidyEvery }
	for i := turn(max(schedule.tidiedAt, clock-tidyEvery, 0)); i < turn(clock); i++ {
		some = append(some, all[i%int64(len(all))])
	}
	schedule.tidiedAt = clock
	return some
}

// tidy drops a view's expired steps, moves the settled ones from their slabs into blocks, and notes what it lacks.
func (e *editor) tidy(v *view, clock int64, x *validator) {
	s := e.s
	e.Lock()
	defer e.Unlock()
	s.mu.RLock()
	anyPassedOver := slices.ContainsFunc(v.extents, s.isPassedOver)
	s.mu.RUnlock()
	if anyPassedOver {
		x.position = s.checked.Load()
		e.check(v, x)
	}
	s.mu.RLock()
	extents := appendWithin(e.scratch[:0], v.extents, v.oldest(clock), batch.Forever)
	s.mu.RUnlock()
	joined := e.join(slices.DeleteFunc(extents, isLost), clock)

	s.mu.Lock()
	defer s.mu.Unlock()
	s.views.setExtents(v, joined)
	e.scratch = slices.Delete(extents, 0, len(extents))
	if v.held != nil {
		s.views.tidyHeld(v, clock)
		return
	}
	if v.lacksHistory(clock) {
		v.fallBehind()
	}
	if !slices.ContainsFunc(v.extents, s.isPassedOver) {
		return
	}
	// Its repair may have failed, or the writer may have seen no need for one.
	s.markStale(v)
	if s.Copying() && v.eager(clock) {
		v.fallBehind()
		v.missed = true
	}
}

// isPassedOver reports whether an extent is still pinned after a round that came later. Until there has been one, a look at it would search
// a whole backlog's changes, on every replica, and only find that it is stale.
func (s *Summaries) isPassedOver(r extent) bool { return r.pinned && r.until < s.Served() }

// lacksHistory reports whether the view has a hole, or steps that no round will repair, or has gone long without a step.
func (v *view) lacksHistory(clock int64) bool {
	next := v.oldest(clock)
	for _, r := range v.extents {
		if r.Grid.Start > next || r.pinned && r.Grid.Start < clock-repairedFor {
			return true
		}
		next = r.Grid.End + v.step
	}
	return next < clock-max(idleCatchUp, 4*v.step)
}

// join makes longer extents of the settled ones that follow one another, in the list's memory.
func (e *editor) join(extents []extent, clock int64) []extent {
	joined := extents[:0]
	for len(extents) > 0 {
		parts := e.firstToJoin(extents, clock)
		extents = extents[len(parts):]
		r := parts[0]
		// An extent that is a small part of its block is copied, so that the rest can be freed.
		if r.shelved != nil || len(parts) == 1 && 2*r.Size() > len(r.Data) {
			if r.Grid.End <= clock-settledAfter {
				r.leaveSlab()
			}
			joined = append(joined, r)
			continue
		}
		blocks := make([]block.Block, 0, 16)
		for _, part := range parts {
			blocks = append(blocks, part.Block)
			r.since = max(r.since, part.since)
		}
		if b, err := e.joiner.Join(blocks...); err == nil {
			r.Block = b
			r.inSlab = false
			joined = append(joined, r)
		}
	}
	return joined
}

func (e *editor) firstToJoin(extents []extent, clock int64) []extent {
	const longest = 64
	first := extents[0].Grid
	joinable := func(r *extent) bool {
		isSettled := !r.pinned && r.since <= e.s.checked.Load() && r.Grid.End <= clock-settledAfter
		return isSettled && r.shelved == nil && r.Grid.End < first.Start+longest*first.Step
	}
	n := 1
	for n < len(extents) && joinable(&extents[0]) && joinable(&extents[n]) && extents[n].Grid.Start == extents[n-1].Grid.End+first.Step {
		n++
	}
	// A long extent waits until half as much has come after it, or each of its steps would be copied thirty times.
	if 2*(extents[n-1].Grid.End-first.End) < first.End-first.Start {
		n = 1
	}
	return extents[:n]
}
