package promapi

import (
	"strings"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/server/api/call"
)

// takeCoverageComment turns a comment `# min_coverage=0` in the query into that parameter. In Grafana a parameter
// is a setting of the whole data source, and a comment is of one panel.
func takeCoverageComment(p *call.Params) {
	const option = "min_coverage"
	text := p.Get("query")
	if !strings.Contains(text, option) {
		return
	}
	var item parser.Item
	for lexer := parser.Lex(text); item.Typ != parser.EOF && item.Typ != parser.ERROR; {
		lexer.NextItem(&item)
		name, value, assigns := strings.Cut(strings.TrimLeft(item.Val, "#"), "=")
		if item.Typ == parser.COMMENT && assigns && strings.TrimSpace(name) == option {
			p.Set(option, strings.TrimSpace(value))
			p.Set("query", strings.TrimSpace(text[:item.Pos]+text[int(item.Pos)+len(item.Val):]))
			return
		}
	}
}
