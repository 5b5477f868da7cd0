package coverage

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
)

// A climber follows up through an expression what is withheld from the results of the nodes that leaf takes.
type climber struct {
	leaf   func(parser.Expr, engine.Grid) (_ []Withheld, taken bool)
	latest bool // only the last step of a subquery counts
	reuses bool // leaf keeps none of its lists, so their memory is the climber's
	// asOne, if not nil, judges an aggregation that the query does not have; see asone.go. It is nil for an alerting rule.
	asOne func(*parser.AggregateExpr, engine.Grid) []Withheld
	// ones goes with asOne. It gives the runs of steps at which a computed k takes one series.
	ones func(ranking *parser.AggregateExpr, g engine.Grid) []Withheld
}

// climb returns what is withheld from e's results.
func (c climber) climb(e parser.Expr, g engine.Grid) []Withheld {
	if g.End < g.Start {
		return nil
	}
	if ranking := rankingOf(e); ranking != nil && c.asOne != nil {
		return c.climbRanking(ranking, g)
	}
	if found, taken := c.leaf(e, g); taken {
		return found
	}
	if sq, ok := e.(*parser.SubqueryExpr); ok {
		if c.latest {
			sq = new(*sq)
			sq.Range = min(sq.Range, cmp.Or(sq.Step, engine.SubqueryStep))
		}
		return outOfSubquery(c.climb(sq.Expr, engine.SubqueryGrid(g, sq)), sq, g)
	}
	return c.climbFrom(children(e), e, g)
}

// climbFrom returns what is withheld from e's results because of some of its children.
func (c climber) climbFrom(some []parser.Expr, e parser.Expr, g engine.Grid) (found []Withheld) {
	for _, child := range some {
		if below := c.climb(child, g); len(below) > 0 {
			found = c.appendAbove(found, e, child, below, g)
		}
	}
	return found
}

// appendAbove appends what is withheld from e's results because of what is from a child's.
func (c climber) appendAbove(found []Withheld, e, child parser.Expr, below []Withheld, g engine.Grid) []Withheld {
	up, _ := upward(e, child)
	fills := zeroFills(e, child)
	if fills {
		found, up = append(found, below...), project(true)
	}
	// One dead host must not withhold for a day all that its labels are merged into, as in scalar(x). Those are down only if all their producers are.
	widens := func(w Withheld) bool { return w.Down && len(up(w.Pattern)) < len(w.Pattern) }
	if slices.ContainsFunc(below, widens) {
		below = slices.DeleteFunc(below, widens)
		if wider := asSeenBy(e, child); wider != nil && c.asOne != nil {
			below = append(below, slices.DeleteFunc(c.asOne(wider, g), func(w Withheld) bool { return !w.Down })...)
		}
	}
	if found == nil && c.reuses {
		found = below[:0]
	}
	for _, w := range below {
		if fills {
			w = Withheld{From: w.From, To: w.To, Coverage: w.Coverage, Bare: true, Down: w.Down}
		} else {
			w.Pattern, w.Bare, w.Shard = up(w.Pattern), w.Bare && keepsBare(e), w.Shard.upward(e, child)
		}
		found = append(found, w)
	}
	return found
}

// zeroFills reports whether e is `child or on() vector(...)`, whose other groups must not go
// down with a withheld one, as they would by the general rule for operators.
func zeroFills(e, child parser.Expr) bool {
	b, ok := e.(*parser.BinaryExpr)
	return ok && b.Op == parser.LOR && b.LHS == child && b.VectorMatching.On && IsConstant(engine.Unwrap(b.RHS))
}

// keepsBare reports whether what e computes from a result with no labels has none either.
func keepsBare(e parser.Expr) bool {
	switch n := e.(type) {
	case *parser.Call:
		return !(function.Collapses | function.WritesLabel).In(n)
	case *parser.BinaryExpr:
		return n.VectorMatching == nil || n.VectorMatching.Card == parser.CardOneToOne
	}
	return true
}

// outOfSubquery widens each span to the outer steps whose range includes it.
func outOfSubquery(inner []Withheld, sq *parser.SubqueryExpr, g engine.Grid) (outer []Withheld) {
	offset := sq.OriginalOffset.Milliseconds()
	for _, w := range inner {
		first := 0
		last := g.Len() - 1
		if sq.Timestamp == nil {
			first, last = stepsIn(g, w.From+offset-1, w.To+offset+sq.Range.Milliseconds()-1)
		}
		if first <= last {
			w.From, w.To = g.At(first), g.At(last)
			outer = append(outer, w)
		}
	}
	return outer
}
