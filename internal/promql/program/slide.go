package program

import (
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/window"
)

// This file slides a call's window along one series' samples.

func (m *machine) loadFromSamples(c *call, o *functionCache, series int32) {
	if len(m.samples[series].Histograms) > 0 {
		return
	}
	points := m.samples[series].Floats
	if c.use.Kind != window.Instant {
		if m.live[series] == nil {
			m.live[series] = withoutMarkers(points)
		}
		points = m.live[series]
	}
	m.loadFromPoints(c, o, series, points)
}

func withoutMarkers(points []promql.FPoint) []promql.FPoint {
	for i := range points {
		if !isValue(points[i].F) {
			return slices.DeleteFunc(slices.Clone(points), func(p promql.FPoint) bool { return !isValue(p.F) })
		}
	}
	return points
}

// loadFromPoints takes a call of a series, given its floats. Only an instant selector gets the stale markers.
func (m *machine) loadFromPoints(c *call, o *functionCache, series int32, points []promql.FPoint) {
	kind := c.use.Kind
	after, _ := c.use.At(m.grid.Start)
	_, through := c.use.At(m.grid.End)
	points = window.Within(points, after, through)
	if len(points) == 0 {
		o.set(series, nothing)
		return
	}
	r := m.allocate()
	switch results := m.at(r); {
	case kind.NeedsSamples():
		if !m.invokeOnEach(results, c, series, points) {
			return
		}
	case kind == window.Instant:
		newestOfEach(results, points, o.timing.of(points, c.use, m.grid))
	case kind.IsRunning():
		m.runningOfEach(results, kind, points, o.timing.of(points, c.use, m.grid))
	default:
		m.slopeOfEach(results, kind, points, o.timing.of(points, c.use, m.grid))
	}
	if m.spend(len(points)) {
		o.set(series, r)
	}
}

// A timing is where each step's window is among a series' samples. The series of one scrape have that in common.
type timing struct {
	points []promql.FPoint // of the series that it was made for
	spans  []span
	slopes []window.Slope
}

// A span is some of a series' samples.
type span struct{ from, to int32 }

// slide moves it on to a step.
func (s *span) slide(points []promql.FPoint, use window.Use, step int64) {
	after, through := use.At(step)
	for int(s.to) < len(points) && points[s.to].T <= through {
		s.to++
	}
	for s.from < s.to && points[s.from].T <= after {
		s.from++
	}
}

func (t *timing) of(points []promql.FPoint, use window.Use, g engine.Grid) *timing {
	if sameTimes(points, t.points) {
		return t
	}
	*t = timing{points, t.spans[:0], t.slopes[:0]}
	var s span
	for step := g.Start; step <= g.End; step += g.Step {
		s.slide(points, use, step)
		t.spans = append(t.spans, s)
		if use.Kind.IsSlope() && s.to-s.from >= 2 {
			t.slopes = append(t.slopes, use.Slope(step, points[s.from].T, points[s.to-1].T, int(s.to-s.from)))
		} else if use.Kind.IsSlope() {
			t.slopes = append(t.slopes, window.Slope{})
		}
	}
	return t
}

func sameTimes(a, b []promql.FPoint) bool {
	if len(a) != len(b) {
		return false
	}
	var differences int64
	for i := range a {
		differences |= a[i].T ^ b[i].T
	}
	return differences == 0
}

func newestOfEach(results []float64, points []promql.FPoint, t *timing) {
	for step, s := range t.spans {
		results[step] = window.None()
		if s.from < s.to {
			results[step] = points[s.to-1].F
		}
	}
}

func (m *machine) slopeOfEach(results []float64, kind window.Kind, points []promql.FPoint, t *timing) {
	resets := m.resets[:0]
	for i := 0; kind.OfCounter() && i < len(points); {
		if i += untilReset(points[i:]); i < len(points) {
			resets = append(resets, int32(i))
		}
	}
	m.resets = resets
	for step := 0; step < len(t.spans); step++ {
		if len(resets) == 0 {
			if step += plainSlopes(results[step:], points, t.spans[step:], t.slopes[step:]); step == len(t.spans) {
				break
			}
		}
		s := t.spans[step]
		if s.to-s.from < 2 {
			results[step] = window.None()
			continue
		}
		oldest := points[s.from].F
		rise := points[s.to-1].F - oldest
		for len(resets) > 0 && resets[0] <= s.from {
			resets = resets[1:]
		}
		for i := 0; i < len(resets) && resets[i] < s.to; i++ {
			rise += points[resets[i]-1].F
		}
		results[step] = t.slopes[step].Of(oldest, rise)
	}
}

// untilReset counts the points before the first that is below the one before it.
//
//go:noinline
func untilReset(points []promql.FPoint) int {
	last := points[0].F
	for i := range points {
		if points[i].F < last {
			return i
		}
		last = points[i].F
	}
	return len(points)
}

// plainSlopes is for windows without a reset. It counts the steps before the first that needs more than its factor.
// The loop has no call, and so keeps everything in registers.
//
//go:noinline
func plainSlopes(results []float64, points []promql.FPoint, spans []span, slopes []window.Slope) int {
	results, slopes = results[:len(spans)], slopes[:len(spans)]
	for step, s := range spans {
		if s.to-s.from < 2 {
			results[step] = window.None()
			continue
		}
		oldest := points[s.from].F
		rise := points[s.to-1].F - oldest
		if !window.FarFromZero(oldest, rise, int(s.to-s.from)) {
			return step
		}
		results[step] = rise * slopes[step].Factor()
	}
	return len(spans)
}

func (m *machine) runningOfEach(results []float64, kind window.Kind, points []promql.FPoint, t *timing) {
	var slider window.Slider
	for step, s := range t.spans {
		results[step] = window.None()
		if s.from == s.to {
			continue
		}
		result, entered := slider.To(kind, points, int(s.from), int(s.to))
		results[step] = result
		beganAfresh := entered == int(s.to-s.from)
		if beganAfresh && !m.spend(entered) {
			return
		}
	}
}

// invokeOnEach hands each window to Prometheus's own function. It reports false if that annotates one, or takes too long.
func (m *machine) invokeOnEach(results []float64, c *call, series int32, points []promql.FPoint) bool {
	m.matrix[0].Metric = m.names.Shapes()[series] // Functions read only the metric's name and type.
	var s span
	for step := range results {
		s.slide(points, c.use, m.grid.At(step))
		results[step] = window.None()
		if s.from == s.to {
			continue
		}
		m.matrix[0].Floats = points[s.from:s.to]
		v, annotated := m.invoke(c, c.numbers, m.matrix[:], m.grid.At(step))
		if annotated || !m.spend(int(s.to-s.from)) {
			return false
		}
		results[step] = v
	}
	return true
}
