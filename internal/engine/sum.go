package engine

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/summary"
)

// sum evaluates a prepared sum or avg operator. The caller owns the result.
func (ev *evaluation) sum(agg *parser.AggregateExpr, g Grid) (promql.Matrix, error) {
	if g.Len() == 0 {
		return promql.Matrix{}, nil
	}
	position := agg.Expr.PositionRange()
	operand, recycle, err := ev.matrix(agg.Expr, g)
	if err != nil {
		return nil, err
	}
	defer recycle()

	sums := make(promql.Matrix, 0)
	var steps []summary.State // Groups take turns, so memory does not grow with their number.
	for _, group := range groupsOf(agg, operand) {
		if err := ev.ctx.Err(); err != nil {
			return nil, err
		}
		if steps == nil {
			steps = make([]summary.State, g.Len())
		}
		if points := addFloats(agg.Op, operand, group.members, g, steps); len(points) > 0 {
			sums = append(sums, promql.Series{Metric: group.labels, Floats: points})
		}
	}
	if slices.ContainsFunc(operand, func(s promql.Series) bool { return len(s.Histograms) > 0 }) {
		hole := Hole("")
		fill(hole, operand, g)
		agg.Expr = standIn(hole, position)
		return ev.withHistograms(agg, sums, g)
	}
	return sums, nil
}

// addFloats aggregates the floats of one group at each step, using steps as scratch space.
func addFloats(op parser.ItemType, operand promql.Matrix, members []int, g Grid, steps []summary.State) []promql.FPoint {
	for i := range steps {
		steps[i].Reset(summary.Sum)
	}
	longest := 0
	for _, member := range members {
		floats := operand[member].Floats
		longest = max(longest, len(floats))
		for i, p := range floats {
			if len(floats) < len(steps) {
				i = g.index(p.T)
			}
			steps[i].Add(p.F)
		}
	}
	points := make([]promql.FPoint, 0, longest)
	for i := range steps {
		switch state := &steps[i]; {
		case state.Count() == 0:
		case op == parser.AVG:
			points = append(points, promql.FPoint{T: g.At(i), F: state.Avg()})
		default:
			points = append(points, promql.FPoint{T: g.At(i), F: state.Sum()})
		}
	}
	return points
}

// withHistograms lets the stock engine aggregate an operand that has histograms, and decide what to
// drop and what to warn of. Wherever its answer is a float, the exact one from sums replaces it.
func (ev *evaluation) withHistograms(agg *parser.AggregateExpr, sums promql.Matrix, g Grid) (promql.Matrix, error) {
	v, _, err := ev.run(agg, g)
	if err != nil {
		return nil, err
	}
	exact := make(map[string][]promql.FPoint, len(sums))
	for _, s := range sums {
		exact[string(s.Metric.Bytes(nil))] = s.Floats
	}
	m := toMatrix(v)
	for _, s := range m {
		points := exact[string(s.Metric.Bytes(nil))]
		for i, p := range s.Floats {
			if at := slices.IndexFunc(points, func(e promql.FPoint) bool { return e.T == p.T }); at >= 0 {
				s.Floats[i], points = points[at], points[at+1:]
			}
		}
	}
	return m, nil
}

type group struct {
	labels  labels.Labels
	members []int // indexes into the operand
}

// groupsOf returns an aggregation's groups in the order of their first members.
func groupsOf(agg *parser.AggregateExpr, operand promql.Matrix) []group {
	names := slices.Clone(agg.Grouping)
	if agg.Without {
		names = append(names, "__name__", "__type__", "__unit__")
	}
	slices.Sort(names)

	var (
		groups  []group
		key     []byte
		index   = map[string]int{}
		builder = labels.NewBuilder(labels.EmptyLabels())
	)
	for member, s := range operand {
		if agg.Without {
			key = s.Metric.BytesWithoutLabels(key, names...)
		} else {
			key = s.Metric.BytesWithLabels(key, names...)
		}
		i, ok := index[string(key)]
		if !ok {
			i = len(groups)
			index[string(key)] = i
			builder.Reset(s.Metric)
			if agg.Without {
				builder.Del(names...)
			} else {
				builder.Keep(names...)
			}
			groups = append(groups, group{labels: builder.Labels()})
		}
		groups[i].members = append(groups[i].members, member)
	}
	return groups
}
