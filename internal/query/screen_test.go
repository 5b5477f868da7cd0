package query_test

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/query/recording"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/refusal"
	"vouch/tools/testkit"
)

// slowRules has no rules, and takes a round trip to a peer to confirm that.
type slowRules struct {
	query.Derived
	asked []time.Time
}

func (r *slowRules) Recordings(context.Context, uint64) (*recording.State, error) {
	r.asked = append(r.asked, time.Now())
	time.Sleep(10 * time.Microsecond)
	return nil, nil
}

func TestAFloodWaitsForNoPeerAndOtherQueriesForOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rules, budget := new(slowRules), exact.NewBudget(exact.Config{Slots: 1, Queue: 1})
		e := query.New(query.Config{Budget: budget, Now: time.Now, Plan: func() *plan.Plan { return new(plan.Plan) }, ShardsFor: func(ctx context.Context, _ shard.Need) ([]shard.Reader, string, error) {
			if lease.Asked(ctx).After(rules.asked[len(rules.asked)-1]) {
				t.Fatal("the echo that confirmed the rules will not do for the shards")
			}
			return nil, "", refusal.New(refusal.Unavailable, "there are none")
		}})
		e.Derive(rules)
		slot, _ := budget.Acquire(t.Context(), exact.Person, true, 1_000_000)
		defer slot.Release()
		if _, err := budget.Acquire(t.Context(), exact.Person, true, 1_000_000); err == nil {
			t.Fatal("two queries have one slot")
		}
		for i := range 2000 {
			e.Query(t.Context(), query.Request{Expr: fmt.Sprint("x + ", i), Grid: querytest.At(epoch), Options: query.Defaults()})
		}
		if n := len(rules.asked); n < 250 || n > 260 {
			t.Errorf("%d of 2,000 new queries had the rules confirmed, and about 250 are looked at", n)
		}
	})
}

func TestAFloodThatFillsTheServerIsScreenedThoughTheBudgetRefusesNone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := querytest.New(t, 1, epoch)
		r.Engine.FillWithWaiters()
		if _, err := r.Ask("sum(x)", querytest.At(epoch)); err == nil {
			t.Fatal("a full server takes a new query")
		}
		looked := 0
		for looked < 1_000_000 && r.Budget.Screen() == nil {
			looked++
		}
		if looked == 1_000_000 {
			t.Error("any number of new queries would be parsed, only to be refused")
		}
	})
}

func TestSummariesAnswerANewTextInAFlood(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := querytest.New(t, 1, epoch-minute)
		r.Declare(plan.Query{Expr: "sum(x)"})
		r.Jump(epoch)
		r.Push(querytest.Series(t, epoch-minute, time.Minute, `x{instance="a"} 1 1`)...)
		r.Advance(time.Second)
		ask := func(text string) error {
			_, err := r.Ask(text, querytest.At(epoch), func(req *query.Request) { req.Source = certificate.Summary })
			return err
		}
		for {
			slot, err := r.Budget.Acquire(t.Context(), exact.Person, true, 1_000_000)
			if err != nil {
				break
			}
			defer slot.Release()
		}
		for r.Budget.Screen() == nil {
		}
		if err := ask("sum(x)"); err != nil {
			t.Errorf("a text that the plan has: %v", err)
		}
		symptom := ask("sum (x)")
		time.Sleep(2 * time.Second)
		if err := ask("sum (x)"); err != nil {
			t.Fatalf("after the flood: %v", err)
		}
		testkit.KnownIssue(t, "a-new-text-is-refused-in-a-flood", symptom)
	})
}
