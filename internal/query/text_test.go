package query_test

import (
	"testing"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
)

// Views are named by their text, and text is what collectors and other servers are sent. Each of
// these is printed by Prometheus as its neighbour is, or as something that it cannot read.
func TestAnExpressionMeansTheSameWhereverItsTextGoes(t *testing.T) {
	t.Parallel()
	r, g := newSpreadRig(t, 3, epoch), querytest.At(epoch)
	r.Push(requests(t, 0, 10, epoch-5*minute, 21)...)
	planned := []string{`sum(requests_total * 1s)`, `sum(requests_total * 1001ms)`, `sum(clamp_max(requests_total, 2010ms))`,
		`sum(rate(requests_total[60]))`, `sum by (group, "a.b") (requests_total)`}
	unprintable := []string{`sum(rate(requests_total[60.0009]))`, `sum(count_over_time(requests_total[0.0005]))`,
		`sum(requests_total offset 0.0005)`, `sum(requests_total + on (instance, code, "nan") requests_total)`}
	var queries []plan.Query
	for _, expr := range append(unprintable, planned...) {
		queries = append(queries, plan.Query{Expr: expr, Range: time.Minute})
		r.compare(t, expr, g)
	}
	querytest.CheckWire(t, queries)
	r.Declare(queries...)
	for _, expr := range planned {
		wantEqualToExact(t, r.Rig, expr, g)
	}
	for _, expr := range unprintable {
		wantRefused(t, r.Rig, refusal.Unplanned, expr, g)
	}
}
