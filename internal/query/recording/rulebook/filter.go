package rulebook

import (
	"regexp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/function"
)

// filter returns e's results that m selects. Where it can, it adds m to e's selectors: a question
// about one depot is then judged by that depot's producers alone.
func filter(e parser.Expr, m *labels.Matcher) parser.Expr {
	if selectors, ok := origins(e, m.Name); ok && !schema.IsMetadataLabel(m.Name) {
		for _, s := range selectors {
			s.LabelMatchers = append(s.LabelMatchers, m)
		}
		return e
	}
	// PromQL has no filter by label, so mark the results that match, and join on the mark.
	const mark = "vouch_selected"
	regex := m.Value
	op := parser.ItemType(parser.LAND)
	if m.Type == labels.MatchEqual || m.Type == labels.MatchNotEqual {
		regex = regexp.QuoteMeta(regex)
	}
	if m.Type == labels.MatchNotEqual || m.Type == labels.MatchNotRegexp {
		op = parser.LUNLESS
	}
	return SetLabel(&parser.BinaryExpr{
		Op: op, LHS: labelReplace(e, mark, "1", m.Name, regex), RHS: SetLabel(call("vector", &parser.NumberLiteral{}), mark, "1"),
		VectorMatching: &parser.VectorMatching{Card: parser.CardManyToMany, On: true, MatchingLabels: []string{mark}},
	}, mark, "")
}

// origins returns the selectors that e's results get a label from, if filtering those by it is the
// same as filtering the results.
func origins(e parser.Expr, label string) (_ []*parser.VectorSelector, ok bool) {
	switch n := e.(type) {
	case *parser.VectorSelector:
		return []*parser.VectorSelector{n}, true
	case *parser.MatrixSelector:
		return origins(n.VectorSelector, label)
	case *parser.ParenExpr:
		return origins(n.Expr, label)
	case *parser.UnaryExpr:
		return origins(n.Expr, label)
	case *parser.SubqueryExpr:
		return origins(n.Expr, label)
	case *parser.AggregateExpr:
		if slices.Contains(n.Grouping, label) != n.Without && !function.Names(n.Param, label) {
			return origins(n.Expr, label)
		}
	case *parser.Call:
		return origins(function.Passes(n, label), label)
	case *parser.BinaryExpr:
		return binaryOrigins(n, label)
	}
	return nil, false
}

func binaryOrigins(b *parser.BinaryExpr, label string) ([]*parser.VectorSelector, bool) {
	m := b.VectorMatching
	switch {
	case b.LHS.Type() == parser.ValueTypeScalar:
		return origins(b.RHS, label)
	case b.RHS.Type() == parser.ValueTypeScalar:
		return origins(b.LHS, label)
	case m.FillValues.LHS != nil || m.FillValues.RHS != nil || slices.Contains(m.Include, label):
		return nil, false
	case slices.Contains(m.MatchingLabels, label) == m.On:
		left, leftOK := origins(b.LHS, label)
		right, rightOK := origins(b.RHS, label)
		return append(left, right...), leftOK && rightOK
	case b.Op == parser.LAND || b.Op == parser.LUNLESS || m.Card == parser.CardManyToOne:
		return origins(b.LHS, label)
	case m.Card == parser.CardOneToMany:
		return origins(b.RHS, label)
	}
	return nil, false
}
