package slabs

import (
	"sync/atomic"
	"time"
)

// ReviewAsIf shares out the cores as if a step of each view had been measured to take so long.
func (s *Summaries) ReviewAsIf(step time.Duration) {
	for _, v := range s.views.byID {
		v.cost = step
	}
	s.schedule.reviewAt = 0
	s.review(s.Clock())
}

// LetWorkTake makes each piece of a job's work seem to take a time.
func (s *Summaries) LetWorkTake(each time.Duration) {
	var now atomic.Int64
	s.Stopwatch = func() time.Duration {
		return time.Duration(now.Add(int64(each)))
	}
}

// WhileEditing calls a function with the locks held that installing a slab takes.
func (s *Summaries) WhileEditing(do func()) {
	s.editor.Lock()
	defer s.editor.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	do()
}

// Costly counts the views that pass for costly.
func (s *Summaries) Costly() (n int) {
	for _, v := range s.views.byID {
		if v.costly() {
			n++
		}
	}
	return n
}

// HeldWeight is what the held views count for against their room.
func (s *Summaries) HeldWeight() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.views.heldWeight()
}
