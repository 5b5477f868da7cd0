package engine

import (
	"time"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

// A reference is the offset and @ modifier at which an expression reads its samples. If all of its
// first argument has the same one, info() looks up labels there, so a merge that stands in that
// argument must pass its reference on to its placeholder.
type reference struct {
	at    int64 // a time if fixed, or else the distance from each step
	fixed bool
}

// referenceOf follows the rules of Prometheus's info(), which it does not export.
func referenceOf(expr parser.Expr) (ref reference, shared bool) {
	if n, ok := expr.(*parser.VectorSelector); ok {
		return ref.under(n.Timestamp, n.OriginalOffset.Milliseconds()), true
	}
	operands := parser.Children(expr)
	if isInfo(expr) {
		operands = operands[:1]
	}
	for _, node := range operands {
		operand := node.(parser.Expr)
		if t := operand.Type(); t != parser.ValueTypeVector && t != parser.ValueTypeMatrix {
			continue
		}
		r, ok := referenceOf(operand)
		if !ok || shared && r != ref {
			return reference{}, false
		}
		ref, shared = r, true
	}
	if n, ok := expr.(*parser.SubqueryExpr); ok && shared && !ref.fixed {
		ref = ref.under(n.Timestamp, n.OriginalOffset.Milliseconds())
	}
	return ref, shared
}

func (r reference) under(timestamp *int64, offset int64) reference {
	r.at -= offset
	if timestamp != nil {
		return reference{r.at + *timestamp, true}
	}
	return r
}

// placeholder returns a placeholder that has this reference and yet yields m on g. It modifies m.
func (r reference) placeholder(m promql.Matrix, g Grid) *parser.VectorSelector {
	placeholder := Placeholder("")
	shift := r.at
	if r.fixed {
		placeholder.Timestamp = &r.at
		shift = r.at - g.Start
	} else {
		placeholder.OriginalOffset = time.Duration(-r.at) * time.Millisecond
	}
	for _, s := range m {
		for i := range s.Floats {
			s.Floats[i].T += shift
		}
		for i := range s.Histograms {
			s.Histograms[i].T += shift
		}
	}
	fill(placeholder, m, Grid{g.Start + shift, g.End + shift, g.Step})
	return placeholder
}

func isInfo(expr parser.Expr) bool {
	call, ok := expr.(*parser.Call)
	return ok && call.Func.Name == "info"
}

// CallsInfo reports whether info() occurs in an expression.
func CallsInfo(expr parser.Expr) bool {
	calls := isInfo(expr)
	EachChild(expr, func(child *parser.Expr) { calls = calls || CallsInfo(*child) })
	return calls
}
