package query_test

import (
	"testing"

	"vouch/internal/promql/plan"
)

func TestAViewThatComesBackBeforeItsBackfillIsCountedOnce(t *testing.T) {
	r := twoHosts(t, `max(x)`)
	r.SetPlan(plan.Query{Expr: `sum(x)`})
	r.SetPlan()
	r.SetPlan(plan.Query{Expr: `sum(x)`})
	r.Backfill()
	question{r, `sum(x)`, epoch, nil}.passes(t, "{} 3")
}
