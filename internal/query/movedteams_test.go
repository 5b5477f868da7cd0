package query_test

import (
	"cmp"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
	"vouch/internal/team"
	"vouch/internal/wire/apiv1"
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
	reads := 0
	r.BeforeRead.Store(new(func(context.Context) error {
		mu.Lock()
		defer mu.Unlock()
		reads++
		symptom = cmp.Or(symptom, tryAnother())
		return nil
	}))
	visit, err := places.Enter(t.Context(), ours)
	if err == nil {
		_, err = r.Engine.Query(&exact.PayerContext{Context: t.Context(), Payer: visit}, query.Request{Expr: `x`, Grid: querytest.At(epoch - 55*minute), Options: query.Defaults()})
	}
	if err := errors.Join(err, tryAnother()); err != nil {
		t.Fatal(err)
	}
	if reads == 0 || symptom != nil {
		t.Errorf("during %d reads of the bucket, a query of the present got: %v", reads, symptom)
	}
}
