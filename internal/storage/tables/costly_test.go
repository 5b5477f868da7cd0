package tables_test

import (
	"testing"
	"time"

	"vouch/internal/promql/plan"
)

// So it is after a restart, when no table has been measured.
func TestACostlyViewIsShedBeforeItHasBeenComputedInFull(t *testing.T) {
	f := newFleet(t)
	f.tables().Tend(false, 0.001)
	f.tables().LetWorkTake(20 * time.Millisecond)
	before := f.tables().Counts().Evaluated
	f.Declare(plan.Query{Expr: `sum(mad_over_time(x[1m]))`, Step: step * time.Millisecond})
	f.scrape()
	f.Backfill()
	if s, n := f.tables().Status(), f.tables().Counts().Evaluated-before; s.Shed != 1 || s.Backfilling || n > 3 {
		t.Errorf("after %d evaluations it has %+v", n, s)
	}
	f.tables().Tend(false, 1000)
	f.scrape()
	f.tables().NewSteps()
	if f.tables().Status().Shed != 0 {
		t.Error("with time to spare, it should be kept up")
	}
}
