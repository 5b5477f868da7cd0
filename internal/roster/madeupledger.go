package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/codec"
)

// mostMadeUp bounds a ledger by the number of its producer's series, with room for some that come and go all day.
func mostMadeUp(series int) int { return 1024 + 4*series }

// A madeUp is a stored sample that no sender has sent; see madeup.go.
type madeUp struct {
	t       int64
	point   int64 // the time of the first point that a start zero came with. For a stale marker it is t
	column  int32
	lane    publish.Lane // of a start zero
	settled bool         // it has been deleted, or sent after all
}

func (m *madeUp) isMarker() bool { return m.point == m.t }

func (m *madeUp) is(stored publish.Sample) bool {
	if m.isMarker() {
		return stored.IsMarker()
	}
	return Sample{Sample: stored}.IsEmpty()
}

func compareMadeUp(a, b madeUp) int {
	return cmp.Or(cmp.Compare(a.column, b.column), cmp.Compare(a.t, b.t))
}

// A madeUpLedger has a producer's, for as long as a push can be for their times. The store cannot tell them from others.
type madeUpLedger struct {
	all     []madeUp // in order
	through int64    // the latest of their points, or 0
}

func (l *madeUpLedger) add(more []madeUp) {
	from := max(len(l.all)-1, 0)
	l.all = append(l.all, more...)
	if !slices.IsSortedFunc(l.all[from:], compareMadeUp) {
		slices.SortStableFunc(l.all, compareMadeUp)
	}
	for _, m := range more {
		l.through = max(l.through, m.point)
	}
}

// addMarkers takes those of the roster's stale markers whose places are vacant.
func (l *madeUpLedger) addMarkers(markers []Sample) {
	var made []madeUp
	for _, s := range markers {
		if s.Found == lane.Vacant {
			made = append(made, madeUp{column: s.Series, t: s.T, point: s.T})
		}
	}
	l.add(made)
}

// covering yields those of a series that make a claim about a time.
func (l *madeUpLedger) covering(column int32, t int64) func(func(*madeUp) bool) {
	return func(yield func(*madeUp) bool) {
		i, _ := slices.BinarySearchFunc(l.all, madeUp{column: column}, compareMadeUp)
		for ; i < len(l.all) && l.all[i].column == column && l.all[i].t <= t; i++ {
			if m := &l.all[i]; !m.settled && (t == m.t || t < m.point) && !yield(m) {
				return
			}
		}
	}
}

// repeat reports whether it has a start zero, which has come again with a point.
func (l *madeUpLedger) repeat(column int32, t, point int64) (found bool) {
	for m := range l.covering(column, t) {
		if m.t == t {
			m.point = min(m.point, point)
			found = true
		}
	}
	return found
}

func (l *madeUpLedger) drop(goes func(madeUp) bool) {
	l.all = slices.DeleteFunc(l.all, goes)
	if len(l.all) <= cap(l.all)/4 {
		l.all = append([]madeUp(nil), l.all...)
	}
}

// expire drops those from before a time, and the oldest of any beyond a number.
func (l *madeUpLedger) expire(before int64, most int) {
	if len(l.all) > most {
		points := make([]int64, len(l.all))
		for i, m := range l.all {
			points[i] = m.point
		}
		slices.Sort(points)
		before = max(before, points[len(points)-most])
	}
	l.drop(func(m madeUp) bool { return m.point < before })
}

func (l *madeUpLedger) renumber(places []int32) {
	l.drop(func(m madeUp) bool { return places[m.column] < 0 })
	for i := range l.all {
		l.all[i].column = places[l.all[i].column]
	}
}

func (l *madeUpLedger) encode(e *encoding.Encbuf) {
	e.PutVarint64(l.through)
	e.PutUvarint(len(l.all))
	var previous madeUp
	for _, m := range l.all {
		e.PutUvarint(int(m.column - previous.column))
		e.PutUvarint(int(m.lane))
		e.PutVarint64(m.t - previous.t)
		e.PutVarint64(m.point - previous.point)
		previous = m
	}
}

func (l *madeUpLedger) decode(d *codec.Decoder, columns int) {
	l.through = d.Varint64()
	var m madeUp
	for range d.Count() {
		m = madeUp{column: m.column + int32(d.UpTo(uint64(columns))), lane: publish.Lane(d.UpTo(publish.LaneNumbers)), t: m.t + d.Varint64(), point: m.point + d.Varint64()}
		if d.Require(int(m.column) < columns) {
			l.all = append(l.all, m)
		}
	}
}
