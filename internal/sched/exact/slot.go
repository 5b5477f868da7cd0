package exact

import "time"

// A Slot lets one query compute. It is safe for concurrent use.
type Slot struct {
	budget *Budget
	waiter *waiter
	settle func(read bool) // or nil

	// These are guarded by the budget's lock.
	began, since time.Time     // when it was first given, and when last
	computed     time.Duration // before that
	asides       int           // how many goroutines are in Aside
	ended        bool
}

// Aside lets another query compute while this one waits for other servers. Coming back never waits: what is left
// is to put their results together, which would otherwise be held in memory for as long as the queue is.
func (s *Slot) Aside(wait func()) {
	s.change(func(now time.Time, all *scheduler) {
		if s.asides++; s.asides == 1 {
			s.computed += now.Sub(s.since)
			all.pause(s.waiter)
		}
	})
	defer s.change(func(now time.Time, all *scheduler) {
		if s.asides--; s.asides == 0 {
			s.since = now
			all.resume(s.waiter)
		}
	})
	wait()
}

// Release gives the slot back. It does nothing the second time.
func (s *Slot) Release() {
	first := s.change(func(now time.Time, all *scheduler) {
		s.ended = true
		if s.asides > 0 {
			all.resume(s.waiter)
		} else {
			s.computed += now.Sub(s.since)
		}
		if !s.waiter.inIdleSlot {
			s.account()
		}
		all.finish(s.waiter)
	})
	if first && s.settle != nil {
		s.settle(true)
	}
}

// account takes note of how long the query has computed. The caller holds the lock.
func (s *Slot) account() {
	b := s.budget
	if s.waiter.lane == firstTimers && b.screenedUntil.After(s.began) { // Refusing the rest of such a flood takes a core too.
		b.rest(firstTimers, min(s.computed, longestRest))
	}
	b.scheduler.measured(s.waiter, s.computed)
}

// change reports false, and does nothing, once the slot has been released.
func (s *Slot) change(do func(now time.Time, all *scheduler)) bool {
	b := s.budget
	idle := b.scheduler.hasIdleCores()
	b.mu.Lock()
	defer b.mu.Unlock()
	if s.ended {
		return false
	}
	b.scheduler.idle = idle
	do(time.Now(), &b.scheduler)
	return true
}
