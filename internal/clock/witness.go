package clock

import (
	"maps"
	"time"
)

// When most servers' wall clocks jump ahead, the servers cannot tell among themselves whether they were paused, were slow and
// have been put right, or have gone wrong together. The collectors can, as they are other machines: in the first two cases they
// are at the new time already. So a jump is not followed while half of them are behind it. Those that cannot tell are counted too,
// or one wrong clock would speak for a whole fleet that has just started.
//
// They can only hold the cluster in doubt. No collector moves its time, and so none can make a stale answer pass.

const (
	// witnessLife is how long a collector's word counts. It is well over the time between its retries.
	witnessLife = time.Minute
	// maxWitnesses are sample enough of any fleet.
	maxWitnesses = 1000
	// maxPerAddress keeps a sender that makes up names from outnumbering a fleet.
	maxPerAddress = 8
	// A push is timely if it is dated no earlier than this before it comes. It counts for pushLife, in which most senders push again.
	timelyPush, pushLife = 20 * time.Second, 65 * time.Second
)

// A Testimony counts the collectors that are over longestWait behind a jump as against it, and all others as for it.
type Testimony struct {
	For     int `json:"for,omitempty"`
	Against int `json:"against,omitempty"`
}

type witness struct {
	origin, heard time.Duration
	canTell       bool
	address       string
}

// NotePush tells a collector the newest timestamp of a push, in Unix milliseconds.
func (c *Clock) NotePush(newest int64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, monotonic := c.source()
	switch now := (c.origin + monotonic).Milliseconds(); {
	case newest > now+longestWait.Milliseconds():
		c.earlyUntil = monotonic + pushLife
	case newest > now-timelyPush.Milliseconds():
		c.timelyUntil = monotonic + pushLife
	}
}

// Testify returns the time, in Unix milliseconds, by a collector's own evidence. That is the cluster's time as it has run on here,
// or the wall clock if that is later. A gateway may share the servers' machine and its mistake, so timely pushes outweigh its wall clock.
// It returns 0 until it has been told the time, and while its wall clock is slow: that would be behind any jump.
func (c *Clock) Testify() int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, monotonic := c.source()
	course := c.origin + monotonic
	switch {
	case !c.followed || wall <= course-dispute:
		return 0
	case monotonic < c.timelyUntil && monotonic >= c.earlyUntil:
		return course.Milliseconds()
	}
	return max(wall, course).Milliseconds()
}

// HearWitness gives a server what a collector has testified, or 0. It matters only while a jump is on trial.
func (c *Clock) HearWitness(name, address string, now int64) {
	if c == nil {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.witnesses[name]; c.outvoted && (known || c.hasRoomFor(address)) {
		_, monotonic := c.source()
		c.witnesses[name] = witness{millis(now) - monotonic, monotonic, now != 0, address}
	}
}

func (c *Clock) hasRoomFor(address string) bool {
	if len(c.witnesses) >= maxWitnesses {
		return false
	}
	same := 0
	for _, w := range c.witnesses {
		if w.address == address {
			same++
		}
	}
	return same < maxPerAddress
}

// countWitnesses counts those of this server.
func (c *Clock) countWitnesses(monotonic time.Duration) {
	maps.DeleteFunc(c.witnesses, func(_ string, w witness) bool { return !c.outvoted || monotonic-w.heard > witnessLife })
	c.testimony = Testimony{}
	for _, w := range c.witnesses {
		if w.canTell && c.proposed-w.origin > longestWait {
			c.testimony.Against++
		} else {
			c.testimony.For++
		}
	}
}

// contested reports whether half of all servers' witnesses are behind the jump. A collector sends to one server, and the first that follows takes the others along.
func (c *Clock) contested() bool {
	all := c.testimony
	for _, p := range c.peers {
		all.For += p.testimony.For
		all.Against += p.testimony.Against
	}
	return all.Against > 0 && all.Against >= all.For
}
