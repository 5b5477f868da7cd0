package slabs_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

// heldRead is for so many steps of a query's one view, up to the last that is complete.
func (f fleet) heldRead(expr string, steps int64) *slabs.ReadRequest {
	q, end := panel(expr), f.Now()-step
	q.Range = time.Duration(steps+1) * q.Step
	req := &slabs.ReadRequest{Grid: engine.Grid{Start: end - (steps-1)*step, End: end, Step: step}, MayDefer: batch.Forever}
	req.View, req.Hold = slabs.HoldOf(plan.Build(1, []plan.Query{q}, querytest.Label, nil).Entries[0])
	return req
}

func (f fleet) build(req *slabs.ReadRequest) <-chan struct{} {
	f.t.Helper()
	done, err := f.summaries().Build(f.t.Context(), req, f.Shards[0].Position())
	if err != nil || done == nil {
		f.t.Fatalf("there is no build: %v", err)
	}
	return done
}

func (f fleet) has(req *slabs.ReadRequest) bool {
	var x slabs.ReadResponse
	x.Reset()
	return f.summaries().Read(req, f.Shards[0].Position(), &x) == nil && x.Whole()
}

func TestHeldViewsMakeRoomForEachOtherAndNeverTakeThePlans(t *testing.T) {
	f := newFleet(t, panel(`sum(x)`))
	budget := slabs.DefaultBudget()
	budget.ShardBytes = 64 << 10
	f.summaries().SetBudget(budget)
	var last *slabs.ReadRequest
	for i := range 200 {
		last = f.heldRead(fmt.Sprintf(`sum by (n) (x * %d)`, i), 6)
		<-f.build(last)
	}
	if bytes := f.summaries().MemoryBytes(); bytes > budget.ShardBytes || !f.has(last) {
		t.Errorf("the summaries take %d bytes, or lack the newest view", bytes)
	}
	if evaluated := f.expectRight(`sum(x)`); evaluated != 0 {
		t.Errorf("the declared view took %d evaluations", evaluated)
	}
}

// An evaluation has half a second, which these take under the race detector. In a bubble they take no time.
func TestOnlyDearBuildsAreRefusedWhenDearOnesAreWaiting(t *testing.T) {
	synctest.Test(t, testDearBuilds)
}

func testDearBuilds(t *testing.T) {
	f := startFleet(t)
	queue := turns.New(1, 1, nil)
	f.summaries().SetHelp(slabs.Help{Turns: queue})
	dear := func(i int) *slabs.ReadRequest {
		return f.heldRead(fmt.Sprintf(`sum(max_over_time(x[30m:1s]) * %d)`, i), 1000)
	}
	var waiting []<-chan struct{}
	var err error
	for i := 0; err == nil && i < 1000; i++ {
		var done <-chan struct{}
		done, err = f.summaries().Build(f.t.Context(), dear(i), f.Shards[0].Position())
		waiting = append(waiting, done)
	}
	if !errors.Is(err, slabs.ErrBusy) {
		t.Errorf("after %d dear builds, the error is %v", len(waiting), err)
	}
	plain := f.heldRead(`sum(x)`, 30)
	<-f.build(plain)
	if !f.has(plain) {
		t.Error("a plain graph was not built meanwhile")
	}
	for _, done := range waiting[:len(waiting)-1] {
		<-done
	}
	if !f.has(dear(0)) {
		_, why := f.summaries().Weigh(dear(0).View)
		t.Errorf("a build for which nobody waited was lost: %q", why)
	}
	if _, err := f.summaries().Build(f.t.Context(), f.heldRead(`sum(max_over_time(x[10m:1s]))`, 100_000), f.Shards[0].Position()); !errors.Is(err, slabs.ErrTooDear) {
		t.Errorf("a ruinous build got %v", err)
	}
}

func TestWhatIsBuiltForAQueryIsInsideABudget(t *testing.T) {
	for name, shrink := range map[string]func(*slabs.Budget){
		"":                    func(*slabs.Budget) {},
		"its summaries":       func(b *slabs.Budget) { b.ViewBytes = 1000 },
		"the memory for work": func(b *slabs.Budget) { b.WorkBytes = 1000 },
		"a producer's series": func(b *slabs.Budget) { b.ProducerSeries = 5 },
	} {
		t.Run(name, func(t *testing.T) {
			f, budget := newFleet(t), slabs.DefaultBudget()
			shrink(&budget)
			f.summaries().SetBudget(budget)
			req := f.heldRead(`sum by (n, instance) (x)`, 6)
			<-f.build(req)
			var x slabs.ReadResponse
			x.Reset()
			err := f.summaries().Read(req, f.Shards[0].Position(), &x)
			if fits := name == ""; err != nil || x.Whole() != fits || (x.OverBudget == "") != fits {
				t.Errorf("got %+v, %v", x, err)
			}
		})
	}
}

func TestABacklogIsServedOnlyOnceTheHeldViewsHaveItToo(t *testing.T) {
	f := newFleet(t, panel(`sum(x)`))
	s := f.summaries()
	push := func(at int64, hosts int) {
		for host := range hosts {
			f.Push(querytest.Series(t, at, time.Second, fmt.Sprintf(`x{instance="h%d",n="0"} 1`, host))...)
		}
	}
	round := func() *slabs.Work {
		w := s.Round()
		if err := w.RunJobs(t.Context()); err != nil {
			t.Fatal(err)
		}
		return w
	}
	<-f.build(f.heldRead(`max(x)`, 6))
	push(f.Now()-2*step-1000, 1)
	if round().AwaitsHeld() {
		t.Error("a straggler's round waits")
	}

	dark := f.Now()
	for range 4 {
		f.Advance(step * time.Millisecond)
		round().Done()
	}
	push(dark+12_000, 10)
	w := round()
	if !w.AwaitsHeld() {
		t.Error("the backlog would be served before the held views have it")
	}
	if err := s.HeldRound().Do(); err != nil || w.AwaitsHeld() {
		t.Errorf("it still waits after their round: %v", err)
	}

	w.Done()
	push(dark+12_000+step, 10)
	w = round()
	f.Advance(25 * time.Second)
	if w.AwaitsHeld() {
		t.Error("it waits until the hosts may be named no longer")
	}
}
