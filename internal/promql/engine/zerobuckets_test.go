package engine_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
)

func miscounts(t *testing.T, text string) error {
	expr, err := engine.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	for seed := range uint64(500) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var series []promql.Series
		for i := range 2 + rng.IntN(3) {
			h := &histogram.FloatHistogram{Schema: rng.Int32N(4), Count: 16, ZeroCount: 1, PositiveBuckets: []float64{1, 2, 4, 8}}
			first := 1 + rng.Int32N(6)
			h.PositiveSpans = []histogram.Span{{Offset: first, Length: 4}}
			h.ZeroThreshold = float64(rng.IntN(2)) * 0.999 * math.Exp2(float64(first-1)/float64(int(1)<<h.Schema))
			series = append(series, promql.Series{Metric: labels.FromStrings("__name__", "x", "i", fmt.Sprint(i)), Histograms: []promql.HPoint{{H: h}}})
		}
		changing := promql.Series{Metric: labels.FromStrings("__name__", "changing")}
		for i, s := range series {
			changing.Histograms = append(changing.Histograms, promql.HPoint{T: int64(i - len(series)), H: s.Histograms[0].H})
		}
		series = append(series, changing)
		v, _, err := engine.Eval(t.Context(), expr, engine.Grid{}, engine.Input{Raw: engine.Memory(series)})
		if err != nil {
			t.Fatal(err)
		}
		if len(v.(promql.Vector)) == 0 {
			t.Fatalf("seed %d: %s has no result", seed, text)
		}
		for _, s := range v.(promql.Vector) {
			total := s.H.ZeroCount
			for _, count := range s.H.PositiveBuckets {
				total += count
			}
			if math.Abs(total-s.H.Count) > 1e-9 {
				return fmt.Errorf("seed %d: %s has %v in its buckets, of %v", seed, text, total, s.H.Count)
			}
		}
	}
	return nil
}

func TestASumOfHistogramsHasEachObservationOnce(t *testing.T) {
	for _, text := range []string{"sum(x)", "avg(x)", `x{i="0"} + on () x{i="1"}`, `x{i="0"} - on () x{i="1"}`, `x + on () group_left x{i="1"}`,
		`x{i="0"} - on () group_right x`, `2 * (x{i="0"} + on () fill (0) x{i="1"})`} {
		if err := miscounts(t, text); err != nil {
			t.Error(err)
		}
	}
}

func TestAWindowOfUnlikeHistogramsMiscountsAsInPrometheus(t *testing.T) {
	if miscounts(t, `sum_over_time(changing[1m])`) == nil {
		t.Error("Prometheus's engine now adds these rightly; take the limit out of docs/known-issues.md")
	}
}
