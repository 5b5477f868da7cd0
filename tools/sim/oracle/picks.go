package oracle

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// picks are the totals among which a min, a max, a quantile or a ranking picks. They go by the query's text, and so are
// checked however that is said to be judged.
type picks struct {
	inner   check
	members Values
	groups  map[string]labels.Labels
}

// picks has no members unless the query picks among the totals of one selector.
func (c *check) picks() (p picks, _ error) {
	expr, err := language.ParseExpr(c.Expr)
	outer, _ := expr.(*parser.AggregateExpr)
	picking := []parser.ItemType{parser.MIN, parser.MAX, parser.QUANTILE, parser.TOPK, parser.BOTTOMK}
	if err != nil || outer == nil || !slices.Contains(picking, outer.Op) || c.Judged == Presence || !isPlainTotal(outer.Expr) {
		return p, err
	}
	p.inner, p.groups = *c, map[string]labels.Labels{}
	p.inner.Expr, p.inner.Judged = outer.Expr.String(), Groups
	p.members, err = evaluate(p.inner.Query, c.views)
	for m := range p.members {
		if p.groups[m.Series], err = language.ParseMetric(m.Series); err != nil {
			break
		}
	}
	return p, err
}

// isPartial reports whether a result surely takes its value from a total that must be withheld by itself.
func (p *picks) isPartial(result labels.Labels, t int64, value float64) bool {
	return p.takesOnly(result, t, value, func(group labels.Labels) bool {
		_, surely := p.inner.feeders(group)
		return surely > 1 && p.inner.checkCoverage(group, t, true) != nil
	})
}

// mayBePartial reports whether it takes it from a total that may be.
func (p *picks) mayBePartial(result labels.Labels, t int64, value float64) bool {
	return p.takesOnly(result, t, value, func(group labels.Labels) bool {
		p.inner.caution = nil
		perhaps, _ := p.inner.feeders(group)
		return perhaps > 1 && p.inner.checkCoverage(group, t, false) == nil && p.inner.caution == nil
	})
}

// takesOnly reports whether only members of a kind have a result's value, or one of the two that it lies between.
func (p *picks) takesOnly(result labels.Labels, t int64, value float64, isOfKind func(labels.Labels) bool) bool {
	below, above, onlyOfKind := math.Inf(-1), math.Inf(1), map[float64]bool{}
	for m, v := range p.members {
		if m.T != t || !isIn(result, p.groups[m.Series]) {
			continue
		}
		if near(v, value, 0) {
			v = value
		}
		if v <= value {
			below = max(below, v)
		}
		if v >= value {
			above = min(above, v)
		}
		others, seen := onlyOfKind[v]
		onlyOfKind[v] = (others || !seen) && isOfKind(p.groups[m.Series])
	}
	return onlyOfKind[below] || onlyOfKind[above]
}

// isPlainTotal reports whether the results of e are fed by the present series that have their labels.
func isPlainTotal(e parser.Expr) bool {
	a, ok := e.(*parser.AggregateExpr)
	if !ok || a.Param != nil {
		return false
	}
	e = a.Expr
	if call, ok := e.(*parser.Call); ok && len(call.Args) == 1 && call.Func.Name != "present_over_time" {
		if window, ok := call.Args[0].(*parser.MatrixSelector); ok {
			e = window.VectorSelector
		}
	}
	s, ok := e.(*parser.VectorSelector)
	return ok && s.Name != "up" && s.OriginalOffset == 0 && s.Timestamp == nil && s.StartOrEnd == 0
}

// feeders counts the producers that may have series in a group, and those that surely do.
func (c *check) feeders(group labels.Labels) (perhaps, surely int) {
	var n [2]int
	for _, v := range c.views {
		ever, still := v.feeds(group)
		count(&n, ever, still && v.known())
	}
	return n[1], n[0]
}
