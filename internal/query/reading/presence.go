package reading

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
)

// Made-up samples must not answer the question whether there are samples. Values cannot tell which selectors ask that:
// count(x) < 3 is about a lost quorum, and 10 / count(x) > 3.4, which is true at just the same times, about a load.
// So this file goes by how the expression is written.

// Mark returns a copy of an expression, in which the selectors that ask about presence see no made-up sample.
// onlyPresence says that every other selector is of `up`, so that no reading can differ from Gone.
// counts reports whether a selector is of a recorded count.
func Mark(expr parser.Expr, counts func([]*labels.Matcher) bool) (marked parser.Expr, onlyPresence bool) {
	marked = engine.Clone(expr)
	asking := upsWithoutZeros(marked)
	onlyPresence = true
	parser.Inspect(marked, func(n parser.Node, path []parser.Node) error {
		s, ok := n.(*parser.VectorSelector)
		switch {
		case !ok || IsUp(s.LabelMatchers) || slices.Contains(asking, s):
		case slices.ContainsFunc(path, function.AsksPresence.In), isQuorum(s, path, counts(s.LabelMatchers)), lendsLabels(s, path):
			asking = append(asking, s)
		default:
			onlyPresence = false
		}
		return nil
	})
	for _, s := range asking {
		s.LabelMatchers = append(s.LabelMatchers, mark)
	}
	return marked, onlyPresence
}

// isQuorum reports whether a selector's series are counted, and that count is compared, as in count(x) < 3.
// Compared with the series' own values, as in sum(x) / 10 > count(x), it is half of a mean.
func isQuorum(s *parser.VectorSelector, path []parser.Node, counted bool) bool {
	for i, n := range slices.Backward(path) { // Up to the first operator, no value decides which series are left.
		if b, ok := n.(*parser.BinaryExpr); ok {
			countedHere := slices.ContainsFunc(path[i:], isCount) && !usesValues(b, engine.MetricName(s.LabelMatchers))
			return b.Op.IsComparisonOperator() && (counted || countedHere)
		}
	}
	return false
}

// CountsSeries reports whether an expression is a count, in which no value decides which series are counted.
func CountsSeries(expr parser.Expr) bool {
	counts := isCount(engine.Unwrap(expr))
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		_, isOperator := n.(*parser.BinaryExpr)
		counts = counts && !isOperator
		return nil
	})
	return counts
}

func isCount(n parser.Node) bool {
	a, ok := n.(*parser.AggregateExpr)
	return ok && a.Op == parser.COUNT
}

// usesValues reports whether an expression selects a metric outside every count.
func usesValues(n parser.Node, metric string) bool {
	if s, ok := n.(*parser.VectorSelector); ok {
		return engine.MetricName(s.LabelMatchers) == metric
	}
	return !isCount(n) && slices.ContainsFunc(parser.Children(n), func(child parser.Node) bool { return usesValues(child, metric) })
}

// lendsLabels reports whether a selector only gives its labels to `up`, as in up * on (instance) group_left (nodename) uname.
func lendsLabels(s *parser.VectorSelector, path []parser.Node) bool {
	return slices.ContainsFunc(path, func(n parser.Node) bool {
		b, ok := n.(*parser.BinaryExpr)
		if !ok || b.Op != parser.MUL || b.VectorMatching == nil || len(b.VectorMatching.Include) == 0 {
			return false
		}
		many := b.LHS
		one := b.RHS
		if b.VectorMatching.Card == parser.CardOneToMany {
			many, one = one, many
		}
		return len(namingUp(many)) > 0 && (one == s || slices.Contains(path, parser.Node(one)))
	})
}

// upsWithoutZeros returns the selectors of `up` that are asked whether or when they have samples. Zeros would say that they
// always have. It also returns those that are counted, as in count(up) < 10, unless the same side of an `or` looks at a
// value of `up`: in count(up == 0) / count(up), both must count the same targets.
func upsWithoutZeros(expr parser.Expr) []*parser.VectorSelector {
	if b, ok := engine.Unwrap(expr).(*parser.BinaryExpr); ok && b.Op == parser.LOR {
		return append(upsWithoutZeros(b.LHS), upsWithoutZeros(b.RHS)...)
	}
	asked := map[question][]*parser.VectorSelector{}
	parser.Inspect(expr, func(n parser.Node, path []parser.Node) error {
		if s, ok := n.(*parser.VectorSelector); ok && namesUp(s.LabelMatchers) {
			q := questionOf(s, path)
			asked[q] = append(asked[q], s)
		}
		return nil
	})
	if len(asked[whichValue]) > 0 {
		return asked[whetherSent]
	}
	return append(asked[whetherSent], asked[howMany]...)
}

// dividesAnother reports whether a selector of `up` under these nodes gives the hosts over which another metric is spread.
func dividesAnother(path []parser.Node) bool {
	return !slices.ContainsFunc(path, function.AsksPresence.In) && slices.ContainsFunc(path, func(n parser.Node) bool {
		b, ok := n.(*parser.BinaryExpr)
		return ok && b.Op == parser.DIV && len(parser.ExtractSelectors(b.LHS)) > 0 && len(namingUp(b.LHS)) == 0
	})
}

// A question is what a rule wants to know of the series of a selector.
type question uint8

const (
	howMany       question = iota // there are, or which
	howLargeFleet                 // they are, dead or alive
	whichValue                    // they have
	whetherSent                   // they were, or when
)

// questionOf returns what a selector of `up` is asked under these nodes. The innermost that chooses series by their values has the last word.
func questionOf(s *parser.VectorSelector, path []parser.Node) question {
	q := whichValue
	compared := false
	innermost := ""
	excludes := false
	for i, n := range path {
		child := parser.Node(s)
		counts := false
		if i+1 < len(path) {
			child = path[i+1]
		}
		switch n := n.(type) {
		case *parser.Call:
			counts = n.Func.Name == "count_over_time"
			innermost = n.Func.Name
			if (function.AsksPresence | function.AsksTime).In(n) {
				q = whetherSent
			}
		case *parser.AggregateExpr:
			counts = n.Op == parser.COUNT || n.Op == parser.GROUP
			if q == howMany && (n.Op == parser.TOPK || n.Op == parser.BOTTOMK || n.Op == parser.COUNT_VALUES) {
				q = whichValue
			}
		case *parser.BinaryExpr:
			if n.Op.IsComparisonOperator() && !n.ReturnBool {
				q = whichValue
				compared = true
			} else if n.Op == parser.LUNLESS && child == n.RHS {
				q = whetherSent
			} else if n.Op == parser.LUNLESS && q == whichValue && !compared { // Its series are to vanish as the other side's do.
				q = howMany
			}
			excludes = excludes || n.Op == parser.LUNLESS
		}
		if counts && q == whichValue {
			q = howMany
		}
	}
	switch pull := pull(s, path); {
	case q == howMany && (pull > 0 || dividesAnother(path)): // Deaths must not end an alert.
		return howLargeFleet
	case q == howMany && pull < 0 && innermost == "count_over_time" && !excludes: // Zeros would make up the number, whatever else the rule asks.
		return whetherSent
	case q == whetherSent && pull > 0 && innermost == "timestamp": // In `up == 0 and time() - timestamp(up) < 60`, it is the zero that must be recent.
		return howMany
	}
	return q
}

// pull returns 1 if more or later samples of a selector under these nodes can only help a comparison to make the rule true, and -1 if fewer can.
// It returns 0 if that is not known, or if `up` is compared with `up`, where both must count the same targets.
func pull(s *parser.VectorSelector, path []parser.Node) int {
	sign := 1
	compared := false
	child := parser.Node(s)
	filters := false // It says only which series are left, so their values are not its doing.
	for _, n := range slices.Backward(path) {
		switch n := n.(type) {
		case *parser.AggregateExpr:
			filters = filters && n.Op != parser.COUNT && n.Op != parser.SUM
		case *parser.Call:
			if function.Negates.In(n) {
				sign = -sign
			} else if n.Func.Name == "abs" && !filters {
				return 0
			}
		case *parser.BinaryExpr:
			if filters && n.Op != parser.LUNLESS {
				break
			} else if n.Op.IsComparisonOperator() && len(namingUp(n)) > 1 {
				return 0
			} else if n.Op.IsComparisonOperator() {
				compared = true
				filters = !n.ReturnBool
			}
			switch n.Op {
			case parser.ADD, parser.MUL, parser.LAND, parser.LOR:
			case parser.SUB, parser.DIV, parser.GTR, parser.GTE, parser.LUNLESS:
				if child == n.RHS {
					sign = -sign
				}
			case parser.LSS, parser.LTE:
				if child == n.LHS {
					sign = -sign
				}
			default:
				return 0
			}
		}
		child = n
	}
	if !compared {
		return 0
	}
	return sign
}

// namingUp returns the selectors of an expression that name `up`.
func namingUp(expr parser.Expr) [][]*labels.Matcher {
	return slices.DeleteFunc(parser.ExtractSelectors(expr), func(matchers []*labels.Matcher) bool { return !namesUp(matchers) })
}

// AsksPresence reports whether an expression that has been through [Mark] has a selector that does.
func AsksPresence(marked parser.Expr) bool {
	return slices.ContainsFunc(parser.ExtractSelectors(marked), IsMarked)
}

// IsMarked reports whether [Mark] has found that a selector asks about presence.
func IsMarked(matchers []*labels.Matcher) bool { return slices.ContainsFunc(matchers, isMark) }
