package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/pprof"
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
// memory that the plan keeps. The wide plan needs a file of queries in VOUCH_CORPUS, as for the flag -corpus.
//
// In a profile, -tagfocus=work=step shows the steps alone, and -tagfocus=work=declare the taking up.
func BenchmarkStep(b *testing.B) {
	b.Run("fleet", func(b *testing.B) {
		f := world.NewFleet(1, 0.125)
		benchmarkStep(b, f, queriesOf(f))
	})
	b.Run("unrelated", func(b *testing.B) {
		f := world.NewFleet(1, 0.125)
		queries := queriesOf(f)
		for i := range 10 * len(planOf(f).Entries) {
			expr := fmt.Sprintf(`sum by (code) (rate(http_requests_total{depot="elsewhere-%d"}[%dm]))`, i/10, 1+i%10)
			queries = append(queries, plan.Query{Expr: expr})
		}
		benchmarkStep(b, f, queries)
	})
	b.Run("wide", func(b *testing.B) {
		path := os.Getenv("VOUCH_CORPUS")
		if path == "" {
			b.Skip("VOUCH_CORPUS is not set")
		}
		shapes, err := corpus.Read(path)
		if err != nil {
			b.Fatal(err)
		}
		f := world.NewFleet(1, 0.125)
		f.Shapes = shapes
		benchmarkStep(b, f, queriesOf(f))
	})
}

func benchmarkStep(b *testing.B, f *world.Fleet, queries []plan.Query) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	s := newStepper(b, f)
	p := plan.Build(1, queries, "instance", nil)
	without := liveHeap()
	declaring := labelled("declare", func() {
		s.first.Tables().SetPlan(p)
		s.check(s.first.Tables().CatchUp())
	})
	s.first.Tables().Tend(false, 0)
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
	b.ReportMetric((liveHeap()-without)/hosts, "kept-bytes")
	b.ReportMetric(0, "ns/op")
	b.Logf("%d hosts, %d views: %+v", len(s.producers), len(p.Entries), s.first.Tables().Counts())
}

// A stepper is one replica, whose hosts send no partials.
type stepper struct {
	race
	side
	garbage uint64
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
	for _, h := range s.producers {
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

func liveHeap() float64 {
	runtime.GC()
	runtime.GC() // Pools last through one.
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return float64(stats.HeapAlloc)
}
