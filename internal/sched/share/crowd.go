package share

import (
	"slices"
	"sync"
	"time"
)

const (
	// Few senders may be in league, so their refusals alone show no lasting overload.
	Few = 8
	// crowdSpan outlasts a refused sender's wait before it tries again.
	crowdSpan = 7 * time.Second
	// A few senders pass for an overload for graceFor, and again only after calmFor. The first leaves time to declare
	// a dead host absent before queries are refused as stale, and the second to page for it.
	graceFor, calmFor = 20 * time.Second, time.Minute
)

// A Crowd tells an overload, in which many senders are refused, from a few senders that have themselves refused at will.
// The zero value is ready. It is safe for concurrent use.
type Crowd struct {
	mu         sync.Mutex
	latest     [Few + 1]refused // each of another sender, the newest first
	graceUntil time.Duration
	calmFrom   time.Duration // if no two senders are refused until then
}

type refused struct {
	sender string
	until  time.Duration // for so long it counts as being refused
}

// Refuse notes a refusal, and reports whether it may be part of an overload. That is so while many senders are refused,
// and for a while if only a few are, which is how an overload begins and ends. One alone is never an overload.
func (c *Crowd) Refuse(sender string, now time.Duration) (overload bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	others := slices.IndexFunc(c.latest[:Few], func(r refused) bool { return r.sender == sender })
	if others < 0 {
		others = Few
	}
	copy(c.latest[1:], c.latest[:others])
	c.latest[0] = refused{sender, now + crowdSpan}
	if now >= c.latest[1].until {
		return false
	}
	if now < c.latest[Few].until || now >= c.calmFrom {
		c.graceUntil = now + graceFor
	}
	c.calmFrom = now + calmFor
	return now < c.graceUntil
}

// Several reports whether more than one sender has lately been refused.
func (c *Crowd) Several(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now < c.latest[1].until
}

// Many reports whether more than a Few senders have lately been refused.
func (c *Crowd) Many(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return now < c.latest[Few].until
}
