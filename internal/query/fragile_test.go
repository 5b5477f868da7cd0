package query_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
)

// Storage gives a histogram a reset hint that depends on how much was read with it. So a partial
// that is computed again may not be the one in the cell, and taking it back takes another producer's.
func TestARevisionDoesNotTakeBackAHistogramThatWasNeverAdded(t *testing.T) {
	const now = epoch + 30*minute // Storage begins a chunk at epoch.
	r := querytest.New(t, 1, now)
	push := func(series string, minutesAgo ...int64) {
		for _, ago := range minutesAgo {
			r.Push(querytest.Series(t, now-ago*minute, time.Second, fmt.Sprintf(`h{%s} {{count:%d buckets:[%[2]d]}}`, series, 20-ago))...)
		}
	}
	sum := func(source certificate.Source) *histogram.FloatHistogram {
		t.Helper()
		a, err := question{r, `sum(h)`, now, []querytest.Option{querytest.MinCoverage(0)}}.ask(source)
		if err != nil {
			t.Fatal(err)
		}
		return a.Value.(promql.Vector)[0].H
	}
	push(`instance="a",s="1"`, 10, 0, 9) // Only a read as wide as the backfill's meets the late one.
	push(`instance="a",s="2"`, 3, 2)
	push(`instance="b"`, 1, 0)
	push(`instance="c"`, 1, 0) // With only two hosts, starting afresh would be no more work.
	r.SetPlan(plan.Query{Expr: `sum(h)`, Range: 15 * time.Minute})
	if _, err := r.Ask(`sum(h)`, engine.Grid{Start: now - 15*minute, End: now, Step: step}); err != nil {
		t.Fatal(err)
	}
	if sum(certificate.Summary).CounterResetHint == sum(certificate.Exact).CounterResetHint {
		t.Fatal("the width of a read no longer changes this hint; find one that does, or drop Result.Fragile")
	}

	push(`instance="a",s="2"`, 1)
	r.Advance(15 * time.Second) // Its next sample is waited for.
	if got, want := sum(certificate.Summary), sum(certificate.Exact); got.Count != 79 || got.CounterResetHint != want.CounterResetHint {
		t.Errorf("summaries have %v with the hint %d, and raw samples %v with %d", got, got.CounterResetHint, want, want.CounterResetHint)
	}
}

// Storage hints that a histogram is no reset by the sample before it, which a cut may hide.
func TestALateHistogramDoesNotHideAResetFromAnEarlierCut(t *testing.T) {
	for _, between := range []string{"_", "stale"} {
		const now = epoch + 30*minute
		r := querytest.New(t, 1, now)
		push := func(ago int64, value string) {
			r.Push(querytest.Series(t, now-ago*minute, time.Minute, `h{instance="a"} `+value)...)
		}
		counting := func(n int) string { return fmt.Sprintf(`{{count:%d buckets:[%[1]d]}}`, n) }
		resets := func(options ...querytest.Option) (float64, string) {
			a, err := question{r, `resets(h[5m])`, now, options}.ask(certificate.Exact)
			if err != nil {
				t.Fatal(err)
			}
			return a.Value.(promql.Vector)[0].F, a.Certificate.Cut
		}
		push(3, counting(10)+" _ "+between+" "+counting(5))
		before, cut := resets()
		push(2, counting(1))
		if after, _ := resets(func(r *query.Request) { r.Cut = cut }); before != 1 || after != 1 {
			t.Errorf("with %s between: %v resets, and %v at the same cut after a late sample; want 1", between, before, after)
		}
	}
}

func TestBothSourcesDoubtTheSameCounters(t *testing.T) {
	const now = epoch + 30*minute
	for name, want := range map[string]bool{"x_total": false, "x_bucket": false, "total": true, "x_": true, "x": true} {
		r, expr := querytest.New(t, 1, now), "sum(rate("+name+"[5m]))"
		r.Push(querytest.Series(t, now-2*minute, time.Minute, name+`{instance="a"} 1 2 3`)...)
		r.Declare(plan.Query{Expr: expr})
		for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
			a, err := question{r, expr, now, nil}.ask(source)
			if err != nil || strings.Contains(fmt.Sprint(a.Infos), "might not be a counter") != want {
				t.Errorf("%s from %s: %q, %v", expr, source, a.Infos, err)
			}
		}
	}
}
