package clusterapi

import (
	"testing"
	"time"

	"vouch/internal/log/statelog"
	"vouch/internal/server/api/dispatch"
)

func TestEditsThatMayBeLostAreShownForAWeek(t *testing.T) {
	a := handler{Dispatcher: new(dispatch.Dispatcher)}
	ago := func(d time.Duration) statelog.Doubt { return statelog.Doubt(time.Now().Add(-d).UnixMilli()) }
	for doubt, want := range map[statelog.Doubt]int{0: 0, ago(0): 1, ago(6 * 24 * time.Hour): 1, ago(8 * 24 * time.Hour): 0} {
		if got := a.lostEdits("rules", doubt); len(got) != want {
			t.Errorf("a doubt until %d gives %q", doubt, got)
		}
	}
}
