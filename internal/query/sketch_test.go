package query_test

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/summary"
	"vouch/internal/query"
	"vouch/internal/query/querytest"
	"vouch/internal/wire/refusal"
)

func byRank(r *query.Request) { r.ErrorKind = certificate.Rank }

func confidence(least float64) querytest.Option {
	return func(r *query.Request) { r.MinConfidence = least }
}

// parcels gives each of some hosts so many series, with a sample at each of the times. Every two
// hosts see the same parcels.
func parcels(hosts, each int, value func() float64, times ...int64) (all []promql.Series) {
	for h := range hosts {
		for i := range each {
			s := promql.Series{Metric: labels.FromStrings("__name__", "weight", "instance", "h"+strconv.Itoa(h),
				"depot", "d"+strconv.Itoa(h/2%2), "parcel", strconv.Itoa(h/2*each+i))}
			for _, t := range times {
				s.Floats = append(s.Floats, promql.FPoint{T: t, F: value()})
			}
			all = append(all, s)
		}
	}
	return all
}

func answerFrom(t *testing.T, r *querytest.Rig, source certificate.Source, expr string, g engine.Grid, options ...querytest.Option) (querytest.Numbers, certificate.Bound) {
	t.Helper()
	a, err := r.Ask(expr, g, append(options, querytest.From(source), querytest.MinCoverage(0))...)
	if err != nil {
		t.Fatalf("%.200s from %s: %v", expr, source, err)
	}
	return querytest.Flatten(a.Value), a.Certificate.Error
}

func wantRefused(t *testing.T, r *querytest.Rig, reason refusal.Reason, expr string, g engine.Grid, options ...querytest.Option) {
	t.Helper()
	_, err := r.Ask(expr, g, append(options, querytest.From(certificate.Summary), querytest.MinCoverage(0))...)
	if refused, ok := errors.AsType[*refusal.Error](err); !ok || refused.Reason != reason {
		t.Errorf("%.200s: got %v, want it refused as %s", expr, err, reason)
	}
}

// checkRank holds the answer to a query about rank q between the exact ones for its bound's ends.
func checkRank(t *testing.T, r *querytest.Rig, format string, q float64, g engine.Grid) (querytest.Numbers, certificate.Bound) {
	t.Helper()
	got, b := answerFrom(t, r, certificate.Summary, fmt.Sprintf(format, q), g, byRank)
	if b.Kind != certificate.Rank || b.Confidence != 1 {
		t.Fatalf("%s has the error %+v", format, b)
	}
	below, _ := answerFrom(t, r, certificate.Exact, fmt.Sprintf(format, max(0, q-b.Bound)), g)
	above, _ := answerFrom(t, r, certificate.Exact, fmt.Sprintf(format, min(1, q+b.Bound)), g)
	if len(got) == 0 || len(got) != len(below) {
		t.Fatalf("%s has %d points, want %d", format, len(got), len(below))
	}
	for at, v := range got {
		if slack := 1e-12 * math.Abs(v); v < min(below[at], above[at])-slack || v > max(below[at], above[at])+slack {
			t.Errorf("%s at rank %v±%v is %v, not between %v and %v", format, q, b.Bound, v, below[at], above[at])
		}
	}
	return got, b
}

func TestRankSketchHoldsItsBoundWhereBinsCannot(t *testing.T) {
	t.Parallel()
	const median, now = "quantile by (depot) (%v, weight)", querytest.Epoch
	r, g := querytest.New(t, 3, now), querytest.At(now)
	r.Push(parcels(12, 500, rand.New(rand.NewPCG(1, 0)).NormFloat64, now)...)
	r.Declare(plan.Query{Expr: fmt.Sprintf(median, 0.5), Variant: plan.Variant{Ranks: true}})

	for _, format := range []string{median, "3 - 2 * sum(" + median + ")", median + " > -100"} {
		for _, q := range []float64{0.5, 0.99} {
			if _, b := checkRank(t, r, format, q, g); b.Bound > summary.RankError {
				t.Errorf("%s has a bound of %v", format, b.Bound)
			}
		}
	}
	got, _ := answerFrom(t, r, certificate.Summary, "quantile by (depot) (0.5, weight)", g, byRank)
	for _, compare := range []string{">", "> bool"} {
		wantRefused(t, r, refusal.Accuracy, fmt.Sprint("quantile by (depot) (0.5, weight) ", compare, " ", slices.Max(slices.Collect(maps.Values(got)))), g, byRank)
	}
	wantRefused(t, r, refusal.Accuracy, "quantile by (depot) (0.5, weight)", g) // It is near zero.
	wantRefused(t, r, refusal.Unplanned, "abs(quantile by (depot) (0.5, weight))", g, byRank)
}

func TestAnyPlannedSummaryServesTheRequestsThatItSatisfies(t *testing.T) {
	t.Parallel()
	const format, expr, now = "quantile(%v, weight)", "quantile(0.9, weight)", querytest.Epoch
	r, g := querytest.New(t, 2, now), querytest.At(now)
	r.Push(parcels(8, 500, rand.New(rand.NewPCG(2, 0)).ExpFloat64, now)...)

	r.Declare(plan.Query{Expr: expr})
	checkRank(t, r, format, 0.9, g)
	wantRefused(t, r, refusal.Accuracy, "quantile(0, weight)", g, byRank) // A bin's middle may be below the least value.
	wantRefused(t, r, refusal.Accuracy, expr, g, exactValues)

	r.Declare(plan.Query{Expr: expr}, plan.Query{Expr: expr, Variant: plan.Variant{Exact: true}})
	want, _ := answerFrom(t, r, certificate.Exact, expr, g)
	for _, o := range []querytest.Option{exactValues, byRank, confidence(0.9)} {
		if got, b := answerFrom(t, r, certificate.Summary, expr, g, o); b != certificate.NoError || !maps.Equal(got, want) {
			t.Errorf("got %v with the error %+v, want %v", got, b, want)
		}
	}
}

func TestVariantsDoNotShareAResultsCache(t *testing.T) {
	t.Parallel()
	const expr, now = "quantile(0.9, weight)", querytest.Epoch
	r, g := querytest.New(t, 2, now), engine.Grid{Start: now - 15_000, End: now, Step: 15_000}
	r.Push(parcels(8, 500, rand.New(rand.NewPCG(3, 0)).ExpFloat64, now-15_000, now)...)
	r.Declare(plan.Query{Expr: expr, Range: time.Minute}, plan.Query{Expr: expr, Range: time.Minute, Variant: plan.Variant{Ranks: true}})
	replies := map[certificate.ErrorKind]string{}
	for _, kind := range []certificate.ErrorKind{certificate.Rank, certificate.Relative, certificate.Rank, certificate.Relative} {
		a, err := r.Ask(expr, g, func(r *query.Request) { r.Encode, r.ErrorKind = []byte{}, kind })
		if err != nil || a.Certificate.Error.Kind != kind || replies[kind] != "" && replies[kind] != string(a.Data) {
			t.Fatalf("asking for %s: %s, %+v, %v", kind, a.Data, a.Certificate.Error, err)
		}
		replies[kind] = string(a.Data)
	}
	if replies[certificate.Rank] == replies[certificate.Relative] {
		t.Error("both sketches give the same points")
	}
}

// One replica keeps its plan all along, thins its cells as they age, and then has to revise them.
// The other gets its samples in another order, and its plan at the end.
func TestReplicasAgreeOnSketches(t *testing.T) {
	t.Parallel()
	const start, quantile, distinct = querytest.Epoch, "quantile(0.9, weight)", "count(count by (parcel) (weight))"
	queries := []plan.Query{
		{Expr: quantile, Step: time.Minute, Range: time.Hour, Variant: plan.Variant{Ranks: true}},
		{Expr: distinct, Step: time.Minute, Range: time.Hour, Variant: plan.Variant{Estimates: true}},
	}
	series := parcels(12, 900, rand.New(rand.NewPCG(4, 0)).NormFloat64, start-120_000, start-60_000, start)
	g := engine.Grid{Start: start - 120_000, End: start, Step: 60_000}
	early, late := querytest.New(t, 2, start), querytest.New(t, 2, start+10*60_000)
	agree := func() {
		t.Helper()
		late.Declare()
		late.Declare(queries...)
		for expr, o := range map[string]querytest.Option{quantile: byRank, distinct: confidence(0.99)} {
			x, xBound := answerFrom(t, early, certificate.Summary, expr, g, o)
			y, yBound := answerFrom(t, late, certificate.Summary, expr, g, o)
			if len(x) != g.Len() || !maps.Equal(x, y) || xBound != yBound || xBound.Bound == 0 {
				t.Errorf("%s is %v (%+v) on one replica, and %v (%+v) on the other", expr, x, xBound, y, yBound)
			}
		}
	}
	known, newcomer := series[:11*900], series[11*900:]
	early.Declare(queries...)
	early.Push(querytest.Between(known, 0, start-60_000)...)
	early.Advance(time.Minute)
	early.Backfill()
	early.Jump(start + 10*60_000)
	late.Push(querytest.Between(known, 0, start-60_000)...)
	agree()

	early.Push(querytest.Between(known, start-60_000, start)...)
	early.Advance(time.Minute)
	early.Push(newcomer...)
	late.Advance(time.Minute)
	late.Push(newcomer...)
	late.Push(querytest.Between(known, start-60_000, start)...)
	agree()
	checkRank(t, early, "quantile(%v, weight)", 0.9, g)
}

func TestThinnedCellsAreRebuiltWhicheverGroupIsRevised(t *testing.T) {
	t.Parallel()
	const expr, start = "quantile by (depot) (0.9, weight)", querytest.Epoch
	q, g := plan.Query{Expr: expr, Step: time.Minute, Range: time.Hour, Variant: plan.Variant{Ranks: true}}, querytest.At(start)
	r, series := querytest.New(t, 1, start), parcels(2, 900, rand.New(rand.NewPCG(5, 0)).NormFloat64, start)
	small := querytest.Series(t, start-15_000, 15*time.Second, `weight{instance="alone",depot="small"} 1 2`)
	r.Push(slices.Concat(series[:900], querytest.Between(small, 0, start-1))...)
	r.Declare(q)
	r.Advance(6 * time.Minute)
	r.Push(small...)
	r.Push(series[900:]...)
	revised, _ := answerFrom(t, r, certificate.Summary, expr, g, byRank)
	r.Declare()
	r.Declare(q)
	if fresh, _ := answerFrom(t, r, certificate.Summary, expr, g, byRank); len(fresh) != 2 || !maps.Equal(revised, fresh) {
		t.Errorf("revised summaries give %v, and new ones %v", revised, fresh)
	}
}

func TestDistinctCountsAreEstimatedOnlyForThoseWhoAllowIt(t *testing.T) {
	t.Parallel()
	const expr, few, now = "count by (depot) (count by (depot, parcel) (weight))", `count(group by (parcel) (weight{parcel=~"1.."}))`, querytest.Epoch
	r, g := querytest.New(t, 2, now), engine.Grid{Start: now - 15_000, End: now, Step: 15_000}
	r.Push(parcels(8, 3000, func() float64 { return 1 }, now-15_000, now)...)
	estimates := plan.Variant{Estimates: true}
	r.Declare(plan.Query{Expr: expr, Range: time.Minute, Variant: estimates}, plan.Query{Expr: few, Range: time.Minute, Variant: estimates})

	want, _ := answerFrom(t, r, certificate.Exact, expr, g)
	got, b := answerFrom(t, r, certificate.Summary, expr, g, confidence(0.99))
	if b.Kind != certificate.Relative || b.Bound > 0.01 || math.Abs(b.Confidence-(1-4*summary.DistinctRisk)) > 1e-12 || got.Differences(want, b.Bound) != nil {
		t.Errorf("got %v with the error %+v, want %v", got, b, want)
	}
	wantRefused(t, r, refusal.Unplanned, expr, g)
	wantRefused(t, r, refusal.Accuracy, expr, g, confidence(1-summary.DistinctRisk))
	wantRefused(t, r, refusal.Accuracy, expr+" > 6000", g, confidence(0.99))
	if got, b := answerFrom(t, r, certificate.Summary, expr+" > 7000", g, confidence(0.99)); len(got) > 0 || b.Confidence == 1 {
		t.Errorf("a threshold far above an estimate gives %v, with the error %+v", got, b)
	}
	got, b = answerFrom(t, r, certificate.Summary, few, querytest.At(now), confidence(0.99))
	if got[querytest.Place{Series: "{}", T: now}] != 100 || b != certificate.NoError {
		t.Errorf("a small count is %v, with the error %+v", got, b)
	}

	r.Declare(plan.Query{Expr: expr, Range: time.Minute})
	if got, b := answerFrom(t, r, certificate.Summary, expr, g, confidence(0.99)); !maps.Equal(got, want) || b != certificate.NoError {
		t.Errorf("exact summaries give %v with the error %+v, want %v", got, b, want)
	}
}

// NaNs sort first, and are on no side of any threshold. So the ends of an interval that reaches them say nothing of its middle.
func TestARankSketchDecidesNothingByAnIntervalThatReachesTheNaNs(t *testing.T) {
	t.Parallel()
	const now, idle, bad = querytest.Epoch, 186, 14
	r, g, n := querytest.New(t, 1, now), querytest.At(now), 0
	r.Push(parcels(1, 2001, func() float64 {
		switch n++; {
		case n <= idle:
			return math.NaN()
		case n <= idle+bad:
			return 0.2 + float64(n)/10_000
		}
		return 0.95 + float64(n)/100_000
	}, now)...)
	r.Declare(plan.Query{Expr: "quantile(0.5, weight)", Variant: plan.Variant{Ranks: true}})
	decided := 0
	for _, format := range []string{"quantile(%v, weight) < 0.9", "quantile(%v, weight) < bool 0.9"} {
		for q := 0.07; q < 0.14; q += 0.001 {
			expr := fmt.Sprintf(format, q)
			a, err := r.Ask(expr, g, byRank, querytest.From(certificate.Summary), querytest.MinCoverage(0))
			if err != nil {
				wantRefused(t, r, refusal.Accuracy, expr, g, byRank)
				continue
			}
			decided++
			got := querytest.Flatten(a.Value)
			want, _ := answerFrom(t, r, certificate.Exact, expr, g)
			if len(got) != len(want) || (a.Certificate.Error == certificate.NoError && !maps.Equal(got, want)) {
				t.Errorf("%s is %v with the error %+v, want %v", expr, got, a.Certificate.Error, want)
			}
		}
	}
	if decided == 0 {
		t.Error("no comparison was decided")
	}
}
