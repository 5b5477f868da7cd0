package engine

import (
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

// The series of one target have the same timestamps, and come one after another. So a scan of rates finds each step's
// samples, and by how much their rise is extrapolated, once for all of them.

// rateWindows are those of the series that has last been scanned.
type rateWindows struct {
	times  []int64
	steps  []rateWindow // those with two samples or more
	resets []int32      // the samples that are below the one before

	// At a steady interval the samples lie in a window in only a few ways, so their factors recur.
	factors [16]struct {
		placing
		factor float64
	}
}

type rateWindow struct {
	step        int64
	first, last int32
	factor      float64 // unless the counter has only just begun
}

// A placing is where a window's samples lie: how long before its step the first and the last are.
type placing struct {
	first, last int64
	samples     int
}

// slideRates is slide for a rate or an increase. It reports false, and appends nothing, for samples with a NaN or a stale marker, or that fall like a gauge's.
func (s *scan) slideRates(samples []promql.FPoint) bool {
	w := &s.rates
	if len(samples) < 2 {
		return true
	}
	w.resets = w.resets[:0]
	if !riseAt(samples, w.times) {
		if !w.findResets(samples) {
			return false
		} else if !slices.EqualFunc(samples, w.times, func(p promql.FPoint, t int64) bool { return p.T == t }) {
			s.findRateWindows(samples)
		}
	}
	had := len(s.points)
	s.points = slices.Grow(s.points, len(w.steps))[:had+len(w.steps)]
	points, resets := s.points[had:], w.resets
	for i := 0; i < len(points); i++ {
		for len(resets) > 0 && resets[0] <= w.steps[i].first {
			resets = resets[1:]
		}
		nextReset := int32(len(samples))
		if len(resets) > 0 {
			nextReset = resets[0]
		}
		if i += fillRates(points[i:], w.steps[i:], samples[:nextReset]); i < len(points) {
			points[i] = s.rateOf(samples, w.steps[i], resets)
		}
	}
	return true
}

// findResets reports whether slideRates can take the samples.
func (w *rateWindows) findResets(samples []promql.FPoint) bool {
	for i := countRising(samples); i < len(samples); i += countRising(samples[i:]) {
		if !(samples[i].F < samples[i-1].F) || len(w.resets) > 4+i/16 {
			return false
		}
		w.resets = append(w.resets, int32(i))
	}
	return true
}

// countRising counts the first sample, and those after it that are each at least the one before.
func countRising(samples []promql.FPoint) int {
	for i := 1; i < len(samples); i++ {
		if !(samples[i].F >= samples[i-1].F) {
			return i
		}
	}
	return len(samples)
}

// riseAt reports whether samples are at some times, and each is at least the one before.
func riseAt(samples []promql.FPoint, times []int64) bool {
	if len(times) != len(samples) {
		return false
	}
	before := samples[0].F
	for i, p := range samples {
		if p.T != times[i] || !(p.F >= before) {
			return false
		}
		before = p.F
	}
	return true
}

// fillRates gives the first windows their points, and counts them. It stops at one that reaches beyond the samples, or in which
// the counter may have begun: less than twice its samples' span is ever extrapolated.
func fillRates(points []promql.FPoint, steps []rateWindow, samples []promql.FPoint) int {
	points = points[:len(steps)]
	for i := range steps {
		w := &steps[i]
		if uint(w.last) >= uint(len(samples)) {
			return i
		}
		oldest := samples[w.first].F
		rise := samples[w.last].F - oldest
		if !(oldest >= 2*rise) {
			return i
		}
		points[i] = promql.FPoint{T: w.step, F: rise * w.factor}
	}
	return len(steps)
}

// rateOf is for any window. The resets are those that may be in it, and later ones.
func (s *scan) rateOf(samples []promql.FPoint, w rateWindow, resets []int32) promql.FPoint {
	rise := samples[w.last].F - samples[w.first].F
	for _, reset := range resets {
		if reset > w.last {
			break
		} else if reset > w.first {
			rise += samples[reset-1].F
		}
	}
	return promql.FPoint{T: w.step, F: rise * s.extrapolation(samples[w.first:w.last+1], w.step, rise)}
}

func (s *scan) findRateWindows(samples []promql.FPoint) {
	w := &s.rates
	w.times = slices.Grow(w.times[:0], len(samples))[:len(samples)]
	for i, p := range samples {
		w.times[i] = p.T
	}
	times, steps := w.times, w.steps[:0]
	first, end := 0, 0
	offset := s.selector.Offset.Milliseconds()
	for step, left := s.grid.Start, s.grid.Len(); left > 0 && first < len(times); step, left = step+s.grid.Step, left-1 {
		for end < len(times) && times[end] <= step-offset {
			end++
		}
		for first < end && times[first] <= step-offset-s.span {
			first++
		}
		if end-first < 2 {
			continue
		}
		p := placing{step - times[first], step - times[end-1], end - first}
		known := &w.factors[uint64(p.last)*0x9e3779b97f4a7c15>>60]
		if known.placing != p {
			known.placing, known.factor = p, s.extrapolation(samples[first:end], step, 0)
		}
		steps = append(steps, rateWindow{step, int32(first), int32(end - 1), known.factor})
	}
	w.steps = steps
}

// extrapolation returns the factor for the rise of a window's samples.
func (s *scan) extrapolation(samples []promql.FPoint, step int64, rise float64) float64 {
	end := step - s.selector.Offset.Milliseconds()
	return window.Extrapolation(samples[0], samples[len(samples)-1].T, len(samples), rise, end-s.span, end, s.per)
}
