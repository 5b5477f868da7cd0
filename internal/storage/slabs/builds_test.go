package slabs_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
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

// stall has all work that takes turns stand still at its beginning, until the function that it returns is called. begun counts that work.
func (f fleet) stall() (begun *atomic.Int64, resume func()) {
	begun, resumed := new(atomic.Int64), make(chan struct{})
	f.summaries().Stopwatch = func() time.Duration {
		begun.Add(1)
		<-resumed
		return 0
	}
	return begun, func() { close(resumed) }
}

func TestAPanicInABuildClosesOnlyItsView(t *testing.T) {
	f := startFleet(t)
	var isBroken atomic.Bool
	f.summaries().Stopwatch = func() time.Duration {
		if isBroken.Load() {
			panic("seeded")
		}
		return 0
	}
	broken, sound := f.heldRead(`sum(x)`, 6), f.heldRead(`max(x)`, 6)
	isBroken.Store(true)
	<-f.build(broken)
	isBroken.Store(false)
	var x slabs.ReadResponse
	x.Reset()
	if err := f.summaries().Read(broken, f.Shards[0].Position(), &x); err != nil || !x.Dropped || !strings.Contains(x.OverBudget, "seeded") {
		t.Errorf("got %+v, %v", x, err)
	}
	<-f.build(sound)
	if !f.has(sound) {
		t.Error("the next view was not built")
	}
}

func TestALongBuildCountsBesideAShortOneOfItsView(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t)
		_, resume := f.stall()
		ctx, leave := context.WithCancel(t.Context())
		read := func(i int, steps int64) *slabs.ReadRequest {
			return f.heldRead(fmt.Sprintf(`sum(max_over_time(x[30m:1s]) * %d)`, i), steps)
		}
		f.build(read(0, 1))
		time.Sleep(time.Second)
		var err error
		for i := 0; i < 100 && err == nil; i++ { // Each is for other steps.
			req := read(0, 100_000)
			req.Grid.Start = req.Grid.End - int64(i+1)*1000*step
			req.Grid.End = req.Grid.Start + 999*step
			_, err = f.summaries().Build(ctx, req, f.Shards[0].Position())
		}
		if !errors.Is(err, slabs.ErrBusy) {
			t.Errorf("the error is %v", err)
		}
		leave()
		resume()
		time.Sleep(time.Second)
	})
}

func TestABuildThatHasNotBegunEndsWithItsReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startFleet(t)
		begun, resume := f.stall()
		for i := range 2 { // These keep the lane's workers.
			f.build(f.heldRead(fmt.Sprintf(`sum(x * %d)`, i), 6))
			time.Sleep(time.Second)
		}
		if begun.Load() != 2 {
			t.Error("a build waits for another, beside a free worker")
		}
		ctx, leave := context.WithCancel(t.Context())
		left, shared := f.heldRead(`max(x)`, 6), f.heldRead(`min(x)`, 6)
		for _, req := range []*slabs.ReadRequest{left, shared} {
			if _, err := f.summaries().Build(ctx, req, f.Shards[0].Position()); err != nil {
				t.Fatal(err)
			}
		}
		done := f.build(shared)
		leave()
		resume()
		<-done
		synctest.Wait()
		if f.has(left) || !f.has(shared) {
			t.Errorf("built for nobody: %t; built for the reader that stayed: %t", f.has(left), f.has(shared))
		}
	})
}

func TestOnlyAsManyMendsBeginAsFitTheirRoom(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const views, series, steps = 12, 400, 60
		f := fleet{querytest.New(t, 1, epoch), t}
		push := func(host string, at int64, values string) {
			var text strings.Builder
			for i := range series {
				fmt.Fprintf(&text, "x{instance=%q,n=\"%d\"} %s\n", host, i, values)
			}
			f.Push(querytest.Series(t, at, step*time.Millisecond, text.String())...)
		}
		for _, host := range []string{"a", "b", "c"} {
			push(host, epoch-steps*step, fmt.Sprint("1x", steps))
		}
		var panels []plan.Query
		for i := range views {
			panels = append(panels, plan.Query{Expr: fmt.Sprintf(`sum(x{n!="%d"})`, i), Step: step * time.Millisecond, Range: time.Hour})
		}
		f.Declare(panels...)
		push("a", epoch-steps*step+1000, fmt.Sprint("2x", steps-1))

		budget := slabs.DefaultBudget()
		budget.WorkBytes = 64 << 20
		f.summaries().SetHelp(slabs.Help{Turns: turns.New(1, 1, nil), Room: slabs.NewWorkroom(budget)})
		begun, resume := f.stall()
		var readers sync.WaitGroup
		for _, e := range plan.Build(1, panels, querytest.Label, nil).Entries {
			readers.Go(func() {
				g := engine.Grid{Start: epoch - (steps-1)*step, End: epoch - step, Step: step}
				if !f.has(&slabs.ReadRequest{View: e.ID, Grid: g, MayDefer: batch.Forever, Asker: slabs.Person}) {
					t.Error("a reader that has waited its turn gets no steps")
				}
			})
		}
		synctest.Wait()
		if n := begun.Load(); n == 0 || n > views/3 {
			t.Errorf("%d of %d mends have begun", n, views)
		}
		resume()
		readers.Wait()
	})
}
