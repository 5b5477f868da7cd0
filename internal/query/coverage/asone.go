package coverage

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/function"
)

// Leaving a group out misleads whoever reads one number. The busiest queue is cut off, and topk(1, ...) gives the runner-up,
// a filter gives nothing, and `or vector(0)` makes that a zero. But refusing for any one group would let one host blank a fleet's panel.
// So in those places the producers of all the groups are judged as one, as they would be under max. That is never evaluated.

// AsOne returns an aggregation whose one group has all the producers behind an expression, of whatever type that is.
func AsOne(e parser.Expr) *parser.AggregateExpr {
	return &parser.AggregateExpr{Op: parser.MAX, Expr: e, PosRange: e.PositionRange()}
}

// GroupingOf tells apart the aggregations of this file that have the same operand.
func GroupingOf(a *parser.AggregateExpr) string {
	if a.Without {
		return "without " + strings.Join(a.Grouping, "\xff")
	}
	return "by " + strings.Join(a.Grouping, "\xff")
}

// asExtreme returns the max that topk(1, ...) or bottomk(1, ...) is judged as.
func asExtreme(a *parser.AggregateExpr) *parser.AggregateExpr {
	return &parser.AggregateExpr{Op: parser.MAX, Expr: a.Expr, Grouping: a.Grouping, Without: a.Without, PosRange: a.PosRange}
}

// asSeenBy returns an aggregation of a child by the labels that its parent tells its results apart by. It is nil if those are all of them.
func asSeenBy(parent, child parser.Expr) *parser.AggregateExpr {
	const anyOther = "\xfeother"
	probe := Pattern{}.with(anyOther, "any").with(labels.BucketLabel, "any")
	if b, ok := parent.(*parser.BinaryExpr); ok && b.VectorMatching != nil {
		for _, name := range slices.Concat(b.VectorMatching.MatchingLabels, b.VectorMatching.Include) {
			probe = probe.with(name, "any")
		}
	} else if function.WritesLabel.In(parent) {
		return nil
	}
	up, _ := upward(parent, child)
	kept := up(probe)
	if len(kept) == len(probe) {
		return nil
	}
	a := AsOne(child)
	_, a.Without = kept.find(anyOther)
	for _, l := range probe {
		if _, isKept := kept.find(l.Name); isKept != a.Without {
			a.Grouping = append(a.Grouping, l.Name)
		}
	}
	return a
}

// IsConstant reports whether a node makes a result of its own, as in `x or vector(0)`.
func IsConstant(n parser.Node) bool {
	c, ok := n.(*parser.Call)
	return ok && c.Func.Name == "vector"
}

// HasConstant reports whether some node of the query does.
func (r *Rule) HasConstant() (has bool) {
	parser.Inspect(r.expr, func(n parser.Node, _ []parser.Node) error {
		has = has || IsConstant(n)
		return nil
	})
	return has
}
