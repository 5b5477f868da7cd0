package engine

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
)

// Unwrap removes the parentheses around an expression.
func Unwrap(expr parser.Expr) parser.Expr {
	if n, ok := expr.(*parser.ParenExpr); ok {
		return Unwrap(n.Expr)
	}
	return expr
}

// DropName removes the labels that functions and arithmetic remove.
func DropName(l labels.Labels) labels.Labels { return l.DropReserved(schema.IsMetadataLabel) }

// Matches reports whether a selector selects a series.
func Matches(selector []*labels.Matcher, l labels.Labels) bool {
	return labels.Selector(selector).Matches(l)
}

// MetricName returns the one metric that a selector can select, or "".
func MetricName(selector []*labels.Matcher) string {
	for _, m := range selector {
		if m.Name == model.MetricNameLabel && m.Type == labels.MatchEqual {
			return m.Value
		} else if m.Name == model.MetricNameLabel && m.Type == labels.MatchRegexp && len(m.SetMatches()) == 1 {
			return m.SetMatches()[0]
		}
	}
	return ""
}

// TakesAnyName reports whether a selector has no matcher on the name, or only ones that leave none out.
func TakesAnyName(selector []*labels.Matcher) bool {
	return !slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches("\x00") })
}

// SentOnly is a label that no series has. A selector that asks for it to be empty sees what was sent, and nothing that a
// rule or the cluster makes up.
const SentOnly = "__sent__"

// SelectsSentOnly reports whether a selector does.
func SelectsSentOnly(selector []*labels.Matcher) bool {
	return slices.ContainsFunc(selector, func(m *labels.Matcher) bool { return m.Name == SentOnly })
}

// SenderLabel is a label that no sender may use. A selector on it sees each sender's own samples, under that sender's name.
const SenderLabel = "__sender__"

// WithImport follows a sender's name in an equality on SenderLabel, to have what was imported in the same series.
const WithImport = "+import"

// SelectsSenders reports whether a selector does. One that only asks for the label to be empty sees the ordinary series.
func SelectsSenders(selector []*labels.Matcher) bool {
	return slices.ContainsFunc(selector, func(m *labels.Matcher) bool {
		return m.Name == SenderLabel && (m.Type != labels.MatchEqual || m.Value != "")
	})
}

// AnySender returns a copy of a selector without its matchers on SenderLabel.
func AnySender(selector []*labels.Matcher) []*labels.Matcher {
	return slices.DeleteFunc(slices.Clone(selector), func(m *labels.Matcher) bool { return m.Name == SenderLabel })
}
