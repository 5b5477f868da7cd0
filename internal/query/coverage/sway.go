package coverage

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/roster"
)

// A Sway is what missing producers can do to an alerting rule, however few they are.
type Sway struct {
	Missing      Few
	Raises, Ends bool // a result may be there, or not be, for lack of them
}

// Sway goes by the expression alone.
func (r *Rule) Sway(cache *Cache, completeness *roster.Completeness, g engine.Grid) Sway {
	a := r.newAssessor(completeness, g)
	missing := a.findAbsentees(cache)
	a.noZeros = true
	b := a.bias(a.expr)
	return Sway{missing, b.there != Sure, b.lacking != Sure}
}

// Lacking returns the groups that lack any producer at any time that the steps of g read.
func (r *Rule) Lacking(cache *Cache, completeness *roster.Completeness, g engine.Grid) []Withheld {
	windows, _ := r.Windows(g)
	lacking, _ := r.forAlerts().Withhold(cache, completeness, 1, engine.Grid{Start: min(windows.From, g.Start), End: g.End, Step: 1})
	return lacking
}

// AsksWhoIsThere reports whether a selector under these nodes is asked whether its series are there or, as in `count(x) < 3`,
// whether enough of them are. So is `up`, unless it gives the number of hosts over which some other metric is spread.
func AsksWhoIsThere(s *parser.VectorSelector, path []parser.Node) bool {
	isUp := func(matchers []*labels.Matcher) bool { return engine.MetricName(matchers) == "up" }
	if slices.ContainsFunc(path, asksPresence) {
		return true
	} else if isUp(s.LabelMatchers) {
		isOther := func(e parser.Expr) bool {
			all := parser.ExtractSelectors(e)
			return len(all) > 0 && !slices.ContainsFunc(all, isUp)
		}
		return !slices.ContainsFunc(path, func(n parser.Node) bool {
			b, ok := n.(*parser.BinaryExpr)
			if ok && b.Op.IsComparisonOperator() { // Any other side may say how many hosts there ought to be.
				return isOther(b.LHS) && isLoad(b.LHS, b.RHS) || isOther(b.RHS) && isLoad(b.RHS, b.LHS)
			}
			return ok && b.Op == parser.DIV && isOther(b.LHS)
		})
	}
	counted := false
	for _, n := range slices.Backward(path) { // Up to the first operator, no value decides which series are left.
		switch n := n.(type) {
		case *parser.AggregateExpr:
			counted = counted || n.Op == parser.COUNT
		case *parser.BinaryExpr:
			return counted && n.Op.IsComparisonOperator()
		}
	}
	return false
}

// isLoad reports whether one side of a comparison is spread over the hosts on the other. A sum of gauges is if each live host
// is allowed so much of it, as in sum(x) > 10 * sum(up). A range or an offset may be there to remember the hosts that have gone.
// But a mean over no more than the lookback is there to smooth, and remembers them no longer than the bare gauge does.
func isLoad(e, hosts parser.Expr) bool {
	if sumsRates(e, false) {
		return true
	}
	sum, isAggregate := engine.Unwrap(e).(*parser.AggregateExpr)
	each, isBinary := engine.Unwrap(hosts).(*parser.BinaryExpr)
	if !isAggregate || sum.Op != parser.SUM || !isBinary || each.Op != parser.MUL || countsAll(each) {
		return false
	}
	read := engine.Unwrap(sum.Expr)
	if mean, ok := read.(*parser.Call); ok && mean.Func.Name == "avg_over_time" {
		if m, ok := engine.Unwrap(mean.Args[0]).(*parser.MatrixSelector); ok && 0 < m.Range && m.Range <= engine.Lookback {
			read = m.VectorSelector
		}
	}
	gauge, ok := read.(*parser.VectorSelector)
	return ok && gauge.OriginalOffset == 0 && gauge.Timestamp == nil && (isNumber(each.LHS, positive) || isNumber(each.RHS, positive))
}

// sumsRates reports whether e has a rate under a sum, given whether it is under one itself.
func sumsRates(e parser.Expr, summed bool) bool {
	switch n := e.(type) {
	case *parser.AggregateExpr:
		summed = summed || n.Op == parser.SUM
	case *parser.Call:
		if n.Func.Name == "rate" || n.Func.Name == "irate" || n.Func.Name == "increase" {
			return summed
		}
	}
	return slices.ContainsFunc(children(e), func(child parser.Expr) bool { return sumsRates(child, summed) })
}
