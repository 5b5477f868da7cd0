package slabs_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

// A meanwhile is a reader to whom something happens between planning a mend and making it.
type meanwhile func()

func (happen meanwhile) Aside(mend func() error) error {
	happen()
	return mend()
}

func TestAMendThatADeletionOvertakesIsNotGiven(t *testing.T) {
	const expr = `sum(sum_over_time(x[1h]))`
	for selector, whole := range map[string]bool{`x`: false, `x{m="7"}`: false, `x{instance="h1",n="0"}`: false, `y`: true} {
		t.Run(selector, func(t *testing.T) {
			f := newFleet(t, panel(expr))
			var late strings.Builder
			for i := range 500 { // So many that the mend takes turns.
				fmt.Fprintf(&late, "x{instance=\"h1\",m=\"%d\"} 1 stale\ny{instance=\"h1\",m=\"%[1]d\"} 1 stale\n", i)
			}
			f.Push(querytest.Series(t, f.Now()-6*step-2000, time.Second, late.String())...)
			var x slabs.ReadResponse
			x.Reset()
			deletions := 0
			x.Waiter = meanwhile(func() {
				deletions++
				f.Delete(selector, batch.Span{From: batch.Never, To: batch.Forever})
			})
			err := f.summaries().Read(requestFor(expr, f.Now()-3*step), f.Shards[0].Position(), &x)
			if err != nil || deletions != 1 || x.Whole() != whole {
				t.Errorf("after %d deletions, whole is %t: %v", deletions, x.Whole(), err)
			}
		})
	}
}
