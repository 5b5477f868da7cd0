package overlay

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/query/reading"
)

// Apart from the zeros of `up`, all that the reading Gone does is to end series, which only selectors without a range see.
// What is here says when that cannot give a result that the saved samples do not have.

// OnlyShrinks reports whether each result of an expression in the reading Gone is one on the saved samples too.
func OnlyShrinks(marked parser.Expr) bool {
	getsZeros := func(matchers []*labels.Matcher) bool { return reading.MayBeUp(matchers) && !reading.IsMarked(matchers) }
	if slices.ContainsFunc(parser.ExtractSelectors(marked), getsZeros) {
		return false
	}
	operand, limit, isAbove := Compared(marked)
	if a, ok := operand.(*parser.AggregateExpr); ok && !seesEndings(limit) {
		movesAway := a.Op == parser.MIN // from the limit, as series go
		if isAbove {
			movesAway = a.Op == parser.MAX || a.Op == parser.COUNT
		}
		return movesAway && losesOnlySeries(a.Expr)
	}
	return losesOnlySeries(marked)
}

// Compared takes apart an expression that keeps the series of an operand which are above, or below, a scalar. For any other the operand is nil.
func Compared(expr parser.Expr) (operand, limit parser.Expr, isAbove bool) {
	b, ok := engine.Unwrap(expr).(*parser.BinaryExpr)
	if !ok || b.ReturnBool || !slices.Contains([]parser.ItemType{parser.GTR, parser.GTE, parser.LSS, parser.LTE}, b.Op) {
		return nil, nil, false
	}
	isAbove = b.Op == parser.GTR || b.Op == parser.GTE
	if b.RHS.Type() == parser.ValueTypeScalar {
		return engine.Unwrap(b.LHS), b.RHS, isAbove
	} else if b.LHS.Type() == parser.ValueTypeScalar {
		return engine.Unwrap(b.RHS), b.LHS, !isAbove
	}
	return nil, nil, false
}

// losesOnlySeries reports whether ending series can take results from an expression, but neither add nor change any.
func losesOnlySeries(e parser.Expr) bool {
	switch n := engine.Unwrap(e).(type) {
	case *parser.VectorSelector:
		return true
	case *parser.UnaryExpr:
		return losesOnlySeries(n.Expr)
	case *parser.Call:
		if function.Pointwise.In(n) {
			return losesOnlySeries(n.Args[0]) && !slices.ContainsFunc(n.Args[1:], seesEndings)
		}
	case *parser.BinaryExpr:
		fills := n.VectorMatching != nil && n.VectorMatching.FillValues != parser.VectorMatchFillValues{}
		if n.Op == parser.LUNLESS {
			return losesOnlySeries(n.LHS) && !seesEndings(n.RHS)
		} else if n.Op != parser.LOR && !fills {
			return losesOnlySeries(n.LHS) && losesOnlySeries(n.RHS)
		}
	}
	return !seesEndings(e)
}

// seesEndings reports whether an expression has a selector without a range.
func seesEndings(e parser.Expr) (sees bool) {
	parser.Inspect(e, func(n parser.Node, path []parser.Node) error {
		_, isSelector := n.(*parser.VectorSelector)
		isInstant := isSelector && !slices.ContainsFunc(path, isRange)
		sees = sees || isInstant || function.Selects.In(n)
		return nil
	})
	return sees
}
