package clock

import (
	"cmp"
	"time"
)

// A Leap is a stretch of the cluster's time that no server saw pass. Either all were off, or their clocks have jumped.
type Leap struct {
	End time.Duration `json:"end,omitzero"` // since 1970
	By  time.Duration `json:"by,omitzero"`
}

// isLaterThan reports whether it ends well after another, or ends with it and begins well after it.
func (l Leap) isLaterThan(other Leap) bool {
	later := l.End - other.End
	return later > longestWait || later >= -longestWait && other.By-l.By+later > longestWait
}

// Leaps are a few of them, newest first.
type Leaps [8]Leap

// add makes room by forgetting the shortest, so that a few reboots cannot make a month's leap count as time that has passed.
func (l *Leaps) add(newest Leap) {
	shortest := 0
	for i := range l {
		if l[i].By <= l[shortest].By {
			shortest = i
		}
	}
	copy(l[1:shortest+1], l[:])
	l[0] = newest
}

// before leaves out all that lies after a time.
func (l Leaps) before(end time.Duration) (rest Leaps) {
	n := 0
	for _, leap := range l {
		if beyond := max(0, leap.End-end); beyond < leap.By {
			rest[n] = Leap{End: leap.End - beyond, By: leap.By - beyond}
			n++
		}
	}
	return rest
}

// noteLeaps comes before the clock takes up a time that is so far ahead of the last that was known. The peer, if any, is there already.
func (c *Clock) noteLeaps(p *peer, now, jump time.Duration) {
	if wasOff := c.origin == 0 && now-c.floor > longestWait; wasOff || jump > longestWait || c.ranSince == 0 {
		c.ranSince = now
	}
	if p == nil {
		if jump > longestWait {
			c.leaps.add(Leap{End: now, By: jump})
		}
		return
	}
	c.ranSince = min(c.ranSince, cmp.Or(p.ranSince, now))
	c.leaps = c.leaps.before(c.ranSince)
	if theirs := p.leaps.before(c.ranSince); theirs[0].isLaterThan(c.leaps[0]) {
		c.leaps = theirs // We were away, and it knows whether the cluster's time ran on meanwhile.
	}
}

// Within adds up the leaps in the last stretch of the cluster's running before now, which is the time since 1970.
func (l Leaps) Within(running, now time.Duration) (sum time.Duration) {
	for _, leap := range l {
		if now-leap.End-sum < running {
			sum += max(0, leap.By)
		}
	}
	return sum
}

// Leapt is how much further the time has moved than the cluster has run, over the last stretch of its running.
// Whoever deletes things by their age adds that, since only the wall clocks vouch for it.
func (c *Clock) Leapt(running time.Duration) time.Duration {
	now := c.Now() // A leap that comes between the two is then counted needlessly, and not missed.
	return c.Read().Leaps.Within(running, time.Duration(now.UnixNano()))
}
