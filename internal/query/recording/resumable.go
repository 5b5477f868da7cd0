package recording

import (
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/rulebook"
)

// CanResume reports whether every rule behind a query gives its steps in the reading Resumed. The query may be nil.
// A cycle does not (see cycleLens), nor a rule of which much is read (see readingOf). And a time that a rule takes does not move with its samples.
func CanResume(q *rulebook.Query) bool {
	return q == nil || !q.ReadsClock() && readsOnlyOneOffs(q, map[*rulebook.Rule]bool{})
}

func readsOnlyOneOffs(q *rulebook.Query, seen map[*rulebook.Rule]bool) bool {
	only, place := true, 0
	rulebook.EachSelector(q.Expr, engine.Grid{}, func(s rulebook.Site) {
		only = only && (q.Uses[place] == nil || widthOf(s) <= longestOneOff)
		place++
	})
	for r := range q.Rules {
		if only && !seen[r] {
			seen[r] = true
			only = !r.ReadsItself() && (r.Query == nil || readsOnlyOneOffs(r.Query, seen))
		}
	}
	return only
}

// widthOf returns the time that a selector reads for one step, but for a lookback.
func widthOf(s rulebook.Site) int64 {
	before, after := s.Width()
	for _, above := range s.Path {
		if sq, isSubquery := above.(*parser.SubqueryExpr); isSubquery {
			before += sq.Range.Milliseconds()
		}
	}
	return before + after
}
