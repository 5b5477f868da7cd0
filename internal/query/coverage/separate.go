package coverage

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/function"
)

// Separates reports whether each result depends only on the series that have its own value of a label.
// Whatever those of a withheld result say then changes no other.
func (r *Rule) Separates(label string) bool {
	return label != model.MetricNameLabel && isSeparable(r.expr, label)
}

func isSeparable(e parser.Expr, label string) bool {
	if len(parser.ExtractSelectors(e)) == 0 {
		return true
	} else if e.Type() == parser.ValueTypeScalar {
		return false
	}
	switch n := e.(type) {
	case *parser.AggregateExpr:
		if isCountValues(n) || slices.Contains(n.Grouping, label) == n.Without {
			return false
		}
	case *parser.BinaryExpr:
		if m := n.VectorMatching; m != nil && slices.Contains(m.MatchingLabels, label) != m.On {
			return false
		}
	case *parser.Call:
		mixes := function.Collapses | function.ReadsLabels | function.Selects
		if label == model.BucketLabel {
			mixes |= function.MergesBuckets
		}
		if mixes.In(n) {
			return false
		}
	}
	for child := range parser.ChildrenIter(e) {
		if !isSeparable(child.(parser.Expr), label) {
			return false
		}
	}
	return true
}
