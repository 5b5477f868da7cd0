package engine

import "github.com/prometheus/prometheus/promql"

// steadyIncrease is increase() divided by per, bit for bit, over two or more samples in (from, to]
// of which none is less than the one before. Prometheus's function searches each window for
// resets, and so reads each sample once a step. Without any, only the two ends matter.
func steadyIncrease(samples []promql.FPoint, from, to int64, per float64) float64 {
	seconds := func(ms int64) float64 { return float64(ms) / 1000 }
	oldest, newest := samples[0], samples[len(samples)-1]
	rise, seen := newest.F-oldest.F, seconds(newest.T-oldest.T)
	usual := seen / float64(len(samples)-1)
	unseen := func(ms int64) float64 {
		if gap := seconds(ms); gap < usual*1.1 {
			return gap
		}
		return usual / 2 // The series begins or ends within the window.
	}
	before, after := unseen(oldest.T-from), unseen(to-newest.T)
	if rise > 0 && oldest.F >= 0 {
		if sinceZero := seen * (oldest.F / rise); sinceZero < before {
			before = sinceZero
		}
	}
	return rise * ((seen + before + after) / seen / per)
}
