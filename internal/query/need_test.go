package query

import (
	"slices"
	"testing"

	"vouch/internal/promql/engine"
)

func TestOnlyAListOfProducersInEverySelectorSparesAShard(t *testing.T) {
	for text, want := range map[string][]string{
		`x{instance="a"}`: {"a"},
		`x{instance=""}`:  {""},
		`sum(rate(x{instance=~"a|b"}[1m])) / y{instance="c"}`: {"a", "b", "c"},
		`max_over_time(x{instance=~"h[12]"}[5m:])`:            {"h1", "h2"},
		`x{instance=~"a|"}`:                                   {"", "a"},
		`x{instance!="b", instance="a"}`:                      {"a"},
		`x`:                                                   nil,
		`x{depot="d"}`:                                        nil,
		`x{instance="a"} or y`:                                nil,
		`x{instance="a"} > scalar(sum(y))`:                    nil,
		`x{instance!="a"}`:                                    nil,
		`x{instance!~"a|b"}`:                                  nil,
		`x{instance=~"a.*"}`:                                  nil,
		`x{instance=~"10.0.0.1:80"}`:                          nil,
		`x{instance=~"(?i)a|b"}`:                              nil,
		`x{instance=~"(?i:host)"}`:                            nil,
		`info(x{instance="a"})`:                               nil,
		`vouch_producer_absent{instance="a"}`:                 nil,
	} {
		expr, err := engine.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		need := needOfExpr(expr, "instance")
		if got := slices.Sorted(slices.Values(need.Producers)); need.All != (want == nil) || !slices.Equal(got, want) {
			t.Errorf("%s needs %+v, want %q", text, need, want)
		}
	}
}
