package slabs_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

func (f fleet) pushLate(host int, age int64) {
	f.Push(querytest.Series(f.t, f.Now()-age, time.Second, fmt.Sprintf(`x{instance="h%d",n="1"} 1e6`, host))...)
}

func requestFor(expr string, at int64) *slabs.ReadRequest {
	view := plan.Build(1, []plan.Query{panel(expr)}, querytest.Label, nil).Entries[0].ID
	return &slabs.ReadRequest{View: view, Grid: engine.Grid{Start: at, End: at, Step: step}, MayDefer: batch.Forever}
}

func read(t *testing.T, from *slabs.Summaries, expr string, at int64, position uint64) (x slabs.ReadResponse) {
	t.Helper()
	x.Reset()
	err := from.Read(requestFor(expr, at), position, &x)
	if err != nil {
		t.Fatal(err)
	}
	return x
}

func TestReadersLeaveALargeBackfillItsCoresIfThoseAreShort(t *testing.T) {
	for _, c := range []struct {
		views      int
		contention float64
		want       slabs.Delay
	}{{300, 1, slabs.Distant}, {300, 0, slabs.Coming}, {20, 1, slabs.Coming}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			f := newFleet(t, panel(`sum(x)`))
			synctest.Test(t, func(*testing.T) {
				queue := turns.New(2, 2, func() float64 { return c.contention })
				task := queue.Task(turns.OneOff)
				task.Yield()
				task.Stop()
				time.Sleep(time.Second)
				f.summaries().SetHelp(slabs.Help{Turns: queue})
			})
			exprs := []string{`sum(x)`}
			for n := range c.views {
				exprs = append(exprs, fmt.Sprintf(`sum(x > %d)`, n))
			}
			f.SetPlan(panels(exprs)...)
			at, position := f.Now()-2*step, f.Shards[0].Position()
			if x := read(t, f.summaries(), exprs[1], at, position); x.Delay != c.want || f.summaries().Wanted().Empty() != (c.want == slabs.Distant) {
				t.Errorf("a reader of a new view is told %v, or has it computed against that", x.Delay)
			}
			if x := read(t, f.summaries(), exprs[0], at, position); !x.Whole() {
				t.Error("an older view cannot be read")
			}
			f.Backfill()
			f.expectRight(exprs[1])
		})
	}
}

func TestARoundCostsTheSameForAnyNumberOfBatchesAndReads(t *testing.T) {
	f := newFleet(t, panel(`sum(x)`), panel(`sum by (n) (x)`), panel(`sum(x{instance="h2"})`))
	before := f.summaries().Counts().Evaluated
	for i := range int64(50) {
		f.pushLate(1, 3*step+1000-i)
		if x := read(t, f.summaries(), `sum(x)`, f.Now()-3*step, f.Shards[0].Position()); !x.Whole() {
			t.Fatalf("before the round, a read got %+v", x)
		}
	}
	f.ServeReaders()
	if n := f.summaries().Counts().Evaluated - before; n != 4 || f.summaries().Served() != f.Shards[0].Position() {
		t.Errorf("after %d evaluations, want 4, position %d of %d is served", n, f.summaries().Served(), f.Shards[0].Position())
	}
	if f.expectRight(`sum(x)`)+f.expectRight(`sum by (n) (x)`) != 0 {
		t.Error("the round has left a view out")
	}
}

func TestARoundRepairsWhatWasStoredBehindTheLastAndWhatANewSeriesFeeds(t *testing.T) {
	f := newFleet(t, panel(`sum(x)`))
	f.scrape()
	steps := f.summaries().NewSteps()
	f.pushLate(1, step+1000)
	if err := errors.Join(f.summaries().Round().Do(), steps.Do()); err != nil {
		t.Fatal(err)
	}
	for _, late := range []string{"an old host", "a new one"} {
		err := f.summaries().Round().Do()
		if x := read(t, f.summaries(), `sum(x)`, f.Now()-step, f.Shards[0].Position()); err != nil || !x.Whole() {
			t.Fatalf("after the late sample of %s: %v, %+v", late, err, x)
		}
		f.pushLate(77, step+1000)
	}
}

// The clock stands still while the writer works, so that a slow machine does not use up the query's patience.
func TestAQueryWaitsForTheWriterAndThenGets429AndNoRawSamples(t *testing.T) {
	t.Parallel()
	synctest.Test(t, waitForTheWriter)
}

func waitForTheWriter(t *testing.T) {
	const long = `sum(sum_over_time(x[1h]))`
	f := startFleet(t, panel(long), panel(`sum(x{instance="h2"})`))
	var tooManyToMend strings.Builder
	for i := range 12_000 {
		fmt.Fprintf(&tooManyToMend, "x{instance=\"h1\",m=\"%d\"} 1 stale\n", i)
	}
	f.Push(querytest.Series(t, f.Now()-6*step-2000, time.Second, tooManyToMend.String())...)
	planned := plan.Build(1, []plan.Query{panel(long), panel(`sum(x{instance="h2"})`)}, querytest.Label, nil)
	f.Engine = query.New(query.Config{ProducerLabel: querytest.Label, Budget: f.Budget, Saw: func(string, plan.Query, bool) {},
		Plan:   func() *plan.Plan { return planned },
		Shards: func(context.Context) ([]shard.Reader, error) { return f.Readers(), nil },
		Now:    func() time.Time { return time.UnixMilli(f.Now()) }})
	f.expectRight(`sum(x{instance="h2"})`)
	before := f.summaries().Counts().Mended + f.summaries().Counts().Evaluated
	a, err := f.Ask(long, engine.Grid{Start: f.Now() - 7*step, End: f.Now() - step, Step: step})
	if after := f.summaries().Counts(); a.Certificate.Refused != refusal.Overloaded || after.Mended+after.Evaluated != before {
		t.Fatalf("without a writer it got %v, and took the counts to %+v", err, after)
	}
	var writer sync.WaitGroup
	defer writer.Wait()
	writer.Go(func() {
		time.Sleep(50 * time.Millisecond)
		f.ServeReaders()
	})
	if _, err := f.Ask(long, engine.Grid{Start: f.Now() - 7*step, End: f.Now() - step, Step: step}); err != nil {
		t.Error(err)
	}
}

func TestAReplicaThatCopiesComputesNothingEvenAfterAGapInTheStream(t *testing.T) {
	writer := newFleet(t, panel(`sum(x)`))
	other := fleet{querytest.New(t, 1, epoch), t} // It gets the same log.
	other.summaries().Tend(true, 0)
	other.SetPlan(panel(`sum(x)`))
	for range 8 {
		other.scrape()
	}
	subscription := other.summaries().Subscribe()
	follow := func() {
		t.Helper()
		writer.Backfill()
		news, err := writer.summaries().Stream(nil, subscription.Request(), nil)
		if err = errors.Join(err, subscription.Take(news, nil), other.summaries().NewSteps().Do()); err != nil {
			t.Fatal(err)
		}
	}
	follow()
	history := other.summaries().History()
	reply, err := writer.summaries().Reply(nil, history.Request())
	if history.Empty() || errors.Join(err, history.Adopt(reply, nil)) != nil {
		t.Fatal("it should have asked for what the stream no longer has")
	}
	for _, f := range []fleet{writer, other} {
		f.scrape()
		f.pushLate(1, 3*step+1000)
	}
	follow()
	other.expectRight(`sum(x)`)
	if got, want := other.summaries().Stepped(), writer.summaries().Stepped(); got != want || got.Whole < writer.Now()-step {
		t.Errorf("its new steps have come to %+v, and the writer's to %+v", got, want)
	}
	if c := other.summaries().Counts(); c.Evaluated != 0 || other.summaries().Served() != writer.Shards[0].Position() {
		t.Errorf("it has served %d, with %+v", other.summaries().Served(), c)
	}
}

// A replica that copies has no rounds to bring its extents past such samples, and the writer has no repair to send it.
func TestSamplesOnBothSidesOfAnOffsetWindowLeaveItsStepAlone(t *testing.T) {
	const expr = `sum(sum_over_time(x[15s] offset 45s))`
	f := newFleet(t, panel(expr))
	f.pushLate(1, 7*step+1000)
	f.pushLate(1, 2*step+1000)
	if x := read(t, f.summaries(), expr, f.Now()-step, f.Shards[0].Position()); !x.Whole() {
		t.Errorf("the read got %+v", x)
	}
}
