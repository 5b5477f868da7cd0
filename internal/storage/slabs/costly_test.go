package slabs_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/slabs"
)

// So it is after a restart, when no table has been measured.
func TestACostlyViewIsShedBeforeItHasBeenComputedInFull(t *testing.T) {
	f := newFleet(t)
	f.summaries().SetHelp(slabs.Help{Turns: turns.New(4, 4, nil)})
	f.summaries().Tend(false, 0.001)
	f.summaries().LetWorkTake(20 * time.Millisecond)
	before := f.summaries().Counts().Evaluated
	f.Declare(plan.Query{Expr: `sum(mad_over_time(x[1m]))`, Step: step * time.Millisecond})
	f.scrape()
	f.Backfill()
	if s, n := f.summaries().Status(), f.summaries().Counts().Evaluated-before; s.Shed != 1 || s.Backfilling || n > 3 {
		t.Errorf("after %d evaluations it has %+v", n, s)
	}
	f.summaries().Tend(false, 1000)
	f.scrape()
	f.summaries().NewSteps()
	if f.summaries().Status().Shed != 0 {
		t.Error("with time to spare, it should be kept up")
	}
}

func TestAReplicaThatCopiesDoesNotWaitForTheHistoryOfAViewThatIsTooCostly(t *testing.T) {
	q := panel(`sum(mad_over_time(x[1m]))`)
	writer := newFleet(t)
	writer.summaries().Tend(false, 0.001)
	writer.summaries().LetWorkTake(time.Second)
	writer.Declare(q)
	other := fleet{querytest.New(t, 1, epoch), t} // It gets the same log.
	for range 8 {
		other.scrape()
	}
	other.summaries().Tend(true, 0)
	other.SetPlan(q)
	history := other.summaries().History()
	reply, err := writer.summaries().Reply(nil, history.Request())
	err = errors.Join(err, history.Adopt(reply, nil))
	if s := other.summaries().Status(); err != nil || s.Shed != 1 || s.Backfilling {
		t.Errorf("it has %+v, and the writer %+v: %v", s, writer.summaries().Status(), err)
	}
}

func TestOnePauseMakesNoViewCostly(t *testing.T) {
	t.Parallel()
	for pausedAt := int64(1); ; pausedAt++ {
		f := startFleet(t)
		f.summaries().Tend(false, 0.001)
		var looks atomic.Int64
		f.summaries().Stopwatch = func() time.Duration {
			n := looks.Add(1)
			if n >= pausedAt {
				return time.Minute + time.Duration(n)
			}
			return time.Duration(n)
		}
		f.Declare(panel(`sum(x)`))
		for range 3 {
			if costly := f.summaries().Costly(); costly != 0 {
				t.Fatalf("a pause at look %d has made %d views costly", pausedAt, costly)
			}
			f.scrape()
			f.Backfill()
		}
		if looks.Load() < pausedAt {
			return
		}
	}
}
