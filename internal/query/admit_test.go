package query_test

import (
	"errors"
	"sync"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/refusal"
	"vouch/tools/testkit"
)

// A ticker is a host whose x is the time, in seconds since the epoch. sum(x) is declared.
type ticker struct {
	*querytest.Rig
	t *testing.T
}

func newTicker(t *testing.T) ticker {
	r := ticker{querytest.New(t, 1, epoch), t}
	r.Declare(plan.Query{Expr: `sum(x)`})
	r.run(200)
	return r
}

func (r ticker) push(seconds int) {
	for range seconds {
		r.Advance(time.Second)
		series := querytest.Series(r.t, r.Now(), time.Second, `x{instance="a"} 0`)
		series[0].Floats[0].F = float64(r.Now()-epoch) / 1000
		r.Push(series...)
	}
}

func (r ticker) run(seconds int) {
	r.push(seconds)
	r.Backfill()
	r.Backfill() // The second look finds nothing left to do, and says so.
}

func TestAViewerWhoLagsIsAnsweredFromSummaries(t *testing.T) {
	r := newTicker(t)
	for refresh := range int64(12) {
		for _, lag := range []int64{3100, 10_250, 60_003, 120_700} {
			asked := r.Now() - lag - refresh%3*70
			a, err := r.Ask(`sum(x)`, querytest.At(asked))
			if err != nil {
				t.Fatal(err)
			}
			if c := a.Certificate; refresh > 0 && (c.Source != certificate.Summary || c.Watermark != certificate.Seconds(asked-asked%15_000)) {
				t.Errorf("refresh %d with a lag of %d ms is from %s, with the watermark %f", refresh, lag, c.Source, c.Watermark)
			}
		}
		r.run(7)
	}
}

func TestARecentTimeThatIsMeantIsEvaluatedAsAsked(t *testing.T) {
	for name, walk := range map[string]struct{ asked, waits int }{"again and again": {0, 2}, "forward at once": {1000, 0}, "backward": {-5000, 2}} {
		r := newTicker(t)
		asked := r.Now() - 20_500
		for range 8 {
			a, err := r.Ask(`sum(x)`, querytest.At(asked))
			if err != nil || a.Certificate.Watermark < certificate.Seconds(asked) {
				t.Fatalf("%s: %d was answered with %v, %v", name, asked, a.Value, err)
			}
			asked += int64(walk.asked)
			r.run(walk.waits)
		}
	}
}

func TestOnlyItsOwnPaceMovesAClientsTime(t *testing.T) {
	const panel, link, walker, queued = 1, 2, 3, 4
	for _, overloaded := range []bool{false, true} {
		r := newTicker(t)
		gate := r.Engine.AddGate()
		expect := func(moved bool, client uint64, arrived, asked int64) {
			t.Helper()
			if overloaded {
				gate.NoteBehind()
			}
			ctx := query.WithArrival(t.Context(), query.Arrival{Client: client, At: arrived})
			a, err := r.Engine.Query(ctx, query.Request{Expr: `sum(x)`, Grid: querytest.At(asked), Options: query.Defaults()})
			if err != nil || (a.Certificate.Watermark < certificate.Seconds(asked)) != moved {
				t.Fatalf("overloaded %t: client %d, %d ms behind, was answered with %v, %v", overloaded, client, r.Now()-asked, a.Value, err)
			}
		}
		fixed := r.Now() - 3100
		for refresh := range int64(8) {
			lag := int64(31_100)
			if overloaded {
				lag += refresh * 3000
			}
			expect(refresh > 0, panel, r.Now(), r.Now()-lag-1)
			expect(refresh > 0, panel, r.Now(), r.Now()-lag-1)
			expect(false, panel, r.Now(), fixed)
			expect(false, link, r.Now(), fixed)
			expect(false, walker, r.Now(), fixed-refresh*7000)
			expect(true, queued+uint64(refresh), r.Now()-4100, r.Now()-4100)
			r.run(7)
		}
	}
}

func TestQueriesTellTheGateWhenSummariesAreBehind(t *testing.T) {
	r := newTicker(t)
	for _, behind := range []bool{false, true} {
		gate := r.Engine.AddGate()
		r.push(12)
		if _, err := r.Ask(`x`, querytest.At(r.Now())); err != nil || gate.Overloaded() != behind {
			t.Errorf("Overloaded is not %t; the query's error is %v", behind, err)
		}
	}
}

func TestAQueryWithNoHopeOfATurnIsRefusedBeforeItsProducersAreFound(t *testing.T) {
	r := newTicker(t)
	var others sync.WaitGroup
	t.Cleanup(others.Wait)
	for range r.Budget.Usage().Slots + 1024 {
		others.Go(func() { _, _ = r.Budget.Acquire(t.Context(), exact.Person, true, 0) })
	}
	testkit.Within(time.Minute)(t, "the queue is full", func() bool { return r.Budget.Usage().Waiting == 1024 })
	a, err := r.Ask(`max(x)`, querytest.At(r.Now()))
	if refused, ok := errors.AsType[*refusal.Error](err); !ok || refused.Reason != refusal.Overloaded || a.Certificate.Cut != "" {
		t.Errorf("got %v, at the cut %q", err, a.Certificate.Cut)
	}
	if _, err := r.Ask(`2 * sum(x)`, querytest.At(r.Now())); err != nil {
		t.Errorf("a new query that summaries can answer got %v", err)
	}
}
