package engine

import (
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
)

// Expressions are named by their text, and travel as text to collectors and other servers. But
// Prometheus does not print all of them in a way that it would read back the same.

// exactSeconds is the most whose nanoseconds a float holds exactly.
const exactSeconds = 1 << 32

// spellOut has a number printed in full where, as a duration, it would be cut short: 1001ms to 1s.
func spellOut(node parser.Node, _ []parser.Node) error {
	if n, ok := node.(*parser.NumberLiteral); ok && n.Duration && (n.Val != math.Trunc(n.Val) || math.Abs(n.Val) > exactSeconds) {
		n.Duration = false
	}
	return nil
}

// Printable reports whether the text of a resolved expression means the same. It does not with a
// fraction of a millisecond, or with some label names that need their quotes, such as "nan".
func Printable(expr parser.Expr) bool {
	var durations []time.Duration
	var names []string
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			durations = append(durations, n.OriginalOffset)
		case *parser.MatrixSelector:
			durations = append(durations, n.Range)
		case *parser.SubqueryExpr:
			durations = append(durations, n.OriginalOffset, n.Range, n.Step)
		case *parser.AggregateExpr:
			names = append(names, n.Grouping...)
		case *parser.BinaryExpr:
			if m := n.VectorMatching; m != nil {
				names = append(append(names, m.MatchingLabels...), m.Include...)
			}
		}
		return nil
	})
	if slices.ContainsFunc(durations, func(d time.Duration) bool { return d%time.Millisecond != 0 }) {
		return false
	}
	if !slices.ContainsFunc(names, isNoIdentifier) {
		return true
	}
	_, err := language.ParseExpr(expr.String())
	return err == nil
}

func isNoIdentifier(name string) bool {
	var item parser.Item
	parser.Lex(name).NextItem(&item)
	return item.Typ != parser.IDENTIFIER
}
