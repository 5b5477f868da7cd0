package canary

import (
	"context"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/whatif"
	"vouch/internal/wire/batch"
)

const epoch, step = querytest.Epoch, 15_000

type watch struct {
	*querytest.Rig
	*Canary
	t       *testing.T
	reports []string
}

func newWatch(t *testing.T, start int64) *watch {
	t.Parallel()
	return &watch{Rig: querytest.New(t, 2, start), Canary: New(prometheus.NewRegistry(), slog.New(slog.DiscardHandler)), t: t}
}

// ask has the canary take an answer, if there is one from summaries, and returns its check.
func (w *watch) ask(expr string, g engine.Grid, options ...querytest.Option) (check func()) {
	req := query.Request{Expr: expr, Grid: g, Options: query.Defaults()}
	for _, o := range options {
		o(&req)
	}
	req.Source = certificate.Summary
	w.wanted.Store(true)
	if a, err := w.Engine.Query(w.t.Context(), req); err == nil {
		w.Offer(&req, a)
		clear(a.Data) // The buffer goes back to its pool.
	}
	return w.sampled()
}

// sampled returns the check of the answer that the canary has taken, if any.
func (w *watch) sampled() (check func()) {
	if len(w.samples) == 0 {
		return func() {}
	}
	s := <-w.samples
	return func() {
		w.check(w.t.Context(), w.Engine, s, func(_ context.Context, expr, _, detail string) error {
			w.reports = append(w.reports, expr+": "+detail)
			return nil
		})
	}
}

func encoded(r *query.Request) { r.Encode = []byte(`{"data":`) }

func (w *watch) count(outcome string) int {
	return int(testutil.ToFloat64(w.checks.WithLabelValues(outcome)))
}

func TestItReportsACollectorsWrongPartials(t *testing.T) {
	w := newWatch(t, epoch)
	const sum, count = "sum(last_over_time(x[15s]))", "count(last_over_time(x[15s]))"
	w.Declare(plan.Query{Expr: sum, Range: time.Hour}, plan.Query{Expr: count, Range: time.Hour})
	opened := w.Send(&batch.Batch{Producer: "a", Kind: batch.Open, Seq: 1})
	for seq := range uint64(36) {
		w.Advance(5 * time.Second)
		version, planned := w.ShardOf("a").Views("a")
		claimed := querytest.Series(t, w.Now(), 0, `x{instance="a"} 1.0000000001`) // An audit takes that for rounding.
		b := &batch.Batch{
			Producer: "a", Kind: batch.Sequenced, Epoch: opened.Epoch, Seq: seq + 1, Seal: w.Now(), Plan: version, Since: batch.Never,
			Partials: partial.NewEvaluator(planned).Partials(claimed, 0, batch.Never, w.Now()-5000, w.Now()),
		}
		b.Samples.Add(claimed[0].Metric, []promql.FPoint{{T: w.Now(), F: 1}}, nil)
		w.Send(b)
		w.Backfill()
	}
	whole := engine.Grid{Start: epoch, End: w.Now(), Step: step}
	w.ask(count, whole, encoded)()
	w.ask(sum, whole, encoded)()
	w.ask(sum, querytest.At(w.Now()))()
	right := func(report string) bool {
		return strings.Contains(report, "is 1.0000000001 from summaries and 1 from exact data")
	}
	if w.count(agreed) != 1 || w.count(differed) != 2 || len(w.reports) != 2 || !right(w.reports[0]) || !right(w.reports[1]) {
		t.Errorf("%d agreed and %d differed: %q", w.count(agreed), w.count(differed), w.reports)
	}
}

// It pages, so it must be silent on whatever summaries rightly answer: hostile floats, sketches,
// withheld groups, and samples that arrive between the answer and its check.
func FuzzItNeverCriesWolf(f *testing.F) {
	f.Add(uint64(1))
	f.Add(uint64(2))
	f.Fuzz(func(t *testing.T, seed uint64) {
		const end = epoch + 10*60_000
		w, rng := newWatch(t, end), rand.New(rand.NewPCG(seed, 0))
		var late []promql.Series
		for i, through := range []int64{end, end, end, end, end - 2*60_000} {
			series := querytest.RandomHost(rng, fmt.Sprint("h", i), epoch, through)
			w.Push(slices.Concat(querytest.Between(series, epoch, epoch+5*60_000), querytest.Between(series, epoch+6*60_000, end))...)
			late = append(late, querytest.Between(series, epoch+5*60_000, epoch+6*60_000)...)
		}
		var queries []plan.Query
		for range 150 {
			queries = append(queries, plan.Query{Expr: querytest.RandomExpr(rng, 1+rng.IntN(3)), Range: 10 * time.Minute})
		}
		w.Declare(queries...)
		var checks []func()
		for _, q := range queries {
			checks = append(checks, w.ask(q.Expr, engine.Grid{Start: epoch, End: end + step, Step: step}, encoded), w.ask(q.Expr, querytest.At(end+1)))
		}
		w.Push(late...)
		for _, check := range checks {
			check()
		}
		if len(w.reports) > 0 || w.count(agreed) < len(queries) {
			t.Errorf("seed %d: %d agreed, %d were skipped, and it reported:\n%s", seed, w.count(agreed), w.count(skipped), strings.Join(w.reports, "\n"))
		}
	})
}

func TestItWorksForUnderOnePercentOfTheTime(t *testing.T) {
	for _, work := range []time.Duration{0, time.Millisecond, 20 * time.Millisecond, checkTimeout} {
		if rest := restAfter(work); rest < 100*work || rest < time.Second {
			t.Errorf("after %s it rests for %s", work, rest)
		}
	}
}

// The canary hears the request as the engine has shifted it, and asks that again.
func TestItAgreesWithARuleThatIsShifted(t *testing.T) {
	w := newWatch(t, epoch)
	const expr = "sum(x)"
	w.Declare(plan.Query{Expr: expr, Range: time.Hour})
	for i := range 20 {
		w.Advance(step * time.Millisecond)
		w.Push(querytest.Series(t, w.Now(), 0, fmt.Sprint(`x{instance="a"} `, i))...)
		w.Backfill()
	}
	e := whatif.New(w.Engine)
	shifted, err := e.Watch(w.Readers(), expr)
	if err != nil {
		t.Fatal(err)
	}
	shifted.Shift, w.Answered = 4*step, w.Offer
	req := whatif.Request{Expr: "sum(x offset 1m)", Grid: querytest.At(w.Now()), Options: query.Defaults(), Watch: shifted}
	req.Source = certificate.Summary
	w.wanted.Store(true)
	if _, err := e.Query(t.Context(), req); err != nil {
		t.Fatal(err)
	}
	w.sampled()()
	if w.count(agreed) != 1 {
		t.Errorf("it reports %q", w.reports)
	}
}
