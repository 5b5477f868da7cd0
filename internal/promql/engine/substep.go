package engine

import (
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"
)

// WithSubqueryStep writes a step into each subquery that names none, and leaves the rest of the text as it is.
// Whoever evaluates that text, on any server or collector, then needs no setting. A step of 0 means SubqueryStep.
func WithSubqueryStep(text string, step time.Duration) string {
	if step == 0 || step == SubqueryStep || !mayHaveSubquery(text) {
		return text
	}
	var (
		written  strings.Builder
		copied   int
		previous parser.Item
	)
	for lexer := parser.Lex(text); ; {
		var item parser.Item
		lexer.NextItem(&item)
		switch {
		case item.Typ == parser.ERROR:
			return text // Parse will say what is wrong, and where.
		case item.Typ == parser.EOF:
			return written.String() + text[copied:]
		case item.Typ == parser.COMMENT:
			continue
		case item.Typ == parser.RIGHT_BRACKET && previous.Typ == parser.COLON:
			afterColon := int(previous.Pos) + 1
			written.WriteString(text[copied:afterColon])
			written.WriteString(model.Duration(step).String())
			copied = afterColon
		}
		previous = item
	}
}

// mayHaveSubquery spares most queries the lexer.
func mayHaveSubquery(text string) bool {
	_, rest, _ := strings.Cut(text, "[")
	return strings.Contains(rest, ":")
}
