package evaluate

import (
	"context"
	"fmt"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
	"vouch/internal/ruler/whatif"
)

func TestARecheckThatAgreesTakesNoSecondReading(t *testing.T) {
	d := querytest.New(t, 2, epoch)
	r := &rule.Rule{Spec: &rule.Spec{Name: "High", Expr: "sum(x) > 100"}, Group: &rule.Group{Interval: 15_000}}
	d.Declare(plan.Query{Expr: r.Expr, Step: 15 * time.Second, Range: time.Hour})
	e := New(whatif.New(d.Engine), query.Defaults(), "")
	s := &alert.State{Last: epoch, Since: epoch}
	for step := range 12 {
		d.Advance(15 * time.Second)
		for host := step / 6; host < 20; host++ { // The first goes dark halfway.
			d.Push(querytest.Series(t, d.Now()-5000, 0, fmt.Sprintf(`x{instance="%d"} 1`, host))...)
		}
		for {
			decision, err := e.Decide(t.Context(), &Task{Rule: r}, s, certificate.Auto)
			if err != nil {
				break
			}
			s = s.After(r, &decision)
		}
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, contradicted := range []bool{false, true} {
		_, seen, err := e.see(t.Context(), &Task{Rule: r}, s, engine.Grid{Start: epoch + 60_000, End: s.Last, Step: 15_000}, certificate.Auto)
		if err != nil || seen.gone.Settled {
			t.Fatalf("the first reading has failed, or misses nobody: %v", err)
		}
		if _, err := seen.corrections(ended, s); (err != nil) != contradicted {
			t.Errorf("contradicted is %t, and a recheck that can read no more has the error %v", contradicted, err)
		}
		if found, err := seen.corrections(t.Context(), s); err != nil || (len(found) == 1) != contradicted {
			t.Errorf("contradicted is %t, and the corrections are %v, %v", contradicted, found, err)
		}
		d.Push(querytest.Series(t, epoch+149_000, 0, `x{instance="5"} 1000`)...)
	}
}
