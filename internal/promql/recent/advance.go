package recent

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

const (
	// widest bounds a band, so that its rows stay in the processor's cache.
	widest = 512
	// fillTogether bounds the series whose whole windows are held as floats at once.
	fillTogether = 2048
)

// ErrFull means that the wanted series take more memory than they may.
var ErrFull = errors.New("there is no room to keep the samples in memory")

// A homeless is a wanted series that is in no band.
type homeless struct {
	series  int32
	class   int32 // the same only for the same uses
	uses    []window.Use
	grain   int64
	scrapes uint64 // a hash of its times, once those are read
}

// Want replaces all that the store is read for. The version is not 0. Advance must follow, and reads afresh only
// the series that have new uses, or are read on a finer grid.
func (r *Reader) Want(w *Wants, version uint64) {
	s := r.store
	if s.version == 0 {
		*s = Store{}
	}
	s.version = version
	w.classify(len(r.places))
	s.classes = w.countClasses()
	for n := len(s.bands) - 1; n >= 0; n-- {
		c := &s.bands[n]
		r.members = r.members[:0]
		for column, i := range c.series {
			if c.isFor(&w.classes[w.classOf[i]]) {
				r.members = append(r.members, int32(column))
				c.grain = gcd(c.grain, w.classes[w.classOf[i]].grain)
				w.classOf[i] = 0
			}
		}
		if len(r.members) == 0 {
			s.replace(n)
		} else if len(r.members) < len(c.series) {
			s.replace(n, r.project(c, r.members))
		}
	}
	for i, class := range w.classOf {
		if class != 0 && !s.histograms[int32(i)] {
			r.homeless = append(r.homeless, homeless{series: int32(i), class: class, uses: w.classes[class].uses, grain: w.classes[class].grain})
		}
	}
	if len(s.bands) > 0 && len(r.homeless) > 0 {
		s.noteSplit(s.bands[0].newest.t)
	}
}

// replace puts some bands in the place of one. The bands before it stay where they are.
func (s *Store) replace(n int, parts ...band) {
	s.noteSplit(s.bands[n].newest.t)
	last := len(s.bands) - 1
	s.bands[n] = s.bands[last]
	s.bands = append(slices.Delete(s.bands, last, last+1), parts...)
}

// Advance brings the store to a step that is not before its Earliest. It gives ErrFull if the store then takes over so many bytes.
// After any error the store is empty.
func (r *Reader) Advance(step int64, mostBytes int) error {
	s := r.store
	r.decoded = nil
	wasLate := s.through < s.step
	s.step = step
	err := r.extend()
	if wasLate {
		s.noteLateness()
	}
	s.through = step
	s.bytes = 0
	for i := range s.bands {
		s.bytes += s.bands[i].bytes()
	}
	if err == nil {
		err = r.fill(mostBytes)
	}
	if err == nil {
		err = r.readFar()
	}
	if err != nil {
		*s = Store{failed: true}
		return err
	}
	for n := range s.bands {
		for column, i := range s.bands[n].series {
			r.places[i] = place{int32(n), int32(column)}
		}
	}
	return nil
}

func (r *Reader) askNothing() {
	for i := range r.after {
		r.after[i] = math.MaxInt64
	}
}

func (r *Reader) ask(c *band, after int64) {
	for _, i := range c.series {
		r.after[i] = after
	}
}

// fill reads the windows of the homeless series, and makes bands of them.
func (r *Reader) fill(mostBytes int) error {
	s := r.store
	slices.SortStableFunc(r.homeless, func(a, b homeless) int { return cmp.Compare(a.class, b.class) })
	for rest := r.homeless; len(rest) > 0 && s.bytes <= mostBytes; {
		some := rest[:min(len(rest), fillTogether)]
		rest = rest[len(some):]
		if err := r.fillSome(some); err != nil {
			return err
		}
		if len(rest) == 0 && cap(s.bands) > len(s.bands)+len(s.bands)/8 {
			s.bands = slices.Clone(s.bands)
		}
	}
	r.homeless = r.homeless[:0]
	if s.bytes > mostBytes {
		return ErrFull
	}
	return nil
}

func (r *Reader) fillSome(some []homeless) error {
	r.askNothing()
	for _, h := range some {
		for _, use := range h.uses {
			after, _ := use.At(r.store.step)
			r.after[h.series] = min(r.after[h.series], after)
		}
	}
	if err := r.source.Read(r.samples, r.after, r.store.step); err != nil {
		return err
	}
	some = slices.DeleteFunc(some, r.noteHistograms)
	for i := range some {
		some[i].scrapes = hashOfScrapes(r.samples[some[i].series].Floats)
	}
	slices.SortFunc(some, func(a, b homeless) int {
		return cmp.Or(cmp.Compare(a.class, b.class), cmp.Compare(a.scrapes, b.scrapes), cmp.Compare(a.series, b.series))
	})
	for len(some) > 0 {
		some = some[r.found(some):]
	}
	return nil
}

// noteHistograms reports whether a series that has been read has any.
func (r *Reader) noteHistograms(h homeless) bool {
	if len(r.samples[h.series].Histograms) == 0 {
		return false
	}
	if r.store.histograms == nil {
		r.store.histograms = map[int32]bool{}
	}
	r.store.histograms[h.series] = true
	r.samples[h.series].Histograms = nil
	return true
}

func hashOfScrapes(points []promql.FPoint) (hash uint64) {
	for _, p := range points {
		hash = 31*hash + uint64(p.T)
		if value.IsStaleNaN(p.F) {
			hash = ^hash
		}
	}
	return hash
}

// found makes a band of the first series and those after it that are like it, and counts them.
func (r *Reader) found(some []homeless) int {
	s := r.store
	first := some[0]
	like := r.samples[first.series].Floats
	r.members = r.members[:0]
	for _, h := range some[:min(len(some), widest)] {
		if h.class != first.class || !sameScrapes(like, r.samples[h.series].Floats) {
			break
		}
		r.members = append(r.members, h.series)
	}
	c := newBand(r.members, first.uses, r.after[first.series], first.grain)
	r.rows = c.take(r.rows[:0], r.samples)
	r.enqueue(&c, &c.near)
	for i := range c.sliders {
		if far := c.sliders[i].far; far != nil {
			after, _ := c.sliders[i].use.At(s.step)
			r.takeFar(&c, far, like[:window.Count(like, after+spreadOver(readAhead, c.newest.t))])
		}
	}
	s.bands = append(s.bands, c)
	s.bytes += c.bytes()
	for i := 0; len(r.samples) > fillTogether && i < len(r.members); i++ { // The reader would keep every window of a large producer.
		r.samples[r.members[i]].Floats = nil
	}
	return len(r.members)
}
