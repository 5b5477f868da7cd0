package check

import (
	"cmp"
	"context"
	"math/big"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/tools/faults/record"
)

// An oracle is Prometheus's engine over every sample that was sent.
type oracle struct {
	engine *promql.Engine
	series map[string]*stored
}

type stored struct {
	labels  labels.Labels
	samples []storedSample // by time
}

type storedSample struct {
	*write
	v float64
}

func newOracle() *oracle {
	return &oracle{engine: promql.NewEngine(promql.EngineOpts{MaxSamples: 1e9, Timeout: time.Hour}), series: map[string]*stored{}}
}

func (o *oracle) add(writes []*write) {
	for _, w := range writes {
		for _, r := range w.readings {
			key := r.Labels.String()
			if o.series[key] == nil {
				o.series[key] = &stored{labels: r.Labels}
			}
			s := o.series[key]
			i, _ := slices.BinarySearchFunc(s.samples, w.t, func(s storedSample, t int64) int { return cmp.Compare(s.t, t) })
			s.samples = slices.Insert(s.samples, i, storedSample{w, r.V})
		}
	}
}

// A grid is the times at which a query is evaluated, in milliseconds.
type grid struct{ start, end, step int64 }

func (g grid) has(t int64) bool { return g.start <= t && t <= g.end && (t-g.start)%g.step == 0 }

func gridOf(q record.Query) grid {
	param := func(name string) int64 {
		seconds, _ := strconv.ParseFloat(q.Params.Get(name), 64) // We wrote it.
		return record.Millis(seconds)
	}
	if q.Params.Has("step") {
		return grid{param("start"), param("end"), param("step")}
	}
	return grid{param("time"), param("time"), 1}
}

// A result holds each series' points. Its keys are the series' labels as text.
type result map[string]*resultSeries

type resultSeries struct {
	labels labels.Labels
	points map[int64]float64
}

func (r result) at(l labels.Labels) map[int64]float64 {
	key := l.String()
	if r[key] == nil {
		r[key] = &resultSeries{l, map[int64]float64{}}
	}
	return r[key].points
}

// eval answers over the writes that are visible. An outermost sum is correctly rounded.
func (o *oracle) eval(expr parser.Expr, g grid, visible func(*write) bool) (result, error) {
	r := result{}
	if g.end < g.start {
		return r, nil
	}
	sum := asSum(expr)
	if sum != nil {
		expr = sum.Expr
	}
	queryable := storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) { return view{storage.NoopQuerier(), o, visible}, nil })
	q, err := o.engine.NewRangeQuery(context.Background(), queryable, nil, expr.String(), time.UnixMilli(g.start), time.UnixMilli(g.end), time.Duration(g.step)*time.Millisecond)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	matrix, err := q.Exec(context.Background()).Matrix()
	sums := map[sample]*big.Float{}
	for _, s := range matrix {
		if sum != nil {
			s.Metric = s.Metric.MatchLabels(true, sum.Grouping...)
		}
		points, key := r.at(s.Metric), s.Metric.String()
		for _, p := range s.Floats {
			points[p.T] = p.F
			if sum != nil {
				total := cmp.Or(sums[sample{key, p.T}], new(big.Float).SetPrec(2200)) // wide enough for any float64s
				sums[sample{key, p.T}] = total.Add(total, big.NewFloat(p.F))
				points[p.T], _ = total.Float64()
			}
		}
	}
	return r, err
}

func asSum(expr parser.Expr) *parser.AggregateExpr {
	if a, ok := expr.(*parser.AggregateExpr); ok && a.Op == parser.SUM {
		return a
	}
	return nil
}

// A view is the oracle's samples as one answer may have seen them.
type view struct {
	storage.Querier
	oracle  *oracle
	visible func(*write) bool
}

func (v view) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := new(seriesSet)
	for _, s := range v.oracle.series {
		if !matches(s.labels, matchers) {
			continue
		}
		series := promql.Series{Metric: s.labels}
		for _, sample := range s.samples {
			if sample.t >= hints.Start && sample.t <= hints.End && v.visible(sample.write) {
				series.Floats = append(series.Floats, promql.FPoint{T: sample.t, F: sample.v})
			}
		}
		set.series = append(set.series, series)
	}
	return set
}

func matches(l labels.Labels, matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(l.Get(m.Name)) })
}

type seriesSet struct {
	series []promql.Series
	next   int
}

func (s *seriesSet) Next() bool                        { s.next++; return s.next <= len(s.series) }
func (s *seriesSet) At() storage.Series                { return promql.NewStorageSeries(s.series[s.next-1]) }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }
