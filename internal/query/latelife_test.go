package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// A series ends at 25 s, begins again at 50 s, and loses its samples of 70 to 85 s.
func TestAHoleBehindLateSamplesOfASeriesThatHadEndedIsNamed(t *testing.T) {
	ended := func(t *testing.T) *scene {
		s := newScene(t)
		s.pushAt(paced, 5, 10, 15, 20)
		s.pushAt(`x{instance="a"} stale`, 25)
		return s
	}
	const expr = `sum(count_over_time(x[45s]))`

	t.Run("in order", func(t *testing.T) {
		s := ended(t)
		s.pushAt(paced, 50, 55, 60, 65, 90, 95, 100)
		s.wantNamed(expr, 90, true)
	})
	t.Run("late", func(t *testing.T) {
		s := ended(t)
		s.pushAt(paced, 90, 95, 100)
		for at := 50; at <= 65; at += 5 {
			s.send(&sender{}, at, paced)
		}
		a, err := s.Ask(expr, querytest.At(fromStart(90)))
		if err != nil {
			t.Fatal(err)
		} else if a.Certificate.Producers.AbsentCount == 0 {
			err = fmt.Errorf("9 samples were due, and the answer is clean: %v", a.Value)
		}
		testkit.KnownIssue(t, "a-hole-behind-late-samples-after-an-ending", err)
	})
}
