package query_test

import (
	"fmt"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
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
	if kept > counted*3/2 || counted > kept*3/2 {
		t.Errorf("each keeps %d bytes, and counts for %d", kept/views, counted/views)
	}
}

func TestViewsThatTheFleetOutgrowsGiveTheirMemoryBackAndStayRight(t *testing.T) {
	const hosts, views, room = 600, 300, 1 << 20
	r := querytest.New(t, 1, epoch)
	budget := slabs.DefaultBudget()
	budget.ShardBytes, budget.ViewBytes = room, room
	r.Shards[0].Summaries().SetBudget(budget)
	var queries []plan.Query
	for i := range views {
		queries = append(queries, plan.Query{Expr: fmt.Sprintf(`count(load > %d)`, i), Step: plan.BaseStep, Range: plan.BaseStep})
	}
	grow := func(metric string) int64 {
		before := testkit.LiveHeap()
		var text strings.Builder
		for h := range hosts {
			fmt.Fprintf(&text, "%s{instance='%[1]s%d'} %[2]d\n", metric, h)
		}
		for range 3 {
			r.Push(querytest.Series(t, r.Now(), 0, text.String())...)
			r.Advance(15 * time.Second)
			r.Backfill()
		}
		return testkit.LiveHeap() - before
	}
	r.Declare(queries...)
	unread := grow("idle")
	if kept := grow("load") - unread; kept > 4*room {
		t.Errorf("the views keep %d KiB, and the budget is %d", kept>>10, room>>10)
	}
	for i, q := range queries {
		a, err := r.Ask(q.Expr, querytest.At(epoch+75_000))
		if err != nil {
			t.Fatal(err)
		} else if got := a.Value.(promql.Vector); len(got) != 1 || got[0].F != float64(hosts-1-i) {
			t.Fatalf("%s is %v", q.Expr, got)
		}
	}
}

func TestFeedersTakeNoRoomFromStepsUntilTheyHaveFilledTheirOwn(t *testing.T) {
	const hosts, views = 600, 50
	r := querytest.New(t, 1, epoch)
	budget := slabs.DefaultBudget()
	budget.ShardBytes, budget.ViewBytes = 1<<20, 1<<20 // The feeders take 1.4 MiB.
	r.Shards[0].Summaries().SetBudget(budget)
	var text strings.Builder
	for h := range hosts {
		fmt.Fprintf(&text, "load{instance='h%d'} 100\n", h)
	}
	r.Push(querytest.Series(t, epoch, 0, text.String())...)
	r.Advance(time.Second)
	var queries []plan.Query
	for i := range views {
		queries = append(queries, plan.Query{Expr: fmt.Sprintf(`count(load > %d)`, i), Step: plan.BaseStep, Range: plan.BaseStep})
	}
	r.Declare(queries...)
	for _, q := range queries {
		if a, err := r.Ask(q.Expr, querytest.At(epoch)); err != nil || a.Certificate.Source != certificate.Summary {
			t.Fatalf("%s is not summarized: %v", q.Expr, err)
		}
	}
}
