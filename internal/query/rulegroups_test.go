package query_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/tools/testkit"
)

// Each group has a timer of its own on each replica. First one replica is away for a while, and then the other.
func TestANameThatSeveralGroupsRecordOutlastsARollingRestart(t *testing.T) {
	for _, c := range []struct{ name, series string }{
		{"slo:errors", "slo:errors{instance='a',job='j',slo='%[1]d',code='500'} 1\nslo:errors{instance='a',job='j',slo='%[1]d',code='503'} 1"},
		{"ALERTS", "ALERTS{instance='a',job='j',alertname='%d',alertstate='firing'} 1"},
	} {
		for seed := range uint64(8) {
			t.Run(fmt.Sprint(c.name, " ", seed), func(t *testing.T) {
				rng := rand.New(rand.NewPCG(seed, 0))
				var stints []stint
				const groups = 4
				intervals := map[string]int64{}
				for n, stops := range []int64{130_000, 230_000} {
					as, starts := batch.Batch{HAReplica: batch.HAReplica(n + 1)}, stops+4000+rng.Int64N(20_000)
					isAway := func(at int64) bool { return stops < at && at < starts }
					stints = append(stints, stint{series: scrapeOfA, as: as, from: 1 + rng.Int64N(10_000), to: 400_000, every: 10_000, lost: isAway})
					for g := range int64(groups) {
						every := 10_000 + 20_000*(g&int64(seed)&1)
						intervals[fmt.Sprint(g)] = every
						stints = append(stints, stint{series: fmt.Sprintf(c.series, g), as: as, from: 10_000 + rng.Int64N(every), to: 400_000, every: every, lost: isAway})
					}
				}
				s := newScene(t).play(arrivals(t, stints))
				a, err := s.Ask(c.name+"[250s]", querytest.At(fromStart(350)), querytest.MinCoverage(0))
				if err != nil {
					t.Fatal(err)
				}
				var symptom error
				if a.Certificate.Producers.AbsentCount > 0 {
					symptom = fmt.Errorf("it names %v", a.Certificate.Producers.Absent)
				}
				shown := a.Value.(promql.Matrix)
				if len(shown) < groups {
					t.Fatalf("it has only %v", shown)
				}
				for _, series := range shown {
					every := intervals[series.Metric.Get("slo")+series.Metric.Get("alertname")]
					for n, p := range series.Floats[1:] {
						if step := p.T - series.Floats[n].T; step > every*8/5 || step < every*2/5 {
							symptom = fmt.Errorf("%v has a step of %d ms to %d", series.Metric, step, p.T-epoch)
						}
					}
				}
				testkit.KnownIssue(t, "a-name-of-many-groups-has-holes", symptom)
			})
		}
	}
}

// Only one replica sees the alert's first life, for one evaluation.
func TestAnAlertOfOneEvaluationLeavesNoGapUntilItsNextLife(t *testing.T) {
	const alert = "ALERTS{instance='a',job='j',alertname='Hot',alertstate='firing'} "
	a, b := batch.Batch{HAReplica: 1}, batch.Batch{HAReplica: 2}
	s := newScene(t).play(arrivals(t, []stint{
		{series: scrapeOfA, as: a, from: 5000, to: 300_000, every: 10_000},
		{series: scrapeOfA, as: b, from: 7000, to: 300_000, every: 10_000},
		{series: alert + "1", as: a, from: 85_961, to: 85_961, every: 30_000},
		{series: alert + "stale", as: a, from: 115_961, to: 115_961, every: 30_000},
		{series: alert + "1", as: a, from: 175_961, to: 300_000, every: 30_000},
		{series: alert + "1", as: b, from: 163_629, to: 300_000, every: 30_000},
	}))
	s.wantNamed("ALERTS", 140, false)
}

// One replica has the rule under another name, or sees first that a warning has become critical.
func TestAnAlertThatReplacesAnotherCountsOnce(t *testing.T) {
	const old, next = "ALERTS{instance='a',job='j',alertname='Warn',alertstate='firing'} ", "ALERTS{instance='a',job='j',alertname='Crit',alertstate='firing'} "
	a, b := batch.Batch{HAReplica: 1}, batch.Batch{HAReplica: 2}
	for _, lag := range []int64{-30_000, -10_000, 0, 60_000} {
		t.Run(fmt.Sprint(lag), func(t *testing.T) {
			s := newScene(t).play(arrivals(t, []stint{
				{series: scrapeOfA, as: a, from: 5000, to: 300_000, every: 10_000},
				{series: scrapeOfA, as: b, from: 7000, to: 300_000, every: 10_000},
				{series: old + "1", as: a, from: 11_300, to: 111_300 + lag, every: 10_000},
				{series: old + "stale\n" + next + "1", as: a, from: 121_300 + lag, to: 121_300 + lag, every: 10_000},
				{series: next + "1", as: a, from: 131_300 + lag, to: 300_000, every: 10_000},
				{series: old + "1", as: b, from: 16_700, to: 106_700, every: 10_000},
				{series: old + "stale\n" + next + "1", as: b, from: 116_700, to: 116_700, every: 10_000},
				{series: next + "1", as: b, from: 126_700, to: 300_000, every: 10_000},
			}))
			for at := 80; at < 200; at += 2 {
				if count, clean := s.valueAt("count(ALERTS)", at); clean && count != 1 {
					t.Fatalf("the count for %d is a clean %v", at, count)
				}
			}
		})
	}
}
