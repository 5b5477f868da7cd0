package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

// Random hosts lose many samples, and two fall silent.
func TestGapsAreFilledAlikeFromSummariesAndFromRawSamples(t *testing.T) {
	t.Parallel()
	changed := 0
	for seed := range uint64(10) {
		const end = querytest.Epoch + 10*60_000
		rng, rig := rand.New(rand.NewPCG(seed, 0)), querytest.New(t, 3, querytest.Epoch)
		var all []promql.Series
		for i, early := range []int64{0, 45_000, 0, 150_000, 0, 0} {
			all = append(all, querytest.RandomHost(rng, fmt.Sprint("h", i), querytest.Epoch, end+30_000-early)...)
		}
		for rig.Now() < end+30_000 {
			rig.Advance(15 * time.Second)
			rig.Push(querytest.Between(all, rig.Now()-15_000, rig.Now())...)
		}
		rig.Advance(14 * time.Second)
		for range 40 {
			expr := querytest.RandomExpr(rng, 1+rng.IntN(3))
			if strings.Contains(expr, "topk") || strings.Contains(expr, "bottomk") || strings.Contains(expr, "limitk") { // Ties go by the order of series.
				continue
			}
			rig.SetPlan(plan.Query{Expr: expr, Step: 15 * time.Second, Range: 5 * time.Minute, Variant: plan.Variant{Exact: true, Each: rng.IntN(2) == 0}})
			rig.Backfill()
			for _, g := range []engine.Grid{querytest.At(end), {Start: end - 120_000, End: end, Step: 15_000}} {
				saved, summarized, raw, err := rig.Engine.FilledBothWays(t.Context(), expr, g)
				if err != nil {
					t.Errorf("seed %d: %s: %v", seed, expr, err)
				} else if raw != nil {
					got, want := querytest.Flatten(summarized), querytest.Flatten(raw)
					if wrong := got.Differences(want, 1e-9); len(wrong) > 0 {
						t.Errorf("seed %d: %s: %s", seed, expr, got.Describe(want, wrong[0]))
					}
					changed += min(1, len(querytest.Flatten(saved).Differences(want, 1e-9)))
				}
			}
		}
		rig.Close()
	}
	if changed < 100 {
		t.Errorf("filling changed only %d answers", changed)
	}
}

// One host of six has fallen silent, and the rule has waited long for a worker. Summaries cannot answer it.
func TestARuleThatReadsItsRawSamplesQuicklyIsConfirmedThoughItHasWaited(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const end = querytest.Epoch + 5*60_000
		rig := querytest.New(t, 2, querytest.Epoch)
		for rig.Now() < end {
			rig.Advance(15 * time.Second)
			for host := range 6 {
				if host > 0 || rig.Now() < end-45_000 {
					rig.Push(querytest.Series(t, rig.Now(), 0, fmt.Sprintf(`x{instance="h%d"} %d`, host, (rig.Now()-querytest.Epoch)/100))...)
				}
			}
		}
		rig.Advance(4 * time.Second)
		f := func(threshold int, distance time.Duration, undecided int) {
			t.Helper()
			rig.Distance = distance
			a, err := rig.Ask(fmt.Sprint(`sum(rate(x[1m] @ end())) < `, threshold), querytest.At(end), querytest.MinCoverage(0.5),
				func(r *query.Request) { r.Alerting, r.Confirm, r.Hurried = true, true, true })
			if err != nil || len(engine.ToMatrix(a.Value)) != 1 || len(a.Undecided) != undecided {
				t.Errorf("below %d, at a distance of %s: %v, of which %v is undecided (%v)", threshold, distance, a.Value, a.Undecided, err)
			}
		}
		f(57, 50*time.Millisecond, 1)
		f(61, 50*time.Millisecond, 0)
		f(57, 300*time.Millisecond, 0) // It would hold up the others.
		f(57, 200*time.Millisecond, 1)
	})
}
