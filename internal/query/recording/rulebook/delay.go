package rulebook

import (
	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// A group's query_offset changes no step's value. As in Prometheus, a step is recorded only that much later, and until then the one
// before it stands. A rule sees the same step of those that it reads, so it waits as long as they do.

// Delay is how long after its time a step is recorded.
func (r *Rule) Delay() int64 {
	if r.Query == nil {
		return 0
	}
	return max(r.Offset, r.Query.delay)
}

// Recorded returns the time up to which the rule has steps, at a cut that was taken at some time and is complete up to a watermark.
func (r *Rule) Recorded(taken, watermark int64) int64 {
	delay := r.Delay()
	if delay == 0 {
		return watermark
	}
	ahead := max(0, r.Query.Reach.Ahead) // The samples after a step must be complete too, as far as the offset allows for them.
	return min(taken-delay, watermark-min(delay, ahead))
}

// IsDelayed reports whether some rule that the query reads has a delay. The query may be nil.
func (q *Query) IsDelayed() bool { return q != nil && q.anyDelay > 0 }

// measureDelay is for a query whose rules have theirs. A selector that takes any name makes no rule wait for all others.
func (q *Query) measureDelay() {
	for _, u := range q.Uses {
		for i := 0; u != nil && i < len(u.Rules); i++ {
			q.anyDelay = max(q.anyDelay, u.Rules[i].Delay())
			if !engine.TakesAnyName(u.Matchers) {
				q.delay = max(q.delay, u.Rules[i].Delay())
			}
		}
	}
}

// RecordedWindows is Windows at a cut, at which the newest steps may not be recorded yet, so that earlier ones are read.
func (q *Query) RecordedWindows(own batch.Span, first, taken, watermark int64) (batch.Span, int64) {
	if own.From < own.To {
		for r := range q.Rules {
			last := r.Recorded(taken, watermark)
			own.From, first = min(own.From, last-1), min(first, last)
		}
	}
	return q.stepWindows(own, first)
}
