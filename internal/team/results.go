package team

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/wire/apiv1"
)

// Stamp returns the labels for a rule, such that all its results are the team's. The query is from Confine.
// Otherwise the team could not read its own rule, and could record or page in another's name.
func (t *Team) Stamp(query string, given labels.Labels) (labels.Labels, error) {
	expr, err := engine.Parse(query)
	if t == nil || err != nil {
		return given, err
	}
	stamped := labels.NewBuilder(given)
	for _, m := range t.Matchers {
		value := given.Get(m.Name)
		isTemplate := strings.Contains(value, "{{")
		switch {
		case m.Type == labels.MatchEqual && (value == "" || isTemplate):
			stamped.Set(m.Name, m.Value)
		case value != "" && (isTemplate || !m.Matches(value)):
			return given, fmt.Errorf("its label %s=%.100q does not match the team's %s; correct it or leave it out", m.Name, value, m)
		case value == "" && !keeps(expr, m.Name):
			return given, fmt.Errorf("its results would not match the team's %s; keep that label, as with `by (%s)`, or set it under labels", m, m.Name)
		}
	}
	return stamped.Labels(), nil
}

// Excludes reports whether it is certain that no result of an expression matches, since each has that label from
// a selector that takes only other values. It holds for a team's rule and one of the matchers of any other team.
func Excludes(expr parser.Expr, selectors [][]*labels.Matcher, m *labels.Matcher) bool {
	overlaps := func(selector []*labels.Matcher) bool { return !Apart(selector, []*labels.Matcher{m}) }
	return !m.Matches("") && !slices.ContainsFunc(selectors, overlaps) && keeps(expr, m.Name)
}

// keeps reports whether it is certain that each result has a label as some selected series has it.
func keeps(expr parser.Expr, label string) bool {
	switch e := expr.(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		return true
	case *parser.ParenExpr:
		return keeps(e.Expr, label)
	case *parser.UnaryExpr:
		return keeps(e.Expr, label)
	case *parser.SubqueryExpr:
		return keeps(e.Expr, label)
	case *parser.AggregateExpr:
		chooses := e.Op == parser.TOPK || e.Op == parser.BOTTOMK || e.Op == parser.LIMITK || e.Op == parser.LIMIT_RATIO
		groups := slices.Contains(e.Grouping, label) != e.Without
		return (chooses || groups) && !function.Names(e.Param, label) && keeps(e.Expr, label)
	case *parser.Call:
		return isSeries(e) && keeps(function.Passes(e, label), label)
	case *parser.BinaryExpr:
		return binaryKeeps(e, label)
	}
	return false
}

func binaryKeeps(e *parser.BinaryExpr, label string) bool {
	left := keeps(e.LHS, label)
	right := keeps(e.RHS, label)
	m := e.VectorMatching
	switch {
	case !isSeries(e.LHS) || !isSeries(e.RHS):
		return left || right
	case e.Op == parser.LOR:
		return left && right
	case e.Op.IsSetOperator():
		return left
	}
	matched := slices.Contains(m.MatchingLabels, label) == m.On
	switch {
	case m.FillValues.LHS != nil || m.FillValues.RHS != nil:
		return left && right && matched
	case m.Card == parser.CardOneToOne:
		return left && matched
	case (m.Card == parser.CardManyToOne) == slices.Contains(m.Include, label):
		return right
	}
	return left
}

func isSeries(e parser.Expr) bool {
	return e.Type() == parser.ValueTypeVector || e.Type() == parser.ValueTypeMatrix
}

// Within returns a team that has only a selector, as a rule keeps it, or nil for none. One that cannot be read owns nothing.
func Within(selector string) *Team {
	if selector == "" {
		return nil
	}
	t, err := restored(apiv1.Team{Selector: selector})
	if err != nil {
		t.Matchers = []*labels.Matcher{labels.MustNewMatcher(labels.MatchNotRegexp, model.MetricNameLabel, ".*")}
	}
	return t
}

// Others returns selectors that together match all the series that are not the team's.
func (t *Team) Others() (selectors [][]*labels.Matcher) {
	for _, m := range t.Matchers {
		inverse, _ := m.Inverse() // Its pattern has been compiled before.
		selectors = append(selectors, []*labels.Matcher{inverse})
	}
	return selectors
}

// OwnsAlert is Owns for labels that have been through the alerts' log, which replaces each byte that is not UTF-8.
func (t *Team) OwnsAlert(alert labels.Labels) bool {
	return t == nil || !slices.ContainsFunc(t.Matchers, func(m *labels.Matcher) bool {
		value := alert.Get(m.Name)
		return !m.Matches(value) && (m.Type != labels.MatchEqual || value != string([]rune(m.Value)))
	})
}
