package query_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/mirror"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/refusal"
)

// A backlog is two shards whose rounds never end, as when a region sends what it has kept. Their writers only fill orders.
type backlog struct {
	*querytest.Rig
	t      *testing.T
	engine *query.Engine
	sent   int64
	rest   time.Duration // of the repairs
	// afterRepair is called when a request has been filled, before its reply arrives.
	afterRepair func()
}

func newBacklog(t *testing.T, writers []string, exprs ...string) *backlog {
	b := &backlog{Rig: querytest.New(t, 2, epoch), t: t, afterRepair: func() {}}
	for host := range 12 {
		b.Push(querytest.Series(t, epoch-10*minute, 15*time.Second, fmt.Sprintf(`x{instance="h%d"} 1x40`, host))...)
	}
	var declared []plan.Query
	for _, expr := range exprs {
		declared = append(declared, plan.Query{Expr: expr, Range: time.Hour})
	}
	b.Declare(declared...)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	for _, s := range b.Shards {
		running.Go(func() {
			for pause.Until(t.Context(), s.Summaries().Woken(slabs.Awaited), time.Hour) {
				if err := s.Summaries().Awaited().Do(); err != nil {
					t.Error(err)
				}
			}
		})
	}
	orderer := &mirror.Orderer{Writers: func(int) []string { return writers }, Exchange: b.exchange}
	planned := plan.Build(1, declared, querytest.Label, nil)
	b.engine = query.New(query.Config{
		ProducerLabel: querytest.Label,
		Shards:        func(context.Context) ([]shard.Reader, error) { return b.Readers(), nil },
		Order:         orderer.Order,
		RepairsRest:   func() time.Duration { return b.rest },
		Plan:          func() *plan.Plan { return planned },
		Saw:           func(string, plan.Query) {},
		Budget:        exact.NewBudget(exact.Config{}),
		Now:           func() time.Time { return time.UnixMilli(b.Now()) },
	})
	return b
}

func (b *backlog) exchange(ctx context.Context, server string, request []byte) ([]byte, error) {
	switch server {
	case "dead":
		return nil, errors.New("connection refused")
	case "copying":
		return mirror.FillOrders(ctx, request, func(shard.Place) *shard.Shard { return nil })
	}
	defer b.afterRepair()
	return mirror.FillOrders(ctx, request, func(p shard.Place) *shard.Shard { return b.Shards[p.Shard] })
}

// sendLate has four hosts send a sample that is five minutes old.
func (b *backlog) sendLate() {
	b.sent++
	for host := range 4 {
		b.Push(querytest.Series(b.t, epoch-5*minute+b.sent, time.Second, fmt.Sprintf(`x{instance="h%d"} %d`, host, 10*b.sent))...)
	}
}

var lastMinutes = engine.Grid{Start: epoch - 8*minute, End: epoch, Step: step}

func (b *backlog) ask(expr string) (*query.Answer, error) {
	req := query.Request{Expr: expr, Grid: lastMinutes, Options: query.Defaults()}
	req.Source = certificate.Summary
	return b.engine.Query(b.t.Context(), req)
}

func TestUnderABacklogAQueryHasItsOwnViewsRepairedAndSeesAllThatWasSaved(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		exprs := []string{`sum(sum_over_time(x[1m]))`, `max(avg_over_time(x[1m]))`, `sum(max_over_time(x[2m])) / sum(count_over_time(x[2m]))`}
		b := newBacklog(t, []string{"dead", "copying", "writer"}, exprs...)
		b.afterRepair = b.sendLate // So the newest position is never repaired.
		served := b.Shards[0].Served()
		b.sendLate()
		for turn := range 3 * len(exprs) {
			expr := exprs[turn%len(exprs)]
			want, _ := answerFrom(t, b.Rig, certificate.Exact, expr, lastMinutes)
			began := time.Now()
			got, err := b.ask(expr)
			if err != nil || time.Since(began) > 20*time.Millisecond {
				t.Fatalf("%s took %s: %v", expr, time.Since(began), err)
			}
			if wrong := querytest.Flatten(got.Value).Differences(want, 0); len(wrong) > 0 {
				t.Errorf("%s differs from the exact answer at %v", expr, wrong)
			}
			if repairs := b.Shards[0].Summaries().Counts().Repairs; turn == 0 && repairs != 1 {
				t.Errorf("one query had %d views repaired", repairs)
			}
		}
		if b.Shards[0].Served() != served {
			t.Error("an order has moved the served position, which stands for all views")
		}
	})
}

func TestWhileRepairsGiveWayOnlyAQueryOnLateHostsIsRefusedAndAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const all, punctual = `sum(sum_over_time(x[1m]))`, `sum(sum_over_time(x{instance=~"h[4-9]"}[1m]))`
		b := newBacklog(t, []string{"copying"}, all, punctual)
		b.rest = time.Minute
		b.sendLate()
		began := time.Now()
		_, err := b.ask(all)
		if refused, ok := errors.AsType[*refusal.Error](err); !ok || refused.Reason != refusal.Overloaded || time.Since(began) > 0 {
			t.Errorf("after %s it got %v", time.Since(began), err)
		}
		if _, err := b.ask(punctual); err != nil {
			t.Error(err)
		}
	})
}

func TestAQueryWhoseOrderNobodyFillsIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBacklog(t, []string{"dead", "copying"}, `sum(sum_over_time(x[1m]))`)
		b.sendLate()
		_, err := b.ask(`sum(sum_over_time(x[1m]))`)
		if refused, ok := errors.AsType[*refusal.Error](err); !ok || refused.Reason != refusal.Overloaded {
			t.Errorf("it got %v", err)
		}
	})
}

func TestARuleOrdersItsRepairsOnceTheRoundsTakeTooLong(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expr = `sum(sum_over_time(x[6m]))`
		b := newBacklog(t, []string{"writer"}, expr)
		watch, err := b.engine.Watch(b.Readers(), expr)
		if err != nil {
			t.Fatal(err)
		}
		req := query.Request{Expr: expr, Grid: querytest.At(epoch), Options: query.Defaults(), Watch: watch}
		req.Source = certificate.Summary
		req.Class = exact.Alert
		b.sendLate()
		want, _ := answerFrom(t, b.Rig, certificate.Exact, expr, req.Grid)
		if _, err := b.engine.Query(t.Context(), req); err == nil || watch.Repaired(b.Readers(), epoch) {
			t.Fatalf("before any repair it got %v", err)
		}
		for began := time.Now(); !watch.Repaired(b.Readers(), epoch); time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > 2*time.Second {
				t.Fatal("it still waits for a round")
			}
		}
		b.sendLate()
		got, err := b.engine.Query(t.Context(), req)
		if err != nil || len(querytest.Flatten(got.Value).Differences(want, 0)) > 0 {
			t.Errorf("after the repair it got %v (%v), want %v", got.Value, err, want)
		}
	})
}
