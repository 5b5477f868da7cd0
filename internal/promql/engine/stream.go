package engine

import (
	"slices"
	"unsafe"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/summary"
)

// Most exact queries aggregate a scan into a few groups. Each series' points are then added up while they are in
// the processor's cache, and the operand, which may have a hundred million points, is never in memory.

const (
	stateBytes = int64(unsafe.Sizeof(summary.State{}))
	// A state is several times as large as a point. So beyond fewStates, groups must have had fewestMembers each on average.
	fewStates, fewestMembers = 1 << 15, 4
)

type streamedGroup struct {
	labels labels.Labels
	accumulator
}

// stream aggregates a prepared operand into groups, in the order of their first members. Their memory stays on the meter.
// It reports false if the operand has to be evaluated by itself after all.
func (ev *evaluation) stream(agg *parser.AggregateExpr, operand parser.Expr, kind summary.Kind, g Grid) (groups []streamedGroup, ok bool, _ error) {
	leaf, operators := underNumbers(operand)
	s := ev.newScan(leaf, g)
	if s == nil {
		return nil, false, nil
	}
	defer s.recycle()
	dropsName := s.call != nil && !s.keepsName || slices.ContainsFunc(operators, withNumber.dropsName)
	if dropsName && (MetricName(s.selector.LabelMatchers) == "" || slices.ContainsFunc(agg.Grouping, schema.IsMetadataLabel)) {
		return nil, false, nil
	}
	grouper := newGrouper(agg)
	s.project(grouper.looksAt)
	kept := ev.kept
	members := 0
	groupOf := func(member labels.Labels) (_ int, ok bool, _ error) {
		if dropsName && (member.Has(model.MetricTypeLabel) || member.Has(model.MetricUnitLabel)) { // It may clash with another.
			return 0, false, nil
		}
		i := grouper.place(member)
		if i == len(groups) {
			if i*g.Len() > fewStates && members < i*fewestMembers {
				return 0, false, nil
			} else if err := ev.keepStates((i+1)*g.Len(), g.Len()); err != nil {
				return 0, false, err
			}
			groups = append(groups, streamedGroup{grouper.labelsOf(member), newAccumulator(kind, g)})
		}
		return i, true, nil
	}
	var byClass []int // the groups, from 1
	ok, err := s.each(ev, func(series promql.Series) (ok bool, err error) {
		s.points = s.points[:0]
		for _, o := range operators {
			series.Floats = o.apply(series.Floats[:0], series.Floats)
		}
		if len(series.Histograms) > 0 || len(series.Floats) == 0 {
			return len(series.Histograms) == 0, nil
		}
		members++
		byClass = append(byClass, make([]int, len(s.classes)-len(byClass))...)
		var i int
		if s.class != noClass && byClass[s.class] > 0 {
			i = byClass[s.class] - 1
		} else if i, ok, err = groupOf(series.Metric); !ok {
			return false, err
		} else if s.class != noClass {
			byClass[s.class] = i + 1
		}
		groups[i].add(series.Floats)
		return true, nil
	})
	if !ok {
		ev.dropTo(kept)
		return nil, false, err
	}
	ev.annotations.Merge(s.annos)
	return groups, true, nil
}

func (ev *evaluation) keepStates(inAll, more int) error {
	if inAll > ev.in.MaxSamples {
		return promql.ErrTooManySamples("query execution")
	}
	return ev.keep(stateBytes * int64(more+1))
}

func (a *accumulator) finish(op parser.ItemType) []promql.FPoint {
	points := make([]promql.FPoint, 0, a.grid.Len())
	var plain func(int64, twoFloats, int)
	if op == parser.SUM {
		plain = func(t int64, sum twoFloats, _ int) {
			points = append(points, promql.FPoint{T: t, F: sum.high + sum.low})
		}
	}
	a.each(func(t int64, state *summary.State) {
		points = append(points, promql.FPoint{T: t, F: Finish(op, state)})
	}, plain)
	return points
}

// aggregateStream is merge for an aggregation that can be streamed, which may also be a count. Otherwise it returns nil.
func (ev *evaluation) aggregateStream(expr parser.Expr, g Grid) (promql.Matrix, error) {
	agg, aggregates := Unwrap(expr).(*parser.AggregateExpr)
	if !aggregates || ev.infoDepth > 0 {
		return nil, nil
	}
	kind, isMerge := merges[agg.Op]
	if agg.Op == parser.COUNT || agg.Op == parser.GROUP {
		kind = summary.Count
	} else if !isMerge {
		return nil, nil
	}
	kept := ev.kept
	ev.aggregating = agg
	groups, ok, err := ev.stream(agg, agg.Expr, kind, g)
	if !ok {
		return nil, err
	}
	results := make(promql.Matrix, len(groups))
	for i, group := range groups {
		results[i].Metric = group.labels
		results[i].Floats = group.finish(agg.Op)
	}
	ev.dropTo(kept)
	return results, ev.keep(Size(results))
}
