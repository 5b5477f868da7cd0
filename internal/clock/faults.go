package clock

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

const (
	// faultLife is how long a wrong clock is reported after it was last seen, so that a brief one is noticed.
	faultLife = time.Minute
	// maxHosts bounds the hosts that one server reports. A bad time server can put a whole fleet wrong.
	maxHosts = 20
)

// A Role says whose clock is wrong.
type Role string

// The roles.
const (
	Server Role = "server"
	Host   Role = "host" // a collector's machine, named by one of its producers
)

// A WrongClock is a machine whose wall clock is wrong.
type WrongClock struct {
	Role Role   `json:"role"`
	Name string `json:"name"`
}

// A Fault is a wall clock that has lately differed from the cluster's time by more than Tolerance.
type Fault struct {
	WrongClock
	Skew float64 `json:"skew"` // seconds ahead
}

// String is a sentence without its full stop.
func (f Fault) String() string {
	by := time.Duration(f.Skew * float64(time.Second)).Round(time.Second)
	way := "ahead of"
	if by < 0 {
		way = "behind"
	}
	return "the clock of " + string(f.Role) + " " + f.Name + " was " + by.Abs().String() + " " + way + " the cluster's time within the last minute"
}

type observation struct{ skew, at time.Duration }

func (c *Clock) noteFaults(own, monotonic time.Duration) {
	maps.DeleteFunc(c.faults, func(_ WrongClock, s observation) bool { return monotonic-s.at > faultLife })
	note := func(name string, wall time.Duration) {
		if c.origin != 0 && !agree(wall, c.origin) {
			c.faults[WrongClock{Server, name}] = observation{wall - c.origin, monotonic}
		}
	}
	note(c.name, own)
	for name, p := range c.peers {
		note(name, p.wall)
	}
}

// NoteHost takes a collector's word for its Skew.
func (c *Clock) NoteHost(name string, skew time.Duration) {
	if c == nil || agree(skew, 0) {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, known := c.faults[WrongClock{Host, name}]; known || len(c.faults) < maxHosts {
		_, monotonic := c.source()
		c.faults[WrongClock{Host, name}] = observation{skew, monotonic}
	}
}

// OwnHosts returns the faults that collectors have reported to this server itself.
func (c *Clock) OwnHosts() []Fault {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return slices.DeleteFunc(c.seen(), func(f Fault) bool { return f.Role != Host })
}

// Faults returns the wrong clocks that this server or its peers know of, servers first.
func (c *Clock) Faults() []Fault {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	all := c.seen()
	for _, p := range c.peers {
		all = append(all, p.hosts...)
	}
	slices.SortFunc(all, func(a, b Fault) int { return cmp.Or(cmp.Compare(b.Role, a.Role), cmp.Compare(a.Name, b.Name)) })
	return slices.CompactFunc(all, func(a, b Fault) bool { return a.WrongClock == b.WrongClock })
}

func (c *Clock) seen() (all []Fault) {
	for wrong, s := range c.faults {
		all = append(all, Fault{wrong, s.skew.Seconds()})
	}
	return all
}
