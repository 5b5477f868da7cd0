package engine

import (
	"context"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/summary"
)

// seriesCount marks a series whose values are not members of an average, but are added to its divisor.
// No other series has this label, since its name is not UTF-8.
const seriesCount = "\xffheadcount"

// Condensable reports whether Condense takes an aggregation. The others need every member, or
// depend on their order.
func Condensable(agg *parser.AggregateExpr) bool {
	return slices.Contains([]parser.ItemType{parser.SUM, parser.AVG, parser.COUNT, parser.MIN, parser.MAX, parser.GROUP}, agg.Op)
}

// Condense evaluates an aggregation over some of its members, as far as that loses nothing. If the
// results for all members, however divided, go into one placeholder, then Conclude(agg, placeholder) has the same
// bits as agg. They may repeat labels, and are of no other use.
//
// A sum cannot be rounded twice, so it comes as a few series that add up to it exactly.
func Condense(ctx context.Context, agg *parser.AggregateExpr, g Grid, in Input) (promql.Matrix, annotations.Annotations, error) {
	if agg.Op != parser.SUM && agg.Op != parser.AVG {
		v, annos, err := Eval(ctx, agg, g, in)
		return ToMatrix(v), annos, err
	}
	operand, err := prepare(agg.Expr, g)
	if err != nil {
		return nil, nil, err
	}
	ev := newEvaluation(ctx, in)
	defer ev.close()
	var condensed promql.Matrix
	if groups, streamed, err := ev.stream(agg, operand, summary.Sum, g); err != nil {
		return nil, nil, err
	} else if streamed {
		for _, group := range groups {
			e := newExpansion(agg.Op, group.labels, g.Len())
			group.each(e.add, e.addPlain)
			condensed = e.appendTo(condensed)
		}
		return condensed, ev.annotations, ev.handOver(condensed)
	}
	m, recycle, err := ev.matrix(operand, g)
	if err != nil {
		return nil, nil, err
	}
	defer recycle()
	if hasHistograms(m) {
		return copyPoints(slices.Clone(m)), ev.annotations, ev.handOver(m) // The engine takes back whatever m then holds.
	}
	block := make([]summary.State, min(g.Len(), blockSteps))
	for _, group := range groupsOf(agg, m) {
		e := newExpansion(agg.Op, group.labels, len(group.members[0]))
		addUp(summary.Sum, group.members, g, block, e.add)
		condensed = e.appendTo(condensed)
	}
	return condensed, ev.annotations, ev.handOver(condensed)
}

// Conclude returns the aggregation that finishes agg from what Condense gave.
func Conclude(agg *parser.AggregateExpr, condensed parser.Expr) *parser.AggregateExpr {
	rest := *agg
	rest.Expr = condensed
	if agg.Op == parser.COUNT {
		rest.Op = parser.SUM
	}
	return &rest
}

// An expansion is one group's exact sums, as floats.
type expansion struct {
	labels labels.Labels
	terms  promql.Matrix   // the rounded sums, then what that rounding left, and so on
	others []promql.FPoint // how many more members there were than terms; nil unless it is for an average
	steps  int             // that a series has room for at first
}

func newExpansion(op parser.ItemType, group labels.Labels, steps int) expansion {
	e := expansion{labels: group, steps: steps}
	if op == parser.AVG {
		e.others = make([]promql.FPoint, 0, e.steps)
	}
	return e
}

func (e *expansion) putOthers(t int64, members int) {
	if e.others != nil {
		e.others = append(e.others, promql.FPoint{T: t, F: float64(members)})
	}
}

func (e *expansion) appendTo(m promql.Matrix) promql.Matrix {
	m = append(m, e.terms...)
	if e.others != nil {
		m = append(m, promql.Series{Metric: labels.NewBuilder(e.labels).Set(seriesCount, "1").Labels(), Floats: e.others})
	}
	return m
}

func (e *expansion) put(term int, t int64, f float64) {
	if term == len(e.terms) {
		e.terms = append(e.terms, promql.Series{Metric: e.labels})
		if term < 2 { // Further ones are rare.
			e.terms[term].Floats = make([]promql.FPoint, 0, e.steps)
		}
	}
	e.terms[term].Floats = append(e.terms[term].Floats, promql.FPoint{T: t, F: f})
}

func (e *expansion) addPlain(t int64, sum twoFloats, members int) {
	e.put(0, t, sum.high)
	members--
	if sum.low != 0 {
		e.put(1, t, sum.low)
		members--
	}
	e.putOthers(t, members)
}

// add uses sum up.
func (e *expansion) add(t int64, sum *summary.State) {
	members := sum.Count()
	terms := 0
	emit := func(f float64) {
		e.put(terms, t, f)
		terms++
	}
	f := sum.Sum()
	if math.IsNaN(f) || math.IsInf(f, 0) && math.IsInf(sum.Avg(), 0) { // Finite members have a finite mean.
		emit(f)
	} else {
		for ; f != 0 || terms == 0; f = sum.Sum() {
			f = max(-math.MaxFloat64, min(f, math.MaxFloat64))
			emit(f)
			sum.Add(-f)
		}
	}
	e.putOthers(t, int(members)-terms)
}
