package exact

// Usage is how much of a budget is taken.
type Usage struct {
	Running     int   `json:"running"`
	Slots       int   `json:"slots"`
	Waiting     int   `json:"waiting"`
	Samples     int64 `json:"samples"` // estimated for the costly queries in flight
	SampleLimit int64 `json:"sample_limit"`
}

// Usage reports on this moment.
func (b *Budget) Usage() Usage {
	b.mu.Lock()
	defer b.mu.Unlock()
	s := &b.scheduler
	return Usage{s.running, s.Slots, s.waiting(), s.costlySamples, s.Samples}
}
