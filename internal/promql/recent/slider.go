package recent

import (
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

// A slider is the window of one use in a band.
type slider struct {
	use     window.Use
	start   cursor           // on the first floats after the window's start, or on the last row if there are none
	end     cursor           // on the last row up to its end, unless the newest will do
	far     *farTrack        // nil if its start is on the near track
	running []window.Running // by column
	left    int32            // the count of the last floats that have left those
}

func (s *slider) readsLastTwo() bool { return s.use.Kind == window.LastTwo && s.use.Offset == 0 }
func (s *slider) hasStart() bool     { return s.use.Kind != window.Instant && !s.readsLastTwo() }
func (s *slider) hasEnd() bool       { return s.use.Offset != 0 && !s.use.Kind.NeedsSamples() }

func (c *band) trackOfStart(s *slider) *track {
	if s.far != nil {
		return &s.far.track
	}
	return &c.near
}

func (s *slider) enter(values []float64) {
	for i := range s.running {
		s.running[i].Enter(s.use.Kind, values[i])
	}
}

// slide moves a window on to a step.
func (c *band) slide(s *slider, step int64, scratch *table) {
	after, through := s.use.At(step)
	if s.hasEnd() {
		c.moveEnd(s, through)
	}
	if s.hasStart() {
		c.moveStart(s, after)
	}
	if s.use.Kind.IsExtreme() {
		c.findExtremes(s, step, scratch)
	}
}

// findExtremes goes through a window again for the columns whose extremes have left it.
func (c *band) findExtremes(s *slider, step int64, scratch *table) {
	decoded := false
	for column := range s.running {
		r := &s.running[column]
		if !r.Unsure(s.use.Kind) {
			continue
		}
		if !decoded {
			c.decode(scratch, s, step)
			decoded = true
		}
		*r = window.Running{}
		for at := column; at < len(scratch.values); at += len(c.series) {
			r.Enter(s.use.Kind, scratch.values[at])
		}
	}
}

func (c *band) moveEnd(s *slider, through int64) {
	values := c.valuesOf(&s.end)
	for s.end.nextTime(c.near.queue) <= through {
		s.end.step(c.near.queue, values)
		if !s.end.onMarkers() {
			s.enter(values)
		}
	}
}

func (c *band) moveStart(s *slider, after int64) {
	values := c.valuesOf(&s.start)
	queue := c.trackOfStart(s).queue
	for s.start.floatsT <= after {
		if s.start.count != s.left {
			s.left = s.start.count
			for i := range s.running {
				s.running[i].Leave(s.use.Kind, values[i])
			}
		}
		if int(s.start.next) == len(queue) {
			return
		}
		s.start.step(queue, values)
	}
}

// evaluate gives each column's result for a window that has slid to a step, or window.None.
func (c *band) evaluate(results []float64, s *slider, step int64) {
	after, _ := s.use.At(step)
	kind := s.use.Kind
	end := &c.newest
	if s.hasEnd() {
		end = &s.end
	}
	samples := int(end.count-s.start.count) + 1
	switch {
	case end.floatsT <= after, kind == window.Instant && end.onMarkers(), kind.IsSlope() && samples < 2:
		for i := range results {
			results[i] = window.None()
		}
	case kind == window.Instant:
		copy(results, c.valuesOf(end))
	case kind.IsRunning():
		for i, oldest := range c.valuesOf(&s.start) {
			results[i] = s.running[i].Value(kind, samples, oldest)
		}
	default:
		oldest := c.valuesOf(&s.start)
		for i, f := range c.valuesOf(end) {
			results[i] = f - oldest[i]
		}
		for _, r := range c.resets {
			if kind.OfCounter() && s.start.floatsT < r.t && r.t <= end.floatsT {
				results[r.column] += r.before
			}
		}
		slope := s.use.Slope(step, s.start.floatsT, end.floatsT, samples)
		for i, rise := range results {
			results[i] = slope.Of(oldest[i], rise)
		}
	}
}

// A table is the decoded rows of a window.
type table struct {
	width   int
	times   []int64
	values  []float64 // by row, then column
	markers []int64   // the times of stale markers after its first row
}

// decode fills a table from a window that has slid to a step.
func (c *band) decode(t *table, s *slider, step int64) {
	*t = table{width: len(c.series), times: t.times[:0], values: t.values[:0], markers: t.markers[:0]}
	after, through := s.use.At(step)
	add := func(at *cursor) bool {
		inside := after < at.floatsT && at.floatsT <= through
		if inside {
			t.times = append(t.times, at.floatsT)
			t.values = append(t.values, c.valuesOf(at)...)
		}
		return inside
	}
	if s.readsLastTwo() {
		add(&c.previous)
		add(&c.newest)
		return
	}
	if !add(&s.start) {
		return
	}
	at := s.start
	for int(at.next) < len(c.near.queue) {
		filled := len(t.values)
		t.values = append(t.values, t.values[filled-t.width:]...)
		at.step(c.near.queue, t.values[filled:])
		switch {
		case at.t > through:
			t.values = t.values[:filled]
			return
		case at.onMarkers():
			t.values = t.values[:filled]
			t.markers = append(t.markers, at.t)
		default:
			t.times = append(t.times, at.t)
		}
	}
}

func (t *table) appendColumn(dst []promql.FPoint, column int) []promql.FPoint {
	for row, at := range t.times {
		dst = append(dst, promql.FPoint{T: at, F: t.values[row*t.width+column]})
	}
	return dst
}
