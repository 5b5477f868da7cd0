package query_test

import (
	"errors"
	"math/rand/v2"
	"reflect"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
)

func asJSON(r *query.Request) { r.Encode = []byte{} }

// Half of the queries enter the plan and leave it again, so that their points come from both sources.
func TestRefreshesFromRawSamplesEqualFreshAnswers(t *testing.T) {
	t.Parallel()
	total := eachSeed(t, func(t *testing.T, rng *rand.Rand, counts shardCount) {
		const refreshes = 8
		w := newWorld(t, rng, refreshes*15*time.Second)
		var queries []plan.Query
		for len(queries) < 16 {
			queries = append(queries, plan.Query{Expr: querytest.RandomExpr(rng, 1+rng.IntN(2)), Step: millis(step), Range: 4 * time.Minute})
		}
		for refresh := range refreshes {
			w.step()
			w.Declare(queries[:len(queries)/2*(refresh/3%2)]...)
			end := w.Now() / step * step
			g := engine.Grid{Start: end - 3*minute, End: end, Step: step}
			for _, q := range queries {
				if rng.IntN(10) == 0 {
					w.sendLate(w.hosts[rng.IntN(len(w.hosts))])
				}
				counts[w.compareWithExact(t, q.Expr, g, []float64{0, 0.5, 0.9}[rng.IntN(3)])]++
			}
		}
	})
	if total["exact"] == 0 || total["summary"] == 0 {
		t.Error("the refreshes were too dull to show anything")
	}
}

// compareWithExact returns the answer's source.
func (w *world) compareWithExact(t *testing.T, expr string, g engine.Grid, coverage float64) string {
	options := []querytest.Option{lenient, asJSON, querytest.MinCoverage(coverage), func(r *query.Request) { r.MaxError = 0 }}
	got, err := w.Ask(expr, g, options...)
	want, wantErr := w.Ask(expr, g, append(options, querytest.From(certificate.Exact))...)
	_, refused := errors.AsType[*refusal.Error](wantErr)
	switch {
	case wantErr != nil && !refused: // Two series may clash over a range, though at no single step.
	case (err == nil) != (wantErr == nil):
		t.Errorf("%s: got %v, want %v", expr, err, wantErr)
	case string(got.Data) != string(want.Data):
		t.Errorf("%s on %+v, from %s:\n%s\nwant:\n%s", expr, g, got.Certificate.Source, got.Data, want.Data)
	case !reflect.DeepEqual(got.Certificate.Withheld, want.Certificate.Withheld):
		t.Errorf("%s withholds %v, want %v", expr, got.Certificate.Withheld, want.Certificate.Withheld)
	}
	return string(got.Certificate.Source)
}

func TestAPanelThatEntersThePlanNeedsNoBackfill(t *testing.T) {
	const expr = `topk(1, many)`
	r, g := querytest.New(t, 1, epoch), engine.Grid{Start: epoch - 40*minute, End: epoch, Step: step}
	manySeries(t, r, "a", g.Start, "1x8")
	first, err := r.Ask(expr, g, asJSON)
	if err != nil || first.Certificate.Source != certificate.Exact {
		t.Fatal(err, first.Certificate)
	}
	r.SetPlan(plan.Query{Expr: expr, Range: time.Hour})
	if afresh, err := r.Ask(expr, g); err != nil || afresh.Certificate.Source != certificate.Exact {
		t.Fatalf("the summaries have the whole range already: %v, %+v", err, afresh.Certificate)
	}
	again, err := r.Ask(expr, g, asJSON)
	if err != nil || again.Certificate.Source != certificate.Summary || string(again.Data) != string(first.Data) {
		t.Errorf("the refresh has read raw samples, or differs: %v, %+v", err, again.Certificate)
	}
}
