package team

import (
	"sync"
	"time"
)

// Even one costly query after another makes so much garbage that the server is always collecting, which slows everybody's panels.
// So while a team keeps its line crowded, each place rests after each query.
//
//	|─ floodAfter ─|─────── restsFor ───────|─ longestWait ─|─────── restsFor ───────|
//	  full speed         5% of the time        full speed          5% of the time
//
// The spells of full speed let a team recover whose line is crowded only because of the rests.
const (
	crowdSize   = 8 // more than a browser's connections
	restFactor  = 19
	longestRest = 2 * time.Second
	restsFor    = 50 * time.Second
)

// A crowd is the requests that wait in a line. It is safe for concurrent use.
type crowd struct {
	mu      sync.Mutex // guards the rest
	size    int
	formed  time.Time     // when it last reached crowdSize
	renewed time.Duration // how long after that the newest came. A dashboard's all come at once
}

// join returns how many are then waiting.
func (c *crowd) join() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.size++
	if c.size <= crowdSize {
		c.formed = time.Now()
	}
	c.renewed = time.Since(c.formed)
	return c.size
}

func (c *crowd) leave() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.size--
}

// restAfter returns how long a place stays empty after a query that took so long.
func (c *crowd) restAfter(took time.Duration) time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.size < crowdSize || c.renewed < floodAfter {
		return 0
	}
	if mayRecover := (c.renewed-floodAfter)%(restsFor+longestWait) >= restsFor; mayRecover {
		return 0
	}
	return min(restFactor*took, longestRest)
}
