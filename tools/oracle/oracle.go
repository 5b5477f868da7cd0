// Package oracle says what the answer to a query should be, for the fault suite and the scale test.
// It is Prometheus's engine over samples that the caller supplies, and shares no code with the servers.
package oracle

import (
	"cmp"
	"context"
	"math"
	"math/big"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// Lookback is how far back a selector looks for a sample.
const Lookback = 5 * time.Minute

var engine = promql.NewEngine(promql.EngineOpts{
	MaxSamples: 1e9, Timeout: time.Hour, LookbackDelta: Lookback, NoStepSubqueryIntervalFn: func(int64) int64 { return time.Minute.Milliseconds() },
})

// Samples returns the series that match, with their samples between two times in milliseconds, both included.
type Samples func(from, to int64, matchers []*labels.Matcher) []promql.Series

// A Result holds each series' points. Its keys are the series' labels as text.
type Result map[string]*Series

// A Series has values by time.
type Series struct {
	Labels labels.Labels
	Points map[int64]float64
}

// At returns the points of a series, which it adds if need be.
func (r Result) At(l labels.Labels) map[int64]float64 {
	key := l.String()
	if r[key] == nil {
		r[key] = &Series{l, map[int64]float64{}}
	}
	return r[key].Points
}

// Eval answers a range query. An outermost sum is correctly rounded.
func (s Samples) Eval(expr parser.Expr, start, end, step int64) (Result, error) {
	r := Result{}
	if end < start {
		return r, nil
	}
	sum := Outermost(expr, parser.SUM)
	if sum != nil {
		expr = sum.Expr
	}
	queryable := storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) { return querier{storage.NoopQuerier(), s}, nil })
	q, err := engine.NewRangeQuery(context.Background(), queryable, nil, expr.String(), time.UnixMilli(start), time.UnixMilli(end), time.Duration(step)*time.Millisecond)
	if err != nil {
		return nil, err
	}
	defer q.Close()
	matrix, err := q.Exec(context.Background()).Matrix()
	type place struct {
		series string
		t      int64
	}
	totals := map[place]*big.Float{}
	for _, s := range matrix {
		if sum != nil {
			s.Metric = s.Metric.MatchLabels(!sum.Without, sum.Grouping...)
		}
		points, key := r.At(s.Metric), s.Metric.String()
		for _, p := range s.Floats {
			switch plain := points[p.T] + p.F; {
			case sum == nil:
				points[p.T] = p.F
			case math.IsNaN(plain) || math.IsInf(plain, 0):
				points[p.T] = plain
			default:
				total := cmp.Or(totals[place{key, p.T}], new(big.Float).SetPrec(2200)) // wide enough for any float64s
				totals[place{key, p.T}] = total.Add(total, big.NewFloat(p.F))
				points[p.T], _ = total.Float64()
			}
		}
	}
	return r, err
}

// Outermost returns the expression if it is an aggregation with that operator, and else nil.
func Outermost(expr parser.Expr, op parser.ItemType) *parser.AggregateExpr {
	if a, ok := expr.(*parser.AggregateExpr); ok && a.Op == op {
		return a
	}
	return nil
}

type querier struct {
	storage.Querier
	samples Samples
}

func (q querier) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return &seriesSet{series: q.samples(hints.Start, hints.End, matchers)}
}

type seriesSet struct {
	series []promql.Series
	next   int
}

func (s *seriesSet) Next() bool                        { s.next++; return s.next <= len(s.series) }
func (s *seriesSet) At() storage.Series                { return promql.NewStorageSeries(s.series[s.next-1]) }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }
