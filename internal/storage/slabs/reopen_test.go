package slabs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

func (f fleet) live(scrapes int) {
	for range scrapes {
		f.scrape()
		f.Backfill()
	}
}

func (f fleet) overBudget(expr string) string {
	_, why := f.summaries().Weigh(requestFor(expr, 0).View)
	return why
}

func TestAViewComesBackOnceALeakIsDeleted(t *testing.T) {
	const expr = "sum(x)"
	f := newFleet(t)
	budget := slabs.DefaultBudget()
	budget.ProducerSeries = 50
	f.summaries().SetBudget(budget)
	f.Declare(panel(expr))
	var leak strings.Builder
	for i := range 100 {
		fmt.Fprintf(&leak, "x{instance=\"h1\",order=\"%d\"} 1\n", i)
	}
	f.Push(querytest.Series(t, f.Now(), time.Second, leak.String())...)
	for range 6 {
		f.live(3)
		if f.overBudget(expr) == "" {
			t.Fatal("the leak is within the budget")
		}
	}
	f.Delete(`x{order!=""}`, batch.Span{From: batch.Never, To: batch.Forever})
	f.live(4)
	if why := f.overBudget(expr); why != "" {
		t.Fatal(why)
	}
	f.expectRight(expr)
}

func TestAViewThatGaveWayToRulesComesBackOnlyWhenThereIsRoom(t *testing.T) {
	const expr = "sum by (instance, n) (x)"
	f := newFleet(t)
	budget := slabs.DefaultBudget()
	budget.ShardBytes = 256 << 10
	f.summaries().SetBudget(budget)
	queries := panels([]string{expr})
	f.Declare(queries...)
	for i := range 200 {
		rule := panel(fmt.Sprintf("sum by (instance, n) (x / %d)", i+3))
		rule.Urgent = true
		queries = append(queries, rule)
	}
	f.Declare(queries...)
	for range 6 {
		f.scrape()
		if err := f.summaries().NewSteps().Do(); err != nil || f.overBudget(expr) == "" || f.summaries().Status().Backfilling {
			t.Fatalf("in a full shard: %v, %+v", err, f.summaries().Status())
		}
	}
	f.Declare(queries[0])
	f.live(4)
	f.expectRight(expr)
}

type teamsByLength struct{}

func (teamsByLength) Confining(selector []*labels.Matcher) (string, bool) {
	return fmt.Sprint(len(selector)), true
}

func TestOneTeamsRulesLeaveAnothersSummariesTheirShare(t *testing.T) {
	const dashboard, rule = `sum by (instance, n) (x{instance="h1"})`, `sum by (n) (2 * x{instance="h1"})`
	f := newFleet(t)
	budget := slabs.DefaultBudget()
	budget.ShardBytes = 256 << 10
	budget.Teams = teamsByLength{}
	f.summaries().SetBudget(budget)
	queries := panels([]string{dashboard})
	f.Declare(queries...)
	for i := range 200 {
		queries = append(queries, panel(fmt.Sprintf("sum by (instance, n) (x / %d)", i+3)))
		queries[i+1].Urgent = true
	}
	f.Declare(queries...)
	later := panel(rule)
	later.Urgent = true
	f.Declare(append(queries, later)...)
	for range 6 {
		f.live(1)
		if why := f.overBudget(dashboard) + f.overBudget(rule); why != "" {
			t.Fatal(why)
		}
	}
	f.expectRight(dashboard)
	if bytes := f.summaries().Status().Bytes; bytes < budget.ShardBytes*3/4 || bytes > budget.ShardBytes*5/4 {
		t.Errorf("the summaries take %d bytes", bytes)
	}
}
