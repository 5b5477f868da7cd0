// Package hostload adds up what the producers of each host take, so that one host cannot fill a server through its many ports.
package hostload

import (
	"maps"
	"slices"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A Usage is what some producers take: one, those of a host, or all.
type Usage struct {
	Producers int
	Unsaved   int // of those, the ones that have had no sample saved
	Bytes     int // see labelBytes
}

func (u *Usage) move(from, to Usage) {
	u.Producers = u.Producers + to.Producers - from.Producers
	u.Unsaved = u.Unsaved + to.Unsaved - from.Unsaved
	u.Bytes = u.Bytes + to.Bytes - from.Bytes
}

// A Ledger has the hosts of one shard. It is for one goroutine, but for FindFull.
type Ledger struct {
	hosts     map[string]Usage
	total     Usage
	teams     map[tenant]int   // their bytes
	fullUntil map[uint64]int64 // by the hashes in Full

	mu         sync.RWMutex   // guards the next
	largeHosts map[string]int // their bytes
}

// New returns an empty one.
func New() *Ledger {
	return &Ledger{hosts: map[string]Usage{}, teams: map[tenant]int{}, fullUntil: map[uint64]int64{}, largeHosts: map[string]int{}}
}

// Total is what all producers take.
func (l *Ledger) Total() Usage { return l.total }

// Charge notes that what a producer takes has changed. limit is that on a host's bytes.
func (l *Ledger) Charge(producer string, was, now Usage, limit int) {
	name := batch.HostOf(producer)
	host := l.hosts[name]
	host.move(was, now)
	l.total.move(was, now)
	l.hosts[name] = host
	if host.Producers == 0 {
		delete(l.hosts, name)
	}
	if _, listed := l.largeHosts[name]; listed || host.Bytes > limit/largeShare {
		l.mu.Lock()
		defer l.mu.Unlock()
		l.largeHosts[name] = host.Bytes
		if host.Bytes <= limit/largeShare {
			delete(l.largeHosts, name)
		}
	}
}

// HostOf is what a producer's host takes.
func (l *Ledger) HostOf(producer string) Usage { return l.hosts[batch.HostOf(producer)] }

type tenant struct{ host, team string }

// ChargeTeam adds to the bytes that a team has on a producer's host.
func (l *Ledger) ChargeTeam(producer, team string, bytes int) {
	key := tenant{batch.HostOf(producer), team}
	l.teams[key] += bytes
	if l.teams[key] == 0 {
		delete(l.teams, key)
	}
}

// TeamsBytes returns those.
func (l *Ledger) TeamsBytes(producer, team string) int {
	return l.teams[tenant{batch.HostOf(producer), team}]
}

// Full holds hashes of the hosts whose ports, in all of a server's shards together, have more labels than the limit.
// A shard sees only some of the ports, so it learns of this from that server's ticks. The rest of the array is zero.
type Full [16]uint64

// largeShare is the part of the limit below which what a host has in one shard is left out of that sum.
const largeShare = 64

// FindFull returns the largest of them. Any goroutine may call it.
func FindFull(shards []*Ledger, limit int) (full Full) {
	sums := map[string]int{}
	for _, l := range shards {
		l.mu.RLock()
		for name, bytes := range l.largeHosts {
			sums[name] += bytes
		}
		l.mu.RUnlock()
	}
	maps.DeleteFunc(sums, func(_ string, bytes int) bool { return bytes <= limit })
	names := slices.SortedFunc(maps.Keys(sums), func(a, b string) int { return sums[b] - sums[a] })
	for i := range min(len(names), len(full)) {
		full[i] = xxhash.Sum64String(names[i])
	}
	return full
}

// NoteFull takes a server's word, which holds until a time.
func (l *Ledger) NoteFull(full Full, clock, until int64) {
	maps.DeleteFunc(l.fullUntil, func(_ uint64, until int64) bool { return until <= clock })
	for _, hash := range full {
		if hash != 0 {
			l.fullUntil[hash] = until
		}
	}
}

// IsFull reports whether some server has lately said so of a producer's host.
func (l *Ledger) IsFull(producer string, clock int64) bool {
	return len(l.fullUntil) > 0 && clock < l.fullUntil[xxhash.Sum64String(batch.HostOf(producer))]
}

// Encode writes which hosts are full. The rest follows from the producers.
func (l *Ledger) Encode(e *encoding.Encbuf) {
	e.PutUvarint(len(l.fullUntil))
	for _, hash := range slices.Sorted(maps.Keys(l.fullUntil)) {
		e.PutUvarint64(hash)
		e.PutVarint64(l.fullUntil[hash])
	}
}

// Decode reads that.
func (l *Ledger) Decode(d *codec.Decoder) {
	for range d.Count() {
		hash := d.Uvarint64()
		l.fullUntil[hash] = d.Varint64()
	}
}
