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
	Kind  reading.Kind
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
func (s *Shelf) Find(producers map[string]Producer, selectors []rosterview.Selector, step int64) (found map[string]*Share, lacking map[string]Producer) {
	found = make(map[string]*Share, len(producers))
	lacking = map[string]Producer{}
	kept := *s.shares.Load()
	for id, p := range producers {
		if share := kept[id]; share != nil && share.holds(p, selectors, step) {
			found[id] = share
		} else {
			lacking[id] = p
		}
	}
	return found, lacking
}

// AreDraining reports whether most of some producers have sent samples since their last shares, though they are still absent.
// They are then sending their backlogs, and their next shares will not last either.
func (s *Shelf) AreDraining(producers map[string]Producer) bool {
	kept := *s.shares.Load()
	moved := 0
	for id, p := range producers {
		if share := kept[id]; share != nil && share.of.through != p.through {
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

// Keep replaces what is on a shelf, unless the store would then take more than so many bytes.
func (all *Store) Keep(s *Shelf, shares map[string]*Share, limit int64) {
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
