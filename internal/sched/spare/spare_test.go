package spare

import (
	"math"
	"testing"
	"time"
)

// share runs 3 ms turns for a simulated minute beside other work, and returns the cores that they got.
func share(cores int, others float64) float64 {
	var now, worked time.Duration
	c := newCores(cores, func() time.Duration { return now }, func() time.Duration { return worked + scale(now, others) })
	for now < time.Minute {
		rest := c.Try(func() { now, worked = now+3*time.Millisecond, worked+3*time.Millisecond })
		now += rest
	}
	return float64(worked) / float64(now)
}

func TestTurnsGetWhatOthersLeave(t *testing.T) {
	for _, c := range []struct {
		cores        int
		others, want float64
	}{
		{8, 1, 1}, // One goroutine can use no more.
		{4, 2, 0.6},
		{4, 3.5, 0.4},
		{1, 0, 0.65},
		{1, 0.9, 0.1},
	} {
		if got := share(c.cores, c.others); math.Abs(got-c.want) > 0.02 {
			t.Errorf("with %v of %d cores busy, turns got %.2f, want %v", c.others, c.cores, got, c.want)
		}
	}
}

func TestALongTurnIsChargedOnce(t *testing.T) {
	var now, worked time.Duration
	c := newCores(2, func() time.Duration { return now }, func() time.Duration { return worked })
	for now < time.Minute {
		rest := c.Try(func() {
			for range 100 { // Meanwhile, other shards keep asking.
				now, worked = now+10*time.Millisecond, worked+10*time.Millisecond
				c.Try(func() {})
			}
		})
		now += rest
	}
	if got := float64(worked) / float64(now); got < 0.95 {
		t.Errorf("turns of a second got %.2f of a core, of 1.3 that were spare", got)
	}
}

func TestTurnsAtOnceLeaveCoresFree(t *testing.T) {
	now := time.Duration(0)
	c := newCores(5, func() time.Duration { return now }, func() time.Duration { return 0 })
	now = time.Second
	depth := 0
	var nest func()
	nest = func() {
		if depth++; depth < 10 {
			c.Try(nest)
		}
	}
	c.Try(nest)
	if depth != 4 {
		t.Errorf("%d turns ran at once on 5 idle cores, want 4", depth)
	}
}
