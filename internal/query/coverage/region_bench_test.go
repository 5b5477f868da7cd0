package coverage_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"runtime/pprof"
	"testing"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/roster/rosterview"
	"vouch/tools/testkit"
)

// BenchmarkARegion has 3,840 shapes of query judged every 15 s, while a quarter of the hosts limp, go dark and send their
// backlogs. Run it with -benchtime 1x, and read the mean microseconds that withholding takes in each phase. "first" has no cache.
func BenchmarkARegion(b *testing.B) {
	for _, hosts := range []int{10_000, 40_000} {
		b.Run(fmt.Sprint("hosts=", hosts), func(b *testing.B) { playRegion(b, hosts) })
	}
}

func playRegion(b *testing.B, hosts int) {
	for b.Loop() {
		f := newSendingFleet(rand.New(rand.NewPCG(1, 0)), 16, hosts, 60)
		var panels []*panel
		for team := range f.teams {
			for _, text := range shapesOf(team) {
				panels = append(panels, newPanel(b, text, len(f.rosters)))
			}
		}
		for range 30 {
			f.second(60_000, 0)
		}
		caches, report := make([]coverage.Cache, len(panels)), new(rosterview.Completeness)
		play := func(phase string, seconds int, most int64, heldUp float64) {
			var took time.Duration
			for range seconds {
				f.second(most, heldUp)
				g := engine.Grid{End: f.now - f.now%15_000, Step: 15_000}
				g.Start = g.End - 30*60_000
				for i := int(f.now / 1000 % 15); i < len(panels); i += 15 {
					panels[i].read(b, f.rosters, 0, g, 60_000, report)
					if report.Count() == 0 {
						continue
					}
					pprof.Do(b.Context(), pprof.Labels("phase", phase), func(context.Context) {
						began := time.Now()
						panels[i].rule.Withhold(&caches[i], report, 0.9, g, nil)
						took += time.Since(began)
					})
				}
			}
			b.ReportMetric(float64(took.Microseconds())/float64(seconds*len(panels)/15), "µs/"+phase)
		}
		play("limping", 30, 60_000, 0.15)
		play("falling", 45, 0, 0)
		play("dark", 15, 0, 0)
		kept := testkit.LiveHeap()
		caches = make([]coverage.Cache, len(panels))
		b.ReportMetric(float64(kept-testkit.LiveHeap())/1e6, "MB")
		play("first", 15, 0, 0)
		b.ReportMetric(everySeries(b, f).Seconds()*1000, "ms/series")
		play("drain", 30, 3000, 0)
	}
}

// everySeries times a query that has a group for each of 20 series of every host, as count_values does, once its count is made.
func everySeries(b *testing.B, f *sendingFleet) time.Duration {
	const times = 5
	p, cache, report := newPanel(b, `round(rate(requests_total[5m]), 0.1)`, len(f.rosters)), new(coverage.Cache), new(rosterview.Completeness)
	g := engine.Grid{Start: f.now - 30*60_000, End: f.now, Step: 15_000}
	p.read(b, f.rosters, 0, g, 60_000, report)
	p.rule.Withhold(cache, report, 0.9, g, nil)
	began := time.Now()
	for range times {
		p.rule.Withhold(cache, report, 0.9, g, nil)
	}
	return time.Since(began) / times
}
