package exact

import "vouch/internal/wire/apiv1"

// Usage reports on this moment.
func (b *Budget) Usage() apiv1.ExactUsage {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.scheduler
	return apiv1.ExactUsage{Running: s.running, Slots: s.Slots, Waiting: s.waiting(), Samples: s.costlySamples, SampleLimit: s.Samples}
}

// RecurringWait reports whether any query waits that summaries might have answered. Anybody can make first-timers wait.
func (b *Budget) RecurringWait() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.scheduler.waiting() > len(b.scheduler.lanes[firstTimers])
}
