package query_test

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/promjson"
)

// A viewer keeps refreshing sum(x), over hosts in both shards, as a graph or as an instant.
type viewer struct {
	*querytest.Rig
	t       *testing.T
	instant bool
	distant atomic.Int64 // reads from other servers
}

func eachViewer(t *testing.T, otherViews int, test func(*viewer)) {
	for _, instant := range []bool{false, true} {
		v := &viewer{Rig: querytest.New(t, 2, epoch), t: t, instant: instant}
		v.AfterDistant = func() { v.distant.Add(1) }
		queries := []plan.Query{{Expr: `sum(x)`, Step: millis(step), Range: 2 * time.Minute}}
		for i := range otherViews {
			queries = append(queries, plan.Query{Expr: fmt.Sprintf(`sum(y{depot="%d"})`, i), Step: millis(step)})
		}
		v.Declare(queries...)
		v.Engine.Prefetch(t.Context())
		for range 4 {
			v.nextStep()
			v.refresh()
		}
		test(v)
	}
}

func (v *viewer) nextStep() {
	v.Advance(millis(step))
	for i := range 6 {
		v.Push(querytest.Series(v.t, v.Now(), time.Second, fmt.Sprintf(`x{instance="h%d"} %d`, i, v.Now()%1000_000+int64(i)))...)
	}
	v.Backfill()
	v.Backfill() // The second look finds nothing left to do, and says so.
}

// refresh holds the answer to the raw samples, and says how far it goes and how many distant reads it took.
func (v *viewer) refresh() (watermark, distant int64) {
	v.t.Helper()
	g, before := engine.Grid{Start: v.Now() - minute, End: v.Now(), Step: step}, v.distant.Load()
	if v.instant {
		g = querytest.At(v.Now())
	}
	got, err := v.Ask(`sum(x)`, g, querytest.From(certificate.Summary), func(r *query.Request) { r.Encode = []byte{} })
	if err != nil {
		v.t.Fatal(err)
	}
	want, err := v.Ask(`sum(x)`, g, querytest.From(certificate.Exact), func(r *query.Request) { r.Cut = got.Certificate.Cut })
	if err != nil || string(got.Data) != string(promjson.AppendData(nil, want.Value)) {
		v.t.Fatalf("got %s, want %v, %v", got.Data, want.Value, err)
	}
	return int64(got.Certificate.Watermark * 1000), v.distant.Load() - before
}

func TestAViewerOfAPrefetchedQueryWaitsForNoOtherServer(t *testing.T) {
	eachViewer(t, 0, func(v *viewer) {
		v.nextStep()
		v.Engine.Prefetch(t.Context())
		if watermark, distant := v.refresh(); watermark < v.Now() || distant > 0 {
			t.Errorf("the answer is %d ms old, and took %d distant reads", v.Now()-watermark, distant)
		}

		for range 3 {
			v.nextStep()
		}
		before := v.distant.Load()
		v.Engine.Prefetch(t.Context())
		if v.distant.Load() > before {
			t.Error("a query is still prefetched when its viewers have gone")
		}
	})
}

func TestUnderALargePlanAViewerLeavesOnlyTheNewestStepToThePrefetcher(t *testing.T) {
	eachViewer(t, 1000, func(v *viewer) {
		v.nextStep()
		v.Engine.Prefetch(t.Context())
		v.refresh()
		v.nextStep()
		if watermark, distant := v.refresh(); watermark >= v.Now() || watermark < v.Now()-step || distant > 0 {
			t.Errorf("the answer is %d ms old, and took %d distant reads", v.Now()-watermark, distant)
		}
		v.nextStep()
		v.refresh()
		v.nextStep()
		if watermark, _ := v.refresh(); watermark < v.Now()-2*step {
			t.Errorf("without the prefetcher, the answer has become %d ms old", v.Now()-watermark)
		}
	})
}

func TestAStepThatIsRevisedOnItsWayIsNotKept(t *testing.T) {
	for _, otherViews := range []int{0, 1000} { // With many, the viewer only confirms what the cache has.
		eachViewer(t, otherViews, func(v *viewer) {
			v.nextStep()
			v.Engine.Prefetch(t.Context())
			v.refresh()
			v.nextStep()
			v.AfterDistant = func() {
				v.AfterDistant = nil
				v.Push(querytest.Series(t, v.Now(), time.Second, `x{instance="h0",late="1"} 1e9`)...)
				v.refresh()
			}
			v.Engine.Prefetch(t.Context())
			if v.AfterDistant != nil {
				t.Fatal("nothing was prefetched")
			}
			if watermark, _ := v.refresh(); watermark < v.Now() {
				t.Errorf("the answer is %d ms old", v.Now()-watermark)
			}
		})
	}
}

func TestFirstLoadsTakeTurnsAndRefreshesDoNot(t *testing.T) {
	eachViewer(t, 0, func(v *viewer) {
		v.Declare(plan.Query{Expr: `sum(x)`, Step: millis(step), Range: time.Hour})
		v.nextStep()
		ask := func(ctx context.Context) error {
			req := query.Request{Expr: `sum(x)`, Grid: engine.Grid{Start: v.Now() - 20*step, End: v.Now(), Step: step}, Options: query.Defaults(), Encode: []byte{}}
			_, err := v.Engine.Query(ctx, req)
			return err
		}
		release := v.Engine.HoldFirstLoads()
		brief, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		if before := v.distant.Load(); ask(brief) == nil || v.distant.Load() != before {
			t.Error("a first load did not wait for its turn")
		}
		release()
		if err := ask(t.Context()); err != nil {
			t.Fatal(err)
		}
		defer v.Engine.HoldFirstLoads()()
		v.nextStep()
		if err := ask(t.Context()); err != nil {
			t.Error(err)
		}
	})
}
