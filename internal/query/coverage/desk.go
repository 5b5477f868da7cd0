package coverage

import (
	"math/bits"
	"slices"
	"sync"

	"vouch/internal/roster/rosterview"
)

// A desk is the memory in which a producer count enters absentees. It has one only while it works.
type desk struct {
	footprint footprint           // the last that was made,
	catalog   *rosterview.Catalog // and whose that is
	places    []int32
	groups    []*group

	absentees []*rosterview.Absentee // that are about to be entered,
	signs     []int                  // or taken out

	// These are of the absentee that is being entered.
	lacks   []rosterview.Missing // but for those that count at the same times as an earlier one
	touched []*group             // each at its row
	rows    []uint64             // for each of those, a bitmap of the lacks that it suffers
	words   int                  // in a row
	here    []rosterview.Missing

	traced []tracing
	draft  timeline
	edges  []edge
}

// A tracing is what some lacks change in a timeline.
type tracing struct {
	row      []uint64
	from, to int // in the desk's edges
}

var desks = sync.Pool{New: func() any { return new(desk) }}

// leave lets go of all that the desk points to.
func (d *desk) leave() {
	d.footprint, d.catalog = footprint{cells: wiped(d.footprint.cells)}, nil
	d.groups, d.touched, d.lacks, d.here = wiped(d.groups), wiped(d.touched), wiped(d.lacks), wiped(d.here)
	d.absentees, d.signs = wiped(d.absentees), d.signs[:0]
	desks.Put(d)
}

// wiped gives up an array that one huge producer has left, which every later query would have to clear.
func wiped[T any](s []T) []T {
	if cap(s) > 512 {
		return nil
	}
	clear(s[:cap(s)])
	return s[:0]
}

// begin makes room for an absentee that lacks at most so many things.
func (d *desk) begin(lacks int) {
	d.lacks, d.touched, d.rows, d.words = d.lacks[:0], d.touched[:0], d.rows[:0], (lacks+63)/64
}

// addLack notes that something is missing from some groups.
func (d *desk) addLack(m rosterview.Missing, groups []*group) {
	i := slices.IndexFunc(d.lacks, func(o rosterview.Missing) bool {
		arePartial := m.Of != nil && o.Of != nil
		return m.Span == o.Span && arePartial && countAlike(m.Of, o.Of)
	})
	if i < 0 {
		i, d.lacks = len(d.lacks), append(d.lacks, m)
	}
	for _, g := range groups {
		d.row(g)[i/64] |= 1 << (i % 64)
	}
}

func countAlike(a, b *rosterview.Absence) bool {
	return a.Open() == b.Open() && a.Respites == b.Respites
}

// row adds a group to those that are touched, if it is not among them.
func (d *desk) row(g *group) []uint64 {
	if int(g.row) >= len(d.touched) || d.touched[g.row] != g {
		g.row, d.touched = int32(len(d.touched)), append(d.touched, g)
		for range d.words {
			d.rows = append(d.rows, 0)
		}
	}
	return d.rows[int(g.row)*d.words:][:d.words]
}

// touchesOnly reports whether nothing is missing from a group outside a class. The class's groups are all touched afterwards.
func (d *desk) touchesOnly(c *class) bool {
	for _, g := range c.groups {
		d.row(g)
	}
	return len(d.touched) == len(c.groups)
}

// lacksIn returns those of a row. They last until the next call.
func (d *desk) lacksIn(row []uint64) []rosterview.Missing {
	d.here = d.here[:0]
	for i, word := range row {
		for ; word != 0; word &= word - 1 {
			d.here = append(d.here, d.lacks[64*i+bits.TrailingZeros64(word)])
		}
	}
	return d.here
}
