package coverage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/query/querytest"
)

// byLabels has the operators that keep or drop a series by its labels alone.
var byLabels = map[string][]string{
	"top": {"sum <grouping> (<vector>)", "sum <grouping> (<vector>)", "count <grouping> (<vector>) or on () vector(0)", "topk(500, max <grouping> (<vector>))", "<vector>"},
	"vector": {"<leaf>", "(<vector>) <set> <matching> (<vector>)", "(<vector>) <set> <matching> (<vector>)", "(<vector>) * <matching> (<vector>)",
		"(<vector>) * on (<key>) group_left (<label>) (<one>)", "(<one>) * on (<key>) group_right (<label>) (<vector>)", "(<vector>) + fill (0) (<vector>)",
		"max <grouping> (<vector>)", "last_over_time((<vector>)[30s:15s])", `label_replace(<vector>, "<label>", "$1", "<label>", "(.*)")`,
		`label_join(<vector>, "<label>", "", "<label>", "<label>")`, "info(<vector>)"},
	"leaf":     {"x", "x", "x offset 15s", "x @ end()", "y", "owner", "build", "rare", "count_over_time(x[3m])", "histogram_count(h)", `x{depot="dark"}`, "legacy"},
	"one":      {"owner", "build", "max by (<key>, <label>) (<leaf>)"},
	"set":      {"and", "or", "or", "unless"},
	"matching": {"", "on (<key>)", "on (<key>)", "on (<label>)", "on (<key>, <label>)", "on ()", "ignoring (<label>)", "ignoring (instance, pod, depot)"},
	"grouping": {"", "by (<label>)", "by (<label>)", "by (<label>)", "by (<label>, <label>)", "without (instance, pod)", "without (<label>)"},
	"key":      {"instance", "pod"},
	"label":    {"depot", "depot", "team", "version", "job", "instance", "pod"},
}

func grow(rng *rand.Rand, text string, depth int) string {
	before, rest, found := strings.Cut(text, "<")
	symbol, after, _ := strings.Cut(rest, ">")
	if !found {
		return text
	} else if symbol == "vector" && depth <= 0 {
		symbol = "leaf"
	}
	return before + grow(rng, byLabels[symbol][rng.IntN(len(byLabels[symbol]))], depth-1) + grow(rng, after, depth)
}

// Two hosts of forty are dark, and their last samples are still seen. A result that would not be there without them has nobody else.
func TestAResultThatOnlyDarkHostsGiveIsNeverShown(t *testing.T) {
	play := func(darkUntil int) *fleet {
		return playing(t, 14, func(at int, say func(string, ...any)) {
			for i := range 40 {
				kind := map[bool]string{true: "dark", false: "lit"}[i < 2]
				say(`owner{instance="kube",job="kube",pod="p%d",team=%q} 1`, i, kind)
				if kind == "dark" && at >= darkUntil {
					continue
				}
				own := fmt.Sprintf(`instance="h%d",job="j",pod="p%[1]d",depot=%q`, i, kind)
				say("x{%s} 1\nh{%[1]s} {{count:1 sum:1 buckets:[1]}}\nbuild{%[1]s,version=%q} 1", own, kind)
				if i%2 == 0 {
					say(`y{%s} 1`, own)
				}
				if i < 3 {
					say(`rare{%s} 1`, own)
				}
			}
		})
	}
	dark, never := play(6), play(0)
	ask := func(f *fleet, expr string) (promql.Vector, error) {
		a, err := f.Ask(expr, querytest.At(f.Now()), querytest.From(certificate.Exact))
		v, _ := a.Value.(promql.Vector)
		return v, err
	}
	rng := rand.New(rand.NewPCG(1, 0))
	for range 50 * *seeds {
		expr := grow(rng, "<top>", 2+rng.IntN(2))
		if strings.Contains(expr, "unless") && strings.Count(expr, "unless")+strings.Count(expr, "vector(0)") > 1 { // A result may be there for lack of another.
			continue
		}
		shown, _ := ask(dark, expr)
		without, err := ask(never, expr)
		for _, s := range shown {
			if err == nil && !slices.ContainsFunc(without, func(o promql.Sample) bool { return labels.Equal(o.Metric, s.Metric) }) {
				t.Errorf("%s shows %s", expr, s.Metric)
				break
			}
		}
	}
}
