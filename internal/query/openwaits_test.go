package query_test

import (
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
	"vouch/tools/testkit"
)

// In the time that the restore has lost, the pusher ended its series and began another.
func TestASeriesThatEndedInTheLostTimeDoesNotCountBesideItsSuccessor(t *testing.T) {
	s := restoredScene(t, `x{instance="a",k="2"} 2`, 130)
	s.until(255)
	a, err := s.Ask(`sum(x)`, querytest.At(fromStart(250)))
	if err != nil || len(a.Warnings) == 0 {
		t.Fatal(a.Warnings, err)
	}
	sum := a.Value.(promql.Vector)[0].F
	testkit.KnownIssue(t, "a-restore-counts-an-ended-series", testkit.SymptomIf(sum != 1, "two minutes later the sum is %v, for 1", sum))
}
