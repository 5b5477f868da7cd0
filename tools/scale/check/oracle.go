package check

import (
	"cmp"
	"context"
	"math"
	"math/big"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

const lookback = 5 * time.Minute

var engine = promql.NewEngine(promql.EngineOpts{MaxSamples: 1e9, Timeout: time.Hour, LookbackDelta: lookback})

// A producer is a host with its ledger.
type producer struct {
	world.Host
	ledger *record.Ledger
}

// A view is the saved samples as one answer claims to have seen them. Nothing is stored: a
// sample is computed when Prometheus's engine asks for it.
type view struct {
	storage.Querier
	feeders []*producer      // those that the query can match
	through map[string]int64 // of the absent
}

// A vector holds values by their labels as text.
type vector map[string]sample

type sample struct {
	labels labels.Labels
	value  float64
}

// eval is the answer at one step. An outermost sum is correctly rounded.
func (v *view) eval(expr parser.Expr, t int64) (vector, error) {
	sum := aggregation(expr, parser.SUM)
	if sum != nil {
		expr = sum.Expr
	}
	queryable := storage.QueryableFunc(func(_, _ int64) (storage.Querier, error) { return v, nil })
	q, err := engine.NewInstantQuery(context.Background(), queryable, nil, expr.String(), time.UnixMilli(t))
	if err != nil {
		return nil, err
	}
	defer q.Close()
	samples, err := q.Exec(context.Background()).Vector()
	result, totals := vector{}, map[string]*big.Float{}
	for _, s := range samples {
		if sum == nil {
			result[s.Metric.String()] = sample{s.Metric, s.F}
			continue
		}
		group := s.Metric.MatchLabels(true, sum.Grouping...)
		key := group.String()
		total := cmp.Or(totals[key], new(big.Float).SetPrec(2200)) // wide enough for any float64s
		totals[key] = total.Add(total, big.NewFloat(s.F))
		rounded, _ := total.Float64()
		result[key] = sample{group, rounded}
	}
	return result, err
}

func aggregation(expr parser.Expr, op parser.ItemType) *parser.AggregateExpr {
	if a, ok := expr.(*parser.AggregateExpr); ok && a.Op == op {
		return a
	}
	return nil
}

func (v *view) Select(_ context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	set := new(seriesSet)
	metrics := metricsOf(matchers)
	for _, p := range v.feeders {
		if !p.matches(matchers) {
			continue
		}
		end := hints.End
		if through, absent := v.through[p.Name]; absent {
			end = min(end, through)
		}
		scrapes := p.saved(hints.Start, end)
		for _, m := range metrics {
			set.series = p.appendSeries(set.series, m, scrapes)
		}
	}
	return set
}

// metricsOf and matches share a selector's matchers between them. No query selects by pod or release.
func metricsOf(matchers []*labels.Matcher) (metrics []*world.Metric) {
	for i := range len(world.Metrics) + 1 {
		m := &world.Up
		if i < len(world.Metrics) {
			m = &world.Metrics[i]
		}
		if !slices.ContainsFunc(matchers, func(matcher *labels.Matcher) bool {
			_, ofHost := world.Host{}.Label(matcher.Name)
			return !ofHost && !matcher.Matches(m.Label(matcher.Name))
		}) {
			metrics = append(metrics, m)
		}
	}
	return metrics
}

func (p *producer) matches(matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool {
		value, ofHost := p.Label(m.Name)
		return ofHost && !m.Matches(value)
	})
}

// saved returns the saved scrapes between two times, both included.
func (p *producer) saved(from, to int64) (scrapes []int64) {
	for _, run := range p.ledger.Saved {
		for scrape := max(run.From, p.ScrapeAt(from-1)+1); scrape <= min(run.To, p.ScrapeAt(to)); scrape++ {
			scrapes = append(scrapes, scrape)
		}
	}
	return scrapes
}

func (p *producer) appendSeries(all []promql.Series, m *world.Metric, scrapes []int64) []promql.Series {
	s, generation := p.Series(m), int64(-1)
	for i, scrape := range scrapes {
		if g := s.Generation(scrape); g != generation {
			if p.ledger.Pushes && i > 0 {
				old := &all[len(all)-1]
				old.Floats = append(old.Floats, promql.FPoint{T: p.TimeOf(scrape), F: math.Float64frombits(value.StaleNaN)})
			}
			pairs := []string{"__name__", m.Name, "job", "host", "instance", p.Name, "region", p.Region, "depot", p.Depot, "service", p.Service}
			generation = g
			all = append(all, promql.Series{Metric: labels.FromStrings(append(pairs, s.Labels(g)...)...), Floats: make([]promql.FPoint, 0, len(scrapes)-i)})
		}
		last := &all[len(all)-1]
		last.Floats = append(last.Floats, promql.FPoint{T: p.TimeOf(scrape), F: s.Value(scrape)})
	}
	return all
}

type seriesSet struct {
	series []promql.Series
	next   int
}

func (s *seriesSet) Next() bool                        { s.next++; return s.next <= len(s.series) }
func (s *seriesSet) At() storage.Series                { return promql.NewStorageSeries(s.series[s.next-1]) }
func (s *seriesSet) Err() error                        { return nil }
func (s *seriesSet) Warnings() annotations.Annotations { return nil }
