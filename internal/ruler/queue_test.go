package ruler

import (
	"testing"

	"vouch/internal/ruler/rule"
)

func TestOneTeamsSlowRulesHoldUpNoneOfAnothers(t *testing.T) {
	q := newQueue()
	put := func(team string, n int) {
		for range n {
			q.put(&slot{rule: &rule.Rule{Spec: &rule.Spec{Within: team}}})
		}
	}
	put("slow", 1000)
	var finish func()
	for range 4 {
		_, finish = takeSlot(t.Context(), q, q)
	}
	put("quick", 50)
	put("", 50)
	finish()
	taken := map[string]int{}
	for range 60 {
		s, done := takeSlot(t.Context(), q, q)
		taken[s.rule.Within]++
		done()
	}
	if taken["quick"] != 30 || taken[""] != 30 {
		t.Errorf("the one free worker takes %v", taken)
	}
}
