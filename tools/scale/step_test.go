package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/plan"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/tools/scale/corpus"
	"vouch/tools/scale/world"
)

// BenchmarkStep has one of the six shards of 5,000 hosts make its new steps, from a real raw store. An operation is 15 s.
// The figures are for one host: processor time and garbage for a step, processor time to take up the plan, and the
// memory of its columns. The wide plan needs a file of queries in VOUCH_CORPUS, as for the flag -corpus.
//
// In a profile, -tagfocus=work=step shows the steps alone, and -tagfocus=work=declare the taking up.
func BenchmarkStep(b *testing.B) {
	for _, name := range []string{"fleet", "wide", "unrelated", "churn", "churn+unrelated", "history"} {
		b.Run(name, func(b *testing.B) {
			f := world.NewFleet(1, 0.125)
			if name == "wide" {
				f.Shapes = corpusShapes(b)
			}
			queries := queriesOf(f)
			for i := range queries {
				if name == "history" && !queries[i].Urgent {
					queries[i].Range = 30 * time.Minute
				}
			}
			if strings.Contains(name, "unrelated") {
				queries = append(queries, unrelatedQueries(10*len(planOf(f).Entries))...)
			}
			s := newStepper(b, f)
			s.churns = strings.Contains(name, "churn")
			benchmarkStep(b, s, queries)
		})
	}
}

func corpusShapes(b *testing.B) world.Shapes {
	path := os.Getenv("VOUCH_CORPUS")
	if path == "" {
		b.Skip("VOUCH_CORPUS is not set")
	}
	shapes, err := corpus.Read(path)
	if err != nil {
		b.Fatal(err)
	}
	return shapes
}

// unrelatedQueries select a metric that every host has, in depots that none is in. Half of them have lists, as from a variable.
func unrelatedQueries(n int) (queries []plan.Query) {
	for i := range n {
		depots := fmt.Sprintf("far-%d", i/10)
		if i%2 == 1 {
			depots += "|further"
		}
		expr := fmt.Sprintf(`sum by (code) (rate(http_requests_total{depot=~%q}[%dm]))`, depots, 1+i%10)
		queries = append(queries, plan.Query{Expr: expr})
	}
	return queries
}

func benchmarkStep(b *testing.B, s *stepper, queries []plan.Query) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	p := plan.Build(1, queries, "instance", nil)
	declaring := labelled("declare", func() {
		s.first.Summaries().SetPlan(p)
		s.check(s.first.Summaries().CatchUp())
	})
	s.first.Summaries().Tend(false, 0)
	for range 4 {
		s.step()
	}
	s.computing, s.garbage = 0, 0
	for b.Loop() {
		s.step()
	}
	hosts := float64(len(s.producers))
	b.ReportMetric(s.computing.Seconds()*1e6/hosts/float64(b.N), "step-µs")
	b.ReportMetric(float64(s.garbage)/hosts/float64(b.N), "step-bytes")
	b.ReportMetric(declaring.Seconds()*1e6/hosts, "declare-µs")
	b.ReportMetric(float64(s.first.Summaries().ColumnBytes())/hosts, "column-bytes")
	b.ReportMetric(0, "ns/op")
	b.Logf("%d hosts, %d views: %+v", len(s.producers), len(p.Entries), s.first.Summaries().Counts())
}

// A stepper is one replica, whose hosts send no partials.
type stepper struct {
	race
	side
	garbage uint64
	churns  bool // each host's pod is replaced every five minutes
}

func newStepper(b *testing.B, f *world.Fleet) *stepper {
	const history = 36 * 60_000
	s := &stepper{race: race{B: b, label: "instance", now: 1_800_000_000_000 - history}}
	s.first = s.open(&s.side)
	for _, h := range f.Hosts(world.All) {
		if batch.ShardOf(h.Name, 6) == 0 {
			series := make([]promql.Series, len(world.Metrics))
			s.producers = append(s.producers, &racer{id: h.Name, hosts: []world.Host{h}, series: series, seal: s.now})
		}
	}
	for range history / 60_000 {
		s.send(s.first, 60_000)
	}
	return s
}

func (s *stepper) step() {
	s.send(s.first, 15_000)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	s.computing += labelled("step", func() { s.compute(&s.side) })
	runtime.ReadMemStats(&after)
	s.garbage += after.TotalAlloc - before.TotalAlloc
}

func (s *stepper) send(to *shard.Shard, millis int64) {
	s.now += millis
	var record [][]byte
	for n, h := range s.producers {
		if s.churns && (s.now/millis+int64(n))%20 == 0 {
			h.pods++
			h.named = false
		}
		record = append(append(record, h.opening()...), h.cut(s.now).AppendTo(nil))
		for i := range h.series {
			h.series[i].Floats = h.series[i].Floats[:0]
		}
	}
	s.apply(to, record)
	s.checkpoint(&s.side)
}

func labelled(work string, do func()) (spent time.Duration) {
	pprof.Do(context.Background(), pprof.Labels("work", work), func(context.Context) { spent = cpuOf(do) })
	return spent
}

// BenchmarkLearn has a shard go between the whole fleet's plan and one with a query less, and look for its next steps.
func BenchmarkLearn(b *testing.B) {
	queries := append(queriesOf(world.NewFleet(1, 1)), plan.Query{Expr: "sum(learned)"})
	with := plan.Build(1, queries, "instance", nil)
	plans := []*plan.Plan{plan.Build(2, queries[:len(queries)-1], "instance", with), with}
	summaries := (&race{B: b, label: "instance"}).open(new(side)).Summaries()
	summaries.SetPlan(with)
	summaries.NewSteps()
	for i := 0; b.Loop(); i++ {
		summaries.SetPlan(plans[i%2])
		summaries.NewSteps()
	}
}
