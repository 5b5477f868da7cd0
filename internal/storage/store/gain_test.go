package store

import (
	"fmt"
	"testing"

	"vouch/internal/wire/batch"
)

// Each of 500 hosts is five minutes behind, and sends its scrapes in 16 pieces.
func TestOnlyABacklogThatShrinksSlowlyCountsAsSlow(t *testing.T) {
	const start, hosts, interval = 1_800_000_000_000, 500, 15_000
	for pace, want := range map[float64]bool{0.1: true, 0.5: true, 1: true, 1.7: true, 2.5: false, 30: false} {
		var g gain
		now, wasSlow := int64(start), false
		for piece := int64(0); now < start+20_000; piece++ {
			scrape := piece / 16 * interval / hosts
			now = start + int64(float64(scrape)/pace)
			g.note(&batch.Batch{Producer: fmt.Sprint(piece / 16 % hosts), Samples: batch.Samples{Times: []int64{start - 300_000 + scrape}}}, now)
			wasSlow = wasSlow || g.isSlow(now)
		}
		if wasSlow != want || g.isSlow(now) != want || g.isSlow(now+60_000) {
			t.Errorf("at %g times the live rate, it was slow: %t; it is: %t; a minute after it: %t", pace, wasSlow, g.isSlow(now), g.isSlow(now+60_000))
		}
	}
}

func TestAQuickDrainIsNotSlowForTheLateSendersBeforeIt(t *testing.T) {
	const start, hosts = 1_800_000_000_000, 100
	var g gain
	send := func(kind string, sampled, now int64) {
		for host := range hosts {
			g.note(&batch.Batch{Producer: fmt.Sprint(kind, host), Samples: batch.Samples{Times: []int64{sampled}}}, now)
		}
	}
	for second := range int64(25) {
		now := start + 1000*second
		send("limping-", now-20_000, now)
		if second == 20 && !g.isSlow(now) {
			t.Fatal("senders that gain nothing are not slow")
		} else if second >= 20 {
			send("dark-", start-300_000+10_000*second, now)
		}
	}
	if g.isSlow(start + 25_000) {
		t.Error("readers still give way, after 5 s of a drain at ten times the live rate")
	}
}

func TestABacklogIsShortIfItShrinksAndHasMinutesLeft(t *testing.T) {
	const start, hosts = 1_800_000_000_000, 100
	for _, c := range []struct {
		behind, pace int64
		isShort      bool
	}{{20_000, 1, false}, {150_000, 1, false}, {150_000, 2, true}, {900_000, 3, false}} {
		var g gain
		for now := int64(start); now <= start+10_000; now += 1000 {
			for host := range hosts {
				g.note(&batch.Batch{Producer: fmt.Sprint(host), Samples: batch.Samples{Times: []int64{start - c.behind + c.pace*(now-start)}}}, now)
			}
		}
		if g.isShort(start+10_000) != c.isShort || g.isShort(start+30_000) {
			t.Errorf("%+v: it is short: %t; 20 s after it: %t", c, g.isShort(start+10_000), g.isShort(start+30_000))
		}
	}
}
