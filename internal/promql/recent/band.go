package recent

import (
	"slices"
	"unsafe"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

// Gone takes the place of a series that has left its band.
const Gone = -1

// A band is series that have the same uses, and whose samples have the same times as far back as those reach.
type band struct {
	series  []int32 // by column
	floats  []float64
	sliders []slider // one for each use, in order
	queue   []byte
	resets  []reset // in order of time

	newest   cursor
	previous cursor // the floats before the newest, if a use needs them
	written  cursor // on the last row of the queue
	grain    int64  // if not 0, windows begin only at multiples of this, and only the first row after each is queued
	paneEnd  int64  // the first such multiple that is not before the newest floats

	gone                             int32
	queued, ofCounters, keepsLastTwo bool
}

// A reset is a fall of a counter.
type reset struct {
	t      int64
	before float64
	column int32
}

// newBand returns one without samples, which will all be after a time. Its steps are multiples of grain.
func newBand(series []int32, uses []window.Use, origin, grain int64) band {
	c := band{series: slices.Clone(series), sliders: make([]slider, len(uses)), paneEnd: origin}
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
			grain = gcd(grain, use.Span)
		}
		if s.hasEnd() {
			s.end = newCursor()
		}
		if use.Kind.IsRunning() {
			s.running = make([]window.Running, len(series))
		}
		everyRow = everyRow || s.hasEnd() || s.readsWhole()
		c.queued = c.queued || s.hasStart() || s.hasEnd()
		c.ofCounters = c.ofCounters || use.Kind.OfCounter()
		c.keepsLastTwo = c.keepsLastTwo || s.readsLastTwo()
	}
	if !everyRow {
		c.grain = grain
	}
	if c.queued {
		c.written = newCursor()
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

func (c *band) isFor(uses []window.Use) bool {
	return slices.EqualFunc(c.sliders, uses, func(s slider, use window.Use) bool { return s.use == use })
}

// take adds the new samples of its series, which have the times and the stale markers of like. It appends the rows that are to be queued.
func (c *band) take(rows []byte, like []promql.FPoint, samples []promql.Series) []byte {
	for row, p := range like {
		c.newest.t = p.T
		if value.IsStaleNaN(p.F) {
			if c.queued {
				rows = c.written.appendMarkers(rows, p.T)
			}
			continue
		}
		c.takeFloats(samples, row)
		if c.queued && p.T > c.paneEnd {
			rows = c.written.appendFloats(rows, &c.newest, c.valuesOf(&c.written), c.valuesOf(&c.newest))
			if c.grain != 0 {
				c.paneEnd = p.T + (c.grain-p.T%c.grain)%c.grain
			}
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
		if i == Gone {
			continue
		}
		f := samples[i].Floats[row].F
		if c.ofCounters && f < newest[column] {
			c.resets = append(c.resets, reset{c.newest.t, newest[column], int32(column)})
		}
		newest[column] = f
	}
}

// enqueue adds rows to the queue. If that is full, it first drops what no step from one on will read.
func (c *band) enqueue(rows []byte, step int64, scratch *table) {
	if len(c.queue)+len(rows) <= cap(c.queue) {
		c.queue = append(c.queue, rows...)
		return
	}
	kept := c.queue[c.release(step, scratch):]
	needed := len(kept) + len(rows)
	spare := needed/16 + 4*len(c.series)
	if cap(c.queue) < needed+spare/2 || cap(c.queue) > needed+4*spare+64 {
		c.queue = slices.Grow([]byte(nil), needed+spare)
	}
	c.queue = append(append(c.queue[:0], kept...), rows...)
}

// release moves every cursor on to a step, and returns how many bytes of the queue they have all passed. Their places then count from there.
func (c *band) release(step int64, scratch *table) int32 {
	passed, oldest := int32(len(c.queue)), step
	for i := range c.sliders {
		s := &c.sliders[i]
		c.slide(s, step, scratch)
		if s.hasStart() {
			passed = min(passed, s.start.next)
		}
		if s.hasEnd() {
			passed = min(passed, s.end.next)
		}
		after, _ := s.use.At(step)
		oldest = min(oldest, after)
	}
	for i := range c.sliders {
		c.sliders[i].start.next -= passed
		c.sliders[i].end.next -= passed
	}
	c.resets = slices.DeleteFunc(c.resets, func(r reset) bool { return r.t <= oldest })
	if len(c.resets) == 0 {
		c.resets = nil
	}
	return passed
}

func (c *band) bytes() int {
	bytes := int(unsafe.Sizeof(*c)) + sizeOf(c.series) + sizeOf(c.floats) + sizeOf(c.sliders) + sizeOf(c.queue) + sizeOf(c.resets)
	for i := range c.sliders {
		bytes += sizeOf(c.sliders[i].running)
	}
	return bytes
}

func sizeOf[T any](s []T) int { return cap(s) * int(unsafe.Sizeof(*new(T))) }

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
