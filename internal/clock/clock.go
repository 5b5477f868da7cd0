package clock

import (
	"errors"
	"sync"
	"time"
)

// Tolerance is how far two clocks may differ and still agree.
const Tolerance = 2 * time.Second

// The reasons for doubt.
var (
	ErrUnset     = errors.New("it has not yet heard the time from enough servers")
	errDisputed  = errors.New("the servers' clocks disagree, and too few are up to outvote the wrong one")
	errJumped    = errors.New("most servers' clocks have jumped ahead, and are followed only if they stay there")
	errContested = errors.New("most servers' clocks have jumped ahead, and the collectors' have not")
	errSetBack   = errors.New("the servers' clocks show a time that has already passed")
)

// A Source reads a machine's two clocks: the wall clock as the time since 1970, and the monotonic one.
type Source func() (wall, monotonic time.Duration)

// Machine returns the clocks of this machine.
func Machine() Source {
	began := time.Now()
	return func() (wall, monotonic time.Duration) {
		now := time.Now()
		return time.Duration(now.UnixNano()), now.Sub(began)
	}
}

// ThroughSuspensions returns a source whose monotonic clock also counts the time for which the machine was suspended, as its
// uptime does. That is slow to read, and so only is when the wall clock has gained. The result is not safe for concurrent use.
func (s Source) ThroughSuspensions(uptime func() Uptime) Source {
	wall, monotonic := s()
	origin, began := wall-monotonic, uptime().Elapsed-monotonic
	var slept time.Duration
	return func() (wall, monotonic time.Duration) {
		wall, monotonic = s()
		if gain := wall - monotonic - origin; gain > noise {
			elapsed := uptime().Elapsed
			wall, monotonic = s()
			if missed := elapsed - began - monotonic - slept; missed > noise {
				slept += min(missed, gain)
			}
		}
		origin = wall - monotonic
		return wall, monotonic + slept
	}
}

// A Clock is one process's view of the cluster's time. It is safe for concurrent use.
// A nil Clock is the machine's wall clock, and is never in doubt.
//
// It knows every clock by its origin: what that showed when our monotonic clock read zero.
// An origin stays the same for as long as nobody sets the clock.
type Clock struct {
	name   string
	source Source

	mu     sync.Mutex    // guards the rest
	origin time.Duration // our estimate, or 0 while there is none
	floor  time.Duration // the latest time that has been given out
	doubt  error

	// A server's.
	servers     int // at the last Steer
	peers       map[string]peer
	steered     bool          // Steer has been called
	outvoted    bool          // most wall clocks are far from our estimate,
	since       time.Duration // and have been since this monotonic time,
	proposed    time.Duration // at this origin
	faults      map[WrongClock]observation
	leaps       Leaps
	ranSince    time.Duration // a time since which some server has always run, and the time has not leapt; zero if none is known
	polled      time.Duration // the monotonic time since which the readings of most servers have gone into the estimate
	shared      time.Duration // likewise, of readings that had the same estimate
	own, gained time.Duration // our wall clock's origin when it was last read, and the monotonic time at which that was seen to rise

	witnesses map[string]witness // of the jump that is proposed
	testimony Testimony

	// A collector's.
	followed       bool
	misdated       int
	contradicted   bool             // every reply has been behind our estimate,
	contradictedAt time.Duration    // since this monotonic time
	startedOff     time.Duration    // see StartedOff
	claims         map[uint32]claim // by Teller.ID, since the last reply that was believed
	unconfirmed    bool             // the last reply was one of those, and nothing has confirmed it
	slowTries      int              // see tooSlow
	slowAt         time.Duration    // the monotonic time at which the last of those was answered
	// Until these monotonic times, a push has lately been dated at our estimate, or well ahead of it.
	timelyUntil, earlyUntil time.Duration
}

// NewServer returns the clock of a server, which is in doubt until Steer has found the time.
func NewServer(name string, source Source) *Clock {
	return &Clock{name: name, source: source, doubt: ErrUnset, peers: map[string]peer{}, faults: map[WrongClock]observation{}, witnesses: map[string]witness{}}
}

// Now returns the cluster's time. It stands still while the clock has no estimate.
func (c *Clock) Now() time.Time {
	if c == nil {
		return time.Now()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	_, monotonic := c.source()
	return time.Unix(0, int64(c.at(monotonic)))
}

func (c *Clock) at(monotonic time.Duration) time.Duration {
	if c.origin != 0 {
		c.floor = max(c.floor, c.origin+monotonic)
	}
	return c.floor
}

// Doubt says why Now cannot be relied on, or returns nil.
func (c *Clock) Doubt() error {
	if c == nil {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.doubt
}

// Skew is how far this machine's wall clock is ahead of the cluster's time.
func (c *Clock) Skew() time.Duration {
	if c == nil {
		return 0
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.origin == 0 {
		return 0
	}
	wall, monotonic := c.source()
	return wall - monotonic - c.origin
}

func agree(a, b time.Duration) bool { return (a - b).Abs() <= Tolerance }
