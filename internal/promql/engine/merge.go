package engine

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/promql/summary"
)

// merges gives the summary that an aggregation is computed from, for each whose result in the stock
// engine depends on the order of series: in the last bits, or for min and max in the sign of a zero.
var merges = map[parser.ItemType]summary.Kind{
	parser.SUM: summary.Sum, parser.AVG: summary.Sum, parser.MIN: summary.Min, parser.MAX: summary.Max,
	parser.STDDEV: summary.Moments, parser.STDVAR: summary.Moments,
}

// Finish returns an aggregation's value from the summary of a group. It takes count, group and the merges.
func Finish(op parser.ItemType, s *summary.State) float64 {
	switch op {
	case parser.SUM:
		return s.Sum()
	case parser.AVG:
		return s.Avg()
	case parser.COUNT:
		return float64(s.Count())
	case parser.GROUP:
		return 1
	case parser.MIN, parser.MAX:
		return s.Extreme()
	}
	variance, _ := s.Variance()
	if op == parser.STDDEV {
		return math.Sqrt(variance)
	}
	return variance
}

// merge evaluates a prepared aggregation that is among the merges. The caller owns the result.
func (ev *evaluation) merge(agg *parser.AggregateExpr, g Grid) (promql.Matrix, error) {
	if g.Len() == 0 {
		return promql.Matrix{}, nil
	}
	if streamed, err := ev.aggregateStream(agg, g); streamed != nil || err != nil {
		return streamed, err
	}
	position := agg.Expr.PositionRange()
	held := ev.held
	kept := ev.kept
	ev.aggregating = agg
	operand, recycle, err := ev.matrix(agg.Expr, g)
	if err != nil {
		return nil, err
	}
	defer recycle()
	ev.held = held // The results inside the operand are done with.

	results := make(promql.Matrix, 0)
	block := make([]summary.State, min(g.Len(), blockSteps))
	groups := groupsOf(agg, operand)
	for _, group := range groups {
		if err := ev.ctx.Err(); err != nil {
			return nil, err
		}
		if points := addFloats(agg.Op, group, g, block); len(points) > 0 {
			results = append(results, promql.Series{Metric: group.labels, Floats: points})
		}
	}
	if hasHistograms(operand) {
		members := slices.DeleteFunc(slices.Clone(operand), func(s promql.Series) bool { return s.Metric.Has(seriesCount) })
		// Where summaries give no sum, the stock engine's depends on the order, which must not depend on the source.
		slices.SortStableFunc(members, func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
		agg.Expr = standIn(filled(members, g), position)
		if results, err = ev.withHistograms(agg, results, groups, g); err != nil {
			return nil, err
		}
	}
	ev.dropTo(kept)
	return results, ev.keep(Size(results))
}

func hasHistograms(m promql.Matrix) bool {
	return slices.ContainsFunc(m, func(s promql.Series) bool { return len(s.Histograms) > 0 })
}

// blockSteps is how many steps are added up at a time. A subquery may have millions.
const blockSteps = 1024

// addFloats aggregates the floats of one group, which it uses up.
func addFloats(op parser.ItemType, group group, g Grid, block []summary.State) []promql.FPoint {
	points := make([]promql.FPoint, 0, min(len(group.members[0]), len(block)))
	addUp(merges[op], group.members, g, block, func(t int64, state *summary.State) {
		if len(group.seriesCounts) == 0 {
			points = append(points, promql.FPoint{T: t, F: Finish(op, state)})
			return
		}
		members := int64(state.Count())
		for i, others := range group.seriesCounts {
			if len(others) > 0 && others[0].T == t {
				members += int64(others[0].F)
				group.seriesCounts[i] = others[1:]
			}
		}
		points = append(points, promql.FPoint{T: t, F: state.SumOver(uint64(members))})
	})
	return points
}

// addUp visits the summary of the members, which it uses up, at each step where they have one.
// The states in block are scratch space.
func addUp(kind summary.Kind, members [][]promql.FPoint, g Grid, block []summary.State, visit func(t int64, state *summary.State)) {
	for {
		members = slices.DeleteFunc(members, func(floats []promql.FPoint) bool { return len(floats) == 0 })
		if len(members) == 0 {
			return
		}
		g.Start = slices.MinFunc(members, func(a, b []promql.FPoint) int { return cmp.Compare(a[0].T, b[0].T) })[0].T
		for i := range block {
			block[i].Reset(kind)
		}
		for m, floats := range members {
			for last := g.At(len(block) - 1); len(floats) > 0 && floats[0].T <= last; floats = floats[1:] {
				block[g.index(floats[0].T)].Add(floats[0].F)
			}
			members[m] = floats
		}
		for i := range block {
			if !block[i].Empty() {
				visit(g.At(i), &block[i])
			}
		}
	}
}

// withHistograms lets the stock engine aggregate an operand that has histograms, and decide what to
// drop and what to warn of. Its floats are then replaced with ours, and its histograms added up anew.
func (ev *evaluation) withHistograms(agg *parser.AggregateExpr, floats promql.Matrix, groups []group, g Grid) (promql.Matrix, error) {
	ev.noteGroups(agg, len(groups))
	v, _, err := ev.run(agg, g)
	if err != nil {
		return nil, err
	}
	exact := make(map[string][]promql.FPoint, len(floats))
	for _, s := range floats {
		exact[string(s.Metric.Bytes(nil))] = s.Floats
	}
	histograms := make(map[string][][]promql.HPoint, len(groups))
	for _, group := range groups {
		histograms[string(group.labels.Bytes(nil))] = group.histograms
	}
	m := ToMatrix(v)
	for _, s := range m {
		addHistograms(agg.Op, histograms[string(s.Metric.Bytes(nil))], s.Histograms)
		points := exact[string(s.Metric.Bytes(nil))]
		for i, p := range s.Floats {
			if at := slices.IndexFunc(points, func(e promql.FPoint) bool { return e.T == p.T }); at >= 0 {
				s.Floats[i], points = points[at], points[at+1:]
			}
		}
	}
	return m, nil
}

// addHistograms replaces each result with the one that summaries give, where they give one. It uses
// members up.
func addHistograms(op parser.ItemType, members [][]promql.HPoint, results []promql.HPoint) {
	var state summary.State
	var terms []*histogram.FloatHistogram
	finish := state.HistogramSum
	if op == parser.AVG {
		finish = state.HistogramAvg
	}
	for i, result := range results {
		state.Reset(summary.Sum)
		terms = terms[:0]
		for m, points := range members {
			for ; len(points) > 0 && points[0].T <= result.T; points = points[1:] {
				if points[0].T == result.T {
					state.AddHistogram(points[0].H)
					terms = append(terms, points[0].H)
				}
			}
			members[m] = points
		}
		if h, _ := finish(); h != nil {
			results[i].H = h
		} else {
			results[i].H = countedOnce(op, result.H, terms)
		}
	}
}

type group struct {
	labels       labels.Labels
	members      [][]promql.FPoint
	histograms   [][]promql.HPoint
	seriesCounts [][]promql.FPoint
}

// A grouper numbers an aggregation's groups in the order of their first members.
type grouper struct {
	without bool
	names   []string
	places  map[string]int
	key     []byte
}

func newGrouper(agg *parser.AggregateExpr) *grouper {
	names := slices.Clone(agg.Grouping)
	if agg.Without {
		names = append(names, "__name__", "__type__", "__unit__", seriesCount)
	}
	slices.Sort(names)
	return &grouper{without: agg.Without, names: names, places: map[string]int{}}
}

func (g *grouper) place(member labels.Labels) int {
	if g.without {
		g.key = member.BytesWithoutLabels(g.key, g.names...)
	} else {
		g.key = member.BytesWithLabels(g.key, g.names...)
	}
	place, known := g.places[string(g.key)]
	if !known {
		place = len(g.places)
		g.places[string(g.key)] = place
	}
	return place
}

// looksAt reports whether a label has a bearing on a series' group, or on whether its name can be dropped.
func (g *grouper) looksAt(name string) bool {
	return slices.Contains(g.names, name) != g.without || schema.IsMetadataLabel(name)
}

func (g *grouper) labelsOf(member labels.Labels) labels.Labels {
	if g.without {
		return labels.NewBuilder(member).Del(g.names...).Labels()
	}
	return labels.NewBuilder(member).Keep(g.names...).Labels()
}

// groupsOf returns an aggregation's groups in the order of their first members.
func groupsOf(agg *parser.AggregateExpr, operand promql.Matrix) (groups []group) {
	grouper := newGrouper(agg)
	for _, s := range operand {
		i := grouper.place(s.Metric)
		if i == len(groups) {
			groups = append(groups, group{labels: grouper.labelsOf(s.Metric)})
		}
		if agg.Op == parser.AVG && s.Metric.Has(seriesCount) {
			groups[i].seriesCounts = append(groups[i].seriesCounts, s.Floats)
			continue
		}
		groups[i].members = append(groups[i].members, s.Floats)
		if len(s.Histograms) > 0 {
			groups[i].histograms = append(groups[i].histograms, s.Histograms)
		}
	}
	return groups
}
