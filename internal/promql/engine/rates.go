package engine

import (
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

// The series of one target have the same timestamps, and come one after another. So a scan of rates finds each step's
// samples, and by how much their rise is extrapolated, once for all of them.

// rateWindows are those of the series that has last been scanned.
type rateWindows struct {
	times []int64
	steps []rateWindow // those with two samples or more
}

type rateWindow struct {
	step        int64
	first, last int32
	factor      float64 // unless the counter has only just begun
}

// slideRates is slide for a rate or an increase. It reports false for a series that ever falls, or has a stale marker.
func (s *scan) slideRates(samples []promql.FPoint) bool {
	if len(samples) < 2 {
		return false
	}
	w := &s.rates
	sameTimes := len(w.times) == len(samples) && w.times[0] == samples[0].T
	for i := 1; i < len(samples); i++ {
		if !(samples[i].F >= samples[i-1].F) {
			return false
		}
		sameTimes = sameTimes && w.times[i] == samples[i].T
	}
	if !sameTimes {
		s.findRateWindows(samples)
	}
	for _, step := range w.steps {
		oldest := samples[step.first].F
		rise := samples[step.last].F - oldest
		if rise > 0 && !window.FarFromZero(oldest, rise, int(step.last-step.first)+1) {
			step.factor = s.extrapolation(samples[step.first:step.last+1], step.step, rise)
		}
		s.points = append(s.points, promql.FPoint{T: step.step, F: rise * step.factor})
	}
	return true
}

func (s *scan) findRateWindows(samples []promql.FPoint) {
	w := &s.rates
	w.times = w.times[:0]
	w.steps = w.steps[:0]
	for _, p := range samples {
		w.times = append(w.times, p.T)
	}
	first, end := 0, 0
	offset := s.selector.Offset.Milliseconds()
	for i := range s.grid.Len() {
		step := s.grid.At(i)
		for end < len(samples) && samples[end].T <= step-offset {
			end++
		}
		for first < end && samples[first].T <= step-offset-s.span {
			first++
		}
		if end-first > 1 {
			w.steps = append(w.steps, rateWindow{step, int32(first), int32(end - 1), s.extrapolation(samples[first:end], step, 0)})
		}
	}
}

// extrapolation returns the factor for the rise of a window's samples.
func (s *scan) extrapolation(samples []promql.FPoint, step int64, rise float64) float64 {
	end := step - s.selector.Offset.Milliseconds()
	return window.Extrapolation(samples[0], samples[len(samples)-1].T, len(samples), rise, end-s.span, end, s.per)
}
