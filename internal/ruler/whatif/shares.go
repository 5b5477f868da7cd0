package whatif

import (
	"context"
	"fmt"
	"maps"
	"sync"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/ruler/whatif/overlay"
	"vouch/internal/ruler/whatif/still"
)

const (
	// sharesLife is how long an exchange is kept. The rules of one step come within a few seconds of each other.
	sharesLife = 20_000
	// sharesRoom says what part of the cache's limit the kept exchanges may take beside it.
	sharesRoom = 8
)

// A shareCache keeps exchanges, so that the missing producers' share of a view is computed once for each step, however many queries
// read the view. Two readings that treat its series alike share theirs too.
type shareCache struct {
	mu      sync.Mutex
	entries map[shareKey]*shareEntry
	bytes   int64

	still still.Store // has those of silent producers, which last for several steps
}

// A shareKey is all that an exchange depends on, but for the saved samples.
type shareKey struct {
	part, merge string
	grid        engine.Grid
	patches     overlay.Digest
}

type shareEntry struct {
	ready     chan struct{} // closed once the exchange is set
	exchange  *exchange     // nil if it could not be computed
	positions []uint64      // of the cut at which it was
	at, bytes int64
}

// sharedExchange returns the exchange for a part, and computes it only if no other query has it, or is about to.
func (a *assumption) sharedExchange(ctx context.Context, h markedPlaceholder, laid *overlay.Overlay) (*exchange, error) {
	const worthSharing = 16 // series
	// A producer that is not waited for can change its share, and that is no revision.
	if laid.Len() < worthSharing || a.Completeness().Unsummarized {
		return a.computeExchange(ctx, h, laid)
	}
	key := shareKey{h.Part.Text, mergeKey(h.Part.Merge), h.Grid(a.Grid()), laid.Digest(h.expr)}
	readsTo, scopes := a.Reads(a.Grid()).To, a.Query().Scopes(len(a.Shards()))
	if e := a.engine.shares.get(key); e != nil {
		valid := true
		for _, i := range a.holding(laid.Producers()) {
			ours, theirs := a.Cut().Positions[i], e.positions[i]
			valid = valid && (ours == theirs || a.Shards()[i].Roster().FirstRevised(scopes[i], min(ours, theirs)) > readsTo)
		}
		if valid {
			select {
			case <-e.ready:
			case <-ctx.Done():
				return nil, ctx.Err()
			}
			if e.exchange != nil {
				return e.exchange, nil
			}
		}
	}
	if _, err := a.admitExchange(ctx, laid); err != nil { // Nobody must wait for one that is itself waiting for a slot.
		return nil, err
	}
	e := &shareEntry{ready: make(chan struct{}), positions: a.Cut().Positions, at: a.Now()}
	a.engine.shares.put(key, e)
	defer close(e.ready)
	x, err := a.computeExchange(ctx, h, laid)
	if err == nil {
		e.exchange = x
		a.engine.shares.weigh(key, e, a.engine.queries.CacheLimit()/sharesRoom)
	}
	return x, err
}

func mergeKey(m plan.Merge) string { return fmt.Sprintf("%d %q %t", m.Kind, m.Grouping, m.Without) }

func (c *shareCache) get(key shareKey) *shareEntry {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.entries[key]
}

func (c *shareCache) put(key shareKey, e *shareEntry) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.entries == nil {
		c.entries = map[shareKey]*shareEntry{}
	}
	if old := c.entries[key]; old != nil {
		c.bytes -= old.bytes
	}
	c.entries[key] = e
}

// weigh counts an entry that has been computed, or drops it if there is no room.
func (c *shareCache) weigh(key shareKey, e *shareEntry, limit int64) {
	bytes := e.exchange.bytes()
	c.mu.Lock()
	defer c.mu.Unlock()
	switch {
	case c.entries[key] != e:
	case c.bytes+bytes > limit:
		delete(c.entries, key)
	default:
		e.bytes = bytes
		c.bytes += bytes
	}
}

func (c *shareCache) sweep(now int64) {
	c.still.Sweep(now)
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.entries, func(_ shareKey, e *shareEntry) bool {
		old := now-e.at > sharesLife
		if old {
			c.bytes -= e.bytes
		}
		return old
	})
}
