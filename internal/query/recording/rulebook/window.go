package rulebook

import (
	"slices"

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

// ImportLead is by how much a step may come before an imported result that bears on it.
func (r *Rule) ImportLead() int64 { return max(r.Interval, engine.Lookback.Milliseconds()) }

var (
	growingAggregations = []parser.ItemType{parser.SUM, parser.COUNT, parser.MAX}
	growingFunctions    = []string{"increase", "rate", "count_over_time", "present_over_time", "changes", "resets"}
)

// OnlyGrows reports whether more samples and series never make one of the rule's results less, but for what a rate extrapolates.
func (r *Rule) OnlyGrows() bool {
	for e := r.Query.Expr; ; {
		switch n := engine.Unwrap(e).(type) {
		case *parser.AggregateExpr:
			if !slices.Contains(growingAggregations, n.Op) {
				return false
			}
			e = n.Expr
		case *parser.Call:
			return slices.Contains(growingFunctions, n.Func.Name) && SelectorOf(n.Args[0]) != nil
		default:
			return false
		}
	}
}
