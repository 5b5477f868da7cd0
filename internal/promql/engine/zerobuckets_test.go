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
		v, _, err := engine.Eval(t.Context(), expr, engine.Grid{}, engine.Input{Raw: engine.Memory(series)})
		if err != nil {
			t.Fatal(err)
		}
		h := v.(promql.Vector)[0].H
		total := h.ZeroCount
		for _, count := range h.PositiveBuckets {
			total += count
		}
		if math.Abs(total-h.Count) > 1e-9 {
			return fmt.Errorf("seed %d: %s has %v in its buckets, of %v", seed, text, total, h.Count)
		}
	}
	return nil
}

func TestASumOfHistogramsHasEachObservationOnce(t *testing.T) {
	for _, text := range []string{"sum(x)", "avg(x)"} {
		if err := miscounts(t, text); err != nil {
			t.Error(err)
		}
	}
}

func TestAddingTwoHistogramsMiscountsAsInPrometheus(t *testing.T) {
	const text = `x{i="0"} + on () x{i="1"}`
	if miscounts(t, text) == nil {
		t.Error("Prometheus's engine now adds these rightly; take the limit out of docs/known-issues.md")
	}
}
