package engine

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/operator"
	"vouch/internal/sched/meter"
)

// The stock engine pairs the series of a binary operator anew at every step. Here they are paired once, if no two of them can clash at any.

// pairingWork is what finding a series' partner and its result's labels takes.
const pairingWork = 30

// binary evaluates a prepared operator between floats. It returns nil if that is for the stock engine, and may then have put its operands' values in their places.
func (ev *evaluation) binary(b *parser.BinaryExpr, g Grid) (promql.Matrix, error) {
	if ev.infoDepth > 0 || g.Len() == 0 || !isPlainBinary(b) {
		return nil, nil
	}
	var operands [2]promql.Matrix
	sides := [2]*parser.Expr{&b.LHS, &b.RHS}
	for i, side := range sides {
		if (*side).Type() != parser.ValueTypeVector {
			continue
		}
		m, recycle, err := ev.matrix(*side, g)
		if err != nil {
			return nil, err
		}
		ev.borrowed = append(ev.borrowed, recycle)
		operands[i] = m
		work := meter.Cost{Work: int64(pairingWork*len(m) + m.TotalSamples()/4)}
		if err := cmp.Or(ev.hold(m), ev.ctx.Err(), ev.meter.Charge(ev.ctx, work)); err != nil {
			return nil, err
		}
	}
	if !hasHistograms(operands[0]) && !hasHistograms(operands[1]) {
		results, err := ev.combine(b, operands[0], operands[1])
		if err != nil || results != nil && !results.ContainsSameLabelset() {
			return results, err
		}
	}
	for i, side := range sides {
		if (*side).Type() == parser.ValueTypeVector {
			*side = standIn(filled(operands[i], g), (*side).PositionRange())
		}
	}
	return nil, nil
}

// isPlainBinary is true of an operator between a vector and a number, and of arithmetic between vectors that is not group_right.
func isPlainBinary(b *parser.BinaryExpr) bool {
	if operator.Of(b) == nil || b.Type() != parser.ValueTypeVector {
		return false
	}
	if b.LHS.Type() != b.RHS.Type() {
		return numberOf(b.LHS) != nil || numberOf(b.RHS) != nil
	}
	m := b.VectorMatching
	if m == nil || b.Op.IsComparisonOperator() || m.Card == parser.CardOneToMany || m.FillValues.LHS != nil || m.FillValues.RHS != nil {
		return false
	}
	return !slices.ContainsFunc(m.MatchingLabels, schema.IsMetadataLabel) && !slices.ContainsFunc(m.Include, schema.IsMetadataLabel)
}

func numberOf(expr parser.Expr) *parser.NumberLiteral {
	number, _ := Unwrap(expr).(*parser.NumberLiteral)
	return number
}

// combine returns nil if some series may clash.
func (ev *evaluation) combine(b *parser.BinaryExpr, left, right promql.Matrix) (promql.Matrix, error) {
	apply := operator.Of(b)
	if number := numberOf(b.RHS); number != nil {
		return ev.mapPoints(left, operator.Filters(b), func(f float64) (float64, bool) { return apply(f, number.Val) })
	} else if number := numberOf(b.LHS); number != nil {
		return ev.mapPoints(right, operator.Filters(b), func(f float64) (float64, bool) { return apply(number.Val, f) })
	}
	return ev.join(b, left, right)
}

func (ev *evaluation) mapPoints(operand promql.Matrix, onlyFilters bool, apply func(float64) (float64, bool)) (promql.Matrix, error) {
	if err := ev.keep(Size(operand)); err != nil {
		return nil, err
	}
	results := promql.Matrix{}
	for _, s := range operand {
		result := promql.Series{Metric: s.Metric}
		if !onlyFilters {
			result = promql.Series{Metric: DropName(s.Metric), Floats: make([]promql.FPoint, 0, len(s.Floats))}
		}
		for _, p := range s.Floats {
			value, kept := apply(p.F)
			if !onlyFilters {
				result.Floats = append(result.Floats, promql.FPoint{T: p.T, F: value})
			} else if kept {
				result.Floats = append(result.Floats, p)
			}
		}
		if !isEmpty(result) {
			results = append(results, result)
		}
	}
	return results, nil
}

func (ev *evaluation) join(b *parser.BinaryExpr, left, right promql.Matrix) (promql.Matrix, error) {
	matching := operator.MatchingOf(b.VectorMatching)
	apply := operator.Of(b)
	var signature []byte
	places := make(map[string]int, len(right))
	for i, s := range right {
		signature = matching.Signature(signature, s.Metric)
		places[string(signature)] = i
	}
	if len(places) < len(right) || slices.ContainsFunc(right, hasLongLabels) {
		return nil, nil
	}
	results := promql.Matrix{}
	taken := make([]bool, len(right))
	for _, s := range left {
		signature = matching.Signature(signature, s.Metric)
		place, paired := places[string(signature)]
		if !paired {
			continue
		} else if taken[place] && b.VectorMatching.Card == parser.CardOneToOne {
			return nil, nil
		}
		taken[place] = true
		result := promql.Series{Metric: joinedLabels(b.VectorMatching, s.Metric, right[place].Metric), Floats: joinPoints(s.Floats, right[place].Floats, apply)}
		if err := ev.keep(sizeOf(result)); err != nil {
			return nil, err
		} else if !isEmpty(result) {
			results = append(results, result)
		}
	}
	return results, nil
}

// hasLongLabels is true of a series whose copies must be paid for before they are made, as the stock engine's are.
func hasLongLabels(s promql.Series) bool { return s.Metric.ByteSize() > 4<<10 }

func joinedLabels(m *parser.VectorMatching, left, right labels.Labels) labels.Labels {
	if m.Card == parser.CardOneToOne {
		return operator.MatchedOn(DropName(left), m.On, m.MatchingLabels)
	}
	joined := labels.NewBuilder(DropName(left))
	for _, name := range m.Include {
		joined.Set(name, right.Get(name))
	}
	return joined.Labels()
}

func joinPoints(left, right []promql.FPoint, apply operator.Function) []promql.FPoint {
	joined := make([]promql.FPoint, 0, min(len(left), len(right)))
	for _, p := range left {
		for len(right) > 0 && right[0].T < p.T {
			right = right[1:]
		}
		if len(right) > 0 && right[0].T == p.T {
			p.F, _ = apply(p.F, right[0].F)
			joined = append(joined, p)
		}
	}
	return joined
}
