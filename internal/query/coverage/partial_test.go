package coverage_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query"
	"vouch/internal/query/coverage"
	"vouch/internal/query/querytest"
)

// Half of depot a is dark. Only the hosts that are left have had errors, and depot b alone has a queue.
func TestWhatMissingProducersCanExplain(t *testing.T) {
	r := querytest.New(t, 2, epoch)
	for at := range 8 {
		r.Advance(step)
		for i, host := range []string{"a0", "a1", "a2", "a3", "b0"} {
			text := "up{%[1]s} 1\nload{%[1]s} 1\nall{%[1]s,code=\"200\"} %[2]d\nt_bucket{%[1]s,le=\"+Inf\"} %[2]d\n"
			if i < 2 && at >= 5 {
				continue
			} else if i >= 2 {
				text += "all{%[1]s,code=\"500\"} %[2]d\n"
			}
			if host == "b0" {
				text += "queue{%[1]s} %[2]d"
			}
			r.Push(querytest.Series(t, r.Now(), step, fmt.Sprintf(text, fmt.Sprintf("instance=%q,depot=%q", host, host[:1]), at))...)
		}
	}
	const traffic, errors = `sum(rate(all[1m]))`, `sum(rate(all{code="500"}[1m]))`
	share := func(by string) string { return `sum by (` + by + `) (rate(all[1m])) / on () group_left ` + traffic }
	named := func(e string) string { return `label_replace(` + e + `, "__name__", "r", "", "")` }
	// The trust in a result, on all samples or on those present, and then in the lack of one.
	for expr, want := range map[string]string{
		traffic + ` > 5`:                                "sure, unsure",
		`5 < ` + traffic:                                "sure, unsure",
		traffic + ` != 0`:                               "sure, unsure",
		traffic + ` < 5`:                                "unsure, sure",
		traffic + ` == 0`:                               "unsure, sure",
		traffic + ` == 5`:                               "unsure, unsure",
		`-` + traffic + ` < -5`:                         "sure, unsure",
		`-2 * ` + traffic + ` > -5`:                     "unsure, sure",
		`100 - ` + traffic + ` > 5`:                     "unsure, sure",
		`1 / ` + traffic + ` > 5`:                       "unsure, sure",
		`abs(` + traffic + ` - 9) > 5`:                  "unsure, unsure",
		`(` + traffic + ` > bool 5) == 0`:               "unsure, sure",
		`(` + traffic + ` or vector(0)) < 5`:            "unsure, sure",
		`(` + traffic + ` or vector(9)) > 5`:            "unsure, unsure",
		`min_over_time(` + traffic + `[5m:]) > 5`:       "sure, unsure",
		`deriv(` + traffic + `[5m:]) > 5`:               "unsure, unsure",
		`max(rate(all[1m])) > 5`:                        "sure, unsure",
		`rate(all[1m]) > 5`:                             "sure, unsure",
		`count(load) < 5`:                               "unsure, unsure",
		`count(sum by (depot) (rate(all[1m])) < 5) > 0`: "unsure, unsure",

		// The last value of a gauge is stale.
		`sum(load) > 5`:                              "sure of those present, unsure",
		`max(load) > 5`:                              "sure of those present, unsure",
		`min(load) > 5`:                              "unsure, unsure",
		`max(load) < 5`:                              "unsure, unsure",
		`min(rate(all[1m])) < 5`:                     "sure of those present, unsure",
		`count(load > 5) > 1`:                        "sure of those present, unsure",
		`avg(load) > 5`:                              "estimated of those present, unsure",
		`quantile(0.9, load) < 5`:                    "estimated of those present, unsure",
		`load > 2 * scalar(avg(load))`:               "estimated of those present, unsure",
		`avg(sum by (instance) (rate(all[1m]))) < 5`: "estimated of those present, estimated",
		`avg(sum by (depot) (rate(all[1m]))) < 5`:    "unsure, estimated",

		errors + ` / ` + traffic + ` > 0.1`:                             "estimated, estimated",
		errors + ` > 0.1 * ` + traffic:                                  "estimated, estimated",
		`1 - ` + errors + ` / ` + traffic + ` < 0.9`:                    "estimated, estimated",
		`(` + errors + ` or vector(0)) / ` + traffic + ` > 0.1`:         "estimated, estimated",
		`histogram_quantile(0.9, sum by (le) (rate(t_bucket[1m]))) > 1`: "estimated, estimated",
		traffic + ` / count(up) < 5`:                                    "estimated of those present, sure",
		traffic + ` / sum(rate(all[5m])) < 0.5`:                         "estimated of those present, unsure",
		traffic + ` - ` + errors + ` < 5`:                               "unsure, estimated",
		traffic + ` / sum(rate(all[1h])) < 0.5`:                         "unsure, unsure",
		traffic + ` / sum(rate(all[1m] offset 1m)) < 0.5`:               "unsure, sure",
		traffic + ` / max(load) < 0.5`:                                  "unsure, unsure",
		`sum(rate(queue[1m])) / sum(rate(all{depot="a"}[1m])) > 5`:      "unsure, sure",
		`sum(rate(all{depot="b"}[1m])) / ` + traffic + ` > 0.5`:         "unsure, sure",

		// Each result must be of the same producers on both sides, and a recorded name is a label_replace.
		share("code") + ` > 0.5`:                          "estimated, estimated",
		share("job") + ` > 0.5`:                           "estimated, estimated",
		share("depot") + ` > 0.5`:                         "unsure, unsure",
		share("depot") + ` < 0.5`:                         "unsure, unsure",
		share("instance") + ` > 0.5`:                      "unsure, unsure",
		share("instance") + ` < 0.5`:                      "sure of those present, unsure",
		named(errors) + ` / ` + named(traffic) + ` > 0.1`: "estimated, estimated",
		named(`sum by (depot) (rate(all[1m]))`) + ` > 0.5 * scalar(` + named(traffic) + `)`:                                          "unsure, unsure",
		`sum by (depot, code) (rate(all[1m])) / ignoring (code) group_left sum by (depot) (rate(all[1m])) > 0.5`:                     "estimated, estimated",
		`sum by (zone) (label_replace(rate(all[1m]), "zone", "z$1", "depot", "(.*)")) / scalar(` + traffic + `) > 0.5`:               "unsure, unsure",
		`sum by (depot) (sum by (instance) (rate(all[1m])) * on (instance) group_left (depot) load) / scalar(` + traffic + `) > 0.5`: "unsure, unsure",
		traffic + ` / count(count by (depot) (all)) < 5`:                                                                             "unsure, unsure",
		traffic + ` / sum(max by (depot) (load)) < 5`:                                                                                "unsure, unsure",
		traffic + ` / count(count by (instance) (all)) < 5`:                                                                          "estimated of those present, unsure",
		traffic + ` / count(rate(all[1m])) < 5`:                                                                                      "estimated of those present, unsure",

		traffic + ` > 5 and ` + traffic + ` < 9`:    "unsure, unsure",
		traffic + ` > 9 or ` + traffic + ` < 5`:     "sure of those present, unsure",
		traffic + ` > 5 unless ` + traffic + ` > 9`: "unsure, unsure",
		traffic + ` > 5 unless ` + traffic + ` < 9`: "estimated, unsure",
		`queue unless on () load`:                   "unsure, unsure",
	} {
		a, err := r.Ask(expr, querytest.At(r.Now()), func(r *query.Request) { r.Alerting = true })
		o, words := a.Assessment, []string{"sure", "estimated", "unsure"}
		got := words[o.True] + ", " + words[o.False]
		if o.Present != nil {
			got = words[o.PresentTrue] + " of those present, " + words[o.False]
			if present, err := r.Ask(o.Present(), querytest.At(r.Now())); err != nil || present.Certificate.Producers.AbsentCount > 0 {
				t.Errorf("%s: %+v, %v", o.Present(), present.Certificate, err)
			}
		}
		if err != nil || got != want || strings.Join(o.Missing.First, " ") != "a0 a1" {
			t.Errorf("%s: %s, want %s; missing %v, %v", expr, got, want, o.Missing, err)
		}
	}
}

// randomValue is an expression of amounts that are never negative. It avoids rate, whose extrapolation is no bound.
func randomValue(rng *rand.Rand, depth int) string {
	pick := func(all ...string) string { return all[rng.IntN(len(all))] }
	if depth == 0 {
		return fmt.Sprintf(pick("%s", "sum_over_time(%s[1m])", "max_over_time(%s[1m])", "min_over_time(%s[1m])", "count_over_time(%s[1m])"), pick("x", "y", `x{depot="1"}`))
	}
	a := randomValue(rng, depth-1)
	switch rng.IntN(7) {
	case 0:
		return fmt.Sprintf("(%s %s %s)", a, pick("+", "*", "and", "unless", "or", ">", "<"), randomValue(rng, depth-1))
	case 1:
		return fmt.Sprintf(pick("(%s > 5)", "(%s < 5)", "(%s > bool 5)", "(%s < bool 5)", "(50 / %s)", "sqrt(%s)", "abs(%s - 5)", "clamp_min(20 - %s, 0)"), a)
	}
	return fmt.Sprintf("%s %s (%s)", pick("sum", "max", "min", "count", "avg", "group"), pick("", "by (depot)", "by (instance)"), a)
}

// An outcome that is called sure must be the same once the missing samples have come.
func TestWhatIsSureIsFinal(t *testing.T) {
	type claim struct {
		expr   string
		series labels.Labels
		holds  bool
	}
	checked := 0
	for seed := range *seeds {
		rng, r := rand.New(rand.NewPCG(seed, 0)), querytest.New(t, 2, epoch)
		var backlog []promql.Series
		for at := range 8 {
			r.Advance(step)
			for host := range 6 {
				series := querytest.Series(t, r.Now(), step, fmt.Sprintf("x{instance=\"%d\",depot=\"%d\"} %d\ny{instance=\"%[1]d\",depot=\"%[2]d\"} %[4]d", host, host%2, rng.IntN(10), rng.IntN(10)))
				if host < 3 && at >= 5 {
					backlog = append(backlog, series...)
				} else {
					r.Push(series...)
				}
			}
		}
		ask := func(expr string) (*query.Answer, promql.Vector) {
			a, _ := r.Ask(expr, querytest.At(r.Now()), func(r *query.Request) { r.Alerting, r.MinCoverage = true, 1 })
			v, _ := a.Value.(promql.Vector)
			return a, v
		}
		has := func(v promql.Vector, l labels.Labels) bool {
			return slices.ContainsFunc(v, func(s promql.Sample) bool { return labels.Equal(s.Metric, l) })
		}
		var claims []claim
		for range 150 {
			value := randomValue(rng, 1+rng.IntN(3))
			expr := fmt.Sprintf("%s %c %d", value, "<>"[rng.IntN(2)], rng.IntN(30))
			a, results := ask(expr)
			_, candidates := ask(value)
			var present promql.Vector
			if a.Assessment.Present != nil && a.Assessment.PresentTrue == coverage.Sure {
				_, present = ask(a.Assessment.Present())
			}
			for _, s := range candidates {
				dark := slices.ContainsFunc(a.Withheld, func(w coverage.Withheld) bool { return w.Coverage == 0 && w.Covers(s.Metric) })
				if holds := has(results, s.Metric); holds && (a.Assessment.True == coverage.Sure || !dark && has(present, s.Metric)) ||
					!holds && !dark && a.Assessment.False == coverage.Sure {
					claims = append(claims, claim{expr, s.Metric, holds})
				}
			}
		}
		for _, s := range backlog {
			r.Push(s)
		}
		for _, c := range claims {
			if a, final := ask(c.expr); has(final, c.series) != c.holds && a.Value != nil {
				t.Errorf("seed %d: %s was sure to be %t for %s", seed, c.expr, c.holds, c.series)
			}
		}
		checked += len(claims)
		r.Close()
	}
	t.Logf("%d outcomes were sure", checked)
	if checked == 0 {
		t.Error("nothing was compared")
	}
}
