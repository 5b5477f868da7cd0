package engine

import (
	"context"
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"
)

// Memory serves series, whose samples are in time order and may include stale markers, without
// copying them.
func Memory(series []promql.Series) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		return &memoryQuerier{series, mint, maxt}, nil
	})
}

type memoryQuerier struct {
	series     []promql.Series
	mint, maxt int64
}

func (q *memoryQuerier) Select(_ context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	mint := q.mint
	maxt := q.maxt
	if hints != nil {
		mint = hints.Start
		maxt = hints.End
	}
	found := q.match(matchers, mint, maxt)
	if sorted {
		sort.Sort(found)
	}
	return &seriesSet{rest: found}
}

func (q *memoryQuerier) match(matchers []*labels.Matcher, mint, maxt int64) (found promql.Matrix) {
	for _, s := range q.series {
		if !Matches(matchers, s.Metric) {
			continue
		}
		s = clip(s, mint, maxt)
		if !isEmpty(s) {
			found = append(found, s)
		}
	}
	return found
}

func (q *memoryQuerier) LabelValues(_ context.Context, name string, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	var values []string
	for _, s := range q.match(matchers, q.mint, q.maxt) {
		if v := s.Metric.Get(name); v != "" {
			values = append(values, v)
		}
	}
	slices.Sort(values)
	return slices.Compact(values), nil, nil
}

func (q *memoryQuerier) LabelNames(_ context.Context, _ *storage.LabelHints, matchers ...*labels.Matcher) ([]string, annotations.Annotations, error) {
	var names []string
	for _, s := range q.match(matchers, q.mint, q.maxt) {
		s.Metric.Range(func(l labels.Label) { names = append(names, l.Name) })
	}
	slices.Sort(names)
	return slices.Compact(names), nil, nil
}

func (*memoryQuerier) Close() error { return nil }

type seriesSet struct {
	at   promql.Series
	rest promql.Matrix
}

func (s *seriesSet) Next() bool {
	if len(s.rest) == 0 {
		return false
	}
	s.at, s.rest = s.rest[0], s.rest[1:]
	return true
}

func (s *seriesSet) At() storage.Series              { return promql.NewStorageSeries(s.at) }
func (*seriesSet) Err() error                        { return nil }
func (*seriesSet) Warnings() annotations.Annotations { return nil }

// clip returns the part of s from mint to maxt, both included, sharing its points.
func clip(s promql.Series, mint, maxt int64) promql.Series {
	floats := s.Floats
	histograms := s.Histograms
	floats = floats[sort.Search(len(floats), func(i int) bool { return floats[i].T >= mint }):]
	floats = floats[:sort.Search(len(floats), func(i int) bool { return floats[i].T > maxt })]
	histograms = histograms[sort.Search(len(histograms), func(i int) bool { return histograms[i].T >= mint }):]
	histograms = histograms[:sort.Search(len(histograms), func(i int) bool { return histograms[i].T > maxt })]
	return promql.Series{Metric: s.Metric, Floats: floats, Histograms: histograms}
}

func isEmpty(s promql.Series) bool { return len(s.Floats)+len(s.Histograms) == 0 }
