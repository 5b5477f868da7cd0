package share

import (
	"sync"
	"time"
)

// crowdSpan outlasts a refused sender's wait before it tries again.
const crowdSpan = 7 * time.Second

// A Crowd tells an overload, in which several senders are refused, from one sender that has itself refused at will.
// The zero value is ready. It is safe for concurrent use.
type Crowd struct {
	mu          sync.Mutex
	last        string
	lastUntil   time.Duration // for so long it counts as being refused
	othersUntil time.Duration
}

// Refuse notes a refusal, and reports whether some other sender has lately had one too.
func (c *Crowd) Refuse(sender string, now time.Duration) (several bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if sender != c.last {
		c.othersUntil = c.lastUntil
	}
	c.last, c.lastUntil = sender, now+crowdSpan
	return now < c.othersUntil
}

// Several reports whether more than one sender has lately been refused.
func (c *Crowd) Several(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now < c.othersUntil
}
