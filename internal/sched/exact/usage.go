package exact

import "vouch/internal/wire/apiv1"

// Usage reports on this moment.
func (b *Budget) Usage() apiv1.ExactUsage {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.scheduler
	return apiv1.ExactUsage{Running: s.running, Slots: s.Slots, Waiting: s.waiting(), Samples: s.costlySamples, SampleLimit: s.Samples}
}
