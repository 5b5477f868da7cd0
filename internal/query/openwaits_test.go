package query_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
	"vouch/tools/testkit"
)

func TestAQueryThatWaitsForTheBucketLeavesItsTeamsPlace(t *testing.T) {
	r := querytest.New(t, 1, epoch)
	r.Push(querytest.Series(t, epoch-60*minute, time.Minute, `x{instance="h"} 1x10 stale`)...)
	r.Jump(epoch + 24*60*minute)
	r.Advance(time.Minute)
	r.MoveDays(epoch)
	ours, err := team.New(apiv1.Team{Name: "ours", Selector: `{instance="h"}`, MaxQueries: 1})
	if err != nil {
		t.Fatal(err)
	}
	var places team.Limiter
	impatient, cancel := context.WithCancel(t.Context())
	cancel()
	tryAnother := func() error {
		visit, err := places.Enter(impatient, ours)
		if err != nil {
			return err
		}
		settle, err := visit.Pay(impatient, 1)
		if err == nil {
			settle(false)
		}
		return err
	}
	var mu sync.Mutex
	var symptom error
	r.BeforeRead.Store(new(func(context.Context) error {
		mu.Lock()
		defer mu.Unlock()
		symptom = tryAnother()
		return nil
	}))
	visit, err := places.Enter(t.Context(), ours)
	if err == nil {
		_, err = r.Engine.Query(&exact.PayerContext{Context: t.Context(), Payer: visit}, query.Request{Expr: `x`, Grid: querytest.At(epoch - 55*minute), Options: query.Defaults()})
	}
	if err := errors.Join(err, tryAnother()); err != nil {
		t.Fatal(err)
	}
	testkit.KnownIssue(t, "a-hung-bucket-holds-a-teams-queries", symptom)
}

// In the time that the restore has lost, the pusher ended its series and began another.
func TestASeriesThatEndedInTheLostTimeDoesNotCountBesideItsSuccessor(t *testing.T) {
	s := restoredScene(t, `x{instance="a",k="2"} 2`, 130)
	s.until(255)
	a, err := s.Ask(`sum(x)`, querytest.At(fromStart(250)))
	if err != nil || len(a.Warnings) == 0 {
		t.Fatal(a.Warnings, err)
	}
	sum := a.Value.(promql.Vector)[0].F
	testkit.KnownIssue(t, "a-restore-counts-an-ended-series", testkit.SymptomIf(sum != 1, "two minutes later the sum is %v, for 1", sum))
}
