package clock

import "time"

// A Leap is a stretch of the cluster's time that no server saw pass. Either all were off, or their clocks have jumped.
type Leap struct {
	End time.Duration `json:"end,omitzero"` // since 1970
	By  time.Duration `json:"by,omitzero"`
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
