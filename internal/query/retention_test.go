package query_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
)

func TestAQueryBeyondRetentionSaysSo(t *testing.T) {
	const dropped, now = epoch + minute, epoch + 180*minute
	r := querytest.New(t, 2, dropped)
	r.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a"} 1 1`)...)
	r.Retain(time.Hour)
	r.Jump(now)
	r.Push(querytest.Series(t, now-minute, time.Minute, `x{instance="a"} 1 1`)...)
	f := func(expr string, source certificate.Source, want bool) {
		t.Helper()
		a, err := question{r, expr, now, nil}.ask(source)
		if got := slices.ContainsFunc(a.Warnings, func(w string) bool { return strings.Contains(w, "beyond the retention") }); err != nil || got != want {
			t.Errorf("%s from %s: warnings %q, error %v", expr, source, a.Warnings, err)
		}
	}
	const within, beyond = `sum(count_over_time(x[179m]))`, `sum(count_over_time(x[179m1ms]))`
	f(beyond, certificate.Exact, false) // Nothing has been dropped yet.

	r.Retain(time.Hour)
	r.Advance(2 * time.Second)
	r.Declare(plan.Query{Expr: within}, plan.Query{Expr: beyond})
	for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
		f(within, source, false)
		f(beyond, source, true)
	}
	f(`x[4h]`, certificate.Exact, true)
	f(`sum(x @ 1000)`, certificate.Auto, true)
	f(`sum(x @ end())`, certificate.Auto, false)
}
