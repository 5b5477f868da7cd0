package query_test

import (
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/refusal"
)

// anOldCut returns an answer from summaries, after which a late sample has changed the sum.
func anOldCut(t *testing.T) (*querytest.Rig, *query.Answer) {
	r := querytest.New(t, 2, epoch)
	r.Declare(plan.Query{Expr: `sum(x)`})
	r.Push(querytest.Series(t, epoch-second, 0, "x{instance='a'} 1\nx{instance='b'} 2")...)
	r.Advance(2 * time.Second)
	r.Push(querytest.Series(t, r.Now(), 0, "x{instance='a'} 1\nx{instance='b'} 2")...)
	first, err := refresh(r, `sum(x)`, querytest.At(epoch), certificate.Summary, "")
	if err != nil {
		t.Fatal(err)
	}
	r.Push(querytest.Series(t, epoch, 0, "x{instance='a'} 100")...)
	r.Advance(10 * time.Second)
	return r, first
}

// The certificate says which plan was used, and no plan changes what a cut has.
func TestACutGivesTheSameAnswerUnderAnyLaterPlan(t *testing.T) {
	r, first := anOldCut(t)
	for i, queries := range [][]plan.Query{nil, {{Expr: `sum(x)`, Step: 5 * time.Second, Range: time.Hour}}} {
		r.Declare(queries...)
		a, err := refresh(r, `sum(x)`, querytest.At(epoch), certificate.Auto, first.Certificate.Cut)
		if err != nil || string(a.Data) != string(first.Data) || a.Certificate.Plan != first.Certificate.Plan+uint64(i+1) {
			t.Errorf("under plan %d: got %s, %v, want %s", a.Certificate.Plan, a.Data, err, first.Data)
		}
	}
}

func TestACutIsRefusedOnceEveryServerHasRestarted(t *testing.T) {
	r, first := anOldCut(t)
	r.Restart()
	a, err := refresh(r, `sum(x)`, querytest.At(epoch), certificate.Auto, first.Certificate.Cut)
	if err == nil && string(a.Data) != string(first.Data) {
		t.Fatalf("got %s, want %s", a.Data, first.Data)
	}
	if onlyRefusedAs(t, refusal.CutExpired, err) == nil {
		t.Error("the cut is answered; take the limit out of docs/known-issues.md")
	}
}

func TestACutFromSummariesOutlastsLargeRepairs(t *testing.T) {
	r, first := anOldCut(t)
	budget := slabs.DefaultBudget()
	budget.ShardBytes = 16 << 10 // So the steps that a repair replaces are many for their room.
	for _, s := range r.Shards {
		s.Summaries().SetBudget(budget)
	}
	for range 30 {
		r.Advance(time.Second)
		r.Backfill()
		if _, err := refresh(r, `sum(x)`, querytest.At(epoch), certificate.Auto, first.Certificate.Cut); err != nil {
			t.Fatal(err)
		}
	}
	a, err := refresh(r, `sum(x)`, querytest.At(epoch), certificate.Summary, first.Certificate.Cut)
	if err != nil || string(a.Data) != string(first.Data) {
		t.Fatalf("got %s, %v, want %s", a.Data, err, first.Data)
	}
}
