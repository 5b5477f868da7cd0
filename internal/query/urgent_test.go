package query_test

import (
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
)

func TestARuleIsBackfilledAheadOfADashboardThatHasBegun(t *testing.T) {
	t.Parallel()
	const start, end = querytest.Epoch, querytest.Epoch + 60_000
	rig := querytest.New(t, 1, end)
	rig.Push(querytest.Series(t, start, 15*time.Second, "x{instance=\"a\"} 1x4\nx{instance=\"b\"} 2x4\nx{instance=\"c\"} 3x4")...)
	panel, rule := plan.Query{Expr: "sum(x)"}, plan.Query{Expr: "max(x)", Urgent: true}
	work := func(turns int) {
		for range turns {
			if _, err := rig.Shards[0].Backfill(); err != nil {
				t.Fatal(err)
			}
		}
	}
	ready := func(q plan.Query, want float64) bool {
		a, err := rig.Ask(q.Expr, querytest.At(end), querytest.From(certificate.Summary))
		if err != nil {
			return false
		}
		if got := querytest.Flatten(a.Value); got[querytest.Place{Series: "{}", T: end}] != want {
			t.Fatalf("%s is %v, want %v", q.Expr, got, want)
		}
		return true
	}
	rig.SetPlan(panel)
	work(1)
	rig.SetPlan(panel, rule)
	work(3)
	if !ready(rule, 3) || ready(panel, 6) {
		t.Error("three turns, one for each producer, should have gone to the rule")
	}
	work(2)
	if !ready(panel, 6) {
		t.Error("the dashboard did not go on from where it was")
	}
}
