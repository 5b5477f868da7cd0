package feeds

import (
	"iter"
	"sort"
	"sync"
)

// A Change says that a producer added samples from one time to another.
type Change struct {
	Producer int32
	// UnderPartials means that its collector may already have sent partials for steps that read them.
	UnderPartials bool
	First, Last   int64
}

// include takes in another change of the same producer.
func (c *Change) include(other Change) {
	c.First = min(c.First, other.First)
	c.Last = max(c.Last, other.Last)
	c.UnderPartials = c.UnderPartials || other.UnderPartials
}

// Changes has one for each of some producers. The zero value is empty.
type Changes struct {
	list   []Change // by producer
	places []int32  // by producer: its place in the list, plus one; nil unless it is Indexed
}

// A Search is for the changes after one position and up to another, that reach back to a time.
type Search struct {
	After, Last uint64
	Through     int64
}

// Changes returns what a search finds. known is false if the change log does not go back so far.
func (f *Feeds) Changes(s Search) (_ Changes, known bool) {
	list, known := f.changeLog.all(s)
	return Changes{list: list}, known
}

// ChangesOf returns at least the Changes of some feeders. It asks for those only if that saves work.
// The trail must be empty, or from searches for the same feeders.
func (f *Feeds) ChangesOf(s Search, feeders func() []Feeder, t *Trail) (_ Changes, known bool) {
	const few = 4 * pageEntries
	if !t.covers(s) {
		all, each, known := f.changeLog.costs(s)
		if all == 0 {
			return Changes{}, known
		} else if all <= few || all <= each*len(feeders()) {
			return f.Changes(s)
		}
		t.follow(&f.changeLog, feeders(), s)
	}
	list, known := t.find(s)
	return Changes{list: list}, known
}

// Empty reports whether no producer has changed.
func (c Changes) Empty() bool { return len(c.list) == 0 }

// Indexed returns the same changes, made ready for many calls of Among.
func (c Changes) Indexed() Changes {
	if c.places == nil && !c.Empty() {
		c.places = make([]int32, c.list[len(c.list)-1].Producer+1)
		for i, one := range c.list {
			c.places[one.Producer] = int32(i + 1)
		}
	}
	return c
}

func (c Changes) of(producer int32) (_ Change, found bool) {
	if c.places != nil {
		if int(producer) >= len(c.places) || c.places[producer] == 0 {
			return Change{}, false
		}
		return c.list[c.places[producer]-1], true
	}
	at := sort.Search(len(c.list), func(i int) bool { return c.list[i].Producer >= producer })
	if at == len(c.list) || c.list[at].Producer != producer {
		return Change{}, false
	}
	return c.list[at], true
}

// Among yields the changes that are from feeders. It goes through the shorter list, and searches the other.
func (c Changes) Among(feeders []Feeder) iter.Seq2[Change, Feeder] {
	const searchCost = 8
	return func(yield func(Change, Feeder) bool) {
		if len(feeders) < searchCost*len(c.list) {
			for _, f := range feeders {
				if one, found := c.of(f.Producer); found && !yield(one, f) {
					return
				}
			}
			return
		}
		for _, one := range c.list {
			if at, found := find(feeders, one.Producer); found && !yield(one, feeders[at]) {
				return
			}
		}
	}
}

// A changeSet merges changes by producer. A returning backlog is thousands of entries from hundreds of producers, so it must not sort.
type changeSet struct {
	seen      numberSet
	changes   []Change // by producer, where that is seen
	producers []int32
}

var changeSets = sync.Pool{New: func() any { return new(changeSet) }}

func (s *changeSet) add(c Change) {
	s.changes = append(s.changes, make([]Change, max(0, int(c.Producer)+1-len(s.changes)))...)
	merged := &s.changes[c.Producer]
	if s.seen.add(c.Producer) {
		*merged = c
		return
	}
	merged.include(c)
}

// take returns the changes in order, and empties the set.
func (s *changeSet) take() []Change {
	s.producers = s.seen.appendTo(s.producers[:0])
	s.seen = s.seen[:0]
	merged := make([]Change, len(s.producers))
	for i, producer := range s.producers {
		merged[i] = s.changes[producer]
	}
	return merged
}
