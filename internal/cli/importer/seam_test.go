package importer

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

// quickened draws a target that was scraped every 15 s for an hour, and then every 2 s by a machine that is too busy to keep time.
// Its counters are reset at about that change.
func quickened(rng *rand.Rand) (all []promql.Series, since int64) {
	var times []int64
	for n := range int64(240) {
		times = append(times, began+n*step)
	}
	since = times[len(times)-1] + 2000 + rng.Int64N(20_000)
	for n := range int64(40) {
		if rng.IntN(10) > 0 {
			times = append(times, since+n*2000+rng.Int64N(4)/3*rng.Int64N(900))
		}
	}
	reset := 236 + rng.IntN(16)
	for _, name := range []string{"cpu_total", "load", "up"} {
		s := promql.Series{Metric: labels.FromStrings("__name__", name, "instance", "a", "job", "node")}
		for n, t := range times {
			s.Floats = append(s.Floats, promql.FPoint{T: t, F: map[string]float64{"cpu_total": float64(n % reset), "load": float64(n % reset / 3), "up": 1}[name]})
		}
		all = append(all, s)
	}
	return all, since
}

// Remote write begins a few scrapes after the interval was lowered, and the snapshot is taken a moment later.
func TestEveryScrapeIsShownWhereAnImportMeetsItsPushes(t *testing.T) {
	for seed := range uint64(20) {
		rng := rand.New(rand.NewPCG(seed, 0))
		all, since := quickened(rng)
		pushed := since + rng.Int64N(30_000)
		snapshot := querytest.Between(all, pushed, batch.Forever)[0].Floats[0].T + rng.Int64N(6000)
		m := moved(t, querytest.Between(all, batch.Never, snapshot), querytest.Between(all, pushed, batch.Forever))
		m.Advance(time.Minute)
		answer, err := m.Ask(`{job="node"}[2h]`, querytest.At(m.end), querytest.MinCoverage(0))
		check(t, err)
		for i, got := range engine.ToMatrix(answer.Value) {
			for _, p := range all[i].Floats {
				if !slices.Contains(got.Floats, p) {
					t.Errorf("seed %d: %s lacks its sample of %d, with pushes from %d and a snapshot at %d; named are %v", seed, got.Metric, p.T-since, pushed-since, snapshot-since, answer.Certificate.Producers.Absent)
				}
			}
		}
	}
}
