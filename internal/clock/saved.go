package clock

import (
	"os"
	"strings"
	"time"
)

// Uptime is a monotonic clock that outlasts a process. It is zero where the system has none.
type Uptime struct {
	Boot    string        `json:"boot"`
	Elapsed time.Duration `json:"elapsed"`
}

// ReadUptime asks Linux.
func ReadUptime() Uptime {
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Without either, a restart is taken for a reboot.
	text, _ := os.ReadFile("/proc/uptime")
	seconds, _, _ := strings.Cut(string(text), " ")
	elapsed, err := time.ParseDuration(seconds + "s")
	if err != nil {
		return Uptime{}
	}
	return Uptime{strings.TrimSpace(string(boot)), elapsed}
}

// Saved is what a server keeps of its clock for its next start.
type Saved struct {
	Time   time.Duration `json:"time"`   // since 1970
	Uptime Uptime        `json:"uptime"` // at that time; zero if the clock had no estimate
	// Check guards against damage: a wrong digit could have the server wait for years.
	Check    time.Duration `json:"check"`
	Leaps    Leaps         `json:"leaps,omitzero"`
	RanSince time.Duration `json:"ran_since,omitzero"`
}

// Save is given the present uptime.
func (c *Clock) Save(now Uptime) Saved {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.origin == 0 {
		now = Uptime{}
	}
	_, monotonic := c.source()
	at := c.at(monotonic)
	return Saved{at, now, at - now.Elapsed, c.leaps, c.ranSince}
}

// Resume takes up the saved estimate, unless the machine has rebooted since. Even then, it knows that
// the saved time has passed. It must precede Steer.
func (c *Clock) Resume(s Saved, now Uptime) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s.Check != s.Time-s.Uptime.Elapsed {
		return
	}
	c.floor, c.leaps, c.ranSince = s.Time, s.Leaps, s.RanSince
	if now.Boot != "" && now.Boot == s.Uptime.Boot && now.Elapsed >= s.Uptime.Elapsed {
		_, monotonic := c.source()
		c.origin = s.Time + now.Elapsed - s.Uptime.Elapsed - monotonic
		c.wasOff(s.Time, c.origin+monotonic)
	}
}

// Restored is for a server that is given a backup, with its time and the leaps before that. Only its first start counts. It must follow Resume, and precede Steer.
func (c *Clock) Restored(taken time.Time, earlier ...Leap) {
	c.mu.Lock()
	defer c.mu.Unlock()
	wall, _ := c.source()
	if c.floor == 0 && c.leaps == (Leaps{}) {
		copy(c.leaps[:], earlier)
		c.wasOff(time.Duration(taken.UnixNano()), wall)
	}
}

// wasOff keeps this server from counting some time against the retention, until it hears that another has run meanwhile.
func (c *Clock) wasOff(from, until time.Duration) {
	if until-from > longestWait {
		c.leaps.add(Leap{End: until, By: until - from})
		c.ranSince = 0
	}
}
