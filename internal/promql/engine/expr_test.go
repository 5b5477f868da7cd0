package engine_test

import (
	"slices"
	"testing"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

func TestResolve(t *testing.T) {
	f := func(text, want string, depends bool) {
		t.Helper()
		expr := parse(t, text)
		printed := expr.String()
		resolved, err := engine.Resolve(expr, engine.Grid{Start: minute, End: 11 * minute, Step: 30_000})
		if err != nil || resolved.String() != want {
			t.Fatalf("%s resolves to %v (%v), want %s", text, resolved, err, want)
		}
		if engine.DependsOnGrid(expr) != depends || engine.DependsOnGrid(resolved) || expr.String() != printed {
			t.Errorf("%s: depends on the grid: %v, and after Resolve: %v", expr, engine.DependsOnGrid(expr), engine.DependsOnGrid(resolved))
		}
		parser.Inspect(resolved, func(node parser.Node, _ []parser.Node) error {
			if _, ok := node.(*parser.StepInvariantExpr); ok {
				t.Errorf("%s keeps a step-invariant wrapper", text)
			}
			return nil
		})
	}
	f(`rate(x[2m*2]) + y @ 5`, `rate(x[4m]) + y @ 5.000`, false)
	f(`rate(x[2*step()])`, `rate(x[1m])`, true)
	f(`x offset (range())`, `x offset 10m`, true)
	f(`sum(x @ end())`, `sum(x @ 660.000)`, true)
	f(`max_over_time(x[5m:step()])`, `max_over_time(x[5m:30s])`, true)
	f(`max_over_time(x[5m:] @ start())`, `max_over_time(x[5m:] @ 60.000)`, true)
	f(`topk(step(), x) * end()`, `topk(30, x) * 660`, true)
}

func TestSpan(t *testing.T) {
	f := func(text string, lookback time.Duration, wantFrom, wantTo int64) {
		t.Helper()
		from, to := engine.Span(parseWithPlaceholders(t, text), engine.Grid{Start: 60 * minute, End: 70 * minute, Step: minute}, lookback)
		if from != wantFrom || to != wantTo {
			t.Errorf("%s reads %d to %d, want %d to %d", text, from, to, wantFrom, wantTo)
		}
	}
	f(`x`, 0, 55*minute+1, 70*minute)
	f(`x offset -1m`, 2*time.Minute, 59*minute+1, 71*minute)
	f(`max_over_time(rate(x[step()])[10m:] offset 1m)`, 0, 48*minute+1, 69*minute)
	f(`a + rate(x[1m] @ start())`, 0, 59*minute+1, 60*minute)
	f(`info(a)`, 0, 55*minute+1, 70*minute)
	f(`a + 1`, 0, 0, -1)
}

func TestMemoryListsLabelsWithinItsRange(t *testing.T) {
	q, err := engine.Memory([]promql.Series{
		{Metric: labels.FromStrings("k", "2"), Floats: []promql.FPoint{{T: 5}}},
		{Metric: labels.FromStrings("k", "1", "l", "1"), Floats: []promql.FPoint{{T: 9}}},
		{Metric: labels.FromStrings("k", "3", "m", "1"), Floats: []promql.FPoint{{T: 4}, {T: 10}}},
	}).Querier(5, 9)
	if err != nil {
		t.Fatal(err)
	}
	names, _, _ := q.LabelNames(t.Context(), nil)
	values, _, _ := q.LabelValues(t.Context(), "k", nil)
	if !slices.Equal(names, []string{"k", "l"}) || !slices.Equal(values, []string{"1", "2"}) {
		t.Errorf("names %v, values %v", names, values)
	}
}
