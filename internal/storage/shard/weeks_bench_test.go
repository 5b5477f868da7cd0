package shard_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/roster"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// aMonth returns 31 days of one host: 15 counters that reset every 53 hours, 15 gauges and a native histogram.
func aMonth(b *testing.B) (*replica, []labels.Labels) {
	db, _, err := rawstore.Open(rawstore.Config{Dir: b.TempDir(), ProducerLabel: label})
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(func() { db.Close() })
	r, rng, limits := &replica{Shard: shard.New(label, db), db: db}, rand.New(rand.NewPCG(1, 0)), roster.DefaultLimits()
	limits.Late = 32 * 24 * time.Hour
	names, levels := make([]labels.Labels, 30), make([]float64, 30)
	for i := range names {
		names[i] = labels.FromStrings("__name__", []string{"c_total", "g"}[i/15], label, "a", "n", fmt.Sprint(i))
	}
	native := labels.FromStrings("__name__", "h_total", label, "a")
	for from, to := int64(start-31*day), int64(0); from < start; from = to {
		to = from + min(60*minute, max(2*minute, (start-from)/minute/8*minute)) // As checkpoints come, lately.
		push := batch.Batch{Producer: "a", Kind: batch.Push}
		for i, l := range names {
			var points []promql.FPoint
			for t := from + 4000; t < min(to, start); t += 15_000 {
				levels[i] += float64(rng.IntN(120))
				if i >= 15 {
					levels[i] = float64(rng.IntN(30)-180) / 10
				} else if t%(53*60*minute) < 15_000 {
					levels[i] = 0
				}
				points = append(points, promql.FPoint{T: t, F: levels[i]})
			}
			push.Samples.Add(l, points, nil)
		}
		var histograms []promql.HPoint
		for t := from + 4000; t < min(to, start); t += 15_000 {
			histograms = append(histograms, promql.HPoint{T: t, H: histogramOf(float64(t%(53*60*minute)/1000), 10, false, false)})
		}
		push.Samples.Add(native, nil, histograms)
		r.Begin(r.Position()+1, start)
		r.Tick(limits, false)
		_, _, err := r.Admit(&push)
		if err = errors.Join(err, r.Publish()); err == nil && to < start {
			err = errors.Join(must(db.Mark()).Save(rawstore.State{}), db.Compact(b.Context()))
		}
		if err != nil {
			b.Fatal(err)
		}
	}
	return r, append(names, native)
}

func BenchmarkWeeks(b *testing.B) {
	r, names := aMonth(b)
	for _, call := range []string{"rate(c_total[%s])", "changes(g[%s])", "max_over_time(g[%s])", "avg_over_time(g[%s])", "stdvar_over_time(g[%s])",
		"rate(h_total[%s])", "sum_over_time(h_total[%s])"} {
		for _, window := range []string{"5m", "30m", "6h", "30d"} {
			b.Run("step/"+fmt.Sprintf(call, window), func(b *testing.B) { benchmarkStep(b, r, names, call, window) })
		}
	}
	for _, expr := range []string{"rate(c_total[35m])", "rate(c_total[6h])", "max_over_time(g[35m])", "avg_over_time(g[1h])", "g"} {
		for _, everySample := range []bool{false, true} {
			b.Run(fmt.Sprint("zoom/", expr, "/every-sample=", everySample), func(b *testing.B) {
				e := shard.Evaluation{Position: r.Position(), Through: start, Expr: must(engine.Parse("sum(" + expr + ")")), Condense: true,
					Grid: engine.Grid{Start: start - 13*day, End: start, Step: 30 * minute}, EverySample: everySample}
				defer reportCPU(b)()
				for b.Loop() {
					if _, _, err := r.Evaluate(b.Context(), e); err != nil {
						b.Fatal(err)
					}
				}
			})
		}
	}
}

// benchmarkStep makes the summaries of 15 series for one step after another of the last two hours. Each
// lap has a slightly longer window, so that it starts with nothing remembered.
func benchmarkStep(b *testing.B, r *replica, names []labels.Labels, call, window string) {
	const steps = 480
	var bound *boundQuery
	refs := make([]storage.SeriesRef, len(names))
	defer reportCPU(b)()
	for i := int64(0); b.Loop(); i++ {
		if i%steps == 0 {
			bound = bindQuery("sum("+fmt.Sprintf(call, fmt.Sprint(window, i/steps+1, "ms"))+")", 15_000, names)
			for range 50 { // The last lap is forgotten.
				_ = r.db.Compact(b.Context())
			}
		}
		at := start - (steps-1-i%steps)*15_000
		rawStore := must(r.Samples(r.Position(), "a", shape.Of(names...), refs))
		bound.evaluate(engine.Grid{Start: at, End: at, Step: 15_000}, rawStore)
		if p := bound.sheet.Patches()[0]; p.Failed() || p.Failure != nil {
			b.Fatal(p.Err(), p.Failure)
		}
	}
}

// reportCPU adds the processor's time, which a busy machine changes less than the clock's.
func reportCPU(b *testing.B) (end func()) {
	used := func() int64 {
		var u syscall.Rusage
		_ = syscall.Getrusage(syscall.RUSAGE_SELF, &u) // The arguments are sound.
		return u.Utime.Nano() + u.Stime.Nano()
	}
	began := used()
	return func() { b.ReportMetric(float64(used()-began)/float64(b.N), "cpu-ns/op") }
}
