package finish

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

const now = 1_800_000_000_000

// parse takes each selector for a placeholder.
func parse(t testing.TB, text string) parser.Expr {
	expr, err := engine.Parse(text)
	if err != nil {
		t.Fatalf("%s: %v", text, err)
	}
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if s, ok := n.(*parser.VectorSelector); ok {
			*s = *engine.Placeholder(s.Name)
		}
		return nil
	})
	return expr
}

func pick[T any](rng *rand.Rand, of ...T) T { return of[rng.IntN(len(of))] }

func randomExpr(rng *rand.Rand, depth int) string {
	if depth == 0 {
		return pick(rng, "a", "b", "c", "a", "b", "c", "vector(2)")
	}
	left, right := randomExpr(rng, depth-1), randomExpr(rng, rng.IntN(depth))
	op := pick(rng, "+", "-", "*", "/", "%", "^", "atan2", "==", "!=", ">", ">=", "<", "<=", "> bool", "== bool", "<= bool")
	by := pick(rng, "", "", "", "on ()", "on (x)", "on (x, __name__)", "on (le, x)", "ignoring (le)", "ignoring (x, le)", "ignoring (__name__)", "ignoring ()")
	number := pick(rng, "0", "1", "2", "(0.5 * 4)", "(1 > bool 0)", "NaN", "(-Inf)", "(3 - 2 ^ 2)")
	return pick(rng,
		fmt.Sprintf("(%s %s %s)", left, op, number),
		fmt.Sprintf("(%s %s %s)", number, op, left),
		fmt.Sprintf("(%s %s %s %s)", left, op, by, right),
		fmt.Sprintf("(%s %s %s %s)", left, op, by, right),
		fmt.Sprintf("(%s %s %s %s)", left, pick(rng, "and", "or", "unless"), by, right),
		fmt.Sprintf("histogram_quantile(%s, %s)", pick(rng, "0", "0.5", "0.99", "1", "2", "NaN"), left),
		fmt.Sprintf("%s(%s)", pick(rng, "absent", "", ""), left))
}

func randomInput(rng *rand.Rand) (m promql.Matrix) {
	names := pick(rng, []string{""}, []string{""}, []string{"m"}, []string{"m", "n", ""})
	bounds := pick(rng, []string{""}, []string{"1", "2", "+Inf"}, []string{"1", "1.0", "+Inf", "x", ""})
	for range rng.IntN(6) {
		l := labels.NewBuilder(labels.EmptyLabels())
		l.Set("__name__", pick(rng, names...)).Set("le", pick(rng, bounds...)).Set("x", pick(rng, "1", "2", ""))
		if rng.IntN(10) == 0 {
			l.Set(pick(rng, "__unit__", "__type__", "A"), "u")
		}
		s := promql.Series{Metric: l.Labels(), Floats: []promql.FPoint{{T: now, F: pick(rng, 0, 1, 2, 2, 7.5, -3, math.NaN(), math.Inf(1))}}}
		if rng.IntN(100) == 0 {
			s = promql.Series{Metric: s.Metric, Histograms: []promql.HPoint{{T: now, H: new(histogram.FloatHistogram)}}}
		}
		if !slices.ContainsFunc(m, func(other promql.Series) bool { return labels.Equal(other.Metric, s.Metric) }) {
			m = append(m, s)
		}
	}
	return m
}

func FuzzAProgramGivesWhatTheEngineDoes(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		const cases = 1500
		rng, answered := rand.New(rand.NewPCG(seed, 0)), 0
		for range cases {
			text := randomExpr(rng, 1+rng.IntN(3))
			expr, g := parse(t, text), engine.Grid{Start: now, End: now, Step: pick[int64](rng, 0, 15_000)}
			given := map[string]promql.Matrix{"a": randomInput(rng), "b": randomInput(rng), "c": randomInput(rng)}
			value, ok := Compile(expr).Run(g, given)
			if !ok {
				continue
			}
			answered++
			expected, notes, err := engine.Eval(t.Context(), expr, g, engine.Input{Placeholders: given})
			if err != nil || len(notes) > 0 {
				t.Fatalf("seed %d: %s on %v is answered, but the engine says %v, %v", seed, text, given, notes, err)
			}
			got, want := strings.Split(value.String(), "\n"), strings.Split(expected.String(), "\n")
			if g.Step == 0 && strings.Contains(text, "histogram_quantile") { // The engine lists those in any order.
				slices.Sort(got)
				slices.Sort(want)
			}
			if !slices.Equal(got, want) {
				t.Fatalf("seed %d: %s on %v gives %q, and the engine %q", seed, text, given, got, want)
			}
		}
		if answered < cases/3 {
			t.Errorf("only %d of %d were answered", answered, cases)
		}
	})
}

func BenchmarkARatio(b *testing.B) {
	expr, g := parse(b, "a / b > 0.0075 * 1.2"), engine.Grid{Start: now, End: now}
	one := promql.Matrix{{Floats: []promql.FPoint{{T: now, F: 1}}}}
	given, p := map[string]promql.Matrix{"a": one, "b": one}, Compile(expr)
	b.Run("program", func(b *testing.B) {
		for b.Loop() {
			p.Run(g, given)
		}
	})
	b.Run("engine", func(b *testing.B) {
		for b.Loop() {
			engine.Eval(b.Context(), expr, g, engine.Input{Placeholders: given})
		}
	})
}
