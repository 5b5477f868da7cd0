package roster_test

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// A sender is three minutes behind from its start, and is absent until that has been learned as its usual delay. Whenever a series
// of it is replaced, and in whichever piece of a push, its sum must stay withheld.
func TestASeriesThatBeginsWhileItsSendersDelayIsLearnedIsAsLate(t *testing.T) {
	const start, every = 202, 4
	for replacedAt := 22; replacedAt <= 58; replacedAt += every {
		for _, rowsLead := range []bool{false, true} {
			s := &story{t: t, rig: querytest.New(t, 1, querytest.Epoch), due: map[int][]*batch.Batch{}}
			s.do(`push 1..260 : rows{instance="punctual"}`)
			s.runUntil(start - 2)
			for at := 2; at < 80; at += every {
				rows := `rows{batch="1"}`
				if at == replacedAt {
					rows = `rows{batch="1"}=stale rows{batch="2"}`
				} else if at > replacedAt {
					rows = `rows{batch="2"}`
				}
				pieces := []string{"x " + rows}
				if rowsLead {
					pieces = []string{rows, "x"}
				}
				for _, piece := range pieces {
					s.do(fmt.Sprintf("push %d late=180 arrives=%d : %s", at, start, piece))
				}
			}
			for now := start + 12; now < 250; now++ {
				s.runUntil(now)
				a, _ := s.rig.Ask(`sum(rows)`, querytest.At(millis(now-2)), querytest.MinCoverage(1))
				if a.Certificate.Refused != refusal.Incomplete {
					t.Errorf("replaced at %d, in its own piece: %t: at %d it is %v, with %+v", replacedAt, rowsLead, now, a.Value, a.Certificate.Producers.Absent)
					break
				}
			}
		}
	}
}
