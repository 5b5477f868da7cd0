package lane

import (
	"slices"

	"vouch/internal/storage/roster/absence"
)

// The series of a target that is scraped punctually all have the same history, so a lane that is calm keeps that once. A scrape then
// changes one series and not hundreds, and a review visits one. The first change to a single member gives each its own copy again.
//
// This is only a way of storing them: no decision and no checkpoint depends on whether a lane has a lockstep.

// calmScrapes must come in a row before a lane forms a lockstep, so that one with churn does not copy its series at each scrape.
const calmScrapes = 3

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
func (l *Lane) isFolded() bool { return l.lockstep.size > 0 && l.series == nil }

// at is for a series that the lane has. The address lasts until a series is added, or the next batch.
func (l *Lane) at(column int32) *series {
	if l.lockstep.size > 0 {
		return l.copyOf(column)
	}
	return &l.series[l.places[column]-1] // This is small enough to be inlined.
}

func (l *Lane) copyOf(column int32) *series {
	if c := &l.lockstep; !c.members.Has(column) {
		i, _ := slices.BinarySearch(c.places, int32(l.place(column)))
		return &c.apart[i]
	}
	l.copyMembers()
	return &l.series[l.place(column)]
}

// peek is at for a caller that changes nothing, and is done with the series before it asks for another.
func (l *Lane) peek(column int32) *series {
	if l.lockstep.size > 0 {
		return l.peekInLockstep(column)
	}
	return &l.series[l.places[column]-1]
}

func (l *Lane) peekInLockstep(column int32) *series {
	if c := &l.lockstep; l.isFolded() && c.members.Has(column) {
		c.model.column = column
		return &c.model
	}
	return l.copyOf(column)
}

func (l *Lane) copyMembers() {
	if !l.isFolded() {
		return
	}
	l.series = make([]series, l.size)
	for column, place := range l.places {
		if place != 0 {
			l.series[place-1] = l.lockstep.model
			l.series[place-1].column = int32(column)
		}
	}
}

// all yields the lane's series with their columns.
func (l *Lane) all(yield func(int32, *series) bool) {
	if l.lockstep.size == 0 {
		for place := 0; place < l.size && yield(l.series[place].column, &l.series[place]); place++ {
		}
		return
	}
	l.copyMembers()
	for place := range l.series {
		if s := l.atPlace(place); !yield(s.column, s) {
			return
		}
	}
}

func (l *Lane) atPlace(place int) *series {
	s := &l.series[place]
	if l.lockstep.size > 0 {
		return l.copyOf(s.column)
	}
	return s
}

// inBulk yields the lane's series in the order of all, each with a count of those that it stands for. That is 1 but for
// the model of a lockstep, which the caller must not change.
func (l *Lane) inBulk(yield func(*series, int) bool) {
	c, place := &l.lockstep, 0
	for i := 0; l.isFolded() && place < l.size; {
		next := l.size
		if i < len(c.places) {
			next = int(c.places[i])
		}
		s, n := &c.model, next-place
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
	for ; place < l.size && yield(l.atPlace(place), 1); place++ {
	}
}

// disband leaves the lane without a lockstep. Nobody may have the address of a series.
func (l *Lane) disband() {
	l.calm = 0
	if l.lockstep.size == 0 {
		return
	}
	l.copyMembers()
	for i, place := range l.lockstep.places {
		l.series[place] = l.lockstep.apart[i]
	}
	l.lockstep = lockstep{}
}

// formLockstep makes one of the series that are like a given one, if those are most.
func (l *Lane) formLockstep(like int32) {
	l.disband()
	c := lockstep{model: *l.at(like)}
	for i := range l.series {
		c.size += int(bit(l.series[i].isLike(&c.model)))
	}
	if 2*c.size <= l.size {
		return
	}
	c.members = make(absence.Set, 0, (len(l.places)+63)/64)
	c.apart = make([]series, 0, l.size-c.size)
	for place := range l.series {
		if s := &l.series[place]; s.isLike(&c.model) {
			c.members.Add(s.column)
		} else {
			c.apart = append(c.apart, *s)
			c.places = append(c.places, int32(place))
		}
	}
	l.lockstep = c
	l.series = nil
}

func (s *series) isLike(other *series) bool {
	moved := *s
	moved.column = other.column
	return moved == *other
}

// columnsInOrder returns those of the lane's series by their places.
func (l *Lane) columnsInOrder(columns []int32) []int32 {
	columns = slices.Grow(columns[:0], l.size)[:l.size]
	for column, place := range l.places {
		if place != 0 {
			columns[place-1] = int32(column)
		}
	}
	return columns
}

// hasAny reports whether some series passes a test that does not depend on its column.
func (l *Lane) hasAny(test func(*series) bool) bool {
	for s := range l.inBulk {
		if test(s) {
			return true
		}
	}
	return false
}
