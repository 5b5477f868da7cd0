package shard_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

func TestHeavyCellsAreMadeInJobsThatFitTheirRoom(t *testing.T) {
	const steps, jobBytes, bucketBytes = 60, 1 << 20, 56
	for seed := range uint64(3) {
		rng := rand.New(rand.NewPCG(seed, 0))
		routes, buckets := 20+rng.IntN(10), 80+rng.IntN(40)
		s := &stepping{T: t, replica: openReplica(t), now: start + steps*15_000}
		s.Begin(1, s.now)
		b := batch.Batch{Producer: "a", Kind: batch.Push}
		for route := range routes {
			one := promql.Series{Metric: labels.FromStrings("__name__", "x", label, "a", "route", fmt.Sprint(route))}
			for at := int64(start); at <= s.now; at += 15_000 {
				one.Histograms = append(one.Histograms, promql.HPoint{T: at, H: wideHistogram(rng, buckets)})
			}
			s.series = append(s.series, one)
			b.Samples.Add(one.Metric, nil, one.Histograms)
		}
		b.Samples.Digest = b.Samples.SeriesList.Digest()
		_, _, err := s.Admit(&b)
		must(0, errors.Join(err, s.Publish()))

		budget := slabs.DefaultBudget()
		budget.WorkBytes = 16 * jobBytes
		s.Summaries().SetBudget(budget)
		s.Summaries().SetHelp(slabs.Help{Room: slabs.NewWorkroom(budget)})
		p := plan.Build(1, []plan.Query{{Expr: `sum by (route) (x)`, Range: steps * 15 * time.Second}}, label, nil)
		s.Summaries().SetPlan(p)
		jobs := 0
		for work := s.Summaries().History(); !work.Empty(); jobs++ {
			must(0, work.Start().Run(t.Context()))
		}
		for step := int64(2); step < steps; step += 7 {
			s.compare(p.Entries[0].View, cells.Floor(s.now-step*15_000, 15_000))
		}
		if least := routes * buckets * bucketBytes * steps / jobBytes; jobs < least || s.compared < 8 {
			t.Errorf("seed %d: %d jobs made cells that fill %d, and %d steps were compared", seed, jobs, least, s.compared)
		}
	}
}

func wideHistogram(rng *rand.Rand, buckets int) *histogram.FloatHistogram {
	h := &histogram.FloatHistogram{CounterResetHint: histogram.GaugeType, Schema: 3, PositiveSpans: []histogram.Span{{Length: uint32(buckets)}}}
	for i := range buckets {
		h.PositiveBuckets = append(h.PositiveBuckets, float64(1+rng.IntN(9)))
		h.Count += h.PositiveBuckets[i]
	}
	return h
}
