package query_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
)

// Random hosts lose many samples, and two fall silent.
func TestAReadingIsAlikeFromSummariesAndFromRawSamples(t *testing.T) {
	t.Parallel()
	changed := map[reading.Kind]int{}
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
				ask := func(r reading.Reading, source certificate.Source) (*query.Answer, error) {
					return rig.Ask(expr, g, func(req *query.Request) { req.Reading, req.Source = r, source })
				}
				for _, r := range []reading.Reading{{Kind: reading.Gone}, {Kind: reading.CarriedOn}, {Kind: reading.LeftOut, At: end}, {Kind: reading.Survivors, At: end}} {
					saved, savedErr := ask(reading.Reading{Kind: reading.Saved}, certificate.Auto)
					raw, rawErr := ask(r, certificate.Exact)
					if savedErr != nil || rawErr != nil {
						continue
					}
					summarized, err := ask(r, certificate.Auto)
					if err != nil {
						t.Errorf("seed %d: %s in %v: %v", seed, expr, r, err)
					} else if summarized.Certificate.Source == certificate.Summary {
						got, want := querytest.Flatten(summarized.Value), querytest.Flatten(raw.Value)
						if wrong := got.Differences(want, 1e-9); len(wrong) > 0 {
							t.Errorf("seed %d: %s in %v: %s", seed, expr, r, got.Describe(want, wrong[0]))
						}
						changed[r.Kind] += min(1, len(querytest.Flatten(saved.Value).Differences(want, 1e-9)))
					}
				}
			}
		}
		rig.Close()
	}
	if changed[reading.CarriedOn] < 100 || changed[reading.Gone] < 50 {
		t.Errorf("the readings changed only %v answers", changed)
	}
}
