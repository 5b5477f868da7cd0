package publish

import (
	"slices"

	"vouch/internal/wire/batch"
)

// Two Prometheus servers without a replica label share one lane, so all their samples are published. Only the times of
// the target's up show that there are two. While they do, a counter's fall may be no more than two readings in the wrong order.

// KeepsOneSchedule reports whether one scraper can have taken some samples: their gaps are multiples of an interval that it has shown twice in a row.
func KeepsOneSchedule(samples []Sample) bool {
	var gaps []int64
	for i := 1; i < len(samples); i++ {
		gaps = append(gaps, samples[i].T-samples[i-1].T)
	}
	if len(gaps) < 2 {
		return true
	}
	interval := slices.Min(gaps)
	slack, shown := interval/10, false
	for i, gap := range gaps {
		if (gap+slack)%interval > 2*slack {
			return false
		}
		shown = shown || i > 0 && max(gap, gaps[i-1]) <= interval+slack
	}
	return shown || len(gaps) == 2 // One lost scrape, with nothing around it, is no second schedule.
}

// Falls returns, for each fall among a counter's samples, the times from the value before it to the value after.
func Falls(samples []Sample) (falls []batch.Span) {
	samples = valuesOf(samples)
	for i := 1; i < len(samples); i++ {
		if isFall(samples[i-1], samples[i]) {
			falls = append(falls, batch.Span{From: samples[i-1].T, To: samples[i].T})
		}
	}
	return falls
}
