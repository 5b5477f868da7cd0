package main

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
)

// holders has, for each point of a min, a max or a quantile, the members that have its value. A quantile may take two values.
type holders map[point][][]labels.Labels

// picksTotals returns an expression that is a min, a max or a quantile of groups, with the share of the way through those at which it picks.
func picksTotals(root parser.Expr) (_ *parser.AggregateExpr, share float64) {
	a, _ := unwrap(root).(*parser.AggregateExpr)
	if a == nil || !hasTotals(a.Expr) {
		return nil, 0
	}
	switch {
	case a.Op == parser.MIN:
		return a, 0
	case a.Op == parser.MAX:
		return a, 1
	case a.Op == parser.QUANTILE && literal(a.Param) != nil && literal(a.Param).Val >= 0 && literal(a.Param).Val <= 1:
		return a, literal(a.Param).Val
	}
	return nil, 0
}

// hasTotals reports whether an expression has an aggregation that merges hosts.
func hasTotals(e parser.Expr) (has bool) {
	parser.Inspect(e, func(node parser.Node, _ []parser.Node) error {
		a, ok := node.(*parser.AggregateExpr)
		has = has || ok && a.Op != parser.TOPK && a.Op != parser.BOTTOMK && slices.Contains(a.Grouping, "instance") == a.Without
		return nil
	})
	return has
}

// holdersOf returns those of a query for each of some counts of scrapes, or none unless it picks among totals.
func (f *Fleet) holdersOf(root parser.Expr, q Query, counts []func(track) int) (all []holders, _ error) {
	agg, share := picksTotals(root)
	for i := 0; agg != nil && i < len(counts); i++ {
		members, err := evaluate(q.with(agg.Expr), f.storage(counts[i]))
		if err != nil {
			return nil, err
		}
		byResult := map[point][]point{}
		for p := range members.values {
			result := point{members.labels[p.series].MatchLabels(!agg.Without, agg.Grouping...).String(), p.t}
			byResult[result] = append(byResult[result], p)
		}
		found := holders{}
		for result, points := range byResult {
			byValue := func(a, b point) int { return cmp.Compare(members.values[a], members.values[b]) }
			slices.SortFunc(points, byValue)
			for agg.Op != parser.QUANTILE && len(points) > 1 && math.IsNaN(members.values[points[0]]) {
				points = points[1:]
			}
			rank := share * float64(len(points)-1)
			for _, taken := range []point{points[int(rank)], points[int(math.Ceil(rank))]} {
				var same []labels.Labels
				for _, p := range points {
					if byValue(p, taken) == 0 {
						same = append(same, members.labels[p.series])
					}
				}
				found[result] = append(found[result], same)
			}
		}
		all = append(all, found)
	}
	return all, nil
}

// takesOnly reports whether a point takes some value that only members of a kind have.
func (h holders) takesOnly(p point, isOfKind func(labels.Labels) bool) bool {
	return slices.ContainsFunc(h[p], func(same []labels.Labels) bool {
		return !slices.ContainsFunc(same, func(l labels.Labels) bool { return !isOfKind(l) })
	})
}
