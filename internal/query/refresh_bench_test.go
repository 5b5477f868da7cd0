package query_test

import (
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

// BenchmarkSummaryAnswer is the steady state: a panel whose points are all cached, and a rule's one step.
func BenchmarkSummaryAnswer(b *testing.B) {
	const expr = `sum by (code) (rate(requests_total[1m])) / 2 > 0`
	r := querytest.New(b, 4, epoch)
	r.Push(querytest.Between(requests(b, 0, 40, epoch-3600_000, 400), 0, epoch)...)
	r.Declare(plan.Query{Expr: expr, Range: time.Hour})
	for name, g := range map[string]engine.Grid{"cached": {Start: epoch - 1800_000, End: epoch, Step: 15_000}, "one step": querytest.At(epoch)} {
		b.Run(name, func(b *testing.B) {
			req := query.Request{Expr: expr, Grid: g, Options: query.Defaults(), Encode: make([]byte, 0, 1<<20), Quiet: true}
			req.Source = certificate.Summary
			b.ReportAllocs()
			for b.Loop() {
				if _, err := r.Engine.Query(b.Context(), req); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
