package recent

import (
	"errors"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

// These are in milliseconds. See journal/decisions/summaries/flat-programs.md.
const (
	// leastFar is the window from which its middle is not kept.
	leastFar = 12 * 60_000
	// readAhead is how much is read at once for the start of such a window. More takes memory, and less takes time.
	readAhead = 5 * 60_000
)

var errChanged = errors.New("the samples have changed since they were kept")

// A farTrack has just the rows that the start of one long window will come to next.
type farTrack struct {
	track
	read cursor // on the last floats that it has been given, whether or not they were queued. It has no values
}

// isFar is false for an extreme, since the whole window is gone through again whenever that leaves it.
func isFar(use window.Use) bool {
	return use.Span >= leastFar && (use.Kind.IsSlope() || use.Kind.IsRunning() && !use.Kind.IsExtreme())
}

// lacks reports whether a window is far, and its start at a step may lie beyond the rows that it has.
func (c *band) lacks(s *slider, step int64) bool {
	after, _ := s.use.At(step)
	return s.far != nil && s.far.written.floatsT <= after && s.far.read.count < c.newest.count
}

// readFar gives each far track the rows that the store's step needs.
func (r *Reader) readFar() error {
	for n := range r.store.bands {
		c := &r.store.bands[n]
		for i := range c.sliders {
			for s := &c.sliders[i]; c.lacks(s, r.store.step); {
				if err := r.readFarOnce(c, s); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// A refill is a far track that takes part in a read.
type refill struct {
	band  *band
	track *farTrack
}

// readFarOnce reads on for one window, and for those of other bands that will soon need the same times.
func (r *Reader) readFarOnce(c *band, s *slider) error {
	step := r.store.step
	had := s.far.read.count
	after, _ := s.use.At(step)
	r.refills = append(r.refills[:0], refill{c, s.far})
	for n := range r.store.bands {
		other := &r.store.bands[n]
		for i := 0; i < len(other.sliders) && other != c; i++ {
			o := &other.sliders[i]
			if start, _ := o.use.At(step); start == after && other.lacks(o, step+readAhead/2) {
				r.refills = append(r.refills, refill{other, o.far})
				break
			}
		}
	}
	err := r.refill(r.refills, after+readAhead)
	if err == nil && s.far.read.count == had { // Its next floats are beyond a gap.
		err = r.refill(r.refills[:1], step)
	}
	clear(r.refills)
	if err == nil && s.far.read.count == had {
		return errChanged
	}
	return err
}

func (r *Reader) refill(some []refill, through int64) error {
	r.askNothing()
	for _, one := range some {
		r.ask(one.band, one.track.read.t)
	}
	if err := r.source.Read(r.samples, r.after, through); err != nil {
		return err
	}
	for _, one := range some {
		if !r.goOnAlike(one.band) {
			return errChanged
		}
		r.takeFar(one.band, one.track, r.samples[one.band.series[0]].Floats)
	}
	return nil
}

// takeFar gives a far track the first of the samples that have been read, which have the times of like.
func (r *Reader) takeFar(c *band, k *farTrack, like []promql.FPoint) {
	r.rows = r.rows[:0]
	r.row = append(r.row[:0], c.valuesOf(&k.written)...)
	for n, p := range like {
		if value.IsStaleNaN(p.F) {
			continue
		}
		k.read.t = p.T
		k.read.count++
		if !k.wants(p.T) {
			continue
		}
		for column, i := range c.series {
			r.row[column] = r.samples[i].Floats[n].F
		}
		r.rows = c.appendRow(r.rows, &k.track, &k.read, r.row)
	}
	r.enqueue(c, &k.track)
}
