package coverage

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
)

// Unknown is an expression with no results. It stands for those of a recording rule that fails.
const Unknown = "topk(0, vector(NaN))"

func isUnknown(e parser.Expr) bool {
	a, ok := e.(*parser.AggregateExpr)
	return ok && a.Op == parser.TOPK && a.Param.String() == "0" && a.String() == Unknown
}

// Holes returns the times at which a selector lacks samples for which no producer can be named, with the series concerned.
type Holes func(*parser.VectorSelector) []Withheld

// FromHoles returns the results on g that are computed from holes, or from what is Unknown.
func (r *Rule) FromHoles(holes Holes, g engine.Grid) []Withheld {
	blind := false
	parser.Inspect(r.expr, func(n parser.Node, path []parser.Node) error {
		if e, ok := n.(parser.Expr); ok && isUnknown(e) {
			blind = blind || slices.ContainsFunc(path, function.AsksPresence.In)
		}
		return nil
	})
	if blind { // Whether the series are there is just what is not known.
		return []Withheld{{From: g.Start, To: g.End}}
	}
	return joinRuns(climber{leaf: func(e parser.Expr, g engine.Grid) (found []Withheld, taken bool) {
		if isUnknown(e) {
			return []Withheld{{From: g.Start, To: g.End}}, true
		}
		sq := new(parser.SubqueryExpr)
		if m, ok := e.(*parser.MatrixSelector); ok {
			e, sq.Range = m.VectorSelector, m.Range
		}
		s, ok := e.(*parser.VectorSelector)
		if !ok {
			return nil, false
		}
		sq.OriginalOffset, sq.Timestamp = s.OriginalOffset, s.Timestamp
		return weighed(holes(s), sq, g), true
	}}.climb(r.expr, g), g.Step)
}
