package tables

import "time"

// ReviewAsIf shares out the cores as if a step of each table had been measured to take so long.
func (t *Tables) ReviewAsIf(step time.Duration) {
	for _, tb := range t.tables {
		tb.cost.Store(int64(step))
	}
	t.schedule.reviewAt = 0
	t.review(t.clock())
}

// LetWorkTake makes each piece of a job's work seem to take a time.
func (t *Tables) LetWorkTake(each time.Duration) {
	var now time.Duration
	t.stopwatch = func() time.Duration {
		now += each
		return now
	}
}
