package rule

import (
	"fmt"
	"reflect"
	"testing"
)

func fileOf(exprs ...string) File {
	g := Group{Name: "g", Interval: 15_000}
	for _, expr := range exprs {
		g.Rules = append(g.Rules, Spec{Name: "A", Expr: expr})
	}
	return File{Groups: []Group{g}}
}

func TestRulesThatDifferOnlyInNumbersShareAServerUnlessTheyAreMany(t *testing.T) {
	const expr = `sum(rate(load1{depot="d1"}[5m])) > 0.5`
	s := NewSet(map[string]File{"a": fileOf(expr, `sum(rate(load1{depot="d1"}[30m])) > 12`,
		`sum(rate(load1{depot="d2"}[5m])) > 0.5`, `sum(rate(load5{depot="d1"}[5m])) > 0.5`)})
	for i, r := range s.Rules {
		if shares := r.Home == s.Rules[0].Home; shares != (i < 2) {
			t.Errorf("that %s goes with the first is %t", r.Expr, shares)
		}
	}
	for i := range largestFamily {
		other := s.Rules[2]
		s = s.With(map[string]File{fmt.Sprint("b", i): fileOf(expr)}, nil)
		if afresh := NewSet(s.Files); !reflect.DeepEqual(s, afresh) {
			t.Fatalf("after %d edits, a server that has loaded a snapshot has other rules", i+1)
		} else if s.Rules[2] != other {
			t.Fatal("a rule that has not changed has been made anew")
		}
	}
	homes := map[ID]bool{}
	for _, r := range s.Rules {
		homes[r.Home] = true
	}
	if len(homes) != len(s.Rules) {
		t.Errorf("%d rules have %d homes", len(s.Rules), len(homes))
	}
}
