package coverage

import (
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// Holes returns the times at which a selector lacks samples for which no producer can be named, with the series concerned.
type Holes func(*parser.VectorSelector) []Withheld

// FromHoles returns the results on g that are computed from holes.
func (r *Rule) FromHoles(holes Holes, g engine.Grid) []Withheld {
	return joinRuns(climber{leaf: func(e parser.Expr, g engine.Grid) (found []Withheld, taken bool) {
		sq := new(parser.SubqueryExpr)
		if m, ok := e.(*parser.MatrixSelector); ok {
			e = m.VectorSelector
			sq.Range = m.Range
		}
		s, ok := e.(*parser.VectorSelector)
		if !ok {
			return nil, false
		}
		sq.OriginalOffset = s.OriginalOffset
		sq.Timestamp = s.Timestamp
		return weighed(holes(s), sq, g), true
	}}.climb(r.expr, g), g.Step)
}
