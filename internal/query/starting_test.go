package query_test

import (
	"fmt"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
	"vouch/tools/testkit"
)

func TestATargetThatFailsOnItsReturnCountsAgainstCoverage(t *testing.T) {
	both := func(name, value string) string {
		return fmt.Sprintf("%s{instance='a',job='j'} %s\n%[1]s{instance='c',job='j'} %[2]s\n", name, value)
	}
	s := newScene(t)
	s.senders["b"] = &sender{series: "up{instance='b',job='j'} 1\nx{instance='b',job='j'} 1", every: 10}
	s.pushAt(both("up", "1")+both("x", "1"), 10, 20, 30, 40, 50)
	s.pushAt(both("up", "stale")+both("x", "stale"), 60)
	s.until(175)
	s.senders["failing"] = &sender{series: both("up", "0"), every: 10}
	s.until(300)
	shown := func(at int) error {
		a, err := s.Ask(`sum(x)`, querytest.At(fromStart(at)))
		if a.Certificate.Producers.AbsentCount != 2 {
			t.Errorf("the answer for %d names %v", at, a.Certificate.Producers.Absent)
		}
		if onlyRefusedAs(t, refusal.Incomplete, err) != nil {
			return nil
		}
		return fmt.Errorf("with one of three targets, the sum for %d is shown as %v", at, a.Value)
	}
	if err := shown(270); err != nil {
		t.Error(err)
	}
	testkit.KnownIssue(t, "a-first-minute-failure-withholds-nothing", shown(220))
}
