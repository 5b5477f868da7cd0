package main

import (
	"context"
	"os"
	"runtime"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/tools/scale/world"
)

// BenchmarkBuildShard has the writer of one of 16 shards take up the plan that `scale prepare` declares, over ten minutes of samples.
// As real collectors do, the hosts have opened their streams under an earlier plan. Times are of the processor. Run it with -benchtime 1x,
// and with VOUCH_CORPUS for the wide plan. In a profile, -tagfocus=work=find and work=fill show the two parts.
func BenchmarkBuildShard(b *testing.B) {
	b.Run("quarter", func(b *testing.B) { benchmarkBuildShard(b, world.NewFleet(1, 0.25)) })
	b.Run("whole", func(b *testing.B) { benchmarkBuildShard(b, world.NewFleet(1, 1)) })
}

func benchmarkBuildShard(b *testing.B, f *world.Fleet) {
	const shards, minutes = 16, 10
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	if os.Getenv("VOUCH_CORPUS") != "" {
		f.Shapes = corpusShapes(b)
	}
	s := &stepper{race: race{B: b, label: "instance", now: 1_800_000_000_000 - minutes*60_000}}
	s.first = s.open(&s.side)
	sums := s.first.Summaries()
	sums.SetPlan(plan.Build(0, []plan.Query{{Expr: "count(up)"}}, "instance", nil))
	var openings [][]byte
	for _, h := range f.Hosts(world.All) {
		if batch.ShardOf(h.Name, shards) == 0 {
			p := &racer{id: h.Name, hosts: []world.Host{h}, series: make([]promql.Series, len(world.Metrics)), seal: s.now}
			s.producers, openings = append(s.producers, p), append(openings, p.opening()...)
		}
	}
	s.apply(s.first, openings)
	s.check(sums.CatchUp())
	for range minutes {
		s.send(s.first, 60_000)
	}
	sums.SetPlan(plan.Build(1, declaredQueries(f), "instance", nil))
	sums.Tend(false, 0)

	var before, after runtime.MemStats
	var finding, filling time.Duration
	visits := 0
	runtime.ReadMemStats(&before)
	for sums.Status().Backfilling { // A server looks again after a second of work, too.
		var w *slabs.Work
		finding += labelled("find", func() { w = sums.History() })
		for began := filling; !w.Empty() && filling-began < time.Second; {
			filling += labelled("fill", func() {
				job := w.Start()
				for job.Step(context.Background()) {
					visits++
				}
				s.check(job.Err())
			})
		}
	}
	runtime.ReadMemStats(&after)
	counts := sums.Counts()
	b.ReportMetric(finding.Seconds(), "find-s")
	b.ReportMetric(filling.Seconds(), "fill-s")
	b.ReportMetric(float64(counts.Tried)/float64(counts.Fed), "tried/fed")
	b.ReportMetric(float64(visits)/float64(len(s.producers)), "visits/host")
	b.ReportMetric(float64(after.TotalAlloc-before.TotalAlloc)/(1<<20), "garbage-MiB")
	b.ReportMetric(0, "ns/op")
}

func declaredQueries(f *world.Fleet) (queries []plan.Query) {
	for _, d := range f.Dashboards() {
		for _, p := range d.Panels {
			q := plan.Query{Expr: p.Expr, Step: world.Refresh}
			if !p.Instant {
				q.Range = time.Hour
			}
			if !d.Undeclared {
				queries = append(queries, q)
			}
		}
	}
	for _, rule := range f.Rules() {
		queries = append(queries, plan.Query{Expr: rule.Expr, Step: world.Refresh, Range: 16 * time.Minute, Urgent: true})
	}
	return queries
}
