package clock

import "time"

const (
	// slack is how far a collector may be from the servers before it is corrected. Small corrections
	// would only make its scrapes' timestamps uneven.
	slack = Tolerance / 2
	// Misdating is the error from which a collector's samples are better lost, and known to be, than saved.
	Misdating = 5 * Tolerance
	// backAfter is how long every reply must be behind a collector that has been right, before it goes back. A server
	// that has just woken from a pause may not know of it, until it has heard from the others.
	backAfter = 5 * time.Second
)

// NewCollector returns a clock that starts from the wall clock, and from then on heeds only the servers.
func NewCollector(source Source) *Clock {
	wall, monotonic := source()
	return &Clock{source: source, origin: wall - monotonic, claims: map[uint32]claim{}}
}

// Follow is FollowTeller for a server that is believed at once.
func (c *Clock) Follow(serverTime int64, roundTrip time.Duration) {
	c.FollowTeller(Teller{}, serverTime, roundTrip)
}

// FollowTeller takes the cluster's time, in Unix milliseconds, from the reply to a request that took roundTrip.
// A slow reply says less, but nothing false: the time now is between that and roundTrip later.
func (c *Clock) FollowTeller(by Teller, serverTime int64, roundTrip time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, monotonic := c.source()
	earliest := millis(serverTime) - monotonic
	correction := func(origin time.Duration) time.Duration {
		return min(max(origin, earliest), earliest+roundTrip) - origin
	}
	jump := correction(c.origin)
	first := !c.followed
	if first || jump >= -slack {
		c.contradicted = false
	} else if !c.contradicted {
		c.contradicted = true
		c.contradictedAt = monotonic
	}
	// One that has been right may go forward on any server's word, since none is ever ahead.
	c.unconfirmed = (jump < -slack || jump > slack && first) && !c.confirms(by, earliest+roundTrip, monotonic)
	if first && c.tooSlow(earliest, roundTrip, monotonic) {
		c.unconfirmed = true
	}
	if c.unconfirmed || c.contradicted && monotonic-c.contradictedAt < backAfter {
		return
	}
	c.followed = true
	c.contradicted = false
	clear(c.claims)
	if jump.Abs() <= slack {
		return
	}
	was := c.origin
	c.origin += jump
	if own := wall - monotonic; correction(own).Abs() <= noise {
		c.origin = own
	}
	// To fall behind after having been right is to have been suspended, and then nothing was dated meanwhile.
	if jump < -Misdating || jump > Misdating && first {
		c.floor = 0
		c.startedOff = 0
		c.misdated++
		if first {
			c.startedOff = c.origin - was
		}
	}
}

// tooSlow reports whether a collector had better ask again than take its first time from a reply. That time says, once and
// for all, whether its earlier scrapes are moved and how far, and it may be off by the whole round trip. Since a link may
// never be quick, each further try may take a little longer. Requests that were under way together are one try.
func (c *Clock) tooSlow(earliest, roundTrip, monotonic time.Duration) bool {
	mayBeOff := max(c.origin-earliest, earliest+roundTrip-c.origin)
	if roundTrip <= Tolerance || mayBeOff <= Misdating {
		return false
	}
	if monotonic-roundTrip >= c.slowAt {
		c.slowTries++
		c.slowAt = monotonic
	}
	return roundTrip > Tolerance+time.Duration(c.slowTries-1)*slack
}

// Unchecked reports whether a collector has yet to be told the time.
func (c *Clock) Unchecked() bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.followed
}

// Misdated counts the times that Follow has shown a collector's earlier timestamps to be wrong.
// Only then does its time go back.
func (c *Clock) Misdated() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.misdated
}

// StartedOff is what must be added to all of a collector's timestamps from before the last time that Misdated rose.
// It is 0 unless that was with the first word of the cluster's time, since they may otherwise be off by different amounts.
func (c *Clock) StartedOff() time.Duration {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.startedOff
}
