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

// A streamedGroup has a state for each step.
type streamedGroup struct {
	labels labels.Labels
	states []summary.State
}

// each visits the steps at which the group has members.
func (s streamedGroup) each(g Grid, visit func(t int64, state *summary.State)) {
	for i := range s.states {
		if !s.states[i].Empty() {
			visit(g.At(i), &s.states[i])
		}
	}
}

// stream aggregates a prepared operand into groups, in the order of their first members. Their memory stays on the meter.
// It reports false if the operand has to be evaluated by itself after all.
func (ev *evaluation) stream(agg *parser.AggregateExpr, operand parser.Expr, kind summary.Kind, g Grid) (groups []streamedGroup, ok bool, _ error) {
	s := ev.newScan(operand, g)
	if s == nil {
		return nil, false, nil
	}
	defer s.recycle()
	dropsName := s.call != nil && !s.keepsName
	if dropsName && (MetricName(s.selector.LabelMatchers) == "" || slices.ContainsFunc(agg.Grouping, schema.IsMetadataLabel)) {
		return nil, false, nil
	}
	grouper := newGrouper(agg)
	kept := ev.kept
	members := 0
	ok, err := s.each(ev, func(series promql.Series) (bool, error) {
		mayClash := dropsName && (series.Metric.Has(model.MetricTypeLabel) || series.Metric.Has(model.MetricUnitLabel))
		if mayClash || len(series.Histograms) > 0 {
			return false, nil
		}
		members++
		i := grouper.place(series.Metric)
		if i == len(groups) {
			if i*g.Len() > fewStates && members < i*fewestMembers {
				return false, nil
			} else if err := ev.keepStates((i+1)*g.Len(), g.Len()); err != nil {
				return false, err
			}
			groups = append(groups, streamedGroup{grouper.labelsOf(series.Metric), newStates(kind, g.Len())})
		}
		addPoints(groups[i].states, series.Floats, g)
		s.points = s.points[:0]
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

func newStates(kind summary.Kind, steps int) []summary.State {
	states := make([]summary.State, steps)
	for i := range states {
		states[i].Reset(kind)
	}
	return states
}

// addPoints spares a division for each point that follows the last.
func addPoints(states []summary.State, points []promql.FPoint, g Grid) {
	step := 0
	for _, p := range points {
		if g.At(step) != p.T {
			step = g.index(p.T)
		}
		states[step].Add(p.F)
		step++
	}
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
		group.each(g, func(t int64, state *summary.State) {
			results[i].Floats = append(results[i].Floats, promql.FPoint{T: t, F: Finish(agg.Op, state)})
		})
	}
	ev.dropTo(kept)
	return results, ev.keep(Size(results))
}
