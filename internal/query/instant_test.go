package query_test

import (
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/reading"
	"vouch/internal/ruler/whatif"
)

func TestAnInstantIsMovedBackOnlyFromThePresentAndOnlyToTheUsualGrid(t *testing.T) {
	const start = querytest.Epoch
	r := querytest.New(t, 1, start+55_000)
	r.Push(querytest.Series(t, start, time.Second, `x{instance="a"} 0+1x55`)...)
	r.Advance(time.Second)
	f := func(step time.Duration, asked, want int64, options ...querytest.Option) {
		t.Helper()
		r.Declare(plan.Query{Expr: "sum(x)", Step: step, Range: time.Hour})
		a, err := r.Ask("sum(x)", querytest.At(start+asked), options...)
		if err != nil {
			t.Fatal(err)
		}
		if got := engine.ToMatrix(a.Value)[0].Floats[0]; got.T-start != want || got.F != float64(want/1000) {
			t.Errorf("with a panel at steps of %s, the answer for %d is %v at %d, from %s; want it at %d", step, asked, got.F, got.T-start, a.Certificate.Source, want)
		}
	}
	e := whatif.New(r.Engine)
	rule := func(r *query.Request) { r.Assumption = e.Assume(reading.Reading{Kind: reading.Gone}, nil) }
	f(time.Hour, 42_000, 42_000)
	f(time.Hour, 55_000, 55_000)
	f(time.Minute, 45_000, 45_000, rule)
	f(15*time.Second, 49_000, 49_000)
	f(15*time.Second, 55_000, 55_000, rule)
	f(15*time.Second, 55_000, 45_000)
	f(15*time.Second, 49_000, 45_000, querytest.From(certificate.Summary))
}

func TestATimeThatTheEngineWouldMisdateIsRefused(t *testing.T) {
	const expr, ancient = "sum(nothing) or vector(1)", -10_000_000_000_000
	r := querytest.New(t, 1, querytest.Epoch)
	r.Declare(plan.Query{Expr: expr, Step: time.Hour, Range: time.Hour})
	for expr, g := range map[string]engine.Grid{
		"vector(1)": querytest.At(-ancient),
		"vector(2)": querytest.At(ancient),
		expr:        {Start: ancient - ancient%3600_000, End: ancient + 7200_000, Step: 3600_000},
	} {
		if _, err := r.Ask(expr, g, func(r *query.Request) { r.Encode = []byte{} }); err == nil || !strings.Contains(err.Error(), "1678") {
			t.Errorf("%s on %v: %v", expr, g, err)
		}
	}
}
