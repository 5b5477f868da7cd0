package query_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

func TestWhatDeclaredQueriesKeepForEachHostIsCounted(t *testing.T) {
	const hosts, views = 600, 100
	r := querytest.New(t, 1, epoch)
	var text strings.Builder
	for h := range hosts {
		fmt.Fprintf(&text, "load{instance='h%d'} 1\n", h)
	}
	r.Push(querytest.Series(t, epoch, 0, text.String())...)
	r.Advance(time.Second)
	var queries []plan.Query
	for i := range 1 + views {
		queries = append(queries, plan.Query{Expr: fmt.Sprintf(`count(load > %d)`, i), Step: plan.BaseStep, Range: plan.BaseStep})
	}
	var weight plan.Counter
	plan.Build(0, nil, querytest.Label, nil).Weigh(&weight, queries[1:]...)
	r.Declare(queries[0])
	kept := -testkit.LiveHeap()
	r.Declare(queries...)
	kept += testkit.LiveHeap()
	counted := weight.On(1) + r.Shards[0].Summaries().MemoryBytes()
	runtime.KeepAlive(r)
	testkit.KnownIssue(t, "declared-queries-keep-memory-for-each-host", testkit.SymptomIf(kept > counted*3/2, "each keeps %d bytes, and counts for %d", kept/views, counted/views))
}
