package engine

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

// slide appends the results of a function for the samples of one series, which it may change.
func (s *scan) slide(ctx context.Context, samples []promql.FPoint) error {
	if s.per != 0 && s.slideRates(samples) {
		return nil
	}
	all := len(samples)
	samples = withoutMarkers(samples)
	if s.per != 0 && len(samples) < all && s.slideRates(samples) {
		return nil
	}
	var slider window.Slider
	extreme := extremeSlider{least: s.kind == window.Least}
	first, end, offset := 0, 0, s.selector.Offset.Milliseconds()
	for t, steps := s.grid.Start, s.grid.Len(); steps > 0 && first < len(samples); t, steps = t+s.grid.Step, steps-1 {
		for end < len(samples) && samples[end].T <= t-offset {
			end++
		}
		for first < end && samples[first].T <= t-offset-s.span {
			first++
		}
		var result float64
		read := end - first
		switch {
		case first == end:
			continue
		case s.kind.IsExtreme():
			result, read = extreme.to(samples, first, end)
		case s.kind.IsRunning():
			result, read = slider.To(s.kind, samples, first, end)
		default:
			s.apply(t, samples[first:end])
		}
		if s.kind.IsRunning() {
			s.points = append(s.points, promql.FPoint{T: t, F: result})
		}
		s.windowed += int64(read)
		if read > manySamples && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return nil
}

// slideInstants is slide for a bare selector.
func (s *scan) slideInstants(samples []promql.FPoint) {
	if len(samples) == 0 {
		return
	}
	offset := s.selector.Offset.Milliseconds()
	g, last := s.grid, 0
	first := 0
	if late := samples[0].T + offset - g.Start; late > 0 {
		first = int((late-1)/max(1, g.Step) + 1)
	}
	points := s.points
	for t, left := g.At(first), g.Len()-first; left > 0; t, left = t+g.Step, left-1 {
		for last+1 < len(samples) && samples[last+1].T <= t-offset {
			last++
		}
		if p := samples[last]; p.T > t-offset-s.span && !isMarker(p) {
			points = append(points, promql.FPoint{T: t, F: p.F})
		} else if last+1 == len(samples) {
			break
		}
	}
	s.points = points
}

func (s *scan) apply(t int64, points []promql.FPoint) {
	s.input[0].Floats, s.helper.Ts = points, t
	result, annos := s.function(s.scalars, s.input[:], s.call.Args, &s.helper)
	if len(result) > 0 {
		s.points = append(s.points, promql.FPoint{T: t, F: result[0].F})
	}
	if len(annos) > 0 {
		s.annos.Merge(annos)
	}
}

func isMarker(p promql.FPoint) bool { return value.IsStaleNaN(p.F) }

// withoutMarkers looks for the first itself, since DeleteFunc would make a call for each sample.
func withoutMarkers(samples []promql.FPoint) []promql.FPoint {
	for i, p := range samples {
		if isMarker(p) {
			return samples[:i+len(slices.DeleteFunc(samples[i:], isMarker))]
		}
	}
	return samples
}

// An extremeSlider follows the greatest sample of a window, or the least.
type extremeSlider struct {
	least   bool
	at, end int // the newest sample with that value, and the end of the window
}

// to is window.Slider's method.
func (e *extremeSlider) to(samples []promql.FPoint, first, end int) (result float64, read int) {
	at, from := e.at, e.end
	if at < first {
		at, from = first, first
	}
	sign := 1.0
	if e.least {
		sign = -1
	}
	best := sign * samples[at].F
	for i := from; i < end; i++ {
		if f := sign * samples[i].F; f >= best || math.IsNaN(best) {
			at, best = i, f
		}
	}
	e.at, e.end = at, end
	read = end - from
	if best == 0 { // Of 0 and -0, Prometheus takes the older.
		for at = first; samples[at].F != 0; at++ {
		}
		read += at - first
	}
	return samples[at].F, read
}
