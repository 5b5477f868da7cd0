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

// Were it taken for a suspension, the two would wait for the third, which is dead.
func TestAStepOfEveryClockThatIsUpIsNoSuspension(t *testing.T) {
	for _, peerSlept := range []time.Duration{0, 20 * time.Second} { // If it did, this one went on without it, and was then rolled back.
		wall, monotonic := 1000*time.Hour, time.Duration(0)
		machine := func() (time.Duration, time.Duration) { return wall, monotonic }
		c, peerTime := clock.NewServer("a", machine), wall
		w, node := newSleepWatch(machine, c), new(drowsy)
		for second := range 60 {
			wall, monotonic, peerTime = wall+time.Second, monotonic+time.Second, peerTime+time.Second
			if second == 5 {
				wall, peerTime = wall+30*time.Second, peerTime-peerSlept
			}
			w.check(node)
			c.Hear("b", clock.Reading{Wall: wall.Milliseconds(), Time: peerTime.Milliseconds(), Doubt: second >= 5}, 0)
			c.Steer(3)
		}
		if c.Doubt() != nil || bool(*node) != (peerSlept > 0) {
			t.Errorf("with a peer that is %v behind, its doubt of the time is %v, and it doubts its memory: %v", peerSlept, c.Doubt(), *node)
		}
	}
}

func TestAFoundingIsDatedThoughTheTimeIsNotKnownYet(t *testing.T) {
	began := time.Now().UnixMilli()
	l, err := Open(t.Context(), Config{Name: "a", Dir: t.TempDir(), Streams: []string{"x"}, Clock: clock.NewServer("a", clock.Machine())})
	if err != nil {
		t.Fatal(err)
	}
	defer l.Close()
	if founded, _ := l.Founded(); founded < began {
		t.Errorf("it was founded at %d, so no receipt is from before that", founded)
	}
}
