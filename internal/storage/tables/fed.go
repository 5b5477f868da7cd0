package tables

import (
	"slices"
	"sync"
	"sync/atomic"
)

// A fedIndex lists the tables that each producer feeds, so that a round need not look at the others.
// If it lacks one, that table's next reader finds it out of date, and asks for it.
type fedIndex struct {
	seen int // of the producers' changes, by all tables; it belongs to the goroutine that calls Round

	mu         sync.Mutex // guards the rest, and each table's indexed
	byProducer [][]*table
}

// indexedFeeders are those of one table that the index has.
type indexedFeeders struct {
	first   atomic.Pointer[*feeder] // the start of feeders, which tells one list from another
	feeders []*feeder
	removed bool
}

// note takes a table's feeders, which are mostly the very list that it had before.
func (x *fedIndex) note(tb *table, feeders []*feeder) {
	if len(feeders) == 0 || tb.indexed.first.Load() == &feeders[0] {
		return
	}
	x.mu.Lock()
	defer x.mu.Unlock()
	if !tb.indexed.removed {
		x.change(tb, feeders)
	}
	tb.indexed.first.Store(&feeders[0])
}

func (x *fedIndex) remove(tb *table) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.change(tb, nil)
	tb.indexed.removed = true
}

func (x *fedIndex) change(tb *table, feeders []*feeder) {
	old := tb.indexed.feeders
	tb.indexed.feeders = feeders
	for len(old)+len(feeders) > 0 {
		switch {
		case len(feeders) == 0 || len(old) > 0 && old[0].index < feeders[0].index:
			fed := &x.byProducer[old[0].index]
			*fed = slices.DeleteFunc(*fed, func(other *table) bool { return other == tb })
			old = old[1:]
		case len(old) == 0 || feeders[0].index < old[0].index:
			index := int(feeders[0].index)
			x.byProducer = append(x.byProducer, make([][]*table, max(0, index+1-len(x.byProducer)))...)
			x.byProducer[index] = append(x.byProducer[index], tb)
			feeders = feeders[1:]
		default:
			old, feeders = old[1:], feeders[1:]
		}
	}
}

// reachedBy returns the tables that some changes' producers feed, each with the earliest time at which a step can read one.
func (x *fedIndex) reachedBy(changes []change) map[*table]int64 {
	x.mu.Lock()
	defer x.mu.Unlock()
	earliest := map[*table]int64{}
	for _, c := range changes {
		if int(c.producer) >= len(x.byProducer) {
			break
		}
		for _, tb := range x.byProducer[c.producer] {
			first := c.first + tb.view.Def.Lag
			if known, ok := earliest[tb]; !ok || first < known {
				earliest[tb] = first
			}
		}
	}
	return earliest
}
