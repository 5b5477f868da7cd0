package lane

import (
	"slices"

	"vouch/internal/prefetch"
	"vouch/internal/roster/absence"
)

// The series of a target that is scraped punctually all have the same history, so a lane that is calm keeps that once. A scrape then
// changes one series and not hundreds, and a review visits one. The first change to a single member gives each its own copy again.
//
// This is only a way of storing them: no decision and no checkpoint depends on whether a lane has a lockstep.

// calmScrapes must come in a row before a lane forms a lockstep, so that one with churn does not copy its series at each scrape.
const calmScrapes = 3

// A seriesTable has a lane's series, each at a place. Places are given out in order.
type seriesTable struct {
	series   []series // by place; nil while a lockstep stands for them
	lockstep lockstep
	places   []int32 // by column: the place, plus one
	size     int
	calm     int // see calmScrapes
}

// A lockstep is most of a lane's series, which differ only in their columns.
type lockstep struct {
	model   series
	members absence.Set // by column
	size    int         // of that, or 0 if the lane has no lockstep

	// The lane's other series. They stay here while the members are copied out, since a caller may have their addresses.
	apart  []series
	places []int32 // of those, in order
}

// isFolded reports whether the members of a lockstep have no copies of their own.
func (t *seriesTable) isFolded() bool { return t.lockstep.size > 0 && t.series == nil }

// at is for a series that the lane has. The address lasts until a series is added, or the next batch.
func (t *seriesTable) at(column int32) *series {
	if t.lockstep.size > 0 {
		return t.copyOf(column)
	}
	return &t.series[t.places[column]-1] // This is small enough to be inlined.
}

func (t *seriesTable) copyOf(column int32) *series {
	if c := &t.lockstep; !c.members.Has(column) {
		i, _ := slices.BinarySearch(c.places, int32(t.place(column)))
		return &c.apart[i]
	}
	t.copyMembers()
	return &t.series[t.place(column)]
}

// peek is at for a caller that changes nothing, and is done with the series before it asks for another.
func (t *seriesTable) peek(column int32) *series {
	if t.lockstep.size > 0 {
		return t.peekInLockstep(column)
	}
	return &t.series[t.places[column]-1]
}

func (t *seriesTable) peekInLockstep(column int32) *series {
	if c := &t.lockstep; t.isFolded() && c.members.Has(column) {
		c.model.column = column
		return &c.model
	}
	return t.copyOf(column)
}

func (t *seriesTable) copyMembers() {
	if !t.isFolded() {
		return
	}
	t.series = make([]series, t.size)
	for column, place := range t.places {
		if place != 0 {
			t.series[place-1] = t.lockstep.model
			t.series[place-1].column = int32(column)
		}
	}
}

// all yields the lane's series with their columns.
func (t *seriesTable) all(yield func(int32, *series) bool) {
	if t.lockstep.size == 0 {
		for place := 0; place < t.size && yield(t.series[place].column, &t.series[place]); place++ {
		}
		return
	}
	t.copyMembers()
	for place := range t.series {
		if s := t.atPlace(place); !yield(s.column, s) {
			return
		}
	}
}

func (t *seriesTable) atPlace(place int) *series {
	s := &t.series[place]
	if t.lockstep.size > 0 {
		return t.copyOf(s.column)
	}
	return s
}

// inBulk yields the lane's series in the order of all, each with a count of those that it stands for. That is 1 but for
// the model of a lockstep, which the caller must not change.
func (t *seriesTable) inBulk(yield func(*series, int) bool) {
	c := &t.lockstep
	place := 0
	for i := 0; t.isFolded() && place < t.size; {
		next := t.size
		if i < len(c.places) {
			next = int(c.places[i])
		}
		s := &c.model
		n := next - place
		if n == 0 {
			s = &c.apart[i]
			n = 1
			i++
		}
		if !yield(s, n) {
			return
		}
		place += n
	}
	for ; place < t.size && yield(t.atPlace(place), 1); place++ {
	}
}

// disband leaves the lane without a lockstep. Nobody may have the address of a series.
func (t *seriesTable) disband() {
	t.calm = 0
	if t.lockstep.size == 0 {
		return
	}
	t.copyMembers()
	for i, place := range t.lockstep.places {
		t.series[place] = t.lockstep.apart[i]
	}
	t.lockstep = lockstep{}
}

// formLockstep makes one if most series are alike.
func (t *seriesTable) formLockstep() {
	t.disband()
	var c lockstep
	lead := 0 // If any has a majority, it is the last to lead.
	for i := range t.series {
		if lead == 0 {
			c.model = t.series[i]
		}
		lead += 2*int(bit(t.series[i].isLike(&c.model))) - 1
	}
	for i := range t.series {
		c.size += int(bit(t.series[i].isLike(&c.model)))
	}
	if 2*c.size <= t.size {
		return
	}
	c.members = make(absence.Set, 0, (len(t.places)+63)/64)
	c.apart = make([]series, 0, t.size-c.size)
	for place := range t.series {
		if s := &t.series[place]; s.isLike(&c.model) {
			c.members.Add(s.column)
		} else {
			c.apart = append(c.apart, *s)
			c.places = append(c.places, int32(place))
		}
	}
	t.lockstep = c
	t.series = nil
}

func (s *series) isLike(other *series) bool {
	moved := *s
	moved.column = other.column
	return moved == *other
}

// columnsInOrder returns those of the lane's series by their places.
func (t *seriesTable) columnsInOrder(columns []int32) []int32 {
	columns = slices.Grow(columns[:0], t.size)[:t.size]
	for column, place := range t.places {
		if place != 0 {
			columns[place-1] = int32(column)
		}
	}
	return columns
}

// hasAny reports whether some series passes a test that does not depend on its column.
func (t *seriesTable) hasAny(test func(*series) bool) bool {
	for s := range t.inBulk {
		if test(s) {
			return true
		}
	}
	return false
}

func (t *seriesTable) place(column int32) int { return int(t.places[column] - 1) }

// Len counts the series that it has.
func (t *seriesTable) Len() int { return t.size }

// PrefetchAll asks for every series.
func (t *seriesTable) PrefetchAll() {
	const atOnce = 40
	prefetch.Slice(t.places)
	for some := range slices.Chunk(t.series, atOnce) { // They are in the order of their queues, which the processor cannot follow.
		prefetch.Slice(some)
	}
}

// prefetchSeries asks for some series, or with deeper false for what leads to them.
func (t *seriesTable) prefetchSeries(columns []int32, deeper bool) {
	if t.series == nil || len(columns) > manySeries {
		return
	}
	for _, column := range columns {
		switch {
		case int(column) >= len(t.places):
		case !deeper:
			prefetch.Of(&t.places[column])
		case t.places[column] != 0:
			prefetch.Of(&t.series[t.place(column)])
		}
	}
}
