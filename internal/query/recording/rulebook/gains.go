package rulebook

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
)

// Most rules only lose results when samples are deleted, so a new one must be due to new samples. What is here is about the others.

// WithoutSamples returns the series that the rule has if its selectors find nothing, such as the zero of `or vector(0)`.
func (r *Rule) WithoutSamples(ctx context.Context, g engine.Grid) promql.Matrix {
	if !makesSeries(r.Query.Expr) {
		return nil
	}
	nothing := storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) { return storage.NoopQuerier(), nil })
	expr, err := engine.Resolve(r.Query.Expr, g)
	if err != nil {
		return nil
	}
	value, _, err := engine.Eval(context.WithoutCancel(ctx), expr, g, engine.Input{Raw: nothing, MaxSamples: 1 << 20})
	if err != nil {
		return nil // A rule that fails has none.
	}
	series, _ := r.Relabel(engine.ToMatrix(value)) // Likewise.
	return series
}

// Ranks reports whether the rule, or one behind it, chooses among series. One may then have the place of another that has been deleted.
func (r *Rule) Ranks() bool { return r.hasNode(ranks) }

// GainsByLoss reports whether a deletion can give the rule results, other than those of WithoutSamples.
func (r *Rule) GainsByLoss() bool {
	return r.hasNode(gainsByLoss) || slices.ContainsFunc(r.Query.behind(), func(input *Rule) bool { return input.Query != nil && input.Query.MakesSeries })
}

func (r *Rule) hasNode(is func(parser.Node) bool) bool {
	return anyHasNode(append(r.Query.behind(), r), is)
}

func anyHasNode(rules []*Rule, is func(parser.Node) bool) (found bool) {
	for _, each := range rules {
		if each.Query != nil {
			parser.Inspect(each.Query.Expr, func(n parser.Node, _ []parser.Node) error {
				found = found || is(n)
				return nil
			})
		}
	}
	return found
}

func ranks(n parser.Node) bool {
	a, is := n.(*parser.AggregateExpr)
	return is && (a.Op == parser.TOPK || a.Op == parser.BOTTOMK || a.Op == parser.LIMITK)
}

func gainsByLoss(node parser.Node) bool {
	switch n := node.(type) {
	case *parser.AggregateExpr:
		return ranks(n) || n.Op == parser.COUNT_VALUES
	case *parser.BinaryExpr:
		m := n.VectorMatching
		if n.Op == parser.LOR { // If all labels must match, the result was there before.
			return (m.On || len(m.MatchingLabels) > 0) && len(parser.ExtractSelectors(n.RHS)) > 0
		}
		filters := n.Op.IsComparisonOperator() && !n.ReturnBool && !filtersSamples(n)
		return filters || n.Op == parser.LUNLESS || m != nil && negates(n)
	}
	return false
}

// filtersSamples reports whether a comparison is of single saved samples with a number.
func filtersSamples(n *parser.BinaryExpr) bool {
	s, isSelector := engine.Unwrap(n.LHS).(*parser.VectorSelector)
	if _, isNumber := engine.Unwrap(n.RHS).(*parser.NumberLiteral); !isSelector || !isNumber {
		return false
	}
	_, isRecorded := PlaceOf(s.LabelMatchers)
	return !isRecorded
}

func negates(e parser.Expr) bool {
	found := function.Negates.In(e)
	engine.EachChild(e, func(child *parser.Expr) { found = found || negates(*child) })
	return found
}
