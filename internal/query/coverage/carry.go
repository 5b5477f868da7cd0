package coverage

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// Carry follows what was withheld from some range selectors' samples up to the results of a resolved
// expression on g. It is for samples whose producers can no longer be counted, so all that is computed
// from a withheld one is withheld, even by an aggregation that might have had enough producers without it.
func Carry(expr parser.Expr, g engine.Grid, of func(*parser.VectorSelector) []Withheld) []Withheld {
	leaf := func(e parser.Expr, g engine.Grid) ([]Withheld, bool) {
		m, ok := e.(*parser.MatrixSelector)
		if !ok {
			return nil, false
		}
		s := m.VectorSelector.(*parser.VectorSelector)
		return outOfSubquery(of(s), &parser.SubqueryExpr{Range: m.Range, OriginalOffset: s.OriginalOffset, Timestamp: s.Timestamp}, g), true
	}
	return joinRuns(climber{leaf: leaf}.climb(expr, g), g.Step)
}

// joinRuns makes one of the spans of a group that overlap or adjoin.
func joinRuns(all []Withheld, step int64) (joined []Withheld) {
	slices.SortFunc(all, byGroup)
	for _, w := range all {
		if n := len(joined) - 1; n >= 0 && sameGroup(joined[n], w) && w.From <= joined[n].To+step {
			joined[n].To, joined[n].Coverage = max(joined[n].To, w.To), min(joined[n].Coverage, w.Coverage)
		} else {
			joined = append(joined, w)
		}
	}
	return joined
}
