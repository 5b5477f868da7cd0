package query_test

import (
	"fmt"
	"strings"
	"testing"

	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
)

func TestATargetThatFailsOnItsReturnIsNamedAndWithholdsAfterAMinute(t *testing.T) {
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
	ask := func(at int) (string, error) {
		a, err := s.Ask(`sum(x)`, querytest.At(fromStart(at)))
		if a.Certificate.Producers.AbsentCount != 2 {
			t.Errorf("the answer for %d names %v", at, a.Certificate.Producers.Absent)
		}
		return fmt.Sprint(a.Value), onlyRefusedAs(t, refusal.Incomplete, err)
	}
	if sum, err := ask(220); err != nil || !strings.HasPrefix(sum, "{} => 1 @") {
		t.Errorf("in the first minute the sum is %s (%v), want that of the one healthy target", sum, err)
	}
	if sum, err := ask(270); err == nil {
		t.Errorf("with one of three targets, the sum is still shown as %s", sum)
	}
}
