package share

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// However a few senders time their refusals, each spell in which they pass for an overload is short, and a calm one follows.
func TestOnlyManySendersPassForAnOverloadForLong(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		senders, pace := 1+rng.IntN(2*Few), time.Duration(1+rng.IntN(3000))*time.Millisecond
		var c Crowd
		last, began, ended := map[string]time.Duration{}, -time.Hour, -time.Hour
		for now := time.Duration(0); now < time.Hour; now += time.Duration(rng.Int64N(int64(pace))) {
			if rng.IntN(100) == 0 {
				now += time.Duration(rng.Int64N(int64(2 * calmFor)))
			}
			sender, lately := fmt.Sprint(rng.IntN(senders)), 0
			last[sender] = now
			for _, at := range last {
				if now < at+crowdSpan {
					lately++
				}
			}
			overload := c.Refuse(sender, now)
			if c.Many(now) != (lately > Few) || c.Several(now) != (lately > 1) || lately > Few && !overload || lately == 1 && overload {
				t.Fatalf("seed %d: at %v, %d senders are taken for many: %t, for an overload: %t", seed, now, lately, c.Many(now), overload)
			}
			if overload && now >= ended+calmFor {
				began = now
			}
			if overload {
				ended = now
			}
			if senders <= Few && ended-began > graceFor {
				t.Fatalf("seed %d: %d senders pass for an overload from %v to %v", seed, senders, began, ended)
			}
		}
	}
}

func TestTheLastFewOfAnOverloadAreStillPartOfIt(t *testing.T) {
	var c Crowd
	for now := time.Duration(0); now < time.Hour; now += time.Second {
		for sender := range Few + 1 {
			c.Refuse(fmt.Sprint(sender), now)
		}
	}
	for now := time.Hour; now < time.Hour+graceFor; now += time.Second {
		if !c.Refuse("0", now) || !c.Refuse("1", now) {
			t.Fatalf("not after %v", now-time.Hour)
		}
	}
}
