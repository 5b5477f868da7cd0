package slabs_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

const openingHosts, openingServices, scrapeEvery = 320, 20, 6000

var servicePanels = []string{
	`sum(rate(requests_total{service="$"}[1m]))`,
	`sum by (code) (rate(requests_total{service="$"}[1m]))`,
	`sum by (handler) (rate(requests_total{service="$"}[1m]))`,
	`sum(rate(requests_total{service="$",code=~"5.."}[5m])) / sum(rate(requests_total{service="$"}[5m]))`,
	`histogram_quantile(0.5, sum by (le) (rate(duration_bucket{service="$"}[5m])))`,
	`histogram_quantile(0.99, sum by (le, method) (rate(duration_bucket{service="$"}[5m])))`,
	`sum by (container) (memory_bytes{service="$"})`,
	`max by (container) (memory_bytes{service="$"})`,
	`quantile(0.95, queue_depth{service="$"})`,
	`avg(rate(cpu_total{service="$",mode="idle"}[1m]))`,
}

// scrapeHosts sends what each host has after one time, through another.
func scrapeHosts(r *querytest.Rig, after, through int64) {
	rng := rand.New(rand.NewPCG(1, uint64(after)))
	for host := range openingHosts {
		var all []promql.Series
		add := func(name string, pairs ...string) {
			s := promql.Series{Metric: labels.FromStrings(append(pairs, "__name__", name, "instance", fmt.Sprint("h", host), "service", fmt.Sprint("s", host%openingServices))...)}
			for t := after + scrapeEvery; t <= through; t += scrapeEvery {
				scrapes := float64((t-epoch)/scrapeEvery + 1000)
				s.Floats = append(s.Floats, promql.FPoint{T: t - int64(host), F: math.Floor(float64(len(all)%30+1) * (scrapes + rng.Float64()))})
			}
			all = append(all, s)
		}
		for i := range 24 {
			add("cpu_total", "cpu", fmt.Sprint(i/4), "mode", []string{"idle", "user", "system", "irq"}[i%4])
		}
		for i := range 24 {
			add("requests_total", "handler", fmt.Sprint(i/4), "code", []string{"200", "404", "500", "503"}[i%4])
		}
		for i := range 36 {
			add("duration_bucket", "method", fmt.Sprint(i/12), "le", fmt.Sprint(i%12))
		}
		for i := range 4 {
			add("queue_depth", "queue", fmt.Sprint(i))
			add("memory_bytes", "container", fmt.Sprint(i), "pod", fmt.Sprint("p", host, i))
		}
		r.Push(all...)
	}
}

func processTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only on a bad argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkOpening has a writer build a dashboard of 15 minutes for each service, whose panels come in three lots, and then its next steps.
func BenchmarkOpening(b *testing.B) {
	const every, lots = 5000, 3
	r := querytest.New(b, 1, epoch)
	for after := int64(epoch - 20*60_000); after < epoch; after += 4 * 60_000 {
		scrapeHosts(r, after, after+4*60_000)
		r.Checkpoint()
	}
	var building, stepping time.Duration
	for b.Loop() {
		r.Restart()
		r.SetPlan()
		summaries, end := r.Shards[0].Summaries(), r.Now()-3*every
		began := processTime()
		for lot := range lots {
			var requests []*slabs.ReadRequest
			var builds []<-chan struct{}
			for i := range openingServices * len(servicePanels) {
				if panel := i % len(servicePanels); panel%lots == lot {
					q := plan.Query{Expr: strings.ReplaceAll(servicePanels[panel], "$", fmt.Sprint("s", i/len(servicePanels))), Step: every * time.Millisecond, Range: 20 * time.Minute}
					for _, e := range plan.Build(1, []plan.Query{q}, querytest.Label, nil).Entries {
						req := &slabs.ReadRequest{Grid: engine.Grid{Start: end - 15*60_000, End: end, Step: every}, MayDefer: batch.Forever}
						req.View, req.Hold = slabs.HoldOf(e)
						req.Hold.Follow = true
						requests = append(requests, req)
					}
				}
			}
			for _, req := range requests {
				if done, _ := summaries.Build(b.Context(), req, r.Shards[0].Position()); done != nil {
					builds = append(builds, done)
				}
			}
			for _, done := range builds {
				<-done
			}
			for _, req := range requests {
				if !(fleet{Rig: r}).has(req) {
					b.Fatal("a graph has not been built")
				}
			}
		}
		building += processTime() - began
		began = processTime()
		if work := summaries.HeldSteps(); work.Empty() || work.Do() != nil {
			b.Fatal("the views have got no steps")
		}
		stepping += processTime() - began
	}
	b.ReportMetric(float64(building.Microseconds())/float64(b.N*openingHosts), "build-µs/host")
	b.ReportMetric(float64(stepping.Microseconds())/float64(b.N*openingHosts), "step-µs/host")
}
