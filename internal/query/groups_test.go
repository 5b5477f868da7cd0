package query_test

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/querytest"
)

// twoOfManyGoDark has thirty hosts with a=1, and two with b=2 that go dark. It returns what is then shown.
func twoOfManyGoDark(t *testing.T) (shown func(expr string) []float64) {
	s := newScene(t)
	for i := range 32 {
		s.senders[fmt.Sprint(i)] = &sender{series: fmt.Sprintf(`%s{instance="h%d"} %d`, []string{"a", "b"}[i/30], i, 1+i/30), every: 5}
	}
	s.until(30)
	delete(s.senders, "30")
	delete(s.senders, "31")
	s.until(90)
	return func(expr string) (values []float64) {
		a, _ := s.Ask(expr, querytest.At(fromStart(85)))
		v, _ := a.Value.(promql.Vector)
		for _, sample := range v {
			values = append(values, sample.F)
		}
		return values
	}
}

func TestADarkGroupIsWithheldIfItGoesByItsName(t *testing.T) {
	shown := twoOfManyGoDark(t)
	for expr, want := range map[string]string{
		`sum by (__name__) ({__name__=~"a|b"})`:                                                   "[30]",
		`label_replace(sum by (__name__) ({__name__=~"a|b"}), "n", "$1", "__name__", "(.*)") * 1`: "[]",
	} {
		if got := fmt.Sprint(shown(expr)); got != want {
			t.Errorf("%s gives %s, want %s", expr, got, want)
		}
	}
}

func TestADarkGroupIsWithheldIfItGoesByItsValue(t *testing.T) {
	shown := twoOfManyGoDark(t)
	for expr, want := range map[string]string{
		`count_values("v", {__name__=~"a|b"})`:                     "[30]",
		`count_values without (instance) ("v", {__name__=~"a|b"})`: "[30]",
		`count_values("v", {__name__=~"a|b"} * 0)`:                 "[32]",
	} {
		if got := fmt.Sprint(shown(expr)); got != want {
			t.Errorf("%s gives %s, want %s", expr, got, want)
		}
	}
}
