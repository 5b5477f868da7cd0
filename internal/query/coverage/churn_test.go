package coverage_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
)

// churning returns hosts with four pods each, in ten services, which live for an hour. Every minute another two hosts are dark.
func churning(b *testing.B, hosts, minutes int) *querytest.Rig {
	r := querytest.New(b, 3, epoch)
	r.Limits.MaxLabelBytes = 4000
	stale := querytest.Series(b, 0, 0, "x stale")[0].Floats[0].F
	for minute := range minutes {
		r.Advance(time.Minute)
		var scrapes []promql.FPoint
		for i := range int64(4) {
			scrapes = append(scrapes, promql.FPoint{T: r.Now() - (3-i)*step.Milliseconds(), F: 1})
		}
		var all []promql.Series
		for host := range hosts {
			add := func(points []promql.FPoint, pairs ...string) {
				all = append(all, promql.Series{Metric: labels.FromStrings(append(pairs, "instance", fmt.Sprint("h", host))...), Floats: points})
			}
			addPods := func(points []promql.FPoint, generation int) {
				for n := range 4 {
					add(points, "__name__", "x", "pod", fmt.Sprint(host, "-", n, "-", generation), "service", fmt.Sprint((host+n+generation)%10))
				}
			}
			generation := (minute + host) / 60
			if (minute+host)%60 == 0 && minute > 0 {
				addPods([]promql.FPoint{{T: scrapes[0].T, F: stale}}, generation-1)
			}
			if minute < 5 || host/2 != minute*7%(hosts/2) {
				addPods(scrapes, generation)
				add(scrapes, "__name__", "load")
				add(scrapes, "__name__", "build", "version", "v")
			}
		}
		r.Push(all...)
	}
	return r
}

func BenchmarkADayOfChurn(b *testing.B) {
	const day = 24 * time.Hour
	r := churning(b, 1000, int(day.Minutes()))
	g := engine.Grid{Start: epoch + 10*60_000, End: r.Now() - 10*60_000, Step: 5 * 60_000}
	for _, expr := range []string{`sum(x)`, `sum by (service) (x)`, `sum by (version) (load * on (instance) group_left (version) build)`} {
		b.Run(expr, func(b *testing.B) {
			r.Declare(plan.Query{Expr: expr, Step: 5 * time.Minute, Range: day})
			ask := func(least float64) float64 {
				a, err := r.Ask(expr, g, querytest.MinCoverage(least))
				if err != nil {
					b.Fatal(err)
				}
				return float64(engine.ToMatrix(a.Value).TotalSamples())
			}
			all := ask(0)
			began := time.Now()
			shown := ask(0.9)
			first := time.Since(began)
			for b.Loop() {
				ask(0.9)
			}
			b.ReportMetric(100*shown/all, "%shown")
			b.ReportMetric(float64(first.Milliseconds()), "first-ms")
		})
	}
}
