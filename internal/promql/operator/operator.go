// Package operator has PromQL's binary operators between floats, the pairing of their operands' series, and that of a histogram's buckets.
package operator

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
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

// A Function gives a value, and says whether its sample is kept.
type Function func(a, b float64) (_ float64, kept bool)

// Of returns nil for one that is not between floats.
func Of(e *parser.BinaryExpr) Function {
	compute := arithmetic[e.Op]
	holds := comparisons[e.Op]
	switch {
	case compute != nil:
		return func(a, b float64) (float64, bool) { return compute(a, b), true }
	case holds == nil:
		return nil
	case Filters(e):
		return func(a, b float64) (float64, bool) { return a, holds(a, b) }
	}
	return func(a, b float64) (float64, bool) {
		if holds(a, b) {
			return 1, true
		}
		return 0, true
	}
}

// Filters reports whether an operator leaves the samples that it keeps as they are, with their names.
func Filters(e *parser.BinaryExpr) bool { return e.Op.IsComparisonOperator() && !e.ReturnBool }

// A Matching is the labels by which the series of two operands are paired.
type Matching struct {
	on    bool
	names []string // sorted
}

func MatchingOf(m *parser.VectorMatching) Matching {
	names := slices.Clone(m.MatchingLabels)
	if !m.On {
		names = append(names, model.MetricNameLabel, model.MetricTypeLabel, model.MetricUnitLabel)
	}
	slices.Sort(names)
	return Matching{m.On, names}
}

// Signature overwrites a buffer with what is equal for the series that match.
func (m Matching) Signature(buffer []byte, series labels.Labels) []byte {
	if m.on {
		return series.BytesWithLabels(buffer, m.names...)
	}
	return series.BytesWithoutLabels(buffer, m.names...)
}

// MatchedOn leaves a series the labels that on lists, or takes away those that ignoring does.
func MatchedOn(series labels.Labels, on bool, listed []string) labels.Labels {
	switch {
	case on:
		return labels.NewBuilder(series).Keep(listed...).Labels()
	case len(listed) > 0:
		return labels.NewBuilder(series).Del(listed...).Labels()
	}
	return series
}
