package worlds

import (
	"slices"
	"testing"

	"vouch/tools/worlds/world"
)

// The first long gap looks like a death, and so brings the one scrape more that any failover may.
func TestAPairThatRaisesItsIntervalGainsOneScrapeAtMost(t *testing.T) {
	w, record, _ := judge(t, "replica:oooooo,then=30 replica:o,phase=7,then=30")
	taken := func(replica int) int {
		return len(slices.DeleteFunc(w.Turns(replica), func(turn world.Turn) bool { return turn.T > w.Horizon() }))
	}
	if published, most := len(publishedTimes(record)), max(taken(0), taken(1)); published < most || published > most+1 {
		t.Errorf("%d and %d scrapes are published as %d", taken(0), taken(1), published)
	}
}

// Each change of hands may gain a scrape. To refuse the second would leave a hole whenever two replicas fail in turn.
func TestReplicasThatSlowDownInTurnAreFailedOverLikeTwoThatFailInTurn(t *testing.T) {
	const nextScrape = 117 // of the second, if it has only slowed down
	for name, record := range wantTwinsBefore(t, nextScrape, "replica:ouuod replica:ood,phase=7", "replica:o,then=30 replica:o,phase=7,then=30,keeps=1") {
		times := slices.DeleteFunc(publishedTimes(record), func(t int) bool { return t < 70 || t >= nextScrape })
		if !slices.Equal(times, []int{70, 77, 87, 100}) {
			t.Errorf("%s: the scrapes of %v are published", name, times)
		}
	}
}
