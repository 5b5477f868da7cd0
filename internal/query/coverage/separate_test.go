package coverage

import (
	"testing"

	"vouch/internal/promql/engine"
)

func TestAQuerySeparatesALabelIfNoResultDependsOnAnotherValueOfIt(t *testing.T) {
	for text, want := range map[string]bool{
		`x`:                            true,
		`sum by (l) (rate(x[1m])) > 2`: true,
		`sum without (m) (x)`:          true,
		`histogram_quantile(0.9, sum by (l, le) (x))`: true,
		`sum by (l) (x) / sum by (l) (y)`:             true,
		`x * on (l) group_left (m) y`:                 true,
		`topk by (l) (2, x)`:                          true,
		`sum by (l) (x) or vector(0)`:                 true,

		`sum(x)`:                                                false,
		`sum without (l) (x)`:                                   false,
		`topk(2, sum by (l) (x))`:                               false,
		`topk by (l) (scalar(y), x)`:                            false,
		`x / scalar(sum(x))`:                                    false,
		`x / on () group_left sum(x)`:                           false,
		`x unless ignoring (l) y`:                               false,
		`count_values by (l) ("l", x)`:                          false,
		`sum by (l) (x * on (m) group_left (l) y)`:              false,
		`sum by (l) (label_replace(x, "l", "$1", "m", "(.*)"))`: false,
		`sum by (l) (x) or absent(y{l="a"})`:                    false,
	} {
		expr, err := engine.Parse(text)
		if err != nil {
			t.Fatal(err)
		}
		if rule := NewRule(expr, "instance"); rule.Separates("l") != want || rule.Separates("__name__") {
			t.Errorf("%s: want %t", text, want)
		}
	}
}
