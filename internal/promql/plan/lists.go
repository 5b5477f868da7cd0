package plan

import (
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

const (
	// MaxLiteral is the longest query that is planned with its lists as they are. Every collector
	// that they match is sent a copy.
	MaxLiteral = 16 << 10
	// MaxLearned is the longest query that is learned, with AnyValue for its lists.
	MaxLearned = 24 << 10
	// AnyValue stands in a query's general form where the query has a list.
	AnyValue = ".+"
)

// ReplaceLists finds a query's lists: the regular expressions with more alternatives than
// Variant.Each takes, as Grafana sends for a variable's "All". It returns the text with what replace
// gives in place of each, unless that is "". It compiles none, which can take most of a second.
func ReplaceLists(text string, replace func(quoted string) (regex string)) string {
	if strings.Count(text, "|") < maxPieces {
		return text
	}
	var out strings.Builder
	var label, op, item parser.Item
	copied := 0
	for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
		label, op = op, item
		lexer.NextItem(&item)
		if op.Typ != parser.EQL_REGEX || item.Typ != parser.STRING || label.Val == model.MetricNameLabel || strings.Count(item.Val, "|") < maxPieces {
			continue
		}
		if regex := replace(item.Val); regex != "" {
			out.WriteString(text[copied:item.Pos] + `"` + regex + `"`)
			copied = int(item.Pos) + len(item.Val)
		}
	}
	return out.String() + text[copied:]
}
