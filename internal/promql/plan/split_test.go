package plan_test

import (
	"strings"
	"testing"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
)

// parts says what each producer ships for a query, or why it must be exact.
func parts(t *testing.T, text string) string {
	t.Helper()
	expr, err := engine.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	split, err := plan.SplitVariant(expr, "instance", plan.Variant{})
	if err != nil {
		return "exact: " + err.Error()
	}
	var all []string
	for _, h := range split.Placeholders {
		all = append(all, strings.NewReplacer("each producer ships ", "", "its ", "", "the ", "").Replace(h.Part.String()))
	}
	return strings.Join(all, "; ")
}

func TestQueriesSplitIntoTheLargestLocalParts(t *testing.T) {
	f := func(text, want string) {
		t.Helper()
		if got := parts(t, text); got != want {
			t.Errorf("%s:\n got %s\nwant %s", text, got, want)
		}
	}
	// Aggregations across producers.
	f(`sum by (b, a, b) (rate(x[5m]))`, `exact sum by (a, b) of rate(x[5m])`)
	f(`avg without (instance) (x)`, `exact sum without (instance) of x`)
	f(`histogram_quantile(0.9, sum by (le) (rate(x[1m])))`, `exact sum by (le) of rate(x[1m])`)
	f(`max(x) / group(y) > stddev(z)`, `maximum of x; count of y; exact moments of z`)
	f(`count_values("v", x)`, `exact sum by (v) of count_values by (instance) ("v", x)`)
	f(`topk(3, rate(x[1m]))`, `series of rate(x[1m])`)
	f(`absent(up{job="a"})`, `count of up{job="a"}`)
	f(`absent_over_time(x[5m])`, `count of present_over_time(x[5m])`)

	// Within one producer.
	f(`x{instance="a"}`, `series of x{instance="a"}`)
	f(`sum(size - free)`, `exact sum of size - free`)
	f(`avg(sum by (instance) (x))`, `exact sum of sum by (instance) (x)`)
	f(`sum without (cpu) (x)`, `series of sum without (cpu) (x)`)
	f(`sum(x * on (instance) group_left (v) info)`, `exact sum of x * on (instance) group_left (v) info`)
	f(`free / size < 0.1`, `series of free / size that are < 0.1`)
	f(`x < bool 0.1`, `series of x < bool 0.1`)
	f(`sum(x and on () (vector(1) == 1))`, `exact sum of x and on () (vector(1) == 1)`)
	f(`max(max_over_time(rate(x[1m])[1h:5m]))`, `maximum of max_over_time(rate(x[1m])[1h:5m])`)

	// Not within one producer.
	f(`sum(x * on (pod) y)`, `series of x; series of y`)
	f(`x / ignoring (instance) y`, `series of x; series of y`)
	f(`sum(x or vector(0))`, `series of x`)
	f(`sum(x / scalar(y))`, `series of x; series of y`)
	f(`sum by (instance) (label_replace(x, "instance", "$1", "node", "(.*)"))`, `series of x`)
	f(`count_values("instance", x)`, `series of x`)
	f(`x / x offset 1w`, `series of x; series of x offset 1w`)
	f(`max_over_time(sum(x)[1h:5m])`, `exact sum of x`)

	// A sketch only where its bound survives.
	f(`quantile(0.9, x) * 100 > 5`, `quantile sketch of x`)
	f(`quantile(0.9, x) - quantile(0.1, x)`, `series of x; series of x`)
	f(`sum(quantile by (a) (0.9, x) > 5)`, `series of x`)
	f(`quantile(0.9, x) == 5`, `series of x`)
}

func TestWhatCannotBeSplitSaysWhy(t *testing.T) {
	for text, why := range map[string]string{
		`x[5m]`:                                       "raw samples",
		`sum(x @ 100)`:                                "@ modifier",
		`sum(x @ end())`:                              "request's own",
		`info(x)`:                                     "info()",
		`quantile_over_time(scalar(y), x[5m])`:        "depends on other producers",
		`label_replace(x, "a", "b", "c", "(")`:        "invalid regular expression",
		`histogram_quantile(2, rate(x[1m]))`:          "between 0 and 1",
		`max_over_time(deriv(x[1m] anchored)[1h:1s])`: "anchored",
		`x{a=~"` + strings.Repeat(".*a", 400) + `"}`:  "too costly",
		`sum(max_over_time(x[1h:1ms]))`:               "too costly",
		`max_over_time(sum(x)[30y:1s])`:               "too costly",
		`count(label_join(label_join(x, "a", ""` + strings.Repeat(`, "b"`, 300) + `), "c", ""` + strings.Repeat(`, "a"`, 300) + `))`: "too costly",
	} {
		if got := parts(t, text); !strings.HasPrefix(got, "exact: ") || !strings.Contains(got, why) {
			t.Errorf("%s: %s, want exact because of %q", text, got, why)
		}
	}
}
