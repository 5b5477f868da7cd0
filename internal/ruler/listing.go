package ruler

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
)

// List implements query.Derived.
func (r *Ruler) List(ctx context.Context, selectors [][]*labels.Matcher, start, end int64, recorded []labels.Labels) (storage.Queryable, error) {
	rules, err := r.rulesFor(ctx)
	if err != nil {
		return nil, err
	}
	start, end = max(start, 0), min(end, r.cfg.Engine.Now())
	found := map[string]labels.Labels{}
	add := func(l labels.Labels) { found[string(l.Bytes(nil))] = l }
	for _, matchers := range selectors {
		if ownseries.SelectsBuiltin(matchers) {
			if err := r.listBuiltin(ctx, matchers, start, end, add); err != nil {
				return nil, err
			}
			continue
		}
		if alerts := ownseries.AlertsByPattern(matchers); alerts != nil {
			if err := r.listBuiltin(ctx, alerts, start, end, add); err != nil {
				return nil, err
			}
		}
	}
	for _, l := range recorded {
		add(l)
	}
	var series, names []promql.Series
	for _, l := range found {
		series = append(series, listed(l))
	}
	book := r.KnownRecordings().Book()
	known := book.Names()
	if len(rules.Rules) > 0 {
		known = append(slices.Clip(known), ownseries.Alerts, ownseries.ProducerAbsent, ownseries.ProducerIncomplete, ownseries.ProducerUp, ownseries.ServerUp)
	}
	for _, name := range known {
		names = append(names, listed(labels.FromStrings(model.MetricNameLabel, name)))
	}
	for i := 0; i < len(book.Rules) && len(selectors) == 0; i++ {
		names = append(names, listed(labels.NewBuilder(book.Rules[i].Labels).Set(model.MetricNameLabel, book.Rules[i].Name).Labels()))
	}
	l := listing{timeless(series), timeless(names)}
	return storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return l, nil }), nil
}

func (r *Ruler) listBuiltin(ctx context.Context, matchers []*labels.Matcher, start, end int64, add func(labels.Labels)) error {
	all, err := ownSeries{ruler: r}.timelines(ctx, matchers, start, nil)
	for _, t := range all {
		if t.Overlaps(start, end) {
			add(t.Labels)
		}
	}
	return err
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

func (l listing) LabelNames(ctx context.Context, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	if len(matchers) == 0 {
		return l.names.LabelNames(ctx, nil)
	}
	return l.Querier.LabelNames(ctx, nil, matchers...)
}
