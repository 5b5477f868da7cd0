package engine_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
)

func pick[T any](rng *rand.Rand, choices ...T) T { return choices[rng.IntN(len(choices))] }

// raggedSeries has samples on whole seconds, so that many fall on the edges of windows.
func raggedSeries(rng *rand.Rand, number func() float64, pairs ...string) promql.Series {
	s := promql.Series{Metric: labels.FromStrings(pairs...)}
	for t := 1000 * rng.Int64N(400); t < 20*minute && rng.IntN(80) > 0; t += 1000 * pick[int64](rng, 1, 5, 5, 10, 15, 20, 20, 60, 300) {
		s.Floats = append(s.Floats, promql.FPoint{T: t, F: number()})
		if rng.IntN(12) == 0 {
			s.Floats[len(s.Floats)-1].F = math.Float64frombits(value.StaleNaN)
		}
	}
	return s
}

func randomGrid(rng *rand.Rand) engine.Grid {
	start := 5000 * rng.Int64N(240)
	if rng.IntN(2) == 0 {
		return engine.Grid{Start: start, End: start}
	}
	return engine.Grid{Start: start, End: start + 1000*rng.Int64N(900), Step: pick[int64](rng, 5000, 20_000, 45_000, 400_000)}
}

func TestAScanGivesWhatTheStockEngineWould(t *testing.T) {
	leaves := []string{"$x", "$x", "$x", "quantile_over_time(0.7, $r)", "quantile_over_time(2, $r)", "predict_linear($r, 60)", "rate($r anchored)"}
	for name, f := range parser.Functions {
		if len(f.ArgTypes) == 1 && f.ArgTypes[0] == parser.ValueTypeMatrix && !strings.HasPrefix(name, "std") { // Those are held to big numbers in package shard.
			leaves = append(leaves, name+"($r)")
		}
	}
	slices.Sort(leaves)
	stock, answered := enginetest.Stock(t), 0
	for seed := range uint64(40) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var series []promql.Series
		for i := range 6 {
			series = append(series, raggedSeries(rng, func() float64 { return float64(rng.IntN(50)) },
				"__name__", []string{"a_total", "b", "total"}[i%3], "host", fmt.Sprint(i/2)))
		}
		for _, leaf := range leaves {
			selector, offset := pick(rng, "a_total", "b", "total", `{host="1"}`), pick(rng, "", "", " offset 35s", " offset -1m")
			window := pick(rng, "[20s]", "[1m]", "[7m]")
			leaf = strings.NewReplacer("$x", selector+offset, "$r anchored", selector+window+" anchored", "$r", selector+window+offset).Replace(leaf)
			expr := fmt.Sprintf(pick(rng, "%s", "%s", "(%s) > 9", "count(%s)", "timestamp(%s)", "absent((%s))", "count_over_time((%s)[2m:25s])"), leaf)
			g := randomGrid(rng)
			got, want := eval.Describe(t.Context(), engine.Memory(series), expr, g), stock.Describe(t.Context(), engine.Memory(series), expr, g)
			if got != want {
				t.Fatalf("seed %d: %s on %+v:\n%s\nwant:\n%s", seed, expr, g, got, want)
			}
			answered += min(1, strings.Count(want, "=>"))
		}
	}
	if answered < 400 {
		t.Errorf("only %d answers had a series in them", answered)
	}
}

func TestRatesHaveTheStockEnginesBits(t *testing.T) {
	stock := enginetest.Stock(t)
	for seed := range uint64(400) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var series []promql.Series
		for i := range 5 {
			count, usual := pick(rng, 0, 0.5, 1e9, -20), pick(rng, 0, 1, 1e-3, 1e307)
			series = append(series, raggedSeries(rng, func() float64 {
				count += usual * rng.Float64()
				if rng.IntN(25) == 0 {
					count = pick(rng, 0, count/2)
				} else if rng.IntN(100) == 0 {
					return pick(rng, math.NaN(), math.Inf(1), math.Inf(-1))
				}
				return count
			}, "__name__", "x_total", "host", fmt.Sprint(i)))
		}
		expr := pick(rng, "rate", "increase") + "(x_total" + pick(rng, "[11s]", "[1m]", "[90001ms]", "[7m]") + pick(rng, ")", " offset 5500ms)")
		g := randomGrid(rng)
		if got, want := eval.Describe(t.Context(), engine.Memory(series), expr, g), stock.Describe(t.Context(), engine.Memory(series), expr, g); got != want {
			t.Fatalf("seed %d: %s on %+v:\n%s\nwant:\n%s", seed, expr, g, got, want)
		}
	}
}

func TestAnAggregationIsTheSameHoweverItIsCondensed(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		number := pick(rng,
			func() float64 { return math.Ldexp(rng.NormFloat64(), rng.IntN(2000)-1000) },
			func() float64 { return pick(rng, math.MaxFloat64, math.MaxFloat64, -math.MaxFloat64, 1, 5e-324) },
			func() float64 { return pick(rng, 1, -1, 0.1, 0, 0, 0, 0, 0, math.Inf(1), math.Inf(-1), math.NaN()) },
			rng.Float64)
		var all []promql.Series
		shares := make([][]promql.Series, 1+rng.IntN(4))
		for i := range 30 {
			s, share := raggedSeries(rng, number, "__name__", "x", "host", fmt.Sprint(i), "job", fmt.Sprint(i%2)), &shares[rng.IntN(len(shares))]
			all, *share = append(all, s), append(*share, s)
		}
		text := pick(rng, "sum", "sum", "avg", "avg", "count", "min", "max", "group") + pick(rng, "", " by (job)", " without (host)", " by (__name__, host)") + " (x)"
		agg, g := parse(t, text).(*parser.AggregateExpr), randomGrid(rng)
		var condensed promql.Matrix
		for _, share := range shares {
			m, _, err := engine.Condense(t.Context(), agg, g, engine.Input{Raw: engine.Memory(share)})
			condensed = append(condensed, m...)
			if err != nil {
				t.Fatal(err)
			}
		}
		got, _, err := engine.Eval(t.Context(), engine.Conclude(agg, engine.Placeholder("h")), g, engine.Input{Placeholders: map[string]promql.Matrix{"h": condensed}})
		want, _, _ := engine.Eval(t.Context(), agg, g, engine.Input{Raw: engine.Memory(all)})
		if sorted := func(v parser.Value) string { return sortedText(engine.ToMatrix(v)) }; err != nil || sorted(got) != sorted(want) {
			t.Fatalf("seed %d: %s is (%v)\n%s\nwant\n%s", seed, text, err, got, want)
		}
	}
}

func sortedText(m promql.Matrix) string {
	sort.Sort(m)
	return m.String()
}
