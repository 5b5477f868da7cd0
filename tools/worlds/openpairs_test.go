package worlds

import (
	"fmt"
	"slices"
	"testing"

	"vouch/tools/testkit"
	"vouch/tools/worlds/world"
)

func TestAPairThatRaisesItsIntervalGainsNoScrape(t *testing.T) {
	w, record, _ := judge(t, "replica:oooooo,then=30 replica:o,phase=7,then=30")
	taken := func(replica int) int {
		return len(slices.DeleteFunc(w.Turns(replica), func(turn world.Turn) bool { return turn.T > w.Horizon() }))
	}
	var symptom error
	if published := len(publishedTimes(record)); published > max(taken(0), taken(1)) {
		symptom = fmt.Errorf("%d and %d scrapes are published as %d", taken(0), taken(1), published)
	}
	testkit.KnownIssue(t, "pair-at-a-change-of-interval", symptom)
}
