package recent

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

// An overlap is what a band has after the time from which it is read. There is any only after a Rewind.
//
// A late piece of a scrape is late for its own series alone. The bands of the others may be far ahead, and nothing says which
// are which. So those are read from that time too, and a series that has as many samples as its band has not changed.
type overlap struct {
	after           int64
	floats, markers int
	known           bool
}

func (c *band) overlapAfter(t int64) overlap {
	onlyNewest := len(c.sliders) == 1 && c.sliders[0].use.Kind == window.Instant && !c.queued
	if c.newest.t <= t || onlyNewest {
		return overlap{after: max(t, c.newest.t), known: true}
	}
	from := cursor{t: math.MinInt64}
	for _, at := range c.cursorsOn(make([]*cursor, 0, 16), &c.near) {
		if from.t < at.t && at.t <= t && !at.onMarkers() { // A row of those does not count the scrapes that were not queued.
			from = *at
		}
	}
	if from.t == math.MinInt64 {
		return overlap{after: math.MaxInt64}
	}
	o := overlap{after: from.t, floats: int(c.newest.count - from.count), known: true}
	for int(from.next) < len(c.near.queue) {
		from.skip(c.near.queue, len(c.series))
		if from.onMarkers() {
			o.markers++
		} else if from.t <= t {
			o = overlap{after: from.t, floats: int(c.newest.count - from.count), known: true}
		}
	}
	return o
}

// dropFrom takes the overlap out of what has been read of a series. It reports false if that is not what the band has.
func (o overlap) dropFrom(s *promql.Series, c *band) bool {
	if !o.known || len(s.Histograms) > 0 {
		return false
	}
	if o.after >= c.newest.t {
		return true
	}
	had := window.Count(s.Floats, c.newest.t)
	markers := 0
	for _, p := range s.Floats[:had] {
		if value.IsStaleNaN(p.F) {
			markers++
		}
	}
	s.Floats = slices.Delete(s.Floats, 0, had)
	return markers == o.markers && had-markers == o.floats
}

// extend adds the new samples to every band.
func (r *Reader) extend() error {
	s := r.store
	if len(s.bands) == 0 || s.through == s.step {
		return nil
	}
	r.preload()
	r.askNothing()
	r.overlaps = r.overlaps[:0]
	for n := range s.bands {
		r.overlaps = append(r.overlaps, s.bands[n].overlapAfter(s.through))
		r.ask(&s.bands[n], r.overlaps[n].after)
	}
	if err := r.source.Read(r.samples, r.after, s.step); err != nil {
		return err
	}
	for n, o := range slices.Backward(r.overlaps) {
		r.sortOut(n, o)
	}
	for n := range s.bands {
		c := &s.bands[n]
		r.rows = c.take(r.rows[:0], r.samples)
		r.enqueue(c, &c.near)
		if c.resets != nil {
			c.forgetResets(s.step)
		}
	}
	return nil
}

// sortOut replaces a band by several, unless all its series go on alike. Those whose past has changed become homeless.
func (r *Reader) sortOut(n int, o overlap) {
	s := r.store
	c := &s.bands[n]
	r.members = r.members[:0]
	var uses []window.Use
	for column, i := range c.series {
		if o.dropFrom(&r.samples[i], c) {
			r.members = append(r.members, int32(column))
			continue
		}
		if uses == nil {
			uses = c.uses()
		}
		r.homeless = append(r.homeless, homeless{series: i, class: int32(-1 - n), uses: uses, grain: c.grain})
	}
	if uses != nil || !r.goOnAlike(c) {
		s.replace(n, r.splitByScrapes(nil, c, r.members)...)
	}
}

// goOnAlike reports whether all of a band's series have the same scrapes in what has been read.
func (r *Reader) goOnAlike(c *band) bool {
	like := r.samples[c.series[0]].Floats
	for _, i := range c.series[1:] {
		if !sameScrapes(like, r.samples[i].Floats) {
			return false
		}
	}
	return true
}

// preload brings the store into the processor's cache. These loads wait for memory side by side, where the work
// that follows would wait for one after another.
func (r *Reader) preload() {
	const floatsInLine = 8
	sum := 0
	bands := r.store.bands
	for n := range bands {
		c := &bands[n]
		sum += int(c.series[0])
		for i := 0; i < len(c.floats); i += floatsInLine {
			sum += int(math.Float64bits(c.floats[i]))
		}
		for i := range c.sliders {
			sum += int(c.sliders[i].use.Kind) + len(c.sliders[i].running)
		}
	}
	for n := range bands {
		c := &bands[n]
		if queue := c.near.queue; len(queue) > 0 {
			sum += int(queue[len(queue)-1])
		}
		for i := range c.sliders {
			s := &c.sliders[i]
			if queue := c.trackOfStart(s).queue; int(s.start.next) < len(queue) {
				sum += int(queue[s.start.next])
			}
			for column := range s.running {
				if s.running[column].Unsure(window.Least) {
					sum++
				}
			}
		}
	}
	r.touched = sum
}
