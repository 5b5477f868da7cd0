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
	times []int64
	steps []rateWindow // those with two samples or more
	short bool         // some have only two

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

// slideRates is slide for a rate or an increase. It reports false for a series that ever falls, or has a stale marker.
func (s *scan) slideRates(samples []promql.FPoint) bool {
	if len(samples) < 2 {
		return false
	}
	w := &s.rates
	rises, sameTimes := risesAt(samples, w.times)
	if !rises {
		return false
	} else if !sameTimes {
		s.findRateWindows(samples)
	}
	had := len(s.points)
	s.points = slices.Grow(s.points, len(w.steps))[:had+len(w.steps)]
	points := s.points[had:]
	fillRates(points, samples, w.steps)

	// A counter that rises, and once is as high as all that it has yet to rise, is far from zero in every later window.
	for i, step := range w.steps {
		oldest := samples[step.first].F
		if !w.short && oldest >= samples[len(samples)-1].F-oldest {
			break
		}
		if rise := samples[step.last].F - oldest; rise > 0 && !window.FarFromZero(oldest, rise, int(step.last-step.first)+1) {
			points[i].F = rise * s.extrapolation(samples[step.first:step.last+1], step.step, rise)
		}
	}
	return true
}

// risesAt reports whether no sample is NaN or below the one before, and if so, whether they are at some times.
func risesAt(samples []promql.FPoint, times []int64) (rises, sameTimes bool) {
	before := samples[0].F
	if len(times) != len(samples) {
		for _, p := range samples {
			if !(p.F >= before) {
				return false, false
			}
			before = p.F
		}
		return true, false
	}
	var differs int64
	for i, p := range samples {
		if !(p.F >= before) {
			return false, false
		}
		before = p.F
		differs |= p.T ^ times[i]
	}
	return true, differs == 0
}

func fillRates(points, samples []promql.FPoint, steps []rateWindow) {
	points = points[:len(steps)]
	for i := range steps {
		w := &steps[i]
		points[i] = promql.FPoint{T: w.step, F: (samples[w.last].F - samples[w.first].F) * w.factor}
	}
}

func (s *scan) findRateWindows(samples []promql.FPoint) {
	w := &s.rates
	w.times = slices.Grow(w.times[:0], len(samples))[:len(samples)]
	for i, p := range samples {
		w.times[i] = p.T
	}
	times, steps, short := w.times, w.steps[:0], false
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
		short = short || end-first == 2
		p := placing{step - times[first], step - times[end-1], end - first}
		known := &w.factors[uint64(p.last)*0x9e3779b97f4a7c15>>60]
		if known.placing != p {
			known.placing, known.factor = p, s.extrapolation(samples[first:end], step, 0)
		}
		steps = append(steps, rateWindow{step, int32(first), int32(end - 1), known.factor})
	}
	w.steps, w.short = steps, short
}

// extrapolation returns the factor for the rise of a window's samples.
func (s *scan) extrapolation(samples []promql.FPoint, step int64, rise float64) float64 {
	end := step - s.selector.Offset.Milliseconds()
	return window.Extrapolation(samples[0], samples[len(samples)-1].T, len(samples), rise, end-s.span, end, s.per)
}
