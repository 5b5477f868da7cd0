package finish

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

var arithmetic = map[parser.ItemType]func(a, b float64) float64{
	parser.ADD:   func(a, b float64) float64 { return a + b },
	parser.SUB:   func(a, b float64) float64 { return a - b },
	parser.MUL:   func(a, b float64) float64 { return a * b },
	parser.DIV:   func(a, b float64) float64 { return a / b },
	parser.MOD:   math.Mod,
	parser.POW:   math.Pow,
	parser.ATAN2: math.Atan2,
}

var comparisons = map[parser.ItemType]func(a, b float64) bool{
	parser.EQLC: func(a, b float64) bool { return a == b },
	parser.NEQ:  func(a, b float64) bool { return a != b },
	parser.GTR:  func(a, b float64) bool { return a > b },
	parser.GTE:  func(a, b float64) bool { return a >= b },
	parser.LSS:  func(a, b float64) bool { return a < b },
	parser.LTE:  func(a, b float64) bool { return a <= b },
}

// An operator gives a value, and says whether its sample is kept.
type operator func(a, b float64) (_ float64, kept bool)

// operatorOf returns nil for one that is not between floats.
func operatorOf(e *parser.BinaryExpr) operator {
	compute, holds := arithmetic[e.Op], comparisons[e.Op]
	switch {
	case compute != nil:
		return func(a, b float64) (float64, bool) { return compute(a, b), true }
	case holds == nil:
		return nil
	case filters(e):
		return func(a, b float64) (float64, bool) { return a, holds(a, b) }
	}
	return func(a, b float64) (float64, bool) {
		if holds(a, b) {
			return 1, true
		}
		return 0, true
	}
}

// filters reports whether an operator leaves the samples that it keeps as they are, with their names.
func filters(e *parser.BinaryExpr) bool { return e.Op.IsComparisonOperator() && !e.ReturnBool }

func (p *Program) binary(e *parser.BinaryExpr) node {
	apply := operatorOf(e)
	if apply == nil && !e.Op.IsSetOperator() {
		return nil
	}
	if number, ok := constant(e.RHS); ok {
		return mapped(p.compile(e.LHS), filters(e), func(f float64) (float64, bool) { return apply(f, number) })
	}
	if number, ok := constant(e.LHS); ok {
		return mapped(p.compile(e.RHS), filters(e), func(f float64) (float64, bool) { return apply(number, f) })
	}
	left, right, m := p.compile(e.LHS), p.compile(e.RHS), e.VectorMatching
	switch {
	case left == nil || right == nil || m == nil || m.FillValues.LHS != nil || m.FillValues.RHS != nil:
		return nil
	case e.Op.IsSetOperator():
		return setOperation(e, left, right)
	case m.Card == parser.CardOneToOne:
		return oneToOne(e, left, right)
	}
	return nil
}

// mapped applies an operator between a number and each sample of an operand, which may be nil.
func mapped(operand node, onlyFilters bool, apply func(float64) (float64, bool)) node {
	if operand == nil {
		return nil
	}
	return func(r *run) promql.Vector {
		v := operand(r)
		if onlyFilters {
			return slices.DeleteFunc(v, func(s promql.Sample) bool {
				_, kept := apply(s.F)
				return !kept
			})
		}
		for i := range v {
			v[i].F, _ = apply(v[i].F)
		}
		return r.dropNames(v)
	}
}

// A matching is the labels by which the series of two operands are paired.
type matching struct {
	on    bool
	names []string // sorted
}

func matchingOf(m *parser.VectorMatching) matching {
	names := slices.Clone(m.MatchingLabels)
	if !m.On {
		names = append(names, model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel)
	}
	slices.Sort(names)
	return matching{m.On, names}
}

// signature overwrites a buffer with what is equal for the series that match.
func (m matching) signature(buffer []byte, series labels.Labels) []byte {
	if m.on {
		return series.BytesWithLabels(buffer, m.names...)
	}
	return series.BytesWithoutLabels(buffer, m.names...)
}

// partners returns for each of some samples the place of one among others that it matches, or -1.
// unique is false if two of the others match each other.
func (m matching) partners(samples, others promql.Vector) (places []int, unique bool) {
	buffer := make([]byte, 0, 128)
	bySignature := make(map[string]int, len(others))
	for i, s := range others {
		buffer = m.signature(buffer, s.Metric)
		bySignature[string(buffer)] = i + 1
	}
	places = make([]int, len(samples))
	for i, s := range samples {
		buffer = m.signature(buffer, s.Metric)
		places[i] = bySignature[string(buffer)] - 1
	}
	return places, len(bySignature) == len(others)
}

// having returns the samples that have a partner among others, or else those that have none.
func (m matching) having(partner bool, samples, others promql.Vector) promql.Vector {
	places, _ := m.partners(samples, others)
	kept := samples[:0]
	for i, s := range samples {
		if hasOne := places[i] >= 0; hasOne == partner {
			kept = append(kept, s)
		}
	}
	return kept
}

func setOperation(e *parser.BinaryExpr, left, right node) node {
	m, op := matchingOf(e.VectorMatching), e.Op
	return func(r *run) promql.Vector {
		a, b := left(r), right(r)
		if op == parser.LOR {
			return append(a, m.having(false, b, a)...)
		}
		return m.having(op == parser.LAND, a, b)
	}
}

func oneToOne(e *parser.BinaryExpr, left, right node) node {
	m, apply := matchingOf(e.VectorMatching), operatorOf(e)
	listed, keepsNames := e.VectorMatching.MatchingLabels, filters(e)
	return func(r *run) promql.Vector {
		a, b := left(r), right(r)
		places, unique := m.partners(a, b)
		if !unique {
			return r.decline()
		}
		results, taken := a[:0], make([]bool, len(b))
		for i, s := range a {
			place := places[i]
			if place < 0 {
				continue
			} else if taken[place] {
				return r.decline()
			}
			taken[place] = true
			if value, kept := apply(s.F, b[place].F); kept {
				results = append(results, promql.Sample{Metric: matchedOn(s.Metric, m.on, listed), F: value})
			}
		}
		if keepsNames {
			return results
		}
		return r.dropNames(results)
	}
}

// matchedOn leaves a series the labels that on lists, or takes away those that ignoring does.
func matchedOn(series labels.Labels, on bool, listed []string) labels.Labels {
	switch {
	case on:
		return labels.NewBuilder(series).Keep(listed...).Labels()
	case len(listed) > 0:
		return labels.NewBuilder(series).Del(listed...).Labels()
	}
	return series
}
