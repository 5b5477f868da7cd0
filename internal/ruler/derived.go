package ruler

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/tsdb/chunkenc"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/refusal"
)

// errNotReady is the refusal of a server that does not know the rules yet, and so cannot tell a
// recorded name from one that has no series.
var errNotReady = refusal.New(refusal.Unavailable, "this server has not caught up with the rules yet; retry, or ask another")

// Expand implements query.Derived.
func (r *Ruler) Expand(expr string) (string, error) {
	rules := r.rules.Load()
	if rules == nil {
		return "", errNotReady
	}
	return rules.Recordings.Expand(expr)
}

// Builtin implements query.Derived.
func (r *Ruler) Builtin() storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		return builtinQuerier{storage.NoopQuerier(), r, mint, maxt}, nil
	})
}

type builtinQuerier struct {
	storage.Querier
	ruler      *Ruler
	mint, maxt int64
}

func (q builtinQuerier) Select(ctx context.Context, _ bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if !query.IsBuiltin(engine.MetricName(matchers)) {
		return storage.EmptySeriesSet()
	}
	if hints != nil {
		q.mint, q.maxt = hints.Start, hints.End
	}
	q.mint, q.maxt = max(q.mint, 0), min(q.maxt, q.ruler.now()+time.Minute.Milliseconds())
	all, err := q.ruler.timelines(ctx, matchers, q.mint, hints)
	if err != nil {
		return storage.ErrSeriesSet(err)
	}
	slices.SortFunc(all, func(a, b timeline) int { return labels.Compare(a.labels, b.labels) })
	return &timelineSet{querier: q, rest: all}
}

type timelineSet struct {
	querier builtinQuerier
	at      timeline
	rest    []timeline
}

func (s *timelineSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at, s.rest = s.rest[0], s.rest[1:]
	return true
}

// At makes a series' samples only when the engine comes to it.
func (s *timelineSet) At() storage.Series {
	t, q := s.at, s.querier
	return &storage.SeriesEntry{Lset: t.labels, SampleIteratorFn: func(it chunkenc.Iterator) chunkenc.Iterator {
		return promql.NewStorageSeries(promql.Series{Floats: t.points(q.mint, q.maxt)}).Iterator(it)
	}}
}

func (*timelineSet) Err() error                        { return nil }
func (*timelineSet) Warnings() annotations.Annotations { return nil }

// Listing implements query.Derived. It lists the series that there are now, whatever time is asked for.
func (r *Ruler) Listing() storage.Queryable {
	return storage.QueryableFunc(func(int64, int64) (storage.Querier, error) { return listing{r}, nil })
}

type listing struct{ *Ruler }

// series has those of the derived name that a selector asks for. For any other selector it has just the names.
func (l listing) series(ctx context.Context, matchers []*labels.Matcher) storage.Querier {
	var found []promql.Series
	add := func(metric labels.Labels) {
		found = append(found, promql.Series{Metric: metric, Floats: []promql.FPoint{{}}})
	}
	switch rules, name := l.rules.Load(), engine.MetricName(matchers); {
	case rules == nil:
	case query.IsBuiltin(name) || rules.Recordings.Has(name):
		now := l.now()
		req := query.Request{Expr: fmt.Sprintf("{%q}", name), Grid: engine.Grid{Start: now, End: now}, Options: l.cfg.Options, Quiet: true}
		// A lookup already holds a slot of the exact path, and must not wait for a second.
		req.MinCoverage, req.Class = 0, exact.Alert
		if !query.IsBuiltin(name) {
			req.Source = certificate.Summary
		}
		answer, _ := l.cfg.Engine.Query(ctx, req) // Completion can do without.
		for _, s := range vectorOf(answer) {
			add(s.Metric)
		}
	case len(rules.Rules) > 0:
		for _, name := range append(rules.Recordings.Names(), query.Alerts, query.ProducerAbsent, query.ProducerUp, query.ServerUp) {
			add(labels.FromStrings(model.MetricNameLabel, name))
		}
	}
	q, _ := engine.Memory(found).Querier(0, 0) // It cannot fail.
	return q
}

func (l listing) Select(ctx context.Context, sorted bool, _ *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	if engine.MetricName(matchers) == "" {
		return storage.EmptySeriesSet() // A bare name is not a series.
	}
	return l.series(ctx, matchers).Select(ctx, sorted, nil, matchers...)
}

func (l listing) LabelValues(ctx context.Context, name string, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return l.series(ctx, matchers).LabelValues(ctx, name, nil, matchers...)
}

func (l listing) LabelNames(ctx context.Context, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	return l.series(ctx, matchers).LabelNames(ctx, nil, matchers...)
}

func (listing) Close() error { return nil }
