package engine

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"strings"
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

// Print returns a text for Parse. Prometheus prints the replacement character as it is, and label names such as "nan"
// without their quotes, and then refuses to read them.
func Print(expr parser.Expr) string {
	text := expr.String()
	if len(namesThatLoseQuotes(expr)) > 0 {
		mark := "~0~" // A name that has it is quoted.
		for strings.Contains(text, mark) {
			mark = fmt.Sprintf("~%x~", sha256.Sum256([]byte(text+mark)))
		}
		expr = Clone(expr)
		for _, name := range namesThatLoseQuotes(expr) {
			*name += mark
		}
		text = strings.ReplaceAll(expr.String(), mark, "")
	}
	return strings.ReplaceAll(text, "\ufffd", `\ufffd`)
}

// Printable reports whether Prometheus's text of a resolved expression means the same. It does not with a
// fraction of a millisecond, or with some label names that need their quotes, such as "nan".
func Printable(expr parser.Expr) bool {
	var durations []time.Duration
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			durations = append(durations, n.OriginalOffset)
		case *parser.MatrixSelector:
			durations = append(durations, n.Range)
		case *parser.SubqueryExpr:
			durations = append(durations, n.OriginalOffset, n.Range, n.Step)
		}
		return nil
	})
	return !slices.ContainsFunc(durations, func(d time.Duration) bool { return d%time.Millisecond != 0 }) && len(namesThatLoseQuotes(expr)) == 0
}

// namesThatLoseQuotes returns the places in the lists of labels whose names, as Prometheus prints them, cannot be read.
func namesThatLoseQuotes(expr parser.Expr) (found []*string) {
	search := func(names []string) {
		for i, name := range names {
			if isNoIdentifier(name) {
				alone := parser.AggregateExpr{Op: parser.SUM, Grouping: names[i : i+1], Expr: &parser.VectorSelector{Name: "x"}}
				if _, err := language.ParseExpr(alone.String()); err != nil {
					found = append(found, &names[i])
				}
			}
		}
	}
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			search(n.Grouping)
		case *parser.BinaryExpr:
			if m := n.VectorMatching; m != nil {
				search(m.MatchingLabels)
				search(m.Include)
			}
		}
		return nil
	})
	return found
}

func isNoIdentifier(name string) bool {
	var item parser.Item
	parser.Lex(name).NextItem(&item)
	return item.Typ != parser.IDENTIFIER
}
