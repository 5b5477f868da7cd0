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
