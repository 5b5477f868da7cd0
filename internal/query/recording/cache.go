package recording

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"vouch/internal/query/recording/tile"
)

// A Cache is one server's tiles. It is safe for concurrent use.
type Cache struct {
	limit int64
	bytes atomic.Int64
	uses  atomic.Int64 // counts sessions, and so dates the last use of a shelf

	mu      sync.RWMutex
	shelves map[shelfKey]*shelf
}

// NewCache returns one that keeps about so many bytes.
func NewCache(limit int64) *Cache { return &Cache{limit: limit, shelves: map[shelfKey]*shelf{}} }

// Bytes is the memory that it takes.
func (c *Cache) Bytes() int64 { return c.bytes.Load() }

// A shelfKey names the steps of one version of a rule, or else a file of pinned steps.
type shelfKey struct {
	version uint64
	varied  bool // they have a basis,
	lens    Lens // and are seen through this
	file    string
}

// A shelf is a row that requests share.
type shelf struct {
	usedAt   atomic.Int64
	readFrom atomic.Int64 // the first step that was wanted since the last sweep
	mayThin  atomic.Bool  // some reader takes its totals
	// One request at a time evaluates a few steps, and one many, so that a crowd does either once.
	live, history chan struct{}

	mu      sync.Mutex
	row     tile.Row
	blocks  []pinnedBlock // of a file
	checked []uint64      // by shard: no revision up to here touches a step in the row
	bytes   int64
	dropped bool
}

func (c *Cache) shelf(key shelfKey, use int64) *shelf {
	c.mu.RLock()
	s := c.shelves[key]
	c.mu.RUnlock()
	if s == nil {
		c.mu.Lock()
		s = c.shelves[key]
		if s == nil {
			s = &shelf{live: make(chan struct{}, 1), history: make(chan struct{}, 1)}
			s.readFrom.Store(tile.Forever)
			c.shelves[key] = s
		}
		c.mu.Unlock()
	}
	s.usedAt.Store(use)
	return s
}

// noteRead is for a shelf that may be nil.
func (s *shelf) noteRead(w tile.Wanted) {
	if s == nil {
		return
	} else if w.Totals {
		s.mayThin.Store(true)
	}
	for first := s.readFrom.Load(); w.From < first && !s.readFrom.CompareAndSwap(first, w.From); {
		first = s.readFrom.Load()
	}
}

// resize is called with the shelf's lock held.
func (c *Cache) resize(s *shelf, bytes int64) {
	if !s.dropped {
		c.bytes.Add(bytes - s.bytes)
		s.bytes = bytes
	}
}

// set is called with the shelf's lock held.
func (c *Cache) set(s *shelf, r tile.Row) {
	same := 0
	for same < min(len(r), len(s.row)) && r[same] == s.row[same] {
		same++
	}
	c.resize(s, s.bytes-s.row[same:].Bytes()+r[same:].Bytes())
	s.row = r
}

// drop is called with the cache's lock held. Sessions that have the shelf go on using it.
func (c *Cache) drop(key shelfKey) {
	s := c.shelves[key]
	delete(c.shelves, key)
	s.mu.Lock()
	defer s.mu.Unlock()
	c.resize(s, 0)
	s.dropped = true
}

// makeRoom thins the shelves that were used least lately, and then drops them, if the cache is over its limit.
func (c *Cache) makeRoom() {
	if c.bytes.Load() <= c.limit {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	usedAt := make(map[shelfKey]int64, len(c.shelves))
	for key, s := range c.shelves {
		usedAt[key] = s.usedAt.Load()
	}
	keys := slices.SortedFunc(maps.Keys(usedAt), func(a, b shelfKey) int { return cmp.Compare(usedAt[a], usedAt[b]) })
	for _, shrink := range []func(shelfKey){c.thin, c.drop} {
		for i := 0; i < len(keys) && c.bytes.Load() > c.limit/8*7; i++ {
			shrink(keys[i])
		}
	}
}

// thin is called with the cache's lock held.
func (c *Cache) thin(key shelfKey) {
	if s := c.shelves[key]; s.mayThin.Load() {
		s.mu.Lock()
		defer s.mu.Unlock()
		c.set(s, s.row.Thinned())
	}
}

// Sweep drops the shelves that no session has used since an earlier call returned a mark, such as those of rules that are gone.
// Of the others it drops the tiles that every window has left behind.
func (c *Cache) Sweep(mark int64) (next int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for key, s := range c.shelves {
		if s.usedAt.Load() <= mark {
			c.drop(key)
			continue
		}
		s.mu.Lock()
		c.set(s, s.row.Without(tile.Span{From: -tile.Forever, To: s.readFrom.Swap(tile.Forever) - 1}))
		s.mu.Unlock()
	}
	return c.uses.Load()
}
