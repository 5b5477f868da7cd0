package slabs_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/ration"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/slabs"
)

// runShortOfCores returns once somebody's mend has waited behind a backlog for a minute, and still does. It is for a bubble.
func (f fleet) runShortOfCores() {
	q, ctx := turns.New(1, 1, nil), f.t.Context()
	f.summaries().SetHelp(slabs.Help{Turns: q})
	go func() {
		for pause.For(ctx, time.Second) {
			q.Rations().Tighten()
		}
	}()
	time.Sleep(2 * time.Second)
	q.Rations().Charge(ration.People, time.Hour)
	go q.Task(turns.Awaited).Within(ctx).Yield()
	time.Sleep(time.Minute)
}

func TestARuleMendsBesideALongLineAndAPanelOnItsViewDoesNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const expr = `sum(x)`
		rule := panel(expr)
		rule.Urgent = true
		f := startFleet(t, rule)
		f.pushLate(1, 3*step+1000)
		f.runShortOfCores()
		for _, asker := range []slabs.Asker{slabs.Person, slabs.Rule} {
			req := requestFor(expr, f.Now()-3*step)
			req.Grid.Step, req.Asker = 0, asker
			if got := f.has(req); got != (asker == slabs.Rule) {
				t.Errorf("asker %d has its step: %t", asker, got)
			}
		}
	})
}

func TestTheLineOfHeldViewsMendsHasABound(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t)
		req := f.heldRead(`sum(x)`, 6)
		<-f.build(req)
		f.pushLate(1, 3*step+1000)
		if done, err := f.summaries().Build(f.t.Context(), req, f.Shards[0].Position()); done != nil || err != nil {
			t.Fatalf("without a line, it is built or refused: %v", err)
		}
		f.runShortOfCores()
		if _, err := f.summaries().Build(f.t.Context(), req, f.Shards[0].Position()); !errors.Is(err, slabs.ErrBusy) {
			t.Errorf("the error is %v", err)
		}
	})
}

func TestABuildDoesNotStandInLineWithItsReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const readers, turn = 200, 2 * time.Millisecond
		f, q := startFleet(t), turns.New(1, 1, nil)
		f.summaries().SetHelp(slabs.Help{Turns: q})
		ctx, cancel := context.WithCancel(t.Context())
		for range readers {
			go func() {
				task := q.Task(turns.Graphs).Within(ctx)
				defer task.Stop()
				for task.Yield(); pause.For(ctx, turn); task.Yield() {
				}
			}()
		}
		time.Sleep(time.Second)
		began := time.Now()
		<-f.build(f.heldRead(`sum(x)`, 6))
		if took := time.Since(began); took > readers*turn/4 {
			t.Errorf("it took %s", took)
		}
		cancel()
		time.Sleep(time.Second) // The timers run out.
	})
}

// Two hosts are late by 20 and by 25 s, so their steps fall due apart.
func TestViewsThatWaitForABacklogGetTheirStepsTogether(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := fleet{querytest.New(t, 1, epoch), t}
		f.Declare(panel(`sum(x{instance="a"})`), panel(`sum(x{instance="b"})`))
		f.summaries().Tend(false, 0)
		jobsIn := func(steps int) (jobs int) {
			for range 3 * steps {
				f.Advance(5 * time.Second)
				for host, delay := range map[string]int64{"a": 20_000, "b": 25_000} {
					f.Push(querytest.Series(t, f.Now()-delay, time.Second, fmt.Sprintf("x{instance=%q} 1", host))...)
				}
				w := f.summaries().NewSteps()
				if !w.Empty() {
					jobs++
				}
				if err := w.Do(); err != nil {
					t.Fatal(err)
				}
			}
			return jobs
		}
		jobsIn(20)
		f.Backfill()
		apart := jobsIn(4)
		f.runShortOfCores()
		if together := jobsIn(4); apart != 8 || together != 4 {
			t.Errorf("four steps take %d jobs with cores to spare, and %d without", apart, together)
		}
	})
}
