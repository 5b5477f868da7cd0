package summary

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// vector serves each of its samples as a series, whatever the selector.
type vector struct {
	storage.LabelQuerier
	samples []promql.Sample
	at      int
}

func (v vector) Querier(_, _ int64) (storage.Querier, error) { return &v, nil }

func (v *vector) Select(context.Context, bool, *storage.SelectHints, ...*labels.Matcher) storage.SeriesSet {
	return v
}
func (v *vector) Close() error                      { return nil }
func (v *vector) Err() error                        { return nil }
func (v *vector) Warnings() annotations.Annotations { return nil }
func (v *vector) Next() bool                        { v.at++; return v.at <= len(v.samples) }

func (v *vector) At() storage.Series {
	series := promql.Series{Metric: labels.FromStrings("i", strconv.Itoa(v.at))}
	if sample := v.samples[v.at-1]; sample.H != nil {
		series.Histograms = []promql.HPoint{{H: sample.H.Copy()}}
	} else {
		series.Floats = []promql.FPoint{{F: sample.F}}
	}
	return promql.NewStorageSeries(series)
}

var prometheus = promql.NewEngine(promql.EngineOpts{MaxSamples: 1e6, Timeout: time.Hour, Parser: parser.NewParser(parser.Options{})})

// ask returns Prometheus's answer to an aggregation of x, and whether it gave one with no annotation.
func ask(t *testing.T, expr string, x []promql.Sample) (answer promql.Sample, plain bool) {
	t.Helper()
	query, err := prometheus.NewInstantQuery(t.Context(), vector{samples: x}, nil, expr, time.UnixMilli(0))
	if err != nil {
		t.Fatal(err)
	}
	result := query.Exec(t.Context())
	v, err := result.Vector()
	if err != nil {
		t.Fatal(err)
	}
	if len(v) == 0 {
		return promql.Sample{F: math.NaN()}, false
	}
	return v[0], len(result.Warnings) == 0
}

func near(a, b float64) bool { return same(a, b) || math.Abs(a/b-1) < 1e-12 }

func FuzzSpecialValuesActAsInPrometheus(f *testing.F) {
	fromSeeds(f, 300, func(t *testing.T, rng *rand.Rand) {
		floats := make([]float64, 1+rng.IntN(4))
		for i := range floats {
			floats[i] = pick(rng, 1, 2.5, -7, 0, negativeZero, negativeZero, math.NaN(), math.Inf(1), math.Inf(-1))
		}
		variance, _ := floatState(Moments, floats...).Variance()
		for expr, got := range map[string]float64{
			"sum(x)": floatState(Sum, floats...).Sum(), "avg(x)": floatState(Sum, floats...).Avg(), "stdvar(x)": variance,
		} {
			if want, _ := ask(t, expr, samplesOf(floats)); !near(got, want.F) {
				t.Errorf("%s of %v = %v, want %v", expr, floats, got, want.F)
			}
		}
	})
}

func TestSumOfNegativeZerosIsPositiveAsInPrometheus(t *testing.T) {
	want, _ := ask(t, "sum(x)", samplesOf([]float64{negativeZero, negativeZero}))
	if got := floatState(Sum, negativeZero, negativeZero).Sum(); !same(got, 0) || !same(want.F, 0) {
		t.Errorf("sum = %v, and Prometheus's = %v", got, want.F)
	}
}

func FuzzExtremesMatchPrometheus(f *testing.F) {
	fromSeeds(f, 300, func(t *testing.T, rng *rand.Rand) {
		samples := anySamples(rng)
		for expr, kind := range map[string]Kind{"min(x)": Min, "max(x)": Max} {
			want, _ := ask(t, expr, samples)
			if got := stateOf(kind, samples).Extreme(); got != want.F && !same(got, want.F) {
				t.Errorf("%s of %v = %v, want %v", expr, samples, got, want.F)
			}
		}
	})
}

func FuzzQuantileIntervalHoldsPrometheusAnswer(f *testing.F) {
	fromSeeds(f, 500, func(t *testing.T, rng *rand.Rand) {
		floats := anyFloats(rng)
		s := floatState(Quantile, floats...)
		bounded := !slices.ContainsFunc(floats, func(f float64) bool { return f < 1e-300 && f != 0 })
		for _, q := range []float64{0, 0.5, 0.99, 1, rng.Float64(), pick(rng, -0.1, 1.1, math.NaN())} {
			want, _ := ask(t, fmt.Sprintf("quantile(%v, x)", q), samplesOf(floats))
			v, lo, hi := s.Quantile(q)
			holds := lo <= want.F && want.F <= hi && lo <= v && v <= hi
			if math.IsNaN(want.F) || math.IsInf(want.F, 0) {
				holds = same(v, want.F) && same(lo, v) && same(hi, v)
			}
			if !holds || bounded && (math.Abs(v/want.F-1) > 0.00542 || hi/lo > 1.0109) {
				t.Errorf("quantile %v of %v = %v in [%v, %v], want %v", q, floats, v, lo, hi, want.F)
			}
		}
	})
}

func FuzzHistogramSumMatchesPrometheus(f *testing.F) {
	fromSeeds(f, 1000, func(t *testing.T, rng *rand.Rand) {
		samples := someHistograms(rng)
		if rng.IntN(20) == 0 {
			samples = append(samples, promql.Sample{F: 1})
		}
		got, plain := stateOf(Sum, samples).HistogramSum()
		want, wantPlain := ask(t, "sum(x)", samples)
		if plain != wantPlain || plain && !nearHistogram(got, want.H) {
			t.Errorf("sum of %v:\n got %#v, %v\nwant %#v, %v", samples, got, plain, want.H, wantPlain)
		}
	})
}

func FuzzWiderZeroBucketsMatchPrometheusOrAreDeclined(f *testing.F) {
	fromSeeds(f, 500, func(t *testing.T, rng *rand.Rand) {
		samples := someHistograms(rng)
		for _, sample := range samples {
			if h := sample.H; !h.UsesCustomBuckets() && rng.IntN(3) == 0 {
				h.ZeroThreshold = pick(rng, 0.3, 0.7)
				h.NegativeSpans[0].Offset, h.PositiveSpans[0].Offset = 2, 2
			}
		}
		got, plain := stateOf(Sum, samples).HistogramSum()
		if want, wantPlain := ask(t, "sum(x)", samples); plain && (!wantPlain || !nearHistogram(got, want.H)) {
			t.Errorf("sum of %v:\n got %#v\nwant %#v, %v", samples, got, want.H, wantPlain)
		}
	})
}

func nearHistogram(a, b *histogram.FloatHistogram) bool {
	fields := func(h *histogram.FloatHistogram) []float64 {
		return slices.Concat([]float64{h.Count, h.Sum, h.ZeroCount, h.ZeroThreshold}, h.CustomValues, h.NegativeBuckets, h.PositiveBuckets)
	}
	return a.Schema == b.Schema && a.CounterResetHint == b.CounterResetHint && slices.EqualFunc(fields(a), fields(b), near) &&
		slices.Equal(a.PositiveSpans, b.PositiveSpans) && slices.Equal(a.NegativeSpans, b.NegativeSpans)
}
