package shardlog

import (
	"testing"
	"time"

	"vouch/internal/clock"
)

type drowsy bool

func (d *drowsy) Wake()       { *d = true }
func (d *drowsy) NeverSlept() { *d = false }

func TestASuspensionIsToldFromAClockThatWasSetAhead(t *testing.T) {
	for _, slept := range []time.Duration{0, time.Hour} {
		wall, monotonic, truth := 1000*time.Hour, time.Duration(0), 1000*time.Hour
		machine := func() (time.Duration, time.Duration) { return wall, monotonic }
		c := clock.NewServer("a", machine)
		w, node := newSleepWatch(machine, c), new(drowsy)
		poll := func() {
			for range 5 {
				wall, monotonic, truth = wall+time.Second, monotonic+time.Second, truth+time.Second
				c.Hear("b", clock.Reading{Wall: truth.Milliseconds(), Time: truth.Milliseconds()}, 0)
				c.Steer(3)
				w.check(node)
			}
		}
		poll()
		wall, monotonic, truth = wall+time.Hour, monotonic+time.Millisecond, truth+slept
		w.check(node)
		w.check(node)
		if !*node {
			t.Error("it goes on before any other server has told it the time")
		}
		poll()
		if bool(*node) != (slept > 0) {
			t.Errorf("after a sleep of %v, it doubts its memory: %v", slept, *node)
		}
	}
}

func TestASlowClockThatIsPutRightBeforeTheTimeIsKnownIsNoSuspension(t *testing.T) {
	wall, truth := 999*time.Hour, 1000*time.Hour
	machine := func() (time.Duration, time.Duration) { return wall, time.Second }
	c := clock.NewServer("a", machine)
	w, node := newSleepWatch(machine, c), new(drowsy)
	for _, wall = range []time.Duration{wall, truth, truth} {
		c.Hear("b", clock.Reading{Wall: truth.Milliseconds(), Doubt: true}, 0)
		c.Steer(3)
		w.check(node)
	}
	if c.Doubt() != nil || *node {
		t.Errorf("its doubt of the time is %v, and it doubts its memory: %v", c.Doubt(), *node)
	}
}
