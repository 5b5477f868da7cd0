package query_test

import (
	"testing"
	"time"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
)

func TestAnUnreadPushIsNamedForALookbackAndWithholdsNothing(t *testing.T) {
	r := querytest.New(t, 2, epoch)
	for turn := range 100 {
		r.Advance(15 * time.Second)
		r.Push(querytest.Series(t, r.Now(), 0, `x{instance="a"} 1`)...)
		if turn == 10 || turn == 60 {
			r.Send(&batch.Batch{Producer: batch.UnreadPush, Kind: batch.Push, Oversized: true})
		}
	}
	for turn, named := range map[int64]int{5: 0, 12: 1, 28: 1, 55: 0, 62: 1, 110: 0} {
		for r.Now() < epoch+turn*15_000 {
			r.Advance(15 * time.Second)
			r.Push(querytest.Series(t, r.Now(), 0, `x{instance="a"} 1`)...)
		}
		for _, expr := range []string{`x`, `sum(x)`} {
			a, err := r.Ask(expr, querytest.At(epoch+turn*15_000))
			if c := a.Certificate; err != nil || c.Producers.AbsentCount != named || a.Value.String() == "" {
				t.Errorf("%s at turn %d is %v, and names %v (%v)", expr, turn, a.Value, c.Producers.Absent, err)
			}
		}
	}
}
