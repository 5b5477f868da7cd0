package publish

import (
	"iter"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A Schedule says which sender each published sample of a producer is from. A sample is in it before it is stored, and never
// changes its sender, so one Schedule serves every cut. Any goroutine may read it.
//
// It goes by a hash of the labels, since it must outlast the roster's memory of a series. Series change hands together,
// so they share their lists of changes.
type Schedule struct {
	mu     sync.RWMutex
	first  string             // has published all that nothing else is said of
	usual  *change            // the newest change of the series that are not listed
	series map[uint64]*change // the newest change of each
	shared map[change]*change
}

// A change gives a series to a sender from a time on.
type change struct {
	from     int64
	sender   string
	previous *change
}

func newSchedule(first string) *Schedule {
	return &Schedule{first: first, series: map[uint64]*change{}, shared: map[change]*change{}}
}

// Owners are the senders of one published series.
type Owners struct {
	first  string
	newest *change
}

// Only returns the owners of a series that has had one sender.
func Only(sender string) Owners { return Owners{first: sender} }

// Of returns the owners of the samples that a series has so far.
func (s *Schedule) Of(series labels.Labels) Owners { return s.of(labels.StableHash(series)) }

func (s *Schedule) of(key uint64) Owners {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return Owners{s.first, s.newest(key)}
}

func (s *Schedule) newest(key uint64) *change {
	if c, listed := s.series[key]; listed {
		return c
	}
	return s.usual
}

// At returns the sender of the published sample at a time. A marker that Settle has published has none.
func (o Owners) At(t int64) string {
	for c := o.newest; c != nil; c = c.previous {
		if c.from <= t {
			return c.sender
		}
	}
	return o.first
}

// During divides a span among the senders, the newest part first.
func (o Owners) During(span batch.Span) iter.Seq2[string, batch.Span] {
	return func(yield func(string, batch.Span) bool) {
		to := span.To
		for c := o.newest; c != nil && to > span.From; c = c.previous {
			if c.from <= to && !yield(c.sender, batch.Span{From: max(span.From, c.from-1), To: to}) {
				return
			}
			to = min(to, c.from-1)
		}
		if to > span.From {
			yield(o.first, batch.Span{From: span.From, To: to})
		}
	}
}

// assign gives a series to a sender from one time until before another.
func (s *Schedule) assign(series labels.Labels, sender string, from, until int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	key := labels.StableHash(series)
	newest := s.newest(key)
	var later []*change
	for ; newest != nil && newest.from > until; newest = newest.previous {
		later = append(later, newest)
	}
	resumes := s.senderOf(newest)
	for newest != nil && newest.from >= from {
		newest = newest.previous
	}
	newest = s.then(newest, from, sender)
	if until != batch.Forever {
		newest = s.then(newest, until, resumes)
	}
	s.set(key, newest, later)
}

// set gives a series some changes, and then later ones, which come newest first.
func (s *Schedule) set(key uint64, newest *change, later []*change) {
	newest = s.thenAll(newest, later)
	if newest == s.usual {
		delete(s.series, key)
	} else {
		s.series[key] = newest
	}
}

func (s *Schedule) thenAll(newest *change, later []*change) *change {
	for _, c := range slices.Backward(later) {
		newest = s.then(newest, c.from, c.sender)
	}
	return newest
}

// assignAll gives every series to a sender from a time on, also those that have yet to begin.
func (s *Schedule) assignAll(sender string, from int64) {
	s.rewrite(func(c *change) *change {
		for c != nil && c.from >= from {
			c = c.previous
		}
		return s.then(c, from, sender)
	})
}

// rewrite replaces every list of changes.
func (s *Schedule) rewrite(edit func(*change) *change) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.usual = edit(s.usual)
	for key, c := range s.series {
		s.set(key, edit(c), nil)
	}
}

func (s *Schedule) senderOf(c *change) string {
	if c == nil {
		return s.first
	}
	return c.sender
}

// then returns a list with one more change, unless that changes nothing.
func (s *Schedule) then(previous *change, from int64, sender string) *change {
	if s.senderOf(previous) == sender {
		return previous
	}
	c := change{from, sender, previous}
	if s.shared[c] == nil {
		s.shared[c] = &c
	}
	return s.shared[c]
}

// Expire forgets who has published before a time, and the lists that no series has any longer.
func (s *Schedule) Expire(before int64) {
	s.shared = map[change]*change{} // Readers do not use it.
	s.rewrite(func(c *change) *change {
		var later []*change
		for ; c != nil && c.from > before; c = c.previous {
			later = append(later, c)
		}
		return s.thenAll(s.then(nil, batch.Never, s.senderOf(c)), later)
	})
}
