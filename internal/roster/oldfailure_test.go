package roster_test

import (
	"math"
	"os"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/roster"
	"vouch/internal/roster/rostertest"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// pushScrape sends one target's nth scrape, and returns its time.
func pushScrape(r *roster.Roster, n int64, values map[string]float64) int64 {
	var series []labels.Labels
	for _, name := range []string{"up", "x"} {
		if _, sent := values[name]; sent {
			series = append(series, labels.FromStrings("__name__", name, "instance", "a", "job", "j"))
		}
	}
	now := rostertest.Start + n*rostertest.Interval
	r.Begin(r.Position()+1, now)
	rostertest.Push(r, now, series, func(l labels.Labels) float64 { return values[l.Get("__name__")] })
	r.Publish()
	return now
}

// The checkpoint is of 58391f9b, the last commit in format 5. It had pushScrape succeed for 1 to 5, and fail for 6 to 8.
func TestAFailureLastsThroughAnUpgradeUntilItsTargetRecovers(t *testing.T) {
	checkpoint, err := os.ReadFile("testdata/failing-in-format-5")
	if err != nil {
		t.Fatal(err)
	}
	r, err := roster.Restore("instance", checkpoint)
	if err != nil {
		t.Fatal(err)
	}
	scope := rosterview.NewScope([]rosterview.Selector{rosterview.NewSelector([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, "__name__", "x")})})
	want := func(at int64, named bool) {
		t.Helper()
		var g rosterview.Completeness
		g.Reset()
		times := batch.Span{From: at - 1, To: at}
		if _, err := r.View().Read(scope, r.Position(), rosterview.Demand{Reads: times}, &g); err != nil {
			t.Fatal(err)
		}
		g.Narrow(times, at)
		if got := g.Count() > 0; got != named {
			t.Errorf("at %d s it is named: %t", (at-rostertest.Start)/1000, got)
		}
	}
	const recovers = 100
	for n := int64(9); n < recovers; n++ {
		want(pushScrape(r, n, map[string]float64{"up": 0}), true)
	}
	want(pushScrape(r, recovers, map[string]float64{"up": 1, "x": 1}), false)
	want(pushScrape(r, recovers+1, map[string]float64{"up": 1, "x": math.Float64frombits(value.StaleNaN)}), false)
	for n := int64(1); n < recovers; n++ {
		want(rostertest.Start+n*rostertest.Interval, n >= 6)
	}
}
