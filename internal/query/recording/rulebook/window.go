package rulebook

import (
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// LooksBack reports whether the rule itself has a range, a subquery or an offset, which the first of its samples do not fill.
// One that merely takes the steps of such rules does not, nor one whose old steps cannot be evaluated as they were.
func (r *Rule) LooksBack() bool {
	if r.Query == nil || r.Sent || !r.Query.looksBack {
		return false
	}
	return !r.ReadsItself() && !r.Volatile() && r.Query.Reach.Until == 0
}

// Outermost returns the aggregation that gives the rule's results, or 0.
func (r *Rule) Outermost() parser.ItemType {
	if a, ok := engine.Unwrap(r.Query.Expr).(*parser.AggregateExpr); ok {
		return a.Op
	}
	return 0
}
