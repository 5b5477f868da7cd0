package column

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
)

// fillTogether bounds the series whose whole windows are held unpacked at once.
const fillTogether = 4096

// Advance brings the store up to a time, and takes in the series that are newly wanted. It stops with ErrFull if those
// take the store past so many bytes. After an error the store is of no further use.
func (r *Reader) Advance(through int64, mostBytes int) error {
	s := r.store
	r.err = nil
	if through = max(through, s.earliest); through > s.through {
		r.preload()
		r.extend(through)
	}
	for use := Use(0); use < uses && s.unplaced; use++ {
		s.places[use] = slices.Clone(s.places[use]) // It has grown with room to spare.
		for minutes, series := range s.unplacedFor(use) {
			for some := range slices.Chunk(series, fillTogether) {
				r.place(s.bandFor(use, minutes), some)
				if r.err == nil && r.Trim(s.earliest) > mostBytes {
					r.err = ErrFull
				}
			}
		}
	}
	s.unplaced = false
	clear(r.located[:])
	return r.err
}

// unplacedFor returns the series that wait for a band, by their minutes.
func (s *Store) unplacedFor(use Use) map[uint8][]int32 {
	waiting := map[uint8][]int32{}
	for i, at := range s.places[use] {
		if at != 0 && at.column() < 0 {
			waiting[at.minutes()] = append(waiting[at.minutes()], int32(i))
		}
	}
	return waiting
}

func (s *Store) findBand(use Use, minutes uint8) *band {
	for _, b := range s.bands {
		if b.use == use && b.minutes == minutes {
			return b
		}
	}
	return nil
}

func (s *Store) bandFor(use Use, minutes uint8) *band {
	b := s.findBand(use, minutes)
	if b == nil {
		b = &band{use: use, minutes: minutes}
		b.start = s.startFor(b)
		for range b.pageOf(s.through) + 1 {
			b.pages = append(b.pages, page{values: new(values)})
		}
		s.bands = append(s.bands, b)
	}
	return b
}

// place adds columns to a band, with their past.
func (r *Reader) place(b *band, series []int32) {
	r.ask(series, b.start)
	if !r.read(r.store.through) {
		return
	}
	first := int32(len(b.series))
	b.series = append(b.series, series...)
	for n, i := range series {
		r.store.places[b.use][i] = placeOf(first+int32(n), b.minutes)
		b.note(first+int32(n), math.NaN(), r.samples[i].Floats)
	}
	for at, p := range b.pages {
		r.times.set(p.timetable)
		r.values.set(p.values)
		for n, i := range series {
			r.addColumn(first+int32(n), b.startOf(at), r.points[:0], r.samples[i].Floats)
		}
		r.keepPage(b, at)
	}
	for _, i := range series {
		if len(r.samples) > fillTogether {
			r.samples[i].Floats = nil
		}
	}
}

// extend adds the samples that are new to every band.
func (r *Reader) extend(through int64) {
	s := r.store
	for _, b := range s.bands {
		r.ask(b.series, s.through)
	}
	if !r.read(through) {
		return
	}
	for _, b := range s.bands {
		for column, i := range b.series {
			if points := r.samples[i].Floats; len(points) > 0 {
				b.note(int32(column), r.lastCounted(b, int32(column)), points)
			}
		}
		for at := b.pageOf(s.through + 1); at <= b.pageOf(through); at++ {
			r.extendPage(b, at)
		}
	}
	s.through = through
}

// lastCounted returns the value that a column's next must not fall below, or NaN.
func (r *Reader) lastCounted(b *band, column int32) float64 {
	if b.use == Rising {
		if w := r.locate(b, column, b.start, r.store.through); w.count > 0 {
			return r.point(w.band, column, &w.last).F
		}
	}
	return math.NaN()
}

// note takes the stale markers and resets of a column's new points, given the value before them.
func (b *band) note(column int32, before float64, points []promql.FPoint) {
	for _, p := range points {
		if value.IsStaleNaN(p.F) {
			if b.use != Rising {
				b.markers.add(column, p)
			}
			continue
		}
		if b.use == Rising && p.F < before {
			b.resets.add(column, promql.FPoint{T: p.T, F: before})
		}
		before = p.F
	}
}

// extendPage packs the last page anew with the samples that have been read, or begins the page after it.
func (r *Reader) extendPage(b *band, at int) {
	if at == len(b.pages) {
		r.turnPage(b)
	}
	old, start := b.pages[at], b.startOf(at)
	r.times.set(nil)
	r.values.set(nil)
	for n, i := range b.series {
		column, had := int32(n), r.points[:0]
		if old.timetable != nil {
			offsets, _, _ := old.find(column)
			had = old.values.appendRows(had, column, 0, start, offsets)
		}
		r.addColumn(column, start, had, r.samples[i].Floats)
	}
	r.keepPage(b, at)
}

// turnPage adds an empty page. It gets the memory of the one before, which has grown to the size that it will need.
func (r *Reader) turnPage(b *band) {
	var next *values
	if n := len(b.pages); n > 0 && b.pages[n-1].values != nil {
		full := &b.pages[n-1]
		next = full.values
		full.values = r.copyOf(next)
	} else {
		next = new(values)
	}
	b.pages = append(b.pages, page{values: next})
}

// addColumn adds a column to the page in hand: the points that it had, and those of some more that belong there.
func (r *Reader) addColumn(column int32, start int64, points, more []promql.FPoint) {
	for _, p := range Within(more, start, start+pageSpan) {
		if !value.IsStaleNaN(p.F) {
			points = append(points, p)
		}
	}
	r.times.add(column, start, points)
	r.values.add(points)
	r.points = points
}

// keepPage puts the page in hand into a band.
func (r *Reader) keepPage(b *band, at int) {
	p := &b.pages[at]
	p.timetable = r.times.shared(b.pages[max(0, at-1)].timetable, r.lastTimes)
	p.folds = nil
	r.lastTimes = p.timetable
	if p.values != nil {
		p.values.set(&r.values)
	}
}

// warm reads a page's values again. It returns nil after an error.
func (r *Reader) warm(b *band, at int) *values {
	start := b.startOf(at)
	r.ask(b.series, start)
	spare := r.samples // Advance may be in the middle of those.
	r.samples, r.spare = r.spare, nil
	defer func() { r.samples, r.spare = spare, r.samples }()
	if !r.read(min(start+pageSpan, r.store.through)) {
		return nil
	}
	r.times.set(nil)
	r.values.set(nil)
	for column, i := range b.series {
		r.addColumn(int32(column), start, r.points[:0], r.samples[i].Floats)
	}
	p := &b.pages[at]
	if !r.times.equal(p.timetable) {
		r.err = errChanged
		return nil
	}
	p.values = r.copyOf(&r.values)
	return p.values
}

// ask has the next read take some series' samples after a time.
func (r *Reader) ask(series []int32, after int64) {
	for _, i := range series {
		if len(r.store.histograms) == 0 || !r.store.histograms[i] {
			r.after[i] = after
		}
	}
}

// read fills r.samples with what has been asked for, and reports whether all is well.
func (r *Reader) read(through int64) bool {
	r.samples = slices.Grow(r.samples[:0], len(r.after))[:len(r.after)]
	if r.err == nil {
		r.err = r.source.Read(r.samples, r.after, through)
	}
	for i := range r.samples {
		r.after[i] = unasked
		if len(r.samples[i].Histograms) > 0 {
			if r.store.histograms == nil {
				r.store.histograms = map[int32]bool{}
			}
			r.store.histograms[int32(i)] = true
			r.samples[i].Histograms = nil
		}
	}
	return r.err == nil
}

// Trim frees what the steps from one on will not need, and returns about the bytes that are left.
func (r *Reader) Trim(step int64) (bytes int) {
	s := r.store
	clear(r.located[:])
	s.earliest = max(s.earliest, min(step, s.through)-slack)
	for _, b := range s.bands {
		if start := s.startFor(b); start > b.start {
			b.pages = slices.Delete(b.pages, 0, b.pageOf(start+1))
			b.start = start
			b.markers.keep(start, s.through)
			b.resets.keep(start, s.through)
		}
		for i := 0; b.use != Whole && i < len(b.pages)-1; i++ {
			if p := &b.pages[i]; p.values != nil && p.values.used <= s.through-coldAfter {
				r.recycle(p.values)
				p.values = nil
			}
		}
		bytes += b.bytes()
	}
	for _, places := range s.places {
		bytes += 4 * cap(places)
	}
	return bytes
}

// recycle keeps the last few values that pages have given up. The next producer most likely needs the same sizes.
func (r *Reader) recycle(v *values) {
	const most = 64
	if len(r.free) == most {
		r.free = slices.Delete(r.free, 0, 1)
	}
	r.free = append(r.free, v)
}

func (r *Reader) copyOf(from *values) *values {
	size := len(from.data) + wordBytes
	fits := func(v *values) bool { return size <= cap(v.data) && cap(v.data) <= size+size/4 }
	var v *values
	if i := slices.IndexFunc(r.free, fits); i >= 0 {
		v = r.free[i]
		r.free = slices.Delete(r.free, i, i+1)
	} else {
		v = new(values)
	}
	v.set(from)
	v.used = from.used
	return v
}
