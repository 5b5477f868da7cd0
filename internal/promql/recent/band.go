package recent

import (
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

// A band is series that have the same uses, and whose samples have the same times as far back as those reach.
type band struct {
	series  []int32 // by column
	floats  []float64
	sliders []slider // one for each use, in order
	grain   int64    // it is read only at the multiples of this, though its store may be brought to other steps
	resets  []reset  // in order of time

	newest   cursor
	previous cursor // the floats before the newest, if a use needs them
	near     track  // it ends with the newest rows

	queued, runs, ofCounters, keepsLastTwo bool
}

// A reset is a fall of a counter.
type reset struct {
	t      int64
	before float64
	column int32
}

// newBand returns one without samples, which will all be after a time. Its steps are multiples of grain.
func newBand(series []int32, uses []window.Use, origin, grain int64) band {
	c := band{series: slices.Clone(series), sliders: make([]slider, len(uses)), grain: grain, near: track{grain: grain, paneEnd: origin}}
	floats := 0
	newCursor := func() cursor {
		floats += len(series)
		return cursor{t: origin, floatsT: origin, values: int32(floats - len(series))}
	}
	c.newest = newCursor()
	everyRow := false
	for i, use := range uses {
		s := &c.sliders[i]
		s.use = use
		if s.hasStart() {
			s.start = newCursor()
		}
		if s.hasEnd() {
			s.end = newCursor()
			c.queued = true
			everyRow = true
		}
		if isFar(use) {
			s.far = &farTrack{track{written: newCursor(), paneEnd: origin}, cursor{t: origin}}
			if use.Kind.IsSlope() {
				s.far.grain = gcd(grain, use.Span+use.Offset)
			}
		} else if s.hasStart() {
			c.queued = true
			c.near.grain = gcd(c.near.grain, use.Span)
			everyRow = everyRow || !use.Kind.IsSlope()
		}
		if use.Kind.IsRunning() {
			s.running = make([]window.Running, len(series))
			c.runs = true
		}
		c.ofCounters = c.ofCounters || use.Kind.OfCounter()
		c.keepsLastTwo = c.keepsLastTwo || s.readsLastTwo()
	}
	if everyRow {
		c.near.grain = 0
	}
	if c.queued {
		c.near.written = newCursor()
	}
	if c.keepsLastTwo {
		c.previous = newCursor()
	}
	c.floats = make([]float64, floats)
	return c
}

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}

func (c *band) valuesOf(at *cursor) []float64 { return c.floats[at.values:][:len(c.series)] }

func (c *band) uses() []window.Use {
	uses := make([]window.Use, len(c.sliders))
	for i := range c.sliders {
		uses[i] = c.sliders[i].use
	}
	return uses
}

// isFor reports whether it can go on for a class. One that has left no row out of its queues serves any grid.
func (c *band) isFor(wanted *class) bool {
	leavesRowsOut := (c.queued && c.near.grain != 0) || slices.ContainsFunc(c.sliders, func(s slider) bool { return s.far != nil })
	isOnGrid := !leavesRowsOut || wanted.grain%c.grain == 0
	return isOnGrid && slices.EqualFunc(c.sliders, wanted.uses, func(s slider, use window.Use) bool { return s.use == use })
}

// take adds the new samples of its series, which all have the same scrapes. It appends the rows that are to be queued.
func (c *band) take(rows []byte, samples []promql.Series) []byte {
	for row, p := range samples[c.series[0]].Floats {
		c.newest.t = p.T
		if value.IsStaleNaN(p.F) {
			if c.queued {
				rows = c.near.written.appendMarkers(rows, p.T)
			}
			continue
		}
		c.takeFloats(samples, row)
		if c.queued && c.near.wants(p.T) {
			rows = c.appendRow(rows, &c.near, &c.newest, c.valuesOf(&c.newest))
		}
	}
	return rows
}

func (c *band) takeFloats(samples []promql.Series, row int) {
	newest := c.valuesOf(&c.newest)
	if c.keepsLastTwo {
		c.previous.floatsT = c.newest.floatsT
		copy(c.valuesOf(&c.previous), newest)
	}
	c.newest.floatsT = c.newest.t
	c.newest.count++
	for column, i := range c.series {
		f := samples[i].Floats[row].F
		if c.ofCounters && f < newest[column] {
			c.resets = append(c.resets, reset{c.newest.t, newest[column], int32(column)})
		}
		newest[column] = f
	}
	for i := 0; c.runs && i < len(c.sliders); i++ {
		if s := &c.sliders[i]; s.running != nil && !s.hasEnd() {
			s.enter(newest)
		}
	}
}

// forgetResets drops those that no window has from a step on.
func (c *band) forgetResets(step int64) {
	oldest := step
	for i := range c.sliders {
		after, _ := c.sliders[i].use.At(step)
		oldest = min(oldest, after)
	}
	c.resets = slices.DeleteFunc(c.resets, func(r reset) bool { return r.t <= oldest })
	if len(c.resets) == 0 {
		c.resets = nil
	}
}

func (c *band) bytes() int {
	bytes := int(unsafe.Sizeof(*c)) + sizeOf(c.series) + sizeOf(c.floats) + sizeOf(c.sliders) + sizeOf(c.near.queue) + sizeOf(c.resets)
	for i := range c.sliders {
		s := &c.sliders[i]
		bytes += sizeOf(s.running)
		if s.far != nil {
			bytes += int(unsafe.Sizeof(*s.far)) + sizeOf(s.far.queue)
		}
	}
	return bytes
}

// sameScrapes reports whether two series have samples at the same times, and stale markers in the same places.
func sameScrapes(a, b []promql.FPoint) bool {
	if len(a) != len(b) {
		return false
	}
	for i, p := range a {
		if p.T != b[i].T || value.IsStaleNaN(p.F) != value.IsStaleNaN(b[i].F) {
			return false
		}
	}
	return true
}
