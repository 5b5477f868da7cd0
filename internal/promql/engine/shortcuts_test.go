package engine_test

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
)

// scrapedTogether returns the series of some hosts. Those of one host mostly have the same timestamps.
func scrapedTogether(rng *rand.Rand, hosts int, next func(last float64) float64) (all []promql.Series) {
	for host := range hosts {
		scrapes := raggedSeries(rng, func() float64 { return 0 }).Floats
		for n := range 4 {
			s := promql.Series{Metric: labels.FromStrings("__name__", "x_total", "host", fmt.Sprint(host), "n", fmt.Sprint(n)), Floats: slices.Clone(scrapes)}
			last := pick(rng, 0.0, 3, 1e6)
			for i := range s.Floats {
				last = next(last)
				s.Floats[i].F = last
			}
			if len(scrapes) > 0 && rng.IntN(5) == 0 {
				s.Floats[rng.IntN(len(scrapes))].T += 500
			}
			all = append(all, s)
		}
	}
	return all
}

func TestShortcutsGiveWhatTheStockEngineWould(t *testing.T) {
	stock := enginetest.Stock(t)
	for seed := range uint64(60) {
		rng := rand.New(rand.NewPCG(seed, 0))
		rising := func(last float64) float64 { return last + rng.Float64() }
		special := pick(rng, 7, 7, math.Inf(1), math.Inf(-1))
		odd := func(float64) float64 { return pick(rng, 0, 1, 1, 2, -3, 0.1, 0.1, math.NaN(), special) }
		zeros := func(float64) float64 { return pick(rng, 0, math.Copysign(0, -1), special, math.NaN()) }
		restarting := func(last float64) float64 { return pick(rng, 0.0, 1, 1, 1, 1, 1, 1, 1, 1, 1)*last + rng.Float64() }
		for _, c := range []struct {
			next  func(float64) float64
			exprs []string
		}{
			{rising, []string{"rate(x_total[1m])", "increase(x_total[7m] offset 3s)", "topk(3, x_total)", "bottomk(1, rate(x_total[2m]))", "quantile(0.37, x_total)"}},
			{restarting, []string{"rate(x_total[20s])", "rate(x_total[1m])", "increase(x_total[7m])"}},
			{zeros, []string{"max_over_time(x_total[1m])", "min_over_time(x_total[7m])"}},
			{odd, []string{
				"x_total > 1", "1 <= x_total", "2 - x_total", "x_total != bool 1", "x_total / max_over_time(x_total[20s])", `x_total % ignoring (n) group_left x_total{n="0"}`,
				`x_total{n="1"} * on (host) x_total{n="2"}`, `x_total * on (host) x_total{n="2"}`, `x_total{n="1"} + on (host) group_left (n) x_total{n="2"}`,
				`x_total + on (host) group_left (n) x_total{n="2"}`, `x_total{n="1"} - ignoring (n) x_total`,
				"max_over_time(x_total[1m])", "min_over_time(x_total[1m])", "quantile by (n) (0.9, x_total)", "quantile without (host) (1, x_total)", "quantile(0, x_total)",
				"count by (__name__, n) (x_total)", "count by (__name__) (rate(x_total[1m]))", "group without (n) (x_total)", "max by (n) (last_over_time(x_total[20s]))",
			}},
		} {
			raw := engine.Memory(scrapedTogether(rng, 8, c.next))
			for _, expr := range c.exprs {
				g := randomGrid(rng)
				if got, want := eval.Describe(t.Context(), raw, expr, g), stock.Describe(t.Context(), raw, expr, g); got != want {
					t.Fatalf("seed %d: %s on %+v:\n%s\nwant:\n%s", seed, expr, g, got, want)
				}
			}
		}
	}
}

// A parameter that is no plain number keeps all members.
func TestLeavingOutTheLosersDecidesNoTie(t *testing.T) {
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		distinct := pick(rng, 3, 30, 300)
		raw := engine.Memory(scrapedTogether(rng, 8, func(float64) float64 { return pick(rng, math.NaN(), 1, 1, 1) * float64(rng.IntN(distinct)) }))
		op, k, g := pick(rng, "topk", "bottomk"), 1+rng.IntN(4), randomGrid(rng)
		got := eval.Describe(t.Context(), raw, fmt.Sprintf("%s(%d, x_total)", op, k), g)
		if want := eval.Describe(t.Context(), raw, fmt.Sprintf("%s(%d + 0, x_total)", op, k), g); got != want {
			t.Fatalf("seed %d: %s(%d) on %+v:\n%s\nwant:\n%s", seed, op, k, g, got, want)
		}
	}
}

func TestQuantilesOfBucketsAreTheStockEngines(t *testing.T) {
	stock, unremarked := enginetest.Stock(t), 0
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var series []promql.Series
		for host := range 3 {
			name, scrapes := pick(rng, "a_bucket", "a_bucket", "b_bucket"), raggedSeries(rng, func() float64 { return 0 }).Floats
			for _, le := range []string{"0.5", "1", pick(rng, "2", "2", "2", "2", "2", "1.0", "many"), "10", pick(rng, "+Inf", "+Inf", "+Inf", "20")} {
				for i := range scrapes {
					scrapes[i].F = cmp.Or(pick(rng, 0, 1, 5.5)+scrapes[i].F, -float64(rng.IntN(300)/299))
				}
				metric := labels.FromStrings("__name__", name, "host", fmt.Sprint(host%2), "n", fmt.Sprint(host/2*rng.IntN(2)), "le", le)
				if !slices.ContainsFunc(series, func(s promql.Series) bool { return labels.Equal(s.Metric, metric) }) {
					series = append(series, promql.Series{Metric: metric, Floats: slices.Clone(scrapes)})
				}
			}
		}
		expr := fmt.Sprintf("histogram_quantile(%s, %s)", pick(rng, "0.5", "0.9", "1 - 0.01", "2"), pick(rng, "a_bucket", `{host="0"}`, `max by (le, host, n) (a_bucket)`))
		g := engine.Grid{Start: 5000 * rng.Int64N(100), End: 20 * minute, Step: 45_000}
		got, want := eval.Describe(t.Context(), engine.Memory(series), expr, g), stock.Describe(t.Context(), engine.Memory(series), expr, g)
		if got != want {
			t.Fatalf("seed %d: %s on %+v:\n%s\nwant:\n%s", seed, expr, g, got, want)
		} else if strings.Contains(want, "=>") && !strings.Contains(want, "PromQL") {
			unremarked++
		}
	}
	if unremarked < 50 {
		t.Errorf("only %d answers had numbers and no annotation", unremarked)
	}
}
