package query_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/apiv1"
	"vouch/internal/wire/promjson"
	"vouch/internal/wire/refusal"
)

// Readers race revisions, backfills and changes of plan. Whatever they get must be the answer at
// the cut that it names, which the exact path recomputes while the writer goes on.
func TestAnswersHoldAtTheirCutWhileWritesGoOn(t *testing.T) {
	t.Parallel()
	const steps, readers = 30, 3
	w := newWorld(t, rand.New(rand.NewPCG(*firstSeed, 1)), steps*15*time.Second)
	var queries []plan.Query
	for _, expr := range []string{`sum by (depot) (rate(requests_total[1m]))`, `max(load)`, `queue > 2`, `sum(queue) / count(odd)`, `min_over_time(avg(load)[1m:15s])`} {
		queries = append(queries, plan.Query{Expr: expr, Step: millis(step), Range: 4 * time.Minute})
	}
	w.Declare(queries...)

	var asked, compared atomic.Int64
	var done atomic.Bool
	var group sync.WaitGroup
	defer group.Wait()
	defer done.Store(true)
	for range readers {
		group.Go(func() {
			for !done.Load() {
				if checkAtCut(t, w.Rig, queries[asked.Add(1)%int64(len(queries))].Expr) {
					compared.Add(1)
				}
			}
		})
	}
	for i := range steps {
		w.step()
		if i%7 == 0 {
			w.SetPlan(queries[2:]...)
			w.SetPlan(queries...)
		}
		w.Backfill()
		for goal := asked.Load() + 20; asked.Load() < goal; {
			w.sendLate(w.hosts[w.rng.IntN(len(w.hosts))])
			time.Sleep(time.Millisecond)
		}
	}
	t.Logf("%d of %d answers came from summaries", compared.Load(), asked.Load())
	if compared.Load() < asked.Load()/4 {
		t.Error("that is too few to show anything")
	}
}

func checkAtCut(t *testing.T, r *querytest.Rig, expr string) (compared bool) {
	end := r.Now() / step * step
	g := engine.Grid{Start: end - 3*minute, End: end, Step: step}
	got, err := r.Ask(expr, g, querytest.From(certificate.Summary), func(r *query.Request) { r.Encode = []byte{} })
	if _, refused := errors.AsType[*refusal.Error](err); refused {
		return false
	}
	want, wantErr := r.Ask(expr, g, querytest.From(certificate.Exact), func(r *query.Request) { r.Cut = got.Certificate.Cut })
	if err != nil || wantErr != nil {
		t.Errorf("%s: %v, and at its cut %v", expr, err, wantErr)
	} else if data := promjson.AppendData(nil, want.Value); string(data) != string(got.Data) {
		t.Errorf("%s:\n%s\nand at its cut:\n%s", expr, got.Data, data)
	}
	return true
}

// Over an hour of churn, old steps expire, tables forget groups, and the roster forgets series that
// a new plan then reaches back to.
func TestSummariesOutliveTheirSeries(t *testing.T) {
	t.Parallel()
	r := querytest.New(t, 2, epoch)
	r.Limits.Late, r.Limits.Retire = time.Minute, time.Minute
	queries := []plan.Query{{Expr: `sum by (pod) (x)`, Range: 2 * time.Minute}, {Expr: `count(count_over_time(x[30m]))`, Range: 2 * time.Minute}}
	r.Declare(queries...)
	var midway int64
	for i := range 240 {
		r.Advance(15 * time.Second)
		// A pod's name comes back after half an hour.
		r.Push(querytest.Series(t, r.Now(), time.Second, fmt.Sprintf("x{instance=\"a\",pod=\"%d\"} %d\nx{instance=\"a\"} 1", i%120, i))...)
		r.Collect(querytest.Series(t, r.Now(), time.Second, fmt.Sprintf(`x{instance="b",pod="%d"} %d`, i/2, i))...)
		if i == 160 {
			midway = rollout(t, r).Bytes
		}
		if i%10 == 9 {
			wantExact(t, r, queries)
		}
	}
	if bytes := rollout(t, r).Bytes; bytes > 2*midway {
		t.Errorf("the summaries have grown from %d to %d bytes", midway, bytes)
	}
	queries = append(queries, plan.Query{Expr: `max by (pod) (x)`, Range: time.Hour})
	r.Declare(queries...)
	wantExact(t, r, queries)
	r.Restart()
	r.Backfill()
	wantExact(t, r, queries)
}

// A producer whose series do not change names each group once, but the table forgets idle ones.
func TestAGroupComesBackAfterItsLabelsWerePruned(t *testing.T) {
	t.Parallel()
	bringGroupBack(t, (*querytest.Rig).Push)
	bringGroupBack(t, (*querytest.Rig).Collect)
}

func bringGroupBack(t *testing.T, send func(*querytest.Rig, ...promql.Series)) {
	r := querytest.New(t, 1, epoch)
	queries := []plan.Query{{Expr: `x > 0`, Range: 30 * time.Second}}
	r.Declare(queries...)
	for i := range 90 {
		for range 3 { // A collector that waited for longer would be absent, and repaired.
			r.Advance(5 * time.Second)
			send(r, querytest.Series(t, r.Now(), time.Second, fmt.Sprint(`x{instance="steady"} `, max(0, 1-i%80/2)))...)
		}
		for pod := range 10 {
			r.Push(querytest.Series(t, r.Now(), time.Second, fmt.Sprintf(`x{instance="churning",pod="%d-%d"} 1`, i, pod))...)
		}
		if i >= 80 {
			wantExact(t, r, queries)
		}
	}
}

func TestABackfillForOneDepotFindsAHostThatHasLeftIt(t *testing.T) {
	t.Parallel()
	r := querytest.New(t, 1, epoch)
	r.Limits.Late, r.Limits.Retire = time.Minute, time.Minute
	for i := range 160 {
		r.Advance(15 * time.Second)
		r.Push(querytest.Series(t, r.Now(), time.Second, fmt.Sprintf(`x{instance="a",depot="d%d"} 1`, min(i/8, 1)))...)
	}
	queries := []plan.Query{{Expr: `sum(x{depot="d0"})`, Range: time.Hour}}
	r.Declare(queries...)
	wantExact(t, r, queries)
}

func rollout(t *testing.T, r *querytest.Rig) apiv1.Rollout {
	status, err := r.Engine.Rollout(t.Context())
	if err != nil || status.Backfilling {
		t.Fatalf("%+v, %v", status, err)
	}
	return status
}

func wantExact(t *testing.T, r *querytest.Rig, queries []plan.Query) {
	t.Helper()
	for _, q := range queries {
		g := engine.Grid{Start: r.Now() - q.Range.Milliseconds(), End: r.Now(), Step: step}
		a, err := r.Ask(q.Expr, g, lenient, querytest.From(certificate.Summary))
		exact, exactErr := r.Ask(q.Expr, g, lenient, querytest.From(certificate.Exact))
		got, want := querytest.Flatten(a.Value), querytest.Flatten(exact.Value)
		if err != nil || exactErr != nil || len(want) == 0 {
			t.Fatalf("%s after %s: %v, and %d points and %v from exact data", q.Expr, millis(r.Now()-epoch), err, len(want), exactErr)
		} else if places := got.Differences(want, 0); len(places) > 0 {
			t.Fatalf("%s after %s: %s", q.Expr, millis(r.Now()-epoch), got.Describe(want, places[0]))
		}
	}
}

func TestAQueryWhoseCopyClosesUnderItMayGoElsewhere(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	r.Push(querytest.Series(t, epoch-minute, time.Second, `x{instance="a"} 1x60`)...)
	r.Close()
	for _, expr := range []string{`x`, `sum(rate(x[1m]))`, `sort(x offset 1s)`, `x[1m]`} {
		if a, err := r.Ask(expr, querytest.At(epoch), querytest.From(certificate.Exact)); a.Certificate.Refused != refusal.Unavailable {
			t.Errorf("%s: refused as %q, with %v", expr, a.Certificate.Refused, err)
		}
	}
}
