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

// Each server's storage has its own order, and summaries have none.
func TestNoAggregationDependsOnTheOrderOfSeries(t *testing.T) {
	series := []promql.Series{{
		Metric:     labels.FromStrings("__name__", "h"),
		Histograms: []promql.HPoint{{H: &histogram.FloatHistogram{}}},
	}}
	minusZero := math.Copysign(0, -1)
	for name, values := range map[string][]float64{
		"zero": {0, minusZero, minusZero, 0},
		"late": {1<<52 + 1, 1<<52 + 2, 1<<52 + 4, 1<<52 + 5}, // A running mean cannot hold their halves.
	} {
		for i, v := range values {
			series = append(series, promql.Series{Metric: labels.FromStrings("__name__", name, "i", fmt.Sprint(i)), Floats: []promql.FPoint{{F: v}}})
		}
	}
	for expr, want := range map[string]string{
		`1 / min(zero)`:                 "-Inf",
		`1 / max(zero)`:                 "+Inf",
		`1 / min(max by (i) (zero))`:    "-Inf",
		`1 / min({__name__=~"zero|h"})`: "-Inf",
		`stdvar(late)`:                  "2.5",
		`stddev(late)`:                  fmt.Sprint(math.Sqrt(2.5)),
		`stdvar({__name__=~"late|h"})`:  "2.5",
		`1 / quantile(0.5, zero)`:       "-Inf",
		`sum(limitk(1, late)) - 2^52`:   "1",
	} {
		for seed := range uint64(20) {
			rand.New(rand.NewPCG(seed, 0)).Shuffle(len(series), func(i, j int) { series[i], series[j] = series[j], series[i] })
			v, _, err := eval(t.Context(), engine.Memory(series), expr, engine.Grid{})
			if err != nil || fmt.Sprint(v.(promql.Vector)[0].F) != want {
				t.Errorf("seed %d: %s = %v, %v; want %s", seed, expr, v, err, want)
				break
			}
		}
	}
}
