// Package share decides who goes first when there is not room for all: producers that send what
// they usually do, and after them the lightest. It has no clock; times are readings of the caller's.
package share

import (
	"cmp"
	"hash/maphash"
	"maps"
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

// A Meter learns what each producer usually sends. The zero value is ready. It needs a lock.
type Meter struct {
	Most int // producers, if that is to be fewer than maxMetered

	producers map[uint64]usage
	swept     time.Duration
}

type usage struct {
	recent, usual float64 // in bytes
	at            time.Duration
}

var seed = maphash.MakeSeed()

// Charge counts bytes against a producer and ranks them. Charges at one time rank in their order.
// No usual rate changes while crowded, or a storm that lasted would become usual.
func (m *Meter) Charge(producer string, bytes int, now time.Duration, crowded bool) Rank {
	m.sweep(now)
	key := maphash.String(seed, producer)
	u, known := m.producers[key]
	if gap := now - u.at; known && gap > 0 {
		// The usual rate follows the level that each gap began at, so a rare, large scrape is usual too.
		if !crowded {
			u.usual = u.recent + (u.usual-u.recent)*fade(gap, usualSpan)
		}
		u.recent *= fade(gap, recentSpan)
	}
	u.recent, u.at = u.recent+float64(bytes), now
	if known || len(m.producers) < cmp.Or(m.Most, maxMetered) {
		m.producers[key] = u
	}
	return Rank{OverQuota: u.recent > leastShare+headroom*u.usual, Bytes: u.recent}
}

// Refund takes back bytes that were turned away, so that being refused costs nobody their next turn.
func (m *Meter) Refund(producer string, bytes int) {
	key := maphash.String(seed, producer)
	if u, known := m.producers[key]; known {
		u.recent = max(0, u.recent-float64(bytes))
		m.producers[key] = u
	}
}

// Producers counts those that were charged in the last few minutes.
func (m *Meter) Producers() int { return len(m.producers) }

func (m *Meter) sweep(now time.Duration) {
	if m.producers == nil {
		m.producers = map[uint64]usage{}
	}
	if now-m.swept > forgetAfter {
		maps.DeleteFunc(m.producers, func(_ uint64, u usage) bool { return now-u.at > forgetAfter })
		m.swept = now
	}
}

func fade(gap, span time.Duration) float64 { return math.Exp(-gap.Seconds() / span.Seconds()) }
