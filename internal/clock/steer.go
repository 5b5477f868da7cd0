package clock

import (
	"maps"
	"slices"
	"time"
)

const (
	// readingLife is how long a peer's reading counts.
	readingLife = 3 * time.Second
	// noise is the difference that may come from measuring alone. Within it, a server goes by its own wall clock.
	noise = 250 * time.Millisecond
	// A jump of most clocks that is followed and then taken back costs as much time as it was long. So a short one
	// must last that long before it is followed, and one of up to farJump must last longestWait. See trialOf for the rest.
	longestWait, farJump = time.Minute, time.Hour
	// dispute is how far the courses of two servers may part, with no majority to bring them together.
	dispute = 5 * Tolerance
)

// A Reading is what a server says of the time, in Unix milliseconds.
type Reading struct {
	Wall  int64 `json:"wall"`
	Time  int64 `json:"time,omitempty"` // the cluster's, if it has an estimate
	Doubt bool  `json:"doubt,omitempty"`
	// Passed stands for Time while it has no estimate: the latest time that it knows the cluster to have had.
	Passed    int64         `json:"passed,omitempty"`
	Leaps     Leaps         `json:"leaps,omitzero"`
	RanSince  time.Duration `json:"ran_since,omitzero"` // since 1970; no leap is later
	Testimony Testimony     `json:"testimony,omitzero"`
	// Hosts is its OwnHosts, for another server only. A collector reports to one server, and all should know.
	Hosts []Fault `json:"hosts,omitempty"`
}

// A peer is another server's last reading, as origins.
type peer struct {
	wall, estimate time.Duration
	doubts         bool
	asked, heard   time.Duration
	hosts          []Fault
	passed         time.Duration // a time, and no origin
	leaps          Leaps
	ranSince       time.Duration
	testimony      Testimony
}

// Read returns what to tell the others.
func (c *Clock) Read() Reading {
	if c == nil {
		now := time.Now().UnixMilli()
		return Reading{Wall: now, Time: now}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, monotonic := c.source()
	r := Reading{Wall: wall.Milliseconds(), Doubt: c.doubt != nil, Leaps: c.leaps, RanSince: c.ranSince, Testimony: c.testimony}
	if c.origin != 0 {
		r.Time = c.at(monotonic).Milliseconds()
	} else {
		r.Passed = c.floor.Milliseconds()
	}
	return r
}

// Hear takes the reading that another server has just given, in reply to a request that took roundTrip.
func (c *Clock) Hear(server string, r Reading, roundTrip time.Duration) {
	if r.Wall == 0 || roundTrip > Tolerance/2 {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, monotonic := c.source()
	taken := monotonic - roundTrip/2
	p := peer{wall: millis(r.Wall) - taken, doubts: r.Doubt, asked: monotonic - roundTrip, heard: monotonic, hosts: r.Hosts, passed: millis(max(r.Time, r.Passed)), leaps: r.Leaps, ranSince: r.RanSince, testimony: r.Testimony}
	if r.Time != 0 {
		p.estimate = millis(r.Time) - taken
	}
	c.peers[server] = p
}

// Steer corrects the estimate by what has lately been heard. The cluster has that many servers, up or not.
func (c *Clock) Steer(servers int) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, monotonic := c.source()
	c.noteGain(wall, monotonic)
	maps.DeleteFunc(c.peers, func(_ string, p peer) bool { return monotonic-p.heard > readingLife })
	walls := []time.Duration{wall - monotonic}
	asked := []time.Duration{monotonic}
	agreed := []time.Duration{monotonic}
	for _, p := range c.peers {
		walls = append(walls, p.wall)
		asked = append(asked, p.asked)
		if p.estimate != 0 && agree(p.estimate, c.origin) {
			agreed = append(agreed, p.asked)
		}
	}
	c.polled, c.shared = ofMost(asked, servers, c.polled), ofMost(agreed, servers, c.shared)
	c.countWitnesses(monotonic)
	if c.origin == 0 {
		c.doubt = c.begin(walls, servers, monotonic)
	} else if voted, ok := vote(walls, servers/2+1); ok {
		c.doubt = c.approach(voted, servers, monotonic)
	} else {
		c.outvoted, c.doubt = false, c.disputed()
	}
	if c.doubt == errJumped && c.contested() {
		c.doubt = errContested
	}
	c.steered = true
	c.servers = servers
	c.noteFaults(walls[0], monotonic)
}

// ofMost returns the latest time that most servers' are not before, or was if there are too few.
func ofMost(times []time.Duration, servers int, was time.Duration) time.Duration {
	if most := servers/2 + 1; len(times) >= most {
		slices.Sort(times)
		return times[len(times)-most]
	}
	return was
}

// Shared reports whether most servers have been asked within a while, and had the same estimate as this one, whatever their wall clocks showed.
func (c *Clock) Shared(within time.Duration) bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, monotonic := c.source()
	return monotonic-c.shared <= within
}

// MayHaveSlept reports whether the estimate may lack the time of a suspension that ended a while ago: the wall clock
// is ahead of it, and most servers have not been asked since. The monotonic clock stands still in a suspension.
func (c *Clock) MayHaveSlept(ago time.Duration) bool {
	if c == nil {
		return false
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, monotonic := c.source()
	return wall-monotonic-c.origin > Tolerance && monotonic-c.polled > ago
}

// Tell returns the cluster's time for a collector, in Unix milliseconds, unless there is doubt. After a suspension the estimate is
// behind, and a collector would date its samples by it. So a wall clock that has gained silences it until most servers have been asked.
func (c *Clock) Tell() (_ int64, sure bool) {
	if c == nil {
		return time.Now().UnixMilli(), true
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, monotonic := c.source()
	c.noteGain(wall, monotonic)
	return c.at(monotonic).Milliseconds(), c.doubt == nil && (c.own-c.origin <= slack || c.polled >= c.gained)
}

func (c *Clock) noteGain(wall, monotonic time.Duration) {
	if c.own != 0 && wall-monotonic-c.own > slack {
		c.gained = monotonic
	}
	c.own = wall - monotonic
}

// vote returns the median of the largest group of clocks that agree, if that is a quorum. The first clock is ours.
func vote(walls []time.Duration, quorum int) (origin time.Duration, ok bool) {
	sorted := slices.Sorted(slices.Values(walls))
	var group []time.Duration
	for from, to := 0, 0; from < len(sorted); from++ {
		for to < len(sorted) && agree(sorted[from], sorted[to]) {
			to++
		}
		if to-from > len(group) {
			group = sorted[from:to]
		}
	}
	origin = group[(len(group)-1)/2]
	if (walls[0] - origin).Abs() <= noise {
		origin = walls[0]
	}
	return origin, len(group) >= quorum
}

// begin gives a clock its first estimate. A time far past the last that is known may mean that the cluster was off, or that the machines have booted
// with wrong clocks, and nothing here tells which. So their time service gets a while to speak: a second for each minute of the
// first hour, and a minute for each day.
func (c *Clock) begin(walls []time.Duration, servers int, monotonic time.Duration) (doubt error) {
	origin, doubt := c.findEstimate(walls, servers, monotonic)
	if doubt != nil {
		c.outvoted = false
		return doubt
	}
	passed := c.floor
	for _, p := range c.peers {
		passed = max(passed, p.passed)
	}
	var jump time.Duration
	if passed != 0 {
		jump = origin + monotonic - passed
	}
	if jump > longestWait && !c.settled(origin, min(jump/60, trialOf(jump/24)), monotonic) {
		return errJumped
	}
	c.follow(origin, jump, monotonic)
	return nil
}

// findEstimate is for a clock that has none. Half of the servers have to do, or half a cluster could not restart.
func (c *Clock) findEstimate(walls []time.Duration, servers int, monotonic time.Duration) (origin time.Duration, doubt error) {
	passed := func(origin time.Duration) bool { return origin+monotonic < c.floor-Tolerance }
	least := max(min(2, servers), (servers+1)/2)
	if voted, ok := vote(walls, max(least, len(walls)/2+1)); ok && passed(voted) {
		return 0, errSetBack
	} else if ok {
		return voted, nil
	}
	for _, name := range slices.Sorted(maps.Keys(c.peers)) {
		if p := c.peers[name]; p.estimate != 0 && !p.doubts && !passed(p.estimate) {
			return p.estimate, nil
		}
	}
	if len(walls) < least {
		return 0, ErrUnset
	}
	if possible := slices.DeleteFunc(slices.Clone(walls), passed); len(possible) == 1 && len(walls) == 2 {
		return possible[0], nil // The other is the one wrong clock.
	}
	return 0, errDisputed
}

// approach follows the majority: at once if it is near, and otherwise once it has stayed where it is.
func (c *Clock) approach(voted time.Duration, servers int, monotonic time.Duration) (doubt error) {
	jump := voted - c.origin
	settled := c.settled(voted, min(jump.Abs(), trialOf(jump)), monotonic)
	switch {
	case agree(voted, c.origin), jump > 0 && settled:
		c.follow(voted, jump, monotonic)
	case jump > 0:
		return errJumped // If they are right, our answers are stale and timely samples look early.
	case servers == 1 && c.steered:
		// Going back means waiting, and one clock's word is too little for that. A restart confirms it.
	case settled || servers == 1:
		c.origin = 0
		c.outvoted = false
		return errSetBack
	}
	return nil
}

// trialOf is how long a jump must last. One far ahead can never be taken back, so it waits a minute for each hour.
func trialOf(jump time.Duration) time.Duration { return max(longestWait, jump/(farJump/longestWait)) }

// settled reports whether the clocks have stayed at an origin for a while, and the collectors are not behind it. If a peer
// is there already, it is we who were wrong, and need not wait: a suspended machine's monotonic clock stands still.
func (c *Clock) settled(origin, while, monotonic time.Duration) bool {
	if !c.outvoted || !agree(origin, c.proposed) {
		c.outvoted = true
		c.since = monotonic
		c.proposed = origin
	}
	return c.peerAt(origin) != nil || monotonic-c.since >= while && !c.contested()
}

// follow takes an origin that is so far ahead of the time that was last known.
func (c *Clock) follow(origin, jump, monotonic time.Duration) {
	c.noteLeaps(c.peerAt(origin), origin+monotonic, jump)
	c.origin = origin
	c.outvoted = false
}

// peerAt returns one that is sure of an origin, or nil.
func (c *Clock) peerAt(origin time.Duration) *peer {
	for name, p := range c.peers {
		if p.estimate != 0 && !p.doubts && agree(p.estimate, origin) {
			return new(c.peers[name])
		}
	}
	return nil
}

// disputed finds whether an estimate that no majority confirms is contradicted by a peer's.
func (c *Clock) disputed() error {
	for _, p := range c.peers {
		if p.estimate != 0 && (p.estimate-c.origin).Abs() > dispute {
			return errDisputed
		}
	}
	return nil
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
