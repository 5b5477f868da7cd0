package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
)

func TestRulesGoLastWhenSummariesFillTheShard(t *testing.T) {
	t.Parallel()
	for rule := range 5 { // Each has its turn, so that no order of tables can spare it by luck.
		fillShard(t, rule)
	}
}

// fillShard grows five queries that are alike, but for one being a rule's, until only one is kept.
func fillShard(t *testing.T, rule int) {
	rig, budget := querytest.New(t, 1, epoch), slabs.DefaultBudget()
	budget.ShardBytes = 256 << 10
	rig.Shards[0].Summaries().SetBudget(budget)
	queries := make([]plan.Query, 5)
	for i := range queries {
		queries[i] = plan.Query{Expr: fmt.Sprintf("sum by (n) (last_over_time(x[%dm]))", i+1), Range: time.Hour, Urgent: i == rule}
	}
	rig.Declare(queries...)
	var series strings.Builder
	for n := range 100 {
		fmt.Fprintf(&series, "x{instance=\"a\", n=\"%d\"} %d.1\n", n, n)
	}
	for kept := len(queries); kept > 0; {
		rig.Advance(15 * time.Second)
		if rig.Now() > epoch+3600_000 {
			t.Fatalf("%d queries are still kept, in %d bytes", kept, rig.Shards[0].Status().Bytes)
		}
		rig.Push(querytest.Series(t, rig.Now(), 0, series.String())...)
		ruleKept := false
		kept = 0
		for _, q := range queries {
			if _, err := rig.Ask(q.Expr, querytest.At(rig.Now()), querytest.From(certificate.Summary)); err == nil {
				kept, ruleKept = kept+1, ruleKept || q.Urgent
			} else if !strings.Contains(err.Error(), "filled a shard's budget") {
				t.Fatal(err)
			}
		}
		if !ruleKept && kept > 0 {
			t.Fatalf("the rule is dropped, and %d dashboards are kept", kept)
		} else if kept == 1 {
			return
		}
	}
	t.Error("the rule went together with the last dashboard")
}

func TestANewRuleTakesTheRoomOfADashboard(t *testing.T) {
	t.Parallel()
	const end = epoch + 3600_000
	dashboard := plan.Query{Expr: "sum by (n) (x)", Range: time.Hour}
	rule := plan.Query{Expr: "sum by (n) (2 * x)", Range: 40 * time.Minute, Urgent: true}
	var series strings.Builder
	for n := range 100 {
		fmt.Fprintf(&series, "x{instance=\"a\", n=\"%d\"} %d.1+1x240\n", n, n)
	}
	rig, budget := querytest.New(t, 1, end), slabs.DefaultBudget()
	rig.Push(querytest.Series(t, epoch, 15*time.Second, series.String())...)
	rig.Declare(dashboard)
	rig.Advance(time.Second)
	budget.ShardBytes = rig.Shards[0].Status().Bytes // Either fits, and the dashboard has stopped growing.
	rig.Shards[0].Summaries().SetBudget(budget)
	rig.Declare(dashboard, rule)
	for _, q := range []plan.Query{dashboard, rule} {
		if _, err := rig.Ask(q.Expr, querytest.At(end), querytest.From(certificate.Summary)); (err == nil) != q.Urgent {
			t.Errorf("%+v: %v", q, err)
		}
	}
}

func TestNobodyClosesASmallDashboardByFillingTheShard(t *testing.T) {
	t.Parallel()
	const end = epoch + 3600_000
	large, small := plan.Query{Expr: "sum by (n) (x)", Range: time.Hour}, plan.Query{Expr: "sum(x)", Range: time.Hour}
	var series strings.Builder
	for n := range 100 {
		fmt.Fprintf(&series, "x{instance=\"a\", n=\"%d\"} %d.1+1x240\n", n, n)
	}
	rig, budget := querytest.New(t, 1, end), slabs.DefaultBudget()
	rig.Push(querytest.Series(t, epoch, 15*time.Second, series.String())...)
	rig.Declare(large)
	rig.Advance(time.Second)
	budget.ShardBytes = rig.Shards[0].Status().Bytes / 8 * 7
	rig.Shards[0].Summaries().SetBudget(budget)
	rig.Declare(large, small)
	if _, err := rig.Ask(small.Expr, querytest.At(end), querytest.From(certificate.Summary)); err != nil {
		t.Error(err)
	}
}
