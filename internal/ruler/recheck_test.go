package ruler

import (
	"context"
	"fmt"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

func TestARecheckThatAgreesTakesNoSecondReading(t *testing.T) {
	d := newDesk(t, epoch)
	d.load("rules", "groups: [{name: g, rules: [{alert: High, expr: sum(x) > 100}]}]")
	for step := range 12 {
		d.Advance(15 * time.Second)
		for host := step / 6; host < 20; host++ { // The first goes dark halfway.
			d.Push(querytest.Series(t, d.Now()-5000, 0, fmt.Sprintf(`x{instance="%d"} 1`, host))...)
		}
		d.catchUp()
	}
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	for _, contradicted := range []bool{false, true} {
		r, s := d.named("High")
		_, seen, err := d.evaluator.see(t.Context(), r, s, engine.Grid{Start: epoch + 60_000, End: s.Last, Step: 15_000}, certificate.Auto)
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
