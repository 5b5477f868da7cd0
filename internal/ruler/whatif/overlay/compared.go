package overlay

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/rulebook"
)

// Groups that are only added up again are not made up one by one. That would weigh a short depot's survivors above the others,
// so a ratio of the fleet would depend on how it is summed.

// mostRulesCompared bounds the rules that are looked into for one query. With more, it is taken to compare all groups.
const mostRulesCompared = 256

// For returns the turnout for a query and the rules behind it, or nil if those surely set no total against one of other hosts.
func (turnout *Turnout) For(expr parser.Expr, rules *rulebook.Query, producerLabel string) *Turnout {
	c := comparison{headcount: turnout.count(), producerLabel: producerLabel, summed: map[parser.Expr][]string{}}
	c.visit(expr, rules, nil)
	if c.rules > mostRulesCompared {
		return &Turnout{turnout.count, c.names}
	} else if c.compares {
		return &Turnout{turnout.count, slices.DeleteFunc(c.apart, c.isSummedOnBothSides)}
	}
	return nil
}

// A comparison finds what becomes of the groups of a query's totals.
type comparison struct {
	headcount
	producerLabel string
	rules         int
	first         *slicing
	compares      bool
	apart         []string
	operations    []*parser.BinaryExpr     // that have a total beneath them, but for those of sets
	summed        map[parser.Expr][]string // by operand, the labels whose groups it has only added up
}

// isSummedOnBothSides reports whether the query has something like a ratio of the fleet, summed over a label. If it also compares that label's groups,
// one rule's totals may serve both. They are then left as they are, since a lost page is worse than a false one.
func (c *comparison) isSummedOnBothSides(name string) bool {
	return slices.ContainsFunc(c.operations, func(b *parser.BinaryExpr) bool {
		return slices.Contains(c.summed[b.LHS], name) && slices.Contains(c.summed[b.RHS], name)
	})
}

// visit takes the nodes above e, among which are the selectors that lead to its rule.
func (c *comparison) visit(e parser.Expr, q *rulebook.Query, above []parser.Expr) {
	if addsUpProducers(e, c.producerLabel) {
		if total := e.(*parser.AggregateExpr); !readsTotals(total.Expr, q, c.producerLabel) {
			c.follow(c.slicingOf(total, c.producerLabel), above)
		}
	}
	if s := rulebook.SelectorOf(e); s != nil {
		for _, rule := range queriesBehind(s.LabelMatchers, q) {
			if c.rules++; c.rules <= mostRulesCompared {
				c.visit(rule.Expr, rule, append(above, s))
			}
		}
		return
	}
	engine.EachChild(e, func(child *parser.Expr) { c.visit(*child, q, append(above, e)) })
}

// follow takes a total's groups up to the query's results.
func (c *comparison) follow(s slicing, above []parser.Expr) {
	unmixed := slices.Clone(s.by)
	for _, n := range slices.Backward(above) {
		if selector, ok := n.(*parser.VectorSelector); ok {
			for _, m := range selector.LabelMatchers {
				if slices.Contains(s.by, m.Name) {
					s.matchers, c.apart = append(s.matchers, m), append(c.apart, m.Name)
					unmixed = slices.DeleteFunc(unmixed, func(name string) bool { return name == m.Name })
				}
			}
		} else if sum, ok := n.(*parser.AggregateExpr); ok && (sum.Op == parser.SUM || sum.Op == parser.AVG) {
			s.by = slices.DeleteFunc(s.by, func(name string) bool { return slices.Contains(sum.Grouping, name) == sum.Without })
		} else if len(s.by) > 0 && mixesGroups(n, s.by) {
			c.compares, c.apart = true, append(c.apart, s.by...)
			unmixed = slices.DeleteFunc(unmixed, func(name string) bool { return slices.Contains(s.by, name) })
		}
		for _, name := range unmixed {
			if !slices.Contains(s.by, name) {
				c.summed[n] = append(c.summed[n], name)
			}
		}
		if b, ok := n.(*parser.BinaryExpr); ok && !b.Op.IsSetOperator() {
			c.operations = append(c.operations, b)
		}
	}
	c.first = cmp.Or(c.first, &s)
	c.compares, c.apart = c.compares || !s.equals(*c.first), append(c.apart, s.by...)
}

// mixesGroups reports whether an operation may set an operand's groups against each other, or against other hosts.
func mixesGroups(e parser.Expr, by []string) bool {
	switch n := e.(type) {
	case *parser.AggregateExpr:
		return true
	case *parser.Call:
		return n.Type() == parser.ValueTypeScalar || slices.Contains([]string{"label_replace", "label_join"}, n.Func.Name)
	case *parser.BinaryExpr:
		isComputed := func(e parser.Expr) bool {
			return e.Type() == parser.ValueTypeScalar && len(parser.ExtractSelectors(e)) > 0
		}
		ignores := func(name string) bool {
			return n.VectorMatching != nil && slices.Contains(n.VectorMatching.MatchingLabels, name) != n.VectorMatching.On
		}
		return isComputed(n.LHS) || isComputed(n.RHS) || slices.ContainsFunc(by, ignores)
	}
	return false
}

// readsTotals reports whether what passes for each producer's series are the totals of a rule, which makes those up itself.
func readsTotals(e parser.Expr, q *rulebook.Query, producerLabel string) bool {
	for range mostRulesCompared {
		behind := queriesBehind(firstSelector(e, producerLabel), q)
		if len(behind) == 0 {
			break
		}
		q = behind[len(behind)-1]
		if e = q.Expr; !perProducer(e, producerLabel) {
			return true
		}
	}
	return false
}

// queriesBehind returns those of the rules that a selector of q reads, but for cycles. q may be nil.
func queriesBehind(matchers []*labels.Matcher, q *rulebook.Query) (all []*rulebook.Query) {
	place, isUse := rulebook.PlaceOf(matchers)
	isKnown := q != nil && 0 <= place && place < len(q.Uses)
	if !isUse || !isKnown || q.Uses[place] == nil {
		return nil
	}
	for _, r := range q.Uses[place].Rules {
		isEvaluated := r.Query != nil && !r.Sent && !r.Ended()
		if isEvaluated && !r.ReadsItself() {
			all = append(all, r.Query)
		}
	}
	return all
}
