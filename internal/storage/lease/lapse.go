package lease

import (
	"math"
	"slices"
	"time"
)

// A lease is timed by the clocks of a majority, and a whole majority may be paused. So it does not lapse by the clock of the node
// that acknowledges. It lapses once so many clocks have run through its term that every majority includes one of them.

// Always is what Lapsed returns to a node whose own clock will do.
const Always = time.Duration(math.MaxInt64)

// A pace follows a peer's clock.
type pace struct {
	known bool
	first time.Duration // its first reading that was heard
	// peaks has the most by which it was ahead of our clock, since it read peaksFrom and in the period before.
	peaks     [2]time.Duration
	peaksFrom time.Duration
}

func (p *pace) hear(sent, now time.Duration) {
	const otherProcess = 24 * time.Hour // Each has a random offset, and no heartbeat is overtaken by this much.
	lead := sent - now
	if !p.known || sent < p.first-otherProcess {
		*p = pace{true, sent, [2]time.Duration{lead, lead}, sent}
	} else if sent > p.peaksFrom+Term+Silence {
		p.peaks, p.peaksFrom = [2]time.Duration{lead, p.peaks[0]}, sent
	}
	p.peaks[0] = max(p.peaks[0], lead)
}

// lapsed returns the time up to which leases have run out by the peer's clock too.
func (p *contact) lapsed() time.Duration {
	if p == nil || p.last.Sent < p.pace.first+Term+Margin { // It may have been paused until we first heard it.
		return 0
	}
	return min(p.heard, p.last.Sent-max(p.pace.peaks[0], p.pace.peaks[1]))
}

// Lapsed returns the time up to which leases have run out for every majority of the members.
func (c *Contacts) Lapsed(members []string) time.Duration {
	times := make([]time.Duration, 0, 16)
	for _, name := range members {
		if name == c.name {
			times = append(times, Always)
		} else {
			times = append(times, c.peers[name].lapsed())
		}
	}
	slices.Sort(times)
	if len(times) == 0 || times[len(times)/2] == Always {
		return Always
	}
	c.lapsed = max(c.lapsed, times[len(times)/2])
	return c.lapsed
}

// HasHeard reports whether a node has been running at some time since this one started.
func (c *Contacts) HasHeard(name string) bool { return name == c.name || c.peers[name] != nil }
