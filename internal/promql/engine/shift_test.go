package engine_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
)

// timedExpr returns an expression with one result, which depends in many ways on the time of its step.
func timedExpr(rng *rand.Rand, depth int) string {
	oneOf := func(options ...string) string { return options[rng.IntN(len(options))] }
	modifiers := func() string {
		return oneOf("", "", "", "", " @ 3000", " @ end()") + oneOf("", " offset 1m", " offset 100s", " offset 5m", " offset -30s")
	}
	window := "x[2m]" + modifiers()
	if depth > 0 && rng.IntN(2) == 0 {
		window = fmt.Sprintf("(%s)[3m:%s]%s", timedExpr(rng, depth-1), oneOf("", "10s", "30s", "45s"), modifiers())
	}
	switch kind := rng.IntN(6); {
	case kind == 0:
		return "x" + modifiers()
	case kind == 1:
		return oneOf("vector(time())", "minute()", "timestamp(x"+modifiers()+")", "timestamp(abs(x"+modifiers()+"))")
	case kind == 2:
		return "predict_linear(" + window + ", " + oneOf("60", "time() / 100") + ")"
	case kind == 3 || depth == 0:
		return oneOf("rate", "sum_over_time", "deriv", "ts_of_max_over_time") + "(" + window + ")"
	}
	return fmt.Sprintf("(%s) + on () (%s)", timedExpr(rng, depth-1), timedExpr(rng, depth-1))
}

func FuzzAShiftedExpressionHasTheSameResultsEarlier(f *testing.F) {
	f.Add(uint64(1))
	f.Fuzz(func(t *testing.T, seed uint64) {
		rng := rand.New(rand.NewPCG(seed, 0))
		x := promql.Series{Metric: labels.FromStrings("__name__", "x")}
		for at := int64(0); at < 6000_000; at += 5000 + rng.Int64N(5000) {
			x.Floats = append(x.Floats, promql.FPoint{T: at, F: float64(at/1000) + 100*rng.Float64()})
		}
		valueAt := func(text string, at int64) float64 {
			expr, err := engine.Parse(text)
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			value, _, err := engine.Eval(t.Context(), expr, engine.Grid{Start: at, End: at}, engine.Input{Raw: engine.Memory([]promql.Series{x})})
			if err != nil {
				t.Fatalf("%s: %v", text, err)
			}
			if results := value.(promql.Vector); len(results) > 0 {
				return results[0].F
			}
			return -1
		}
		const tries = 1000
		compared := 0
		for range tries {
			text, at, by := timedExpr(rng, 2), 4000_000+1000*rng.Int64N(600), 30_000*(rng.Int64N(8)-2)
			expr, _ := engine.Parse(text)
			shifted, ok := engine.Shift(expr, by)
			if !ok {
				continue
			}
			compared++
			if got, want := valueAt(engine.Print(shifted), at-by), valueAt(text, at); math.Abs(got-want) > 1e-6*max(1, math.Abs(want)) {
				t.Errorf("seed %d: %s is %v at %d, and %s is %v %d ms earlier", seed, text, want, at, shifted, got, by)
			}
		}
		if compared < tries/2 {
			t.Errorf("seed %d: only %d could be shifted", seed, compared)
		}
	})
}
