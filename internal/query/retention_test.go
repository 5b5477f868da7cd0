package query_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/tables"
	"vouch/tools/testkit"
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

func TestBothSourcesAgreeBeyondTheRetention(t *testing.T) {
	synctest.Test(t, compareBeyondTheRetention)
}

func compareBeyondTheRetention(t *testing.T) {
	const expr, now = `sum(x)`, epoch + 180*minute
	time.Sleep(time.Until(time.UnixMilli(now))) // The raw store goes by this clock.
	r := querytest.New(t, 1, epoch+minute)
	r.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a"} 1 1`)...)
	r.Checkpoint()
	r.Jump(now)
	r.Push(querytest.Series(t, now-minute, time.Minute, `x{instance="a"} 1 1`)...)
	r.Declare(plan.Query{Expr: expr, Step: time.Minute, Range: 4 * time.Hour})
	var saved bytes.Buffer
	if err := r.Shards[0].Tables().Save(&saved, ""); err != nil {
		t.Fatal(err)
	}
	r.Retain(time.Hour)
	time.Sleep(time.Minute) // The samples go some time after the horizon has passed them.
	r.Checkpoint()
	r.RestartWith(func(t *tables.Tables) { _ = t.Load(saved.Bytes(), "") })
	ask := func(source certificate.Source) string {
		a, err := r.Ask(expr, querytest.At(epoch), querytest.From(source))
		if err != nil || !a.BeyondRetention {
			t.Fatalf("%s: %v, with the warnings %q", source, err, a.Warnings)
		}
		return a.Value.String()
	}
	var symptom error
	if summary, exact := ask(certificate.Auto), ask(certificate.Exact); summary != exact {
		symptom = fmt.Errorf("summaries say %q, and raw samples %q", summary, exact)
	}
	testkit.KnownIssue(t, "summaries-outlive-the-retention", symptom)
}
