package coverage_test

import (
	"fmt"
	"strings"
	"testing"

	"vouch/internal/query"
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

		traffic + ` > 5 and ` + traffic + ` < 9`:    "unsure, unsure",
		traffic + ` > 9 or ` + traffic + ` < 5`:     "sure of those present, unsure",
		traffic + ` > 5 unless ` + traffic + ` > 9`: "unsure, unsure",
		traffic + ` > 5 unless ` + traffic + ` < 9`: "estimated, unsure",
		`queue unless on () load`:                   "unsure, unsure",
	} {
		a, err := r.Ask(expr, querytest.At(r.Now()), func(r *query.Request) { r.Alerting = true })
		o, words := a.Outlook, []string{"sure", "estimated", "unsure"}
		got := words[o.True] + ", " + words[o.False]
		if o.Present != "" {
			got = words[o.PresentTrue] + " of those present, " + words[o.False]
			if present, err := r.Ask(o.Present, querytest.At(r.Now())); err != nil || present.Certificate.Producers.AbsentCount > 0 {
				t.Errorf("%s: %+v, %v", o.Present, present.Certificate, err)
			}
		}
		if err != nil || got != want || strings.Join(o.Missing, " ") != "a0 a1" {
			t.Errorf("%s: %s, want %s; missing %q, %v", expr, got, want, o.Missing, err)
		}
	}
}
