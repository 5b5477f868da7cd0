// Package share decides who goes first when there is not room for all: producers that send what
// they usually do, and after them the lightest. It has no clock; times are readings of the caller's.
package share

import (
	"cmp"
	"hash/maphash"
	"math"
	"time"
)

const (
	// A producer's recent bytes fade over recentSpan, and its usual rate follows them over usualSpan.
	recentSpan = 10 * time.Second
	usualSpan  = 30 * time.Second
	// Its share is headroom times its usual rate, and leastShare besides. That is small because
	// thousands of unknown senders may claim it at once.
	headroom   = 3
	leastShare = 2 << 10

	forgetAfter = 5 * time.Minute
	// maxMetered bounds the producers. Those beyond it are unknown senders at each batch.
	maxMetered = 500_000
)

// A Rank is a place in a Queue.
type Rank struct {
	OverQuota bool    // beyond its producer's share
	Bytes     float64 // what the producer has lately sent, this included
}

// Compare is negative if r goes before o.
func (r Rank) Compare(o Rank) int {
	switch {
	case r.OverQuota == o.OverQuota:
		return cmp.Compare(r.Bytes, o.Bytes)
	case r.OverQuota:
		return 1
	}
	return -1
}

// Rounded has hosts of about the same weight served in the order of arrival. Each piece of a scrape adds to its host's weight, so by
// exact weights they would all go into different records, and no push of many hosts would be whole until nearly all that wait were.
func (r Rank) Rounded() Rank {
	for _, class := range [...]float64{2 << 10, 64 << 10} {
		if r.Bytes <= class {
			return Rank{r.OverQuota, class}
		}
	}
	return r
}

// A Meter learns what each producer usually sends. The zero value is ready. It needs a lock.
type Meter struct {
	Most int // producers, if that is to be fewer than maxMetered

	producers usages
	swept     time.Duration
}

var seed = maphash.MakeSeed()

// A Key stands for a producer.
type Key uint64

// KeyOf is never zero.
func KeyOf(producer string) Key { return Key(maphash.String(seed, producer) | 1) }

// Warm brings what some producers' charges need into the processor's cache. That takes a tenth of the time that it would one by one.
func (m *Meter) Warm(keys []Key) { m.producers.warm(keys) }

// Charge counts bytes against a producer and ranks them. Charges at one time rank in their order.
// No usual rate changes while crowded, or a storm that lasted would become usual.
func (m *Meter) Charge(producer string, bytes int, now time.Duration, crowded bool) Rank {
	m.sweep(now)
	key := KeyOf(producer)
	u := m.producers.find(key)
	switch {
	case u != nil:
	case m.producers.len < cmp.Or(m.Most, maxMetered):
		u = m.producers.add(usage{key: key, at: now})
	default:
		u = &usage{at: now}
	}
	if gap := now - u.at; gap > 0 {
		// The usual rate follows the level that each gap began at, so a rare, large scrape is usual too.
		if !crowded {
			u.usual = u.recent + (u.usual-u.recent)*fade(gap, usualSpan)
		}
		u.recent *= fade(gap, recentSpan)
	}
	u.recent += float64(bytes)
	u.at = now
	return Rank{OverQuota: u.recent > leastShare+headroom*u.usual, Bytes: u.recent}
}

// Refund takes back bytes that were turned away, so that being refused costs nobody their next turn.
func (m *Meter) Refund(producer string, bytes int) {
	if u := m.producers.find(KeyOf(producer)); u != nil {
		u.recent = max(0, u.recent-float64(bytes))
	}
}

// Producers counts those that were charged in the last few minutes.
func (m *Meter) Producers() int { return m.producers.len }

func (m *Meter) sweep(now time.Duration) {
	if now-m.swept > forgetAfter {
		m.producers.forgetBefore(now - forgetAfter)
		m.swept = now
	}
}

func fade(gap, span time.Duration) float64 { return math.Exp(-float64(gap) / float64(span)) }
