package ruler

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/ruler/rule"
)

// The series of a recorded name are found by evaluating it. A long range is evaluated only once a
// minute, which sees every series that has a lookback or a window, and a very long one in listedSteps.
const (
	finelyListedSteps = 240
	listedEvery       = 60_000
	listedSteps       = 11_000
)

// List implements query.Derived.
func (r *Ruler) List(ctx context.Context, selectors [][]*labels.Matcher, start, end int64) (storage.Queryable, error) {
	rules := r.rulesFor(ctx)
	if rules == nil {
		return nil, errNotReady
	}
	start, end = max(start, 0), min(end, r.cfg.Engine.Now())
	found := map[string]labels.Labels{}
	for _, matchers := range selectors {
		var some []labels.Labels
		var err error
		if name := engine.MetricName(matchers); query.IsBuiltin(name) {
			some, err = r.listBuiltin(ctx, matchers, start, end)
		} else if rules.Recordings.Has(name) {
			some, err = r.listRecorded(ctx, rules.Recordings, matchers, start, end)
		}
		if err != nil {
			return nil, err
		}
		for _, l := range some {
			found[string(l.Bytes(nil))] = l
		}
	}
	var series, names []promql.Series
	for _, l := range found {
		series = append(series, listed(l))
	}
	if len(rules.Rules) > 0 {
		for _, name := range append(rules.Recordings.Names(), query.Alerts, query.ProducerAbsent, query.ProducerIncomplete, query.ProducerUp, query.ServerUp) {
			names = append(names, listed(labels.FromStrings(model.MetricNameLabel, name)))
		}
	}
	l := listing{timeless(series), timeless(names)}
	return storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return l, nil }), nil
}

func (r *Ruler) listBuiltin(ctx context.Context, matchers []*labels.Matcher, start, end int64) (found []labels.Labels, _ error) {
	all, err := r.timelines(ctx, matchers, start, nil)
	for _, t := range all {
		if slices.ContainsFunc(t.valueSpans, func(s valueSpan) bool { return s.from <= end && s.until > start }) {
			found = append(found, t.labels)
		}
	}
	return found, err
}

func (r *Ruler) listRecorded(ctx context.Context, recordings *rule.Recordings, matchers []*labels.Matcher, start, end int64) (found []labels.Labels, _ error) {
	req := query.Request{Expr: (&parser.VectorSelector{LabelMatchers: matchers}).String(), Options: r.cfg.Options, Quiet: true}
	req.MinCoverage = 0
	earliest, err := r.earliest(ctx, recordings, req.Expr)
	if err != nil {
		return nil, err
	}
	if a := r.archives()[engine.MetricName(matchers)]; a.Through() > 0 {
		earliest = min(earliest, a.Blocks[0].From)
	}
	interval := recordings.Interval(engine.MetricName(matchers))
	last := end - end%interval
	if last < start {
		return nil, nil
	}
	req.Grid = listedGrid(max(start, min(earliest, last)), last, interval) // It may read no series, as vector(1) does.
	answer, err := r.cfg.Engine.Query(ctx, req)
	if err != nil {
		return nil, err
	}
	for _, s := range engine.ToMatrix(answer.Value) {
		found = append(found, s.Metric)
	}
	return found, nil
}

// earliest returns a time before which a query has no sample to read.
func (r *Ruler) earliest(ctx context.Context, recordings *rule.Recordings, expr string) (int64, error) {
	expanded, err := recordings.Expand(expr)
	if err != nil {
		return 0, err
	}
	shards, err := r.cfg.Engine.Shards(ctx)
	if err != nil {
		return 0, err
	}
	watch, err := r.cfg.Engine.Watch(shards, expanded)
	if err != nil {
		return 0, err
	}
	return watch.Earliest(shards), nil
}

// listedGrid returns those of a rule's steps that are looked at, from start up to its step last.
func listedGrid(start, last, interval int64) engine.Grid {
	step := max(min((last-start)/finelyListedSteps, listedEvery), (last-start)/listedSteps)
	step = max(1, (step+interval-1)/interval) * interval
	return engine.Grid{Start: last - (last-start)/step*step, End: last, Step: step}
}

func listed(l labels.Labels) promql.Series {
	return promql.Series{Metric: l, Floats: []promql.FPoint{{}}}
}

func timeless(series []promql.Series) storage.Querier {
	q, _ := engine.Memory(series).Querier(0, 0) // It cannot fail.
	return q
}

// A listing has the series that were found for a selector that names its metric, and for any other just the names.
type listing struct {
	storage.Querier
	names storage.Querier
}

func (l listing) Select(ctx context.Context, sorted bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if engine.MetricName(matchers) == "" {
		return storage.EmptySeriesSet() // A bare name is not a series.
	}
	return l.Querier.Select(ctx, sorted, nil, matchers...)
}

func (l listing) LabelValues(ctx context.Context, name string, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	if engine.MetricName(matchers) == "" {
		return l.names.LabelValues(ctx, name, nil, matchers...)
	}
	return l.Querier.LabelValues(ctx, name, nil, matchers...)
}
