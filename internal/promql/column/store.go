package column

import (
	"slices"

	"github.com/prometheus/prometheus/promql"
)

// A Use says what is read of a series' windows.
type Use uint8

const (
	Newest   Use = iota // The last sample or two.
	Rising              // The first and last samples, their count, and the resets between.
	Whole               // Every sample.
	Extremes            // The least and the greatest.
	Summed              // Their count and exact sum.
	uses
)

const (
	minute = 60_000
	// LongestReach is how far back a series can be kept, in milliseconds: an hour's window, with a little offset.
	LongestReach = 65 * minute
	// slack is how much older than the last steps the next ones may be. Views that wait for a late producer lag the others.
	slack = 30_000
	// coldAfter is how long a page keeps values that are not read. It is two steps, since a step may be several jobs, and the
	// first must not drop what the second will read.
	coldAfter = 30_000
)

// A Store is the kept samples of one producer, whose series it knows by their numbers. It is for one goroutine at a time.
type Store struct {
	phase    int64 // of the pages' starts
	earliest int64 // step that the bands reach back from
	through  int64

	bands      []*band
	places     [uses][]place // by series
	unplaced   bool          // some series is wanted, and not yet in a band
	histograms map[int32]bool
}

// A place has the minutes for which a series is wanted, and above those its column plus one, once it has one.
type place uint32

const minuteBits = 8

func placeOf(column int32, minutes uint8) place { return place(column+1)<<minuteBits | place(minutes) }

func (p place) minutes() uint8 { return uint8(p) }
func (p place) column() int32  { return int32(p>>minuteBits) - 1 }

// A band is the series that have one use and reach.
type band struct {
	use     Use
	minutes uint8
	series  []int32 // by column
	start   int64   // of the first page
	pages   []page  // up to the one that has the store's Through
	markers events
	resets  events // each has the value before it
}

// events are rare points, by column and in order of time.
type events map[int32][]promql.FPoint

func (e *events) add(column int32, p promql.FPoint) {
	if *e == nil {
		*e = events{}
	}
	(*e)[column] = append((*e)[column], p)
}

func (e events) within(column int32, after, through int64) []promql.FPoint {
	if len(e) == 0 {
		return nil
	}
	return Within(e[column], after, through)
}

func (e *events) keep(after, through int64) {
	for column, points := range *e {
		if kept := Within(points, after, through); len(kept) > 0 {
			(*e)[column] = kept
		} else {
			delete(*e, column)
		}
	}
	if len(*e) == 0 {
		*e = nil
	}
}

// Within returns the points after a time and through another. The points are in order.
func Within(points []promql.FPoint, after, through int64) []promql.FPoint {
	points = points[:Count(points, through)]
	return points[Count(points, after):]
}

// Count counts the points at or before a time. The points are in order.
func Count(points []promql.FPoint, t int64) int {
	lo, hi := 0, len(points)
	for lo < hi {
		if mid := int(uint(lo+hi) >> 1); points[mid].T <= t {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// NewStore returns an empty store for the steps from one on. Stores with different numbers turn their pages at different steps.
func NewStore(number int, step int64) *Store {
	return &Store{phase: int64(number) * 15_000 % pageSpan, earliest: step - slack, through: step}
}

// Through is the time up to which it has samples.
func (s *Store) Through() int64 { return s.through }

// Earliest is the oldest step whose windows it has.
func (s *Store) Earliest() int64 { return s.earliest }

// Want has some series kept from the next Advance on, for windows that begin up to LongestReach before their steps.
func (s *Store) Want(series []int32, use Use, reach int64) {
	minutes := uint8(max(1, (reach+minute-1)/minute))
	for _, i := range series {
		if more := int(i) + 1 - len(s.places[use]); more > 0 {
			s.places[use] = append(s.places[use], make([]place, more)...)
		}
		at := &s.places[use][i]
		if at.minutes() >= minutes {
			continue
		} else if at.column() >= 0 {
			s.empty()
		}
		*at, s.unplaced = place(minutes), true
	}
}

// empty drops the samples, and remembers what is wanted.
func (s *Store) empty() {
	for _, places := range s.places {
		for i, at := range places {
			places[i] = place(at.minutes())
		}
	}
	s.bands, s.unplaced = nil, true
}

// HasHistograms reports whether any of some series has been found to have histograms. Such a series cannot be read here.
func (s *Store) HasHistograms(series []int32) bool {
	return len(s.histograms) > 0 && slices.ContainsFunc(series, func(i int32) bool { return s.histograms[i] })
}

// Rewind forgets at least the samples from a time on.
func (s *Store) Rewind(from int64) {
	if from > s.through {
		return
	}
	if slices.ContainsFunc(s.bands, func(b *band) bool { return from <= b.start }) {
		s.empty()
		return
	}
	s.through = s.pageStart(from)
	for _, b := range s.bands {
		b.pages = slices.Delete(b.pages, b.pageOf(from), len(b.pages))
		b.markers.keep(b.start, s.through)
		b.resets.keep(b.start, s.through)
	}
}

// pageStart is that of the page that has a time.
func (s *Store) pageStart(t int64) int64 {
	return t - 1 - ((t-1-s.phase)%pageSpan+pageSpan)%pageSpan
}

// pageOf returns the page that has a time, which is after the band's start.
func (b *band) pageOf(t int64) int { return int((t - 1 - b.start) / pageSpan) }

func (b *band) startOf(page int) int64 { return b.start + int64(page)*pageSpan }

// startFor is where a band's pages must begin.
func (s *Store) startFor(b *band) int64 { return s.pageStart(s.earliest - int64(b.minutes)*minute + 1) }

func (b *band) bytes() int {
	const overhead = 64 // of a small object
	bytes := 2*overhead + 4*cap(b.series) + 16*cap(b.pages)
	for i, p := range b.pages {
		if i == 0 || p.timetable != b.pages[i-1].timetable {
			bytes += overhead + 12*cap(p.runs) + 4*cap(p.offsets)
		}
		if p.folds != nil {
			bytes += overhead + 16*len(*p.folds)
		}
		if p.values != nil {
			bytes += overhead + 4*cap(p.values.starts) + cap(p.values.data)
		}
	}
	for _, e := range []events{b.markers, b.resets} {
		for _, points := range e {
			bytes += overhead + 16*cap(points)
		}
	}
	return bytes
}
