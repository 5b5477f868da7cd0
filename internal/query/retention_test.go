package query_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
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

func TestHistoryThatAnImportLeftOutForTheRetentionIsNotACleanZero(t *testing.T) {
	const day, now = 24 * 60 * minute, epoch + 20*24*60*minute
	r := querytest.New(t, 2, now)
	r.Limits.Keep = 15 * 24 * time.Hour
	r.Advance(time.Second)
	var stated batch.Import
	imports := func(host string, from, to int64) {
		b := batch.Batch{Producer: host, Kind: batch.Push, Imported: true, Import: stated}
		var points []promql.FPoint
		for at := from; at <= to; at += 5 * minute {
			points = append(points, promql.FPoint{T: at, F: 1})
		}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", host), points, nil)
		if v := r.Send(&b); v.Outcome != batch.Saved || v.Refused > 0 {
			t.Fatalf("the import was not taken: %+v", v)
		}
		r.Advance(time.Second)
	}
	f := func(expr string, at int64, want bool) {
		t.Helper()
		a, err := r.Ask(expr, querytest.At(at), querytest.MinCoverage(0))
		if got := slices.ContainsFunc(a.Warnings, func(w string) bool { return strings.Contains(w, "beyond the retention") }); err != nil || got != want {
			t.Errorf("%s, %d minutes ago: warnings %q, error %v", expr, (now-at)/minute, a.Warnings, err)
		}
	}
	imports("young", now-3*day, now)
	f(`sum(count_over_time(x[19d]))`, now-10*minute, false) // It has no older samples.

	stated = batch.Import{From: now - 15*day + 5*minute, Cut: true}
	imports("down", now-15*day+120*minute, now) // Its Prometheus has older samples, but was down when the import begins.
	for range 2 {
		f(`sum(x) or vector(0)`, now-17*day, true)
		f(`sum(x) or vector(0)`, now-15*day+20*minute, false)
		r.Restart()
		r.Advance(time.Second)
	}

	stated = batch.Import{} // An older importer says nothing.
	imports("old", now-15*day+10*minute, now)
	for range 2 {
		f(`sum(count_over_time(x[19d]))`, now-10*minute, true)
		f(`sum(x) or vector(0)`, now-17*day, true)
		f(`sum(x) or vector(0)`, now-15*day+4*minute, true)
		f(`sum(count_over_time(x[14d]))`, now-10*minute, false)
		r.Restart()
		r.Advance(time.Second)
	}

	r.Limits.Keep = 30 * 24 * time.Hour // The operator has seen what was left out.
	r.Advance(time.Minute)
	imports("old", now-20*day, now-15*day+5*minute)
	f(`sum(count_over_time(x[25d]))`, now-10*minute, true) // The other has yet to be imported again.
	stated = batch.Import{From: now - 20*day}
	imports("down", now-20*day, now-16*day)
	f(`sum(count_over_time(x[25d]))`, now-10*minute, false)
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
	r.Retain(time.Hour)
	var saved bytes.Buffer
	if err := r.Shards[0].Summaries().Save(&saved, "", func() int64 { return 0 }); err != nil {
		t.Fatal(err)
	}
	time.Sleep(time.Minute) // The samples go some time after the horizon has passed them.
	r.Checkpoint()
	r.RestartWith(func(t *slabs.Summaries) { _, _ = t.Load(saved.Bytes(), "") })
	ask := func(source certificate.Source) string {
		a, err := r.Ask(expr, querytest.At(epoch), querytest.From(source))
		if err != nil || !a.BeyondRetention {
			t.Fatalf("%s: %v, with the warnings %q", source, err, a.Warnings)
		}
		return a.Value.String()
	}
	if summary, exact := ask(certificate.Summary), ask(certificate.Exact); summary != "" || exact != "" {
		t.Errorf("summaries say %q, and raw samples %q", summary, exact)
	}
}

// No file is dropped here, so whatever goes is hidden by the floor alone.
func TestEverySourceHidesWhatTheLogHasExpired(t *testing.T) {
	const samples, now = 300, epoch + 299*minute
	r := querytest.New(t, 1, now)
	r.Push(querytest.Series(t, epoch, time.Minute, `x{instance="a"} 1x299`)...)
	r.Checkpoint()
	windows := map[string]int64{`sum(count_over_time(x[10m]))`: 10, `sum(count_over_time(x[4h]))`: 240, `sum(sum_over_time(x[2d]))`: samples}
	var declared []plan.Query
	for expr := range windows {
		declared = append(declared, plan.Query{Expr: expr, Step: time.Minute, Range: 5 * time.Minute})
	}
	r.Declare(declared...)
	for _, hidden := range []int64{0, 7, 100, 295} {
		s := r.Shards[0]
		s.Begin(s.Position()+1, r.Now())
		s.Expire(epoch+hidden*minute, 0)
		r.Advance(time.Second)
		for expr, width := range windows {
			want := fmt.Sprintf("{} => %d @[%d]", min(width, samples-hidden), int64(now))
			for _, source := range []certificate.Source{certificate.Summary, certificate.Exact} {
				a, err := r.Ask(expr, querytest.At(now), querytest.From(source))
				if err != nil || a.Value.String() != want || width > samples-hidden && !a.BeyondRetention {
					t.Errorf("with %d hidden, %s from %s is %v, %v, with the warnings %q; want %s", hidden, expr, source, a.Value, err, a.Warnings, want)
				}
			}
		}
	}
}

func TestASpoolIsTakenAsFarBackAsTheRetention(t *testing.T) {
	const day, now = 24 * 60 * minute, epoch + 20*24*60*minute
	r := querytest.New(t, 1, now)
	r.Limits.Keep = 15 * 24 * time.Hour
	r.Advance(time.Second)
	f := func(kind batch.Kind, age int64, taken bool) {
		t.Helper()
		b := batch.Batch{Producer: "a", Kind: kind}
		b.Samples.Add(labels.FromStrings("__name__", "x", "instance", "a"), []promql.FPoint{{T: now - age, F: 1}}, nil)
		v := r.Send(&b)
		r.Advance(time.Second)
		a, err := r.Ask(`x`, querytest.At(now-age), querytest.MinCoverage(0))
		if err != nil || (a.Value.String() != "") != taken || (v.Refused == 0) != taken {
			t.Errorf("a batch of kind %d that is %d days old gets %+v, and x is %v, %v", kind, age/day, v, a.Value, err)
		}
	}
	f(batch.Resend, 16*day, false)
	f(batch.Resend, 3*day, true)
	f(batch.Push, 2*day, false)
}

func TestACutFromBeforeAnUpgradeHasExpired(t *testing.T) {
	const ofVersion03 = "AkZx_Ebgr1iHxuuGy95oxgwvNT42NCEjIyMjCJ-zxA"
	_, err := querytest.New(t, 10, epoch).Ask("x", querytest.At(epoch), func(r *query.Request) { r.Cut = ofVersion03 })
	if refused, ok := errors.AsType[*refusal.Error](err); !ok || refused.Reason != refusal.CutExpired {
		t.Errorf("it gives %v", err)
	}
}
