package shard_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/tsdb/chunkenc"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// Every batch gives a and b the same samples, so at any one cut their counts are equal. A query
// that saw part of a later batch would give another ratio, or differ from its cut asked again.
var concurrentQueries = []string{`sum(count_over_time(a[1m])) / sum(count_over_time(b[1m]))`, `max(a)`, `sum by (job) (sum_over_time(b[45s]))`}

func twinPush(rng *rand.Rand, id string, now int64) []byte {
	b, job := batch.Batch{Producer: id}, fmt.Sprint((now-start)/100_000)
	points := []promql.FPoint{{T: now, F: float64(rng.IntN(100))}}
	if rng.IntN(3) == 0 {
		points = append(points, promql.FPoint{T: now - 1 - rng.Int64N(90_000), F: float64(rng.IntN(100))})
	}
	for _, name := range []string{"a", "b"} {
		b.Samples.Add(labels.FromStrings("__name__", name, label, id, "job", job), points, nil)
	}
	return b.AppendTo(nil)
}

func TestQueriesDuringAdmitPublishAndBackfill(t *testing.T) {
	var (
		r       = openReplica(t)
		current atomic.Pointer[plan.Plan]
		now     atomic.Int64
		asked   atomic.Int64
		summary atomic.Int64
		readers sync.WaitGroup
	)
	current.Store(planOf(0))
	now.Store(start)
	r.apply(t, start, nil, nil)
	e := query.New(query.Config{ProducerLabel: label, Plan: current.Load, Saw: func(string, plan.Query, bool) {},
		Shards: func(context.Context) ([]shard.Reader, error) { return []shard.Reader{r.Shard}, nil },
		Budget: exact.NewBudget(exact.Config{}), Now: func() time.Time { return time.UnixMilli(now.Load()) }})
	ctx, stop := context.WithCancel(t.Context())
	defer readers.Wait()
	defer stop()
	for reader := range 4 {
		readers.Go(func() {
			for i := reader; ctx.Err() == nil; i++ {
				if askTwice(t, e, i, now.Load()) == certificate.Summary {
					summary.Add(1)
				}
				r.Views("host-0")
				asked.Add(1)
			}
		})
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for i := range int64(600) {
		at := now.Add(500)
		r.apply(t, at, [][]byte{twinPush(rng, fmt.Sprint("host-", i%6), at)}, map[string]uint64{})
		if i%60 == 0 {
			current.Store(planOf(uint64(i+1), concurrentQueries[:2+i/60%2]...))
			r.Summaries().SetPlan(current.Load())
		}
		must(0, r.Summaries().CatchUp())
		for asked.Load() < i { // However few the cores, queries must meet every stage.
			runtime.Gosched()
		}
	}
	if w := r.Summaries().Counts(); summary.Load() == 0 || w.Repairs == 0 || w.OnDemand != 0 {
		t.Errorf("%d answers came from summaries, with %+v", summary.Load(), w)
	}
}

// askTwice asks by way of the results cache, and then for exact data at the same cut.
func askTwice(t *testing.T, e *query.Engine, i int, now int64) certificate.Source {
	end := now - now%15_000
	req := query.Request{Expr: concurrentQueries[i%3], Grid: engine.Grid{Start: end - 120_000, End: end, Step: 15_000}, Options: query.Defaults(), Encode: []byte{}}
	req.MinCoverage = 0
	first, err := e.Query(context.Background(), req)
	if err == nil {
		var second *query.Answer
		req.Cut, req.Source, req.Encode = first.Certificate.Cut, certificate.Exact, []byte{}
		if second, err = e.Query(context.Background(), req); err == nil && string(first.Data) != string(second.Data) {
			t.Errorf("%s from %s:\n%s\nand exactly, at that cut:\n%s", req.Expr, first.Certificate.Source, first.Data, second.Data)
		}
	}
	if refused, ok := errors.AsType[*refusal.Error](err); err != nil && (!ok || refused.Reason != refusal.Stale && refused.Reason != refusal.Overloaded) {
		t.Errorf("%s: %v", req.Expr, err)
	} else if i%3 == 0 && err == nil && bytes.Count(first.Data, []byte(`"]`)) != bytes.Count(first.Data, []byte(`,"1"]`)) {
		t.Errorf("a and b were read at different cuts: %s", first.Data)
	}
	return first.Certificate.Source
}

// A query that is under way must not read a from before a deletion and b from after it.
func TestQueriesDuringDeletions(t *testing.T) {
	r, rng := openReplica(t), rand.New(rand.NewPCG(1, 1))
	r.apply(t, start, nil, nil)
	expr := must(engine.Parse(`(sum(count_over_time(a[1h])) or vector(0)) - (sum(count_over_time(b[1h])) or vector(0))`))
	var answered atomic.Int64
	var readers sync.WaitGroup
	ctx, stop := context.WithCancel(t.Context())
	defer readers.Wait()
	defer stop()
	for range 4 {
		readers.Go(func() {
			for ; ctx.Err() == nil; answered.Add(1) {
				m, _, err := r.Evaluate(t.Context(), shard.Evaluation{Position: r.Position(), Through: batch.Forever, Expr: expr, Grid: engine.Grid{Start: start + 600_000, End: start + 600_000}})
				if err != nil && !errors.Is(err, rosterview.ErrExpired) || err == nil && m[0].Floats[0].F != 0 {
					t.Errorf("got %v, %v", m, err)
				}
			}
		})
	}
	for i := range int64(200) {
		at := start + 500*i
		r.apply(t, at, [][]byte{twinPush(rng, fmt.Sprint("host-", i%6), at)}, map[string]uint64{})
		for goal := answered.Load() + 4; answered.Load() < goal; {
			runtime.Gosched()
		}
		r.Begin(r.Position()+1, at)
		must(0, r.Delete(must(engine.ParseSelector(`{job=~".+"}`)), batch.Span{From: at - 1 - rng.Int64N(3000), To: at}))
		must(0, r.Publish())
	}
}

func TestASeriesThatWasSelectedBeforeADeletionCannotBeReadAfterIt(t *testing.T) {
	r, a := openReplica(t), must(engine.ParseSelector(`a`))
	r.apply(t, start, [][]byte{twinPush(rand.New(rand.NewPCG(1, 1)), "host", start)}, map[string]uint64{})
	q := must(r.At(r.Position(), batch.Forever).Querier(batch.Never, batch.Forever))
	defer q.Close()
	set := q.Select(t.Context(), false, nil, a...)
	set.Next()
	r.Begin(r.Position()+1, start)
	must(0, r.Delete(a, batch.Span{From: batch.Never, To: batch.Forever}))
	if it := set.At().Iterator(nil); it.Next() != chunkenc.ValNone || !errors.Is(it.Err(), rosterview.ErrExpired) {
		t.Errorf("got %v", it.Err())
	}
}
