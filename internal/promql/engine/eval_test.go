package engine_test

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/promqltest"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/engine/enginetest"
)

const minute = 60_000

var eval enginetest.Func = func(ctx context.Context, raw storage.Queryable, text string, g engine.Grid) (parser.Value, annotations.Annotations, error) {
	expr, err := engine.Parse(text)
	if err != nil {
		return nil, nil, err
	}
	return engine.Eval(ctx, expr, g, engine.Input{Raw: raw})
}

func parse(t testing.TB, text string) parser.Expr {
	t.Helper()
	expr, err := engine.Parse(text)
	if err != nil {
		t.Fatal(err)
	}
	return expr
}

// parseWithPlaceholders turns the selectors a and b into placeholders.
func parseWithPlaceholders(t testing.TB, text string) parser.Expr {
	expr := parse(t, text)
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		if n, ok := node.(*parser.VectorSelector); ok && (n.Name == "a" || n.Name == "b") {
			*n = *engine.Placeholder(n.Name, n.LabelMatchers...)
		}
		return nil
	})
	return expr
}

func TestPrometheusSuite(t *testing.T) { enginetest.RunSuite(t, eval) }

// Small integers add up exactly in any order, so here the stock engine is an oracle for everything
// that lifting sums out of an expression could break: grids, gaps, labels, and annotations.
func TestSumsMeanWhatTheyDoInPrometheus(t *testing.T) {
	raw := promqltest.LoadedStorage(t, `
load 1m
  x{instance="a",job="j"} 1 2 stale _ 5 6 7 stale _ _ 11+1x20
  x{instance="b",job="j"} 4 _ stale 8 _ _ _ _ _ _ _ _ 16+4x8
  x{instance="c",job="k"} _ _ _ _ _ 32+8x5 stale
  h{instance="a",job="j"} {{count:1 sum:2 buckets:[1]}}+{{count:1 sum:2 buckets:[1]}}x9 stale 1+1x9
  h{instance="b",job="j"} {{count:2 sum:1 buckets:[2]}}x5 2+2x14
  target_info{instance="a",job="j",version="1"} 1x11 stale
  target_info{instance="a",job="j",version="2"} _x12 1x20
`)
	stock := enginetest.Stock(t)
	grids := []engine.Grid{
		{Start: 13 * minute, End: 13 * minute},
		{Start: 3*minute + 1, End: 3*minute + 1},
		{Start: 5 * minute, End: 5 * minute, Step: minute},
		{Start: -minute, End: 25*minute + 7, Step: 45_000},
		{Start: 2 * minute, End: 30 * minute, Step: 7 * minute},
	}
	for _, expr := range []string{
		`sum by (job) (x) + 1`,
		`avg without (instance) (x) / on () group_left sum(x)`,
		`sum by (__name__) (x)`,
		`sum(sum by (instance) (x) > 5)`,
		`sum(nothing) or vector(0)`,
		`absent(sum(x{job="k"}))`,
		`timestamp(sum by (job) (x))`,
		`topk(scalar(sum(x{instance="a"})) < bool 6, x)`,
		`count_over_time(sum by (job) (x)[5m:20s])`,
		`sum(max_over_time(sum by (job) (x offset 1m)[3m:] offset -2m))`,
		`sum_over_time(sum_over_time(sum(x)[2m:30s])[7m:2m] offset 90s)`,
		`sum_over_time(sum(x)[1s:10m]) or vector(7)`,
		`sum_over_time(sum(x)[4m:1m] @ 600 offset 1m) + sum(x)`,
		`sum_over_time(sum(x @ end())[3m:1m]) + sum(x @ start())`,
		`sum_over_time(sum(x * step() + range())[step()+2m:30s] @ end())`,
		`sum(x @ 300) * time()`,
		`sum(x)[5m:1m]`,
		`sum_over_time(sum by (job) (x)[20m:300ms])`,
		`sum by (job) (h)`,
		`histogram_count(avg(h)) + 1`,
		`histogram_quantile(0.5, (sum by (job) (x)))`,
		`sum(sum by (instance) (h))`,
		`sum(label_replace(x, "instance", "", "", ""))`,
		`info(sum by (instance, job) (x))`,
		`info(sum by (instance, job) (x offset 7m))`,
		`info(sum by (instance, job) (x @ 300 offset -1m))`,
		`info(sum by (instance, job) (x @ 300) * time())`,
		`info(sum by (instance, job) (x offset 7m + x))`,
		`info(sum by (instance, job) (last_over_time(x[2m:] offset 7m)))`,
	} {
		for _, g := range grids {
			got, want := eval.Describe(t.Context(), raw, expr, g), stock.Describe(t.Context(), raw, expr, g)
			if got != want {
				t.Errorf("%s on %+v:\n%s\nwant:\n%s", expr, g, got, want)
			}
		}
	}
}

func TestEverySumIsCorrectlyRounded(t *testing.T) {
	// These add up to 1, which a compensated sum finds only in some orders.
	values := []float64{1e200, 1e100, 1, -1e200, -1e100, 0, 0, 0}
	stock, stockWrong := enginetest.Stock(t), 0
	for seed := range uint64(50) {
		var series []promql.Series
		for i, j := range rand.New(rand.NewPCG(seed, 0)).Perm(len(values)) {
			series = append(series, promql.Series{
				Metric: labels.FromStrings("__name__", "x", "i", fmt.Sprint(i)),
				Floats: []promql.FPoint{{T: 0, F: values[j]}},
			})
		}
		series = append(series, promql.Series{
			Metric:     labels.FromStrings("__name__", "h"),
			Histograms: []promql.HPoint{{T: 0, H: &histogram.FloatHistogram{}}},
		})
		raw, g := engine.Memory(series), engine.Grid{Start: minute, End: minute}
		const want = "{} => 1 @[60000]"
		for _, expr := range []string{
			`sum(x)`,
			`avg(x) * 8`,
			`sum(x @ 0)`,
			`max_over_time(sum(x)[1m:10s])`,
			`vector(scalar(sum(x)))`,
			`quantile(scalar(sum(x)), vector(1))`,
			`max(sum by (__name__) ({__name__=~"x|h"}) and on (__name__) x)`,
		} {
			if got := eval.Describe(t.Context(), raw, expr, g); got != want {
				t.Fatalf("seed %d: %s = %s, want %s", seed, expr, got, want)
			}
		}
		if stock.Describe(t.Context(), raw, `sum(x)`, g) != want {
			stockWrong++
		}
	}
	t.Logf("Prometheus's sum was wrong in %d of 50 orders", stockWrong)
	if stockWrong == 0 {
		t.Error("the values are too easy to show anything")
	}
}

func TestHoles(t *testing.T) {
	g := engine.Grid{Start: 1000, End: 4000, Step: 1000}
	placeholders := map[string]promql.Matrix{
		"a": {
			{Metric: labels.FromStrings("k", "2"), Floats: []promql.FPoint{{T: 0, F: 9}, {T: 2000, F: 5}}},
			{Metric: labels.FromStrings("k", "1"), Floats: []promql.FPoint{{T: 1000, F: 1}, {T: 3000, F: 3}}},
		},
		"b": nil,
	}
	before := fmt.Sprint(placeholders)
	f := func(text string, g engine.Grid, want string) {
		t.Helper()
		expr := parseWithPlaceholders(t, text)
		printed := expr.String()
		v, _, err := engine.Eval(t.Context(), expr, g, engine.Input{Placeholders: placeholders, Raw: brokenStorage})
		if err != nil {
			t.Fatalf("%s: %v", text, err)
		}
		if got := strings.Join(strings.Fields(v.String()), " "); got != want {
			t.Errorf("%s = %s, want %s", text, got, want)
		}
		if m, ok := v.(promql.Matrix); ok && len(m) > 0 {
			m[0].Floats[0].F++ // The result is ours.
		}
		if expr.String() != printed || fmt.Sprint(placeholders) != before {
			t.Fatalf("%s: Eval changed its input", text)
		}
	}
	f(`a`, g, `{k="1"} => 1 @[1000] 3 @[3000] {k="2"} => 5 @[2000]`)
	f(`(a)`, engine.Grid{Start: 2000, End: 2000}, `{k="2"} => 5 @[2000]`)
	f(`-a`, g, `{k="1"} => -1 @[1000] -3 @[3000] {k="2"} => -5 @[2000]`)
	f(`-a`, engine.Grid{Start: 3500, End: 3500}, ``)
	f(`sum(a)`, g, `{} => 1 @[1000] 5 @[2000] 3 @[3000]`)
	f(`b or count(a)`, g, `{} => 1 @[1000] 1 @[2000] 1 @[3000]`)
	f(`absent(a{job="j"})`, g, `{job="j"} => 1 @[4000]`)
	f(`sum_over_time(a[4s:1s])`, engine.Grid{Start: 4000, End: 4000}, `{k="2"} => 5 @[4000] {k="1"} => 4 @[4000]`)

	if _, _, err := engine.Eval(t.Context(), engine.Placeholder("c"), g, engine.Input{Placeholders: placeholders}); err == nil {
		t.Error("a placeholder without values was taken for an empty one")
	}
}

var (
	errBroken     = errors.New("broken")
	brokenStorage = storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return nil, errBroken })
)

func TestInputsReachInsideSums(t *testing.T) {
	raw := engine.Memory([]promql.Series{{Metric: labels.FromStrings("__name__", "x"), Floats: []promql.FPoint{{T: 0, F: 1}}}})
	expr, g := parse(t, `sum(x) + 1`), engine.Grid{End: 10 * minute, Step: minute}

	v, _, err := engine.Eval(t.Context(), expr, g, engine.Input{Raw: raw, Lookback: 2 * time.Minute})
	if err != nil || len(v.(promql.Matrix)[0].Floats) != 2 {
		t.Errorf("with a lookback of two steps: %v, %v", v, err)
	}
	_, _, err = engine.Eval(t.Context(), parse(t, `sum(x)`), g, engine.Input{Raw: raw, MaxSamples: 3})
	if _, ok := errors.AsType[promql.ErrTooManySamples](err); !ok {
		t.Errorf("over the limit on samples: %v", err)
	}
	if _, _, err = engine.Eval(t.Context(), expr, g, engine.Input{Raw: brokenStorage}); !errors.Is(err, errBroken) {
		t.Errorf("with broken storage: %v", err)
	}
}

func BenchmarkOneStepOfHoles(b *testing.B) {
	var m promql.Matrix
	for i := range 20 {
		m = append(m, promql.Series{Metric: labels.FromStrings("service", fmt.Sprint(i)), Floats: []promql.FPoint{{T: minute, F: 1}}})
	}
	in := engine.Input{Placeholders: map[string]promql.Matrix{"a": m, "b": m}}
	for _, text := range []string{`a`, `sum(a)`, `100 * a / b`} {
		b.Run(text, func(b *testing.B) {
			expr := parseWithPlaceholders(b, text)
			b.ReportAllocs()
			for b.Loop() {
				if _, _, err := engine.Eval(b.Context(), expr, engine.Grid{Start: minute, End: minute, Step: 15_000}, in); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}

func BenchmarkSumOverRawSamples(b *testing.B) {
	series := make([]promql.Series, 2000)
	for i := range series {
		series[i].Metric = labels.FromStrings("__name__", "x_total", "instance", fmt.Sprint(i), "service", fmt.Sprint(i%10))
		for t := range int64(240) {
			series[i].Floats = append(series[i].Floats, promql.FPoint{T: t * 15_000, F: float64(t*int64(i)) / 7})
		}
	}
	raw, g := engine.Memory(series), engine.Grid{End: 60 * minute, Step: 15_000}
	for name, f := range map[string]enginetest.Func{"exact": eval, "stock": enginetest.Stock(b)} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				if _, _, err := f(b.Context(), raw, `sum by (service) (rate(x_total[1m]))`, g); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
