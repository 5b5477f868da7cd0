package history

import (
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"
)

// cachedOverhead is about what an entry takes besides its bytes.
const cachedOverhead = 256

// A cache has the parts of objects that were read last, up to a size. They have passed their checksums, and never change.
type cache struct {
	limit int64

	mu    sync.Mutex
	parts *simplelru.LRU[cacheKey, []byte]
	bytes int64
}

type cacheKey struct {
	object string
	at     int64
}

func newCache(limit int64) *cache {
	c := &cache{limit: limit}
	c.parts, _ = simplelru.NewLRU(math.MaxInt, func(_ cacheKey, data []byte) { c.bytes -= int64(len(data)) + cachedOverhead }) // That fails only for no room.
	return c
}

func (c *cache) get(key cacheKey) []byte {
	c.mu.Lock()
	defer c.mu.Unlock()
	data, _ := c.parts.Get(key)
	return data
}

// add makes a copy, since the data is a piece of a larger reply.
func (c *cache) add(key cacheKey, data []byte) {
	own := append(make([]byte, 0, len(data)+decodingSlack), data...)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.parts.Contains(key) {
		return
	}
	c.parts.Add(key, own)
	c.bytes += int64(len(data)) + cachedOverhead
	for c.bytes > c.limit {
		c.parts.RemoveOldest()
	}
}
