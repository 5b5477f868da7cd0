package clock

import (
	"fmt"
	"hash/crc32"
	"time"
)

// A server whose clocks both stood still in a pause tells its old time, and nothing on it shows that until it has heard from
// the others. So a collector does not give up its own time on one server's word. It takes that of most servers. Where it cannot
// reach so many, it waits for a while. Then it takes the word of one that has most others with it, or of half of them, as a server does that starts.

// A Teller is the server that has told a collector the time. The zero Teller, which is of version 0.2, is believed at once.
type Teller struct {
	ID      uint32
	Servers int  // in its cluster, up or not
	Alone   bool // most of those have not lately had the same time as it
}

// String gives what ParseTeller reads.
func (t Teller) String() string { return fmt.Sprint(t.ID, t.Servers, t.Alone) }

// ParseTeller returns the zero Teller for "".
func ParseTeller(text string) (t Teller) {
	_, _ = fmt.Sscan(text, &t.ID, &t.Servers, &t.Alone)
	return t
}

// Teller goes with what Tell has just returned.
func (c *Clock) Teller() Teller {
	if c == nil {
		return Teller{}
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, monotonic := c.source()
	return Teller{crc32.ChecksumIEEE([]byte(c.name)), c.servers, monotonic-c.shared > readingLife}
}

// A claim is a server's word that a collector's time is wrong.
type claim struct {
	latest time.Duration // origin that it allows
	since  time.Duration // the monotonic time from which that server has allowed no earlier one
}

// confirms notes a claim, and reports whether it may be acted on. A pause only ever leaves
// a server behind, so those that put the time no later count as being with it.
func (c *Clock) confirms(by Teller, latest, monotonic time.Duration) bool {
	if was, known := c.claims[by.ID]; !known || latest < was.latest-slack {
		c.claims[by.ID] = claim{latest, monotonic}
	}
	with := 0
	for _, other := range c.claims {
		if other.latest <= latest+slack {
			with++
		}
	}
	waited := monotonic-c.claims[by.ID].since >= backAfter // That is over readingLife, so Alone is not from before a pause.
	return with > by.Servers/2 || waited && (!by.Alone || with >= max(2, (by.Servers+1)/2))
}

// Unconfirmed reports whether a collector has yet to be told the time, or has last been told one that needs more servers' word.
func (c *Clock) Unconfirmed() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return !c.followed || c.unconfirmed
}
