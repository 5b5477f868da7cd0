package rulebook

import (
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/pinned"
)

// A query gets the errors of each rule that it reads, and those quote the rule's series.
func TestASelectorReadsNoRuleOfAnotherTeam(t *testing.T) {
	f := func(rule, selector string, want bool) {
		t.Helper()
		matchers, err := engine.ParseSelector(selector)
		if err != nil {
			t.Fatal(err)
		}
		rules := []pinned.Definition{{Name: "r", Expr: rule, Interval: 15_000}}
		book := New(Contents{Rules: rules, Volatile: func([]*labels.Matcher) bool { return false }}, nil)
		if reads := len(book.index.match(matchers)) > 0; reads != want {
			t.Errorf("whether %s reads %s is %t", selector, rule, reads)
		}
	}
	const join = `x{ns=~"b-.*"} * on (ns) y{ns=~"b-.*"}`
	f(join, `r{ns="a"}`, false)
	f(join, `r{ns=~"a|c"}`, false)
	f(join, `{ns=~"a-.+"}`, false)
	f(join, `r{ns=~"a-[0-9]+"}`, false)
	f(`sum by (ns) (x{ns=~"b|c"})`, `r{ns="a"}`, false)

	f(join, `r{ns="b-1"}`, true)
	f(join, `r{ns=~"b.*"}`, true)
	f(join, `r{ns=~"a|b.*"}`, true)
	f(`x{ns="b"} or y`, `r{ns="a"}`, true)
	f(`x{ns="b"} * on (id) group_left (ns) y`, `r{ns="a"}`, true)
	f(`label_replace(x{ns="b"}, "ns", "a", "", "")`, `r{ns="a"}`, true)
	f(`count_values by (ns) ("ns", x{ns="b"})`, `r{ns="1"}`, true)
	f(`histogram_quantile(0.5, x{le=~"1|2"})`, `r{le=""}`, true)
	f(`info(x{ns=""})`, `r{ns="a"}`, true)
}
