package still

import (
	"context"
	"hash/maphash"
	"sync"
	"sync/atomic"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/reading"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/whatif/overlay"
)

const (
	// A share has from leastSteps to twice as many, as far as they lie within longestAhead.
	leastSteps   = 10
	longestAhead = 5 * 60_000
	// idleSteps is for how many steps a shelf outlasts its last use.
	idleSteps = 3
)

// A Key is all that a share depends on, but for its producer. Rules that differ only in their thresholds have the same.
type Key struct {
	Uses  overlay.Uses
	Part  plan.ID
	Kind  reading.Kind // the producer's fate; see [overlay.FateOf]
	Every int64
}

var seed = maphash.MakeSeed()

// Ahead returns the steps to work out together with one. Their number varies, so that not all rules run out at the same step.
func (k Key) Ahead(step int64) engine.Grid {
	steps := leastSteps + int64(maphash.Comparable(seed, k)%leastSteps)
	return engine.Grid{Start: step, End: step + min(steps-1, longestAhead/k.Every)*k.Every, Step: k.Every}
}

// A Shelf has the shares for one key. It is safe for concurrent use.
type Shelf struct {
	shares atomic.Pointer[map[string]*Share] // by their producers' IDs; the map is replaced and never changed
	busy   chan struct{}

	// The store's lock guards these.
	bytes, usedAt int64
	dropped       bool
}

// Find returns the shares that it has of some producers at a step, and the other producers.
func (s *Shelf) Find(producers []Producer, selectors []rosterview.Selector, step int64) (found []*Share, lacking []Producer) {
	found = make([]*Share, 0, len(producers))
	kept := *s.shares.Load()
	for _, p := range producers {
		if share := kept[p.ID()]; share != nil && share.holds(p, selectors, step) {
			found = append(found, share)
		} else {
			lacking = append(lacking, p)
		}
	}
	return found, lacking
}

// AreDraining reports whether most of some producers have sent samples since their last shares, though they are still absent.
// They are then sending their backlogs, and their next shares will not last either.
func (s *Shelf) AreDraining(producers []Producer) bool {
	kept := *s.shares.Load()
	moved := 0
	for _, p := range producers {
		if share := kept[p.ID()]; share != nil && share.of.through != p.through {
			moved++
		}
	}
	return 2*moved > len(producers)
}

// Lock is for one who is about to work out shares, so that the rules of one step do that once.
func (s *Shelf) Lock(ctx context.Context) error {
	select {
	case s.busy <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Unlock undoes Lock.
func (s *Shelf) Unlock() { <-s.busy }

// A Store has a server's shelves. Its zero value is ready, and it is safe for concurrent use.
type Store struct {
	mu      sync.Mutex
	shelves map[Key]*Shelf
	bytes   int64
}

// Shelf returns the one for a key.
func (all *Store) Shelf(key Key, now int64) *Shelf {
	all.mu.Lock()
	defer all.mu.Unlock()
	s := all.shelves[key]
	if s == nil {
		s = &Shelf{busy: make(chan struct{}, 1)}
		s.shares.Store(new(map[string]*Share))
		if all.shelves == nil {
			all.shelves = map[Key]*Shelf{}
		}
		all.shelves[key] = s
	}
	s.usedAt = now
	return s
}

// Keep puts some shares on a shelf, and takes off those that end before a step, unless the store would then take more than so many bytes.
// The others stay, since two readings of one step may each have only some of the producers. The caller has locked the shelf.
func (all *Store) Keep(s *Shelf, found []*Share, step, limit int64) {
	shares := make(map[string]*Share, len(found))
	for id, share := range *s.shares.Load() {
		if share.grid.End >= step {
			shares[id] = share
		}
	}
	for _, share := range found {
		shares[share.of.ID()] = share
	}
	var bytes int64
	for _, share := range shares {
		bytes += share.bytes()
	}
	all.mu.Lock()
	defer all.mu.Unlock()
	if total := all.bytes - s.bytes + bytes; total <= limit && !s.dropped {
		all.bytes = total
		s.bytes = bytes
		s.shares.Store(&shares)
	}
}

// Sweep drops the shelves that are no longer used.
func (all *Store) Sweep(now int64) {
	all.mu.Lock()
	defer all.mu.Unlock()
	for key, s := range all.shelves {
		if now-s.usedAt > min(idleSteps*key.Every, longestAhead) {
			all.bytes -= s.bytes
			s.dropped = true
			delete(all.shelves, key)
		}
	}
}
