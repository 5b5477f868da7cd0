package query_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

// BenchmarkExact reads an hour of 200 hosts, each with 24 counters that are scraped every 6 s.
func BenchmarkExact(b *testing.B) {
	const hour, scrape, hosts, each = 3600_000, 6000, 200, 24
	rng, r := rand.New(rand.NewPCG(1, 0)), querytest.New(b, 8, epoch)
	for host := range hosts {
		series := make([]promql.Series, each)
		for i := range series {
			s := &series[i]
			s.Metric = labels.FromStrings("__name__", "x_total", "instance", fmt.Sprint(host), "code", fmt.Sprint(i%4), "handler", fmt.Sprint(i/4))
			for t, n := epoch-hour-int64(host), 0.0; t <= epoch; t, n = t+scrape, n+math.Round(100*rng.Float64()) {
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: n})
			}
		}
		r.Push(series...)
	}
	lastHour := engine.Grid{Start: epoch - hour, End: epoch - 15_000, Step: 15_000}
	for _, c := range []struct {
		name, expr string
		grid       engine.Grid
	}{
		{"rate2m", `sum by (code) (rate(x_total[2m]))`, lastHour},
		{"rate4m", `sum by (code) (rate(x_total[4m]))`, lastHour},
		{"max", `max by (code) (x_total)`, lastHour},
		{"quantile", `quantile(0.9, x_total{handler="0"})`, lastHour},
		{"instant", `count by (code) (x_total > 100)`, querytest.At(lastHour.End)},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := r.Ask(c.expr, c.grid, querytest.From(certificate.Exact)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

// BenchmarkPanel is a zoomed panel of a service, whole and at one step: 400 hosts of 24 counters, in 8 shards, on disk.
func BenchmarkPanel(b *testing.B) {
	const span, scrape, hosts, each = 900_000, 6000, 400, 24
	rng, r := rand.New(rand.NewPCG(1, 0)), querytest.New(b, 8, epoch)
	for host := range hosts {
		series := make([]promql.Series, each)
		for i := range series {
			s := &series[i]
			s.Metric = labels.FromStrings("__name__", "x_total", "instance", fmt.Sprint("host-", host), "code", fmt.Sprint(i%4), "handler", fmt.Sprint(i/4), "depot", "depot-1")
			for t, n := epoch-span-120_000-int64(host), 1e6; t <= epoch; t, n = t+scrape, n+math.Round(100*rng.Float64()) {
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: n})
			}
		}
		r.Push(series...)
	}
	r.Checkpoint()
	whole := engine.Grid{Start: epoch - span - 15_000, End: epoch - 15_000, Step: 5000}
	for _, c := range []struct {
		name, expr string
		grid       engine.Grid
	}{
		{"rates", `sum by (code) (rate(x_total[1m]))`, whole},
		{"rates at one step", `sum by (code) (rate(x_total[1m]))`, querytest.At(whole.End)},
		{"gauges", `sum by (code) (x_total)`, whole},
		{"filtered count", `count by (code) (x_total > 100)`, querytest.At(whole.End)},
		{"quantile", `quantile(0.9, max_over_time(x_total{handler="0"}[3m]))`, whole},
	} {
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := r.Ask(c.expr, c.grid, querytest.From(certificate.Exact)); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
