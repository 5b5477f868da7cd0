package slabs_test

import (
	"testing"
	"time"

	"vouch/internal/promql/plan"
)

// So it is after a restart, when no table has been measured.
func TestACostlyViewIsShedBeforeItHasBeenComputedInFull(t *testing.T) {
	f := newFleet(t)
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
