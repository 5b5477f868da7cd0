package finish

import (
	"slices"

	"vouch/internal/promql/operator"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
)

func (p *Program) binary(e *parser.BinaryExpr) node {
	apply := operator.Of(e)
	if apply == nil && !e.Op.IsSetOperator() {
		return nil
	}
	if number, ok := Constant(e.RHS); ok {
		return mapped(p.compile(e.LHS), operator.Filters(e), func(f float64) (float64, bool) { return apply(f, number) })
	}
	if number, ok := Constant(e.LHS); ok {
		return mapped(p.compile(e.RHS), operator.Filters(e), func(f float64) (float64, bool) { return apply(number, f) })
	}
	left := p.compile(e.LHS)
	right := p.compile(e.RHS)
	m := e.VectorMatching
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

// partners returns for each of some samples the place of one among others that it matches, or -1.
// unique is false if two of the others match each other.
func partners(m operator.Matching, samples, others promql.Vector) (places []int, unique bool) {
	buffer := make([]byte, 0, 128)
	bySignature := make(map[string]int, len(others))
	for i, s := range others {
		buffer = m.Signature(buffer, s.Metric)
		bySignature[string(buffer)] = i + 1
	}
	places = make([]int, len(samples))
	for i, s := range samples {
		buffer = m.Signature(buffer, s.Metric)
		places[i] = bySignature[string(buffer)] - 1
	}
	return places, len(bySignature) == len(others)
}

// having returns the samples that have a partner among others, or else those that have none.
func having(m operator.Matching, partner bool, samples, others promql.Vector) promql.Vector {
	places, _ := partners(m, samples, others)
	kept := samples[:0]
	for i, s := range samples {
		if hasOne := places[i] >= 0; hasOne == partner {
			kept = append(kept, s)
		}
	}
	return kept
}

func setOperation(e *parser.BinaryExpr, left, right node) node {
	m := operator.MatchingOf(e.VectorMatching)
	op := e.Op
	return func(r *run) promql.Vector {
		a := left(r)
		b := right(r)
		if op == parser.LOR {
			return append(a, having(m, false, b, a)...)
		}
		return having(m, op == parser.LAND, a, b)
	}
}

func oneToOne(e *parser.BinaryExpr, left, right node) node {
	m := operator.MatchingOf(e.VectorMatching)
	apply := operator.Of(e)
	listed, keepsNames := e.VectorMatching.MatchingLabels, operator.Filters(e)
	return func(r *run) promql.Vector {
		a := left(r)
		b := right(r)
		places, unique := partners(m, a, b)
		if !unique {
			return r.decline()
		}
		results := a[:0]
		taken := make([]bool, len(b))
		for i, s := range a {
			place := places[i]
			if place < 0 {
				continue
			} else if taken[place] {
				return r.decline()
			}
			taken[place] = true
			if value, kept := apply(s.F, b[place].F); kept {
				results = append(results, promql.Sample{Metric: operator.MatchedOn(s.Metric, e.VectorMatching.On, listed), F: value})
			}
		}
		if keepsNames {
			return results
		}
		return r.dropNames(results)
	}
}
