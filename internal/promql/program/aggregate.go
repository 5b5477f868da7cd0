package program

import (
	"cmp"
	"math"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
)

var kinds = map[parser.ItemType]summary.Kind{
	parser.SUM: summary.Sum, parser.AVG: summary.Sum, parser.COUNT: summary.Count, parser.MIN: summary.Min, parser.MAX: summary.Max,
}

// aggregate is an aggregation within the producer.
type aggregate struct {
	op     parser.ItemType
	kind   summary.Kind
	groups lists
}

func (c *compiler) aggregate(a *parser.AggregateExpr) ([]labels.Labels, bool) {
	kind, known := kinds[a.Op]
	if !known || len(a.Grouping) > mostNames {
		return nil, false
	}
	inputs, ok := c.compile(a.Expr)
	groups := partitionBy(inputs, func(l labels.Labels) labels.Labels { return l.MatchLabels(!a.Without, a.Grouping...) })
	c.emit(&aggregate{a.Op, kind, groups.lists})
	return groups.labels, ok
}

func (in *aggregate) run(m *machine) {
	m.reduce(&in.groups, func(operand vector, members []int32, step int) float64 {
		m.state.Reset(in.kind)
		for _, i := range members {
			if v := m.values[int(operand[i])+step]; isValue(v) {
				m.state.Add(v)
			}
		}
		if m.state.Empty() {
			return window.None()
		}
		return engine.Finish(in.op, &m.state)
	})
}

// reduce replaces the top vector by one that has an output for each group of its own.
func (m *machine) reduce(groups *lists, result func(operand vector, members []int32, step int) float64) {
	operand := m.pop()
	out := m.push(len(groups.ends))
	for i := range out {
		out[i] = m.allocate()
		results := m.at(out[i])
		members := groups.at(i)
		for step := range results {
			results[step] = result(operand, members, step)
		}
	}
}

// quantile is histogram_quantile over classic histograms.
type quantile struct {
	rank   float64
	bounds []float64 // of each input
	groups lists
}

func (c *compiler) buckets(rank float64, operand parser.Expr) ([]labels.Labels, bool) {
	inputs, ok := c.compile(operand)
	in := &quantile{rank: rank}
	for _, l := range inputs {
		bound, err := strconv.ParseFloat(l.Get(labels.BucketLabel), 64)
		if err != nil || math.IsNaN(bound) {
			return nil, false
		}
		in.bounds = append(in.bounds, bound)
	}
	groups := partitionBy(inputs, func(l labels.Labels) labels.Labels { return labels.NewBuilder(l).Del(labels.BucketLabel).Labels() })
	for i := range groups.ends { // Prometheus sorts them at every step, which is quickest if they are in order.
		slices.SortStableFunc(groups.at(i), func(a, b int32) int { return cmp.Compare(in.bounds[a], in.bounds[b]) })
	}
	in.groups = groups.lists
	c.emit(in)
	return mapped(groups.labels, engine.DropName), ok && rank >= 0 && rank <= 1
}

func (in *quantile) run(m *machine) {
	m.reduce(&in.groups, func(operand vector, members []int32, step int) float64 {
		m.buckets = m.buckets[:0]
		for _, i := range members {
			if v := m.values[int(operand[i])+step]; isValue(v) {
				m.buckets = append(m.buckets, promql.Bucket{UpperBound: in.bounds[i], Count: v})
			}
		}
		if len(m.buckets) == 0 {
			return window.None()
		}
		v, forcedMonotonic, _, _, _, _ := promql.BucketQuantile(in.rank, m.buckets)
		m.forced = m.forced || forcedMonotonic
		return v
	})
}
