package engine

import (
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/window"
)

// rounded begins the names under which the stock engine finds our sums, means and variances over
// time. No query can spell it, and Prometheus's own stay as they are, for tests to compare with.
const rounded = "\xffrounded_"

func init() {
	for name, f := range window.Functions {
		if f.Needs&window.Sum != 0 {
			promql.FunctionCalls[rounded+name] = roundedOnce(f, promql.FunctionCalls[name])
		}
	}
}

func roundedOnce(f *window.Function, stock promql.FunctionCall) promql.FunctionCall {
	return func(scalars []promql.Vector, m promql.Matrix, args parser.Expressions, h *promql.EvalNodeHelper) (promql.Vector, annotations.Annotations) {
		if len(m) > 0 && len(m[0].Floats) > 0 && len(m[0].Histograms) == 0 {
			return append(h.Out, promql.Sample{F: f.OfSamples(m[0].Floats)}), nil
		}
		result, annos := stock(scalars, m, args, h)
		if len(result) > 0 && result[0].H == nil { // It has passed over the histograms.
			result[0].F = f.OfSamples(m[0].Floats)
		} else if len(result) > 0 {
			if exact := f.OfHistograms(m[0].Histograms); exact != nil {
				exact.CounterResetHint = result[0].H.CounterResetHint
				result[0].H = exact
			}
		}
		return result, annos
	}
}

// Function returns the function of a name, as Vouch evaluates it.
func Function(name string) promql.FunctionCall {
	if f := window.Functions[name]; f != nil && f.Needs&window.Sum != 0 {
		name = rounded + name
	}
	return promql.FunctionCalls[name]
}

// useRounded has the stock engine call those functions in a prepared expression.
func useRounded(expr *parser.Expr) {
	if call, ok := (*expr).(*parser.Call); ok {
		if f := window.Functions[call.Func.Name]; f != nil && f.Needs&window.Sum != 0 {
			call.Func = new(*call.Func)
			call.Func.Name = rounded + call.Func.Name
		}
	}
	EachChild(*expr, useRounded)
}
