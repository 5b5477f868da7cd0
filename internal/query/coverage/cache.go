package coverage

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// maxCounts bounds a cache. Each value of an @ needs a producer count of its own.
const maxCounts = 64

// A Cache is what earlier completeness reports have left behind, so that the next costs only what has changed. Any
// cache gives the same answers. It saves most if all its completeness reports are of the same selectors. It is safe
// for concurrent use.
type Cache struct {
	room atomic.Pointer[Room] // nil if it lasts only as long as a request

	mu     sync.Mutex
	counts map[string]*producerCount
	paired *pairing

	inventories map[string]*inventory
}

// In returns the cache, which from then on keeps only what a room has space for.
func (m *Cache) In(room *Room) *Cache {
	if m.room.Load() == nil {
		m.room.Store(room)
	}
	return m
}

func (m *Cache) inventory(o *origin) *inventory {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.inventories[o.key] == nil {
		if m.inventories == nil || len(m.inventories) == maxCounts {
			m.inventories = map[string]*inventory{}
		}
		v := &inventory{values: map[uint64]struct{}{}}
		v.lease, m.inventories[o.key] = leaseFor(v, m.room.Load()), v
	}
	return m.inventories[o.key]
}

func (m *Cache) producerCount(o *operand) *producerCount {
	key := o.identity()
	m.mu.Lock()
	defer m.mu.Unlock()
	t := m.counts[key]
	if t == nil {
		if m.counts == nil || len(m.counts) == maxCounts {
			m.counts = map[string]*producerCount{}
		}
		t = &producerCount{operand: o}
		t.lease, m.counts[key] = leaseFor(t, m.room.Load()), t
	}
	t.idle = 0
	return t
}

// Sweep frees the memory of an incident that is over: that which no query has used for a few sweeps.
func (m *Cache) Sweep() {
	const idleSweeps = 4
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.counts, func(_ string, t *producerCount) bool {
		if t.idle++; t.idle > idleSweeps {
			t.lease.end()
		}
		return t.idle > idleSweeps
	})
	maps.DeleteFunc(m.inventories, func(_ string, v *inventory) bool {
		keep := len(m.counts) > 0 && v.isWorthKeeping()
		if !keep {
			v.lease.end()
		}
		return !keep
	})
	if len(m.counts) == 0 {
		m.counts, m.inventories = nil, nil
		m.unpair()
	}
}

func (m *Cache) unpair() {
	if m.paired != nil {
		m.paired.lease.end()
		m.paired = nil
	}
}

// A pairing is the Replacements of a completeness report, with all that they depend on.
type pairing struct {
	lists []*rosterview.ProducerList
	since int64 // the first successor of the retired producers that it names
	found map[string]Replacement
	lease *lease
}

// pairing returns nil if nobody can have been replaced.
func (m *Cache) pairing(r *rosterview.Completeness, producerLabel string) *pairing {
	if !mayBeReplaced(r) {
		return nil
	}
	since := batch.Forever
	for a := range r.RetiredAbsent {
		since = min(since, firstSuccessor(a))
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	if p := m.paired; p != nil && p.since == since && slices.Equal(p.lists, r.Lists) {
		return p
	}
	m.unpair()
	p := &pairing{lists: slices.Clone(r.Lists), since: since, found: Replacements(r, producerLabel)}
	if p.lease = leaseFor(p, m.room.Load()); p.lease.renew(p.bytes(), true) {
		m.paired = p
	}
	return p
}

// of is for a pairing that may be nil. By is nil for one who has not been replaced.
func (p *pairing) of(a *rosterview.Absentee) Replacement {
	if p == nil || a.State == rosterview.Live {
		return Replacement{}
	}
	return p.found[a.Key()]
}
