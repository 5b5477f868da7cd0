package clock

import "time"

// A Leap is a stretch of the cluster's time that no server saw pass. Either all were off, or their clocks have jumped.
type Leap struct {
	End time.Duration `json:"end,omitzero"` // since 1970
	By  time.Duration `json:"by,omitzero"`
}

// Leaps are the last few, newest first.
type Leaps [8]Leap

func (l *Leaps) add(newest Leap) {
	copy(l[1:], l[:])
	l[0] = newest
}

// Leapt is how much further the time has moved than the cluster has run, over the last stretch of its running.
// Whoever deletes things by their age adds that, since only the wall clocks vouch for it.
func (c *Clock) Leapt(running time.Duration) (sum time.Duration) {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, monotonic := c.source()
	now := c.at(monotonic)
	for _, l := range c.leaps {
		if now-l.End-sum < running {
			sum += max(0, l.By)
		}
	}
	return sum
}
