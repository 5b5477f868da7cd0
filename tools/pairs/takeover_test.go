package pairs

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
)

// The first replica's last scrape is at 100 s, and the second sends every scrape at once. The shard's log stands still for 3 s in every 15, as at an election.
func TestAStandbyTakesOverThoughTheLogKeepsPausing(t *testing.T) {
	// The missed turn is at 115 s. The standby's scrape of 119 s is the last that can stand in for it, and waits for 7.5 s.
	const missed, bound = 115_000, 127_000
	for _, pauses := range []bool{false, true} {
		t.Run(fmt.Sprint("pauses=", pauses), func(t *testing.T) {
			rig := querytest.New(t, 1, start)
			for now := int64(250); now <= bound; now += 250 {
				if pauses && now > 95_000 && 2000 < now%15_000 && now%15_000 < 5000 {
					continue
				}
				rig.Jump(start + now)
				if now%15_000 == 10_000 && now < missed {
					push(rig, scrape{replica: 1, t: now})
				} else if now%15_000 == 14_000 {
					push(rig, scrape{replica: 2, t: now})
				}
			}
			if v := look(rig); !v.clean || v.times[len(v.times)-1] < missed {
				t.Errorf("the standby has not taken over: %+v", v)
			}
		})
	}
}
