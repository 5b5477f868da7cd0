package receive

import (
	"hash/maphash"
	"math/rand/v2"
	"sync"
	"time"
)

// A sender keeps its connection for good, and a load balancer chooses only for new ones. So the senders of a gateway that was away
// would stay with the others. And a gateway that takes over a Prometheus's queues must read all their series lists anew, at ten times
// the usual cost, just when its work has doubled. So busy senders are let go all the time, and every gateway knows their lists.
// The others are many, and their handshakes dear. They are let go after many have come at once, and only as many.
// See journal/decisions/ingest/sharing-senders.md.

const (
	// countEvery is longer than most senders leave between pushes.
	countEvery = 15 * time.Second
	// In its first learningCounts, all that come are a gateway's own. Later, a rise by suddenShare or more is taken for another's senders.
	learningCounts, suddenShare = 12, 0.1
	// Those that will not go elsewhere become its own over about surplusCounts.
	surplusCounts = 120
	// A connection ends after about so many samples, which for a queue is under a minute, or else after so many pushes.
	samplesOfConnection, pushesOfConnection = 100_000, 1000
)

// A balance chooses the connections that are to end. It is safe for concurrent use.
type balance struct {
	mu      sync.Mutex      // guards the rest
	since   time.Time       // the present count began
	pushing map[uint64]bool // the connections of that count, by the hash of their address
	counts  int
	last    float64 // how many the last count had
	surplus float64 // of those, how many have come at once and have yet to go
}

// letsGo reports whether a push's connection should end with its reply.
func (b *balance) letsGo(address string, samples int, now time.Time) bool {
	key := maphash.String(seed, address)
	b.mu.Lock()
	defer b.mu.Unlock()
	if now.Sub(b.since) >= countEvery {
		b.endCount()
		b.since = now
	}
	chance := max(float64(samples)/samplesOfConnection, 1.0/pushesOfConnection)
	if !b.pushing[key] {
		chance += b.surplus / max(1, b.last)
	}
	if rand.Float64() < chance {
		delete(b.pushing, key) // Its sender may come back on another.
		return true
	}
	if len(b.pushing) < maxRemembered {
		b.pushing[key] = true
	}
	return false
}

func (b *balance) endCount() {
	connections := float64(len(b.pushing))
	b.counts++
	rise := connections - b.last
	if isSudden := b.counts > learningCounts && rise > suddenShare*b.last; isSudden || rise < 0 {
		b.surplus = max(0, b.surplus+rise)
	}
	b.surplus -= b.surplus / surplusCounts
	b.last = connections
	b.pushing = make(map[uint64]bool, len(b.pushing))
}
