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

// The series of a recorded name are found by evaluating every step, since one may live for no longer. One query takes this many.
const listedSteps = 1440

// List implements query.Derived.
func (r *Ruler) List(ctx context.Context, selectors [][]*labels.Matcher, start, end int64) (storage.Queryable, error) {
	rules, err := r.rulesFor(ctx)
	if err != nil {
		return nil, err
	}
	start, end = max(start, 0), min(end, r.cfg.Engine.Now())
	found := map[string]labels.Labels{}
	add := func(l labels.Labels) { found[string(l.Bytes(nil))] = l }
	for _, matchers := range selectors {
		if query.SelectsBuiltin(matchers) {
			if err := r.listBuiltin(ctx, matchers, start, end, add); err != nil {
				return nil, err
			}
			continue
		}
		if alerts := query.AlertsByPattern(matchers); alerts != nil {
			if err := r.listBuiltin(ctx, alerts, start, end, add); err != nil {
				return nil, err
			}
		}
		for _, named := range rules.Recordings.Seen(matchers) {
			if err := r.listRecorded(ctx, rules.Recordings, named, start, end, add); err != nil {
				return nil, err
			}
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

func (r *Ruler) listBuiltin(ctx context.Context, matchers []*labels.Matcher, start, end int64, add func(labels.Labels)) error {
	all, err := r.timelines(ctx, matchers, start, nil)
	for _, t := range all {
		if slices.ContainsFunc(t.valueSpans, func(s valueSpan) bool { return s.from <= end && s.until > start }) {
			add(t.labels)
		}
	}
	return err
}

func (r *Ruler) listRecorded(ctx context.Context, recordings *rule.Recordings, matchers []*labels.Matcher, start, end int64, add func(labels.Labels)) error {
	req := query.Request{Expr: (&parser.VectorSelector{LabelMatchers: matchers}).String(), Options: r.cfg.Options, Quiet: true}
	req.MinCoverage = 0
	earliest, err := r.earliest(ctx, recordings, req.Expr)
	if err != nil {
		return err
	}
	if a := r.archives()[engine.MetricName(matchers)]; a.Through() > 0 {
		earliest = min(earliest, a.Blocks[0].From)
	}
	step := rule.CommonStep(recordings.Intervals(matchers))
	last := end - end%step
	start = max(start, min(earliest, last)) // It may read no series, as vector(1) does.
	for ; last >= start; last -= listedSteps * step {
		req.Grid = engine.Grid{Start: last - min((last-start)/step, listedSteps-1)*step, End: last, Step: step}
		answer, err := r.cfg.Engine.Query(ctx, req)
		if err != nil {
			return err
		}
		for _, s := range engine.ToMatrix(answer.Value) {
			add(s.Metric)
		}
	}
	return nil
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

func listed(l labels.Labels) promql.Series {
	return promql.Series{Metric: l, Floats: []promql.FPoint{{}}}
}

func timeless(series []promql.Series) storage.Querier {
	q, _ := engine.Memory(series).Querier(0, 0) // It cannot fail.
	return q
}

// A listing has the series that were found. Its label values for a selector that does not name its metric have all the names too.
type listing struct {
	storage.Querier
	names storage.Querier
}

func (l listing) Select(ctx context.Context, sorted bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	return l.Querier.Select(ctx, sorted, nil, matchers...)
}

func (l listing) LabelValues(ctx context.Context, name string, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	from := l.Querier
	if engine.MetricName(matchers) == "" {
		from = storage.NewMergeQuerier([]storage.Querier{l.Querier, l.names}, nil, storage.ChainedSeriesMerge)
	}
	return from.LabelValues(ctx, name, nil, matchers...)
}
