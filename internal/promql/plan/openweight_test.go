package plan_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"vouch/internal/promql/plan"
	"vouch/tools/testkit"
)

// Learned queries may weigh 64 MiB together, whatever memory a server has.
func TestAQuerysWeightCountsWhatItsPatternsCompileTo(t *testing.T) {
	var queries []plan.Query
	for i := range 20 {
		var pods []string
		for service := range 30 {
			pods = append(pods, fmt.Sprintf("service-%d-%d-[a-z0-9]+-[a-z0-9]+", i, service))
		}
		queries = append(queries, plan.Query{Expr: fmt.Sprintf(`sum(x{pod=~%q})`, strings.Join(pods, "|")), Step: plan.BaseStep, Learned: true})
	}
	before := testkit.LiveHeap()
	p := plan.Build(1, queries, "instance", nil)
	kept, weight := testkit.LiveHeap()-before, int64(0)
	for _, q := range queries {
		weight += int64(p.Weight(q))
	}
	runtime.KeepAlive(p)
	testkit.KnownIssue(t, "the-plan-has-no-share-of-memory", testkit.SymptomIf(kept > 4*weight, "the plan keeps %d bytes, and weighs %d", kept, weight))
}
