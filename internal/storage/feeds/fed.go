package feeds

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"

	"vouch/internal/wire/batch"
)

// A fedIndex lists the inputs that each producer feeds. It is the inputs' feeders, turned around.
type fedIndex struct {
	mu         sync.RWMutex
	byProducer [][]feeding // each by input
}

// A feeding says that a producer has so many series in the input with a number.
type feeding struct{ input, series int32 }

// change follows a change of an input's feeders.
func (x *fedIndex) change(input int32, old, feeders []Feeder) {
	x.mu.Lock()
	defer x.mu.Unlock()
	for len(old)+len(feeders) > 0 {
		if len(feeders) == 0 || len(old) > 0 && old[0].Producer < feeders[0].Producer {
			x.set(old[0].Producer, feeding{input: input})
			old = old[1:]
			continue
		}
		if len(old) == 0 || old[0] != feeders[0] {
			x.set(feeders[0].Producer, feeding{input, feeders[0].Series})
		}
		if len(old) > 0 && old[0].Producer == feeders[0].Producer {
			old = old[1:]
		}
		feeders = feeders[1:]
	}
}

func (x *fedIndex) set(producer int32, to feeding) {
	x.byProducer = append(x.byProducer, make([][]feeding, max(0, int(producer)+1-len(x.byProducer)))...)
	list := &x.byProducer[producer]
	at, found := slices.BinarySearchFunc(*list, to.input, func(f feeding, input int32) int { return cmp.Compare(f.input, input) })
	switch {
	case !found:
		*list = slices.Insert(*list, at, to)
	case to.series == 0:
		*list = slices.Delete(*list, at, at+1)
	default:
		(*list)[at] = to
	}
}

// of needs the lock.
func (x *fedIndex) of(producer int32) []feeding {
	if int(producer) >= len(x.byProducer) {
		return nil
	}
	return x.byProducer[producer]
}

// A Reach says that the input with a number may have changes, but none before a time.
type Reach struct {
	Input int32
	First int64
}

// Reached returns at least the inputs that the changes' producers feed.
func (f *Feeds) Reached(changes Changes) ([]Reach, error) {
	// These come first, since an input is in the index by the time that it has settled.
	unsettled, err := f.unsettledInputs()
	var reached numberSet
	first := firstChanges.Get().(*[]int64) // by input, of those that are reached
	defer firstChanges.Put(first)
	reach := func(input int32, from int64) {
		*first = append(*first, make([]int64, max(0, int(input)+1-len(*first)))...)
		if reached.add(input) || from < (*first)[input] {
			(*first)[input] = from
		}
	}
	for _, input := range unsettled.appendTo(nil) {
		reach(input, batch.Never)
	}
	f.fed.mu.RLock()
	defer f.fed.mu.RUnlock()
	for _, c := range changes.list {
		for _, fed := range f.fed.of(c.Producer) {
			reach(fed.input, c.First)
		}
	}
	inputs := reached.appendTo(nil)
	all := make([]Reach, len(inputs))
	for i, input := range inputs {
		all[i] = Reach{input, (*first)[input]}
	}
	return all, err
}

var firstChanges = sync.Pool{New: func() any { return new([]int64) }}

// A numberSet has a bit for each.
type numberSet []uint64

// add reports whether the number is new.
func (s *numberSet) add(n int32) bool {
	for int(n/64) >= len(*s) {
		*s = append(*s, 0)
	}
	word := &(*s)[n/64]
	bit := uint64(1) << (n % 64)
	isNew := *word&bit == 0
	*word |= bit
	return isNew
}

func (s numberSet) appendTo(numbers []int32) []int32 {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			numbers = append(numbers, int32(64*i+bits.TrailingZeros64(word)))
		}
	}
	return numbers
}
