package plan_test

import (
	"fmt"
	"testing"

	"vouch/internal/promql/plan"
)

// BenchmarkBuild makes a plan of 50,000 queries, from nothing and from the plan that lacks one of them.
func BenchmarkBuild(b *testing.B) {
	queries := make([]plan.Query, 50_000)
	for i := range queries {
		queries[i].Expr = fmt.Sprintf(`sum by (code) (rate(requests_%d_total{depot="depot-%d",code=~"5.."}[5m])) > 3`, i%125, i/125)
	}
	b.Run("declare", func(b *testing.B) {
		for b.ReportAllocs(); b.Loop(); {
			plan.Build(1, queries, "instance", nil)
		}
	})
	b.Run("learn", func(b *testing.B) {
		previous := plan.Build(1, queries[1:], "instance", nil)
		for b.ReportAllocs(); b.Loop(); {
			previous.Change(2, queries[:1], nil, nil)
		}
	})
}
