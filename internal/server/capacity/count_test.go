package capacity

import (
	"maps"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/roster"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func TestFollowingTheCatalogsGivesWhatCountingAnewDoes(t *testing.T) {
	rig := querytest.New(t, 1, 1_800_000_000_000)
	rig.Limits.Pressure = roster.PressureHigh
	var followed counter
	check := func(owners int) {
		t.Helper()
		rig.Advance(time.Second)
		var anew counter
		for _, c := range []*counter{&followed, &anew} {
			c.update([]*rosterview.View{rig.Shards[0].Roster()})
		}
		if len(anew.bytes) != owners || !maps.Equal(followed.bytes, anew.bytes) {
			t.Errorf("got %v and %v, want %d owners", followed.bytes, anew.bytes, owners)
		}
	}
	for _, step := range []struct {
		series string
		owners int
	}{
		{`x{instance="a",job="j"} 1`, 1},
		{`y{instance="a",job="j"} 1`, 1},
		{`y{instance="a",job="j",namespace="n"} 1`, 2},
		{`y{instance="a"} 1`, 3},
		{`z{instance="b",job="j"} 1`, 3},
	} {
		series := querytest.Series(t, rig.Now(), 0, step.series)
		rig.Push(series...)
		check(step.owners)
		matching := 0
		for o := range followed.bytes {
			if matchers, _ := engine.ParseSelector(o.selector()); engine.Matches(matchers, series[0].Metric) {
				matching++
			}
		}
		if matching != 1 {
			t.Errorf("%s has %d owners", step.series, matching)
		}
	}
	rig.Delete(`y`, batch.Span{From: batch.Never, To: batch.Forever})
	check(1)
}
