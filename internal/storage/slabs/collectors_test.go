package slabs

import (
	"fmt"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/plan"
)

func TestPartialsAreAskedForOnlyWhereTheySpareAServerMoreSeriesThanTheyHaveRows(t *testing.T) {
	for _, c := range []struct {
		offered, kept string
		series        int
		pays          bool
	}{
		{"sum by (code) (rate(x[1m]))", "", 1000, true},
		{"sum by (id) (rate(x[1m]))", "", 1000, false},
		{"sum without (code) (x)", "", 1000, false},
		{"rate(x[1m])", "", 1000, false},
		{"rate(x[1m]) > 5", "", 1000, true},
		{"rate(x[1m])", "", 10, true},
		{"sum by (code) (rate(x[1m]))", "sum(rate(x[1d]))", 1000, false},
	} {
		var series []labels.Labels
		for i := range c.series {
			series = append(series, labels.FromStrings("__name__", "x", "instance", "h", "code", fmt.Sprint(i%100), "id", fmt.Sprint(i)))
		}
		match := func(expr string) []plan.Match {
			return plan.Build(1, []plan.Query{{Expr: expr}}, "instance", nil).Index().Match(series)
		}
		offered := match(c.offered)
		if pays := partialsPay(series, offered, match(c.kept)); pays != c.pays || len(offered) != 1 {
			t.Errorf("%+v: whether its %d views pay is %t", c, len(offered), pays)
		}
	}
}
