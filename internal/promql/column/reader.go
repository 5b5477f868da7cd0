package column

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/window"
)

var (
	// ErrNotKept means that a series was read which nobody has wanted, or further back than that. The store is still sound.
	ErrNotKept = errors.New("the samples are not kept in memory")
	// ErrFull means that the wanted series take more memory than they may.
	ErrFull = errors.New("there is no room to keep the samples in memory")

	errChanged = errors.New("the samples have changed since they were kept")
)

// A Source has all of a producer's samples.
type Source interface {
	// Read sets into[i] to the samples of series i after a time and through another.
	Read(into []promql.Series, after []int64, through int64) error
}

const unasked = math.MaxInt64

// A Reader works on one store after another. The zero value is ready, and keeps its memory.
//
// Its reads are of the window (after, through]. They give nothing of use once Err is not nil.
type Reader struct {
	store     *Store
	source    Source
	err       error
	located   [uses][8]location // by a hash of their times
	free      []*values         // that pages have given up
	preloaded byte              // keeps the compiler from dropping the loads

	after          []int64
	samples, spare []promql.Series

	// The page in hand:
	times     timetable
	values    values
	points    []promql.FPoint
	lastTimes *timetable
}

// A location says where the samples between two times are. It is found once for all the columns of a scrape.
type location struct {
	band           *band
	after, through int64
	lo, hi         int32 // it holds for these columns
	count          int
	first, last    spot
	minutes        uint8 // the band's
	// factor turns the rise of a counter that is far from zero into its increase, divided by per.
	factor, per float64
}

// A spot is where a sample is.
type spot struct {
	page, row int
	t         int64
	values    *values // the page's, once they have been asked for
}

// Open turns to the store of a producer that has so many series.
func (r *Reader) Open(s *Store, source Source, series int) {
	r.store, r.source, r.err = s, source, nil
	clear(r.located[:])
	r.after = slices.Grow(r.after[:0], series)[:series]
	for i := range r.after {
		r.after[i] = unasked
	}
}

// preload brings the store into the processor's cache. These loads wait for memory side by side, where the reads
// that follow would wait one after another.
func (r *Reader) preload() {
	const lineBytes = 64
	var sum byte
	for _, b := range r.store.bands {
		for _, p := range b.pages {
			sum += byte(p.runs[0].to)
			if p.values == nil {
				continue
			}
			data, starts := p.values.data, p.values.starts
			for i := 0; i < len(data); i += lineBytes {
				sum += data[i]
			}
			for i := 0; i < len(starts); i += lineBytes / 4 {
				sum += byte(starts[i])
			}
		}
	}
	r.preloaded = sum
}

// Err is the first error since Advance.
func (r *Reader) Err() error { return r.err }

// find returns a series' column and location. The location is nil after an error.
func (r *Reader) find(use Use, series int32, after, through int64) (int32, *location) {
	var at place
	if places := r.store.places[use]; int(series) < len(places) {
		at = places[series]
	}
	column, w := at.column(), r.slot(use, at.minutes(), after, through)
	if w.holds(at.minutes(), column, after, through) {
		return column, w
	}
	b := r.store.findBand(use, at.minutes())
	if column < 0 || after < b.start || through > r.store.through {
		r.err = cmp.Or(r.err, ErrNotKept)
		return 0, nil
	}
	return column, r.locate(b, column, after, through)
}

func (r *Reader) slot(use Use, minutes uint8, after, through int64) *location {
	return &r.located[use][(uint64(through-after)+uint64(minutes))*0x9e3779b97f4a7c15>>61]
}

func (w *location) holds(minutes uint8, column int32, after, through int64) bool {
	return w.minutes == minutes && w.after == after && w.through == through && w.lo <= column && column < w.hi
}

func (r *Reader) locate(b *band, column int32, after, through int64) *location {
	w := r.slot(b.use, b.minutes, after, through)
	if !w.holds(b.minutes, column, after, through) {
		*w = location{band: b, minutes: b.minutes, after: after, through: through, hi: math.MaxInt32}
		w.measure(column)
	}
	return w
}

func (w *location) measure(column int32) {
	b := w.band
	for at := b.pageOf(w.after + 1); at < len(b.pages) && b.startOf(at) < w.through; at++ {
		offsets, lo, hi := b.pages[at].find(column)
		w.lo, w.hi = max(w.lo, lo), min(w.hi, hi)
		start := b.startOf(at)
		from, to := rowsThrough(offsets, w.after-start), rowsThrough(offsets, w.through-start)
		if from >= to {
			continue
		} else if w.count == 0 {
			w.first = spot{page: at, row: from, t: start + int64(offsets[from])}
		}
		w.last = spot{page: at, row: to - 1, t: start + int64(offsets[to-1])}
		w.count += to - from
	}
}

// rowsThrough counts the offsets up to one, which may lie outside the page.
func rowsThrough(offsets []int32, offset int64) int {
	switch {
	case offset <= 0:
		return 0
	case offset >= pageSpan:
		return len(offsets)
	}
	rows, _ := slices.BinarySearch(offsets, int32(offset)+1)
	return rows
}

// valuesOf returns those of a page, or nil after an error.
func (r *Reader) valuesOf(b *band, page int) *values {
	v := b.pages[page].values
	if v == nil {
		if v = r.warm(b, page); v == nil {
			return nil
		}
	}
	v.used = r.store.through
	return v
}

func (r *Reader) point(b *band, column int32, at *spot) promql.FPoint {
	if at.values == nil {
		if at.values = r.valuesOf(b, at.page); at.values == nil {
			return promql.FPoint{}
		}
	}
	return promql.FPoint{T: at.t, F: at.values.at(column, at.row)}
}

// Latest returns the value that an instant selector gives, of a series that is wanted as Newest.
func (r *Reader) Latest(series int32, after, through int64) (_ float64, ok bool) {
	column, w := r.find(Newest, series, after, through)
	if w == nil || w.count == 0 || len(w.band.markers.within(column, w.last.t, through)) > 0 {
		return 0, false
	}
	return r.point(w.band, column, &w.last).F, true
}

// AppendLastTwo appends the last two floats, or fewer, of a series that is wanted as Newest. Stale markers do not count.
func (r *Reader) AppendLastTwo(dst []promql.FPoint, series int32, after, through int64) []promql.FPoint {
	column, w := r.find(Newest, series, after, through)
	if w == nil || w.count == 0 {
		return dst
	}
	if w.count > 1 {
		dst = append(dst, r.point(w.band, column, new(w.band.before(column, w.last))))
	}
	return append(dst, r.point(w.band, column, &w.last))
}

// before finds the sample before another. There must be one.
func (b *band) before(column int32, at spot) spot {
	offsets, _, _ := b.pages[at.page].find(column)
	for at.row == 0 {
		at.page--
		offsets, _, _ = b.pages[at.page].find(column)
		at.row = len(offsets)
	}
	return spot{page: at.page, row: at.row - 1, t: b.startOf(at.page) + int64(offsets[at.row-1])}
}

// Increase returns that of a series that is wanted as Rising, divided by per. It has the same bits as Prometheus's rate or increase.
func (r *Reader) Increase(series int32, after, through int64, per float64) (_ float64, ok bool) {
	column, w := r.find(Rising, series, after, through)
	if w == nil || w.count < 2 {
		return 0, false
	}
	oldest := r.point(w.band, column, &w.first)
	rise := r.point(w.band, column, &w.last).F - oldest.F
	if len(w.band.resets) > 0 {
		for _, reset := range w.band.resets.within(column, oldest.T, through) {
			rise += reset.F
		}
	}
	if !window.FarFromZero(oldest.F, rise, w.count) {
		return rise * window.Extrapolation(oldest, w.last.t, w.count, rise, after, through, per), true
	} else if w.per != per {
		w.factor, w.per = window.Extrapolation(oldest, w.last.t, w.count, 0, after, through, per), per
	}
	return rise * w.factor, true
}

// AppendFloats appends those of a series that is wanted Whole, less stale markers.
func (r *Reader) AppendFloats(dst []promql.FPoint, series int32, after, through int64) []promql.FPoint {
	column, w := r.find(Whole, series, after, through)
	if w == nil || w.count == 0 {
		return dst
	}
	for at := w.first.page; at <= w.last.page; at++ {
		dst = r.appendPage(dst, w, column, at)
	}
	return dst
}

// appendPage appends those of a location's floats that are in one page.
func (r *Reader) appendPage(dst []promql.FPoint, w *location, column int32, at int) []promql.FPoint {
	v := r.valuesOf(w.band, at)
	if v == nil {
		return dst
	}
	offsets, _, _ := w.band.pages[at].find(column)
	row := 0
	if at == w.last.page {
		offsets = offsets[:w.last.row+1]
	}
	if at == w.first.page {
		row = w.first.row
	}
	return v.appendRows(dst, column, row, w.band.startOf(at), offsets[row:])
}

// Samples is AppendFloats with the stale markers, into new memory.
func (r *Reader) Samples(series int32, after, through int64) []promql.FPoint {
	column, w := r.find(Whole, series, after, through)
	if w == nil {
		return nil
	}
	markers := w.band.markers.within(column, after, through)
	points := r.AppendFloats(make([]promql.FPoint, 0, w.count+len(markers)), series, after, through)
	for _, marker := range markers {
		points = slices.Insert(points, Count(points, marker.T), marker)
	}
	return points
}
