package recording

import (
	"context"
	"slices"
	"unique"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// An import begins where its Prometheus's retention did. The results that it brings from then were made from samples that are gone,
// so a week's window would be evaluated here from a day's. At such steps the rule gives way to what was imported under its name.

// unfilled returns the steps of a rule whose windows begin before the first sample.
func (s *Session) unfilled(r *rulebook.Rule) tile.Span {
	if r.Query == nil || r.Query.Reach.Window <= 1 {
		return tile.Span{From: tile.Forever, To: -tile.Forever}
	}
	return tile.Span{From: -tile.Forever, To: min(s.Taken, s.Source.Earliest()) + r.Query.Reach.Window - 1}
}

// importedTimes returns when each series of a selector has an imported value. The shards know each sample's sender, also after a restore.
func (q *querier) importedTimes(ctx context.Context, times tile.Span, matchers []*labels.Matcher) (map[tile.SeriesID]sight, error) {
	saved, err := q.store.Querier(times.From, times.To)
	if err != nil {
		return nil, err
	}
	defer saved.Close()
	found := map[tile.SeriesID]sight{}
	set := saved.Select(ctx, false, nil, append(ofSaved(matchers), rulebook.Equal(engine.SenderLabel, "import"))...)
	for set.Next() {
		it := set.At().Iterator(nil)
		samples := engine.AppendSamples(promql.Series{}, it)
		if it.Err() != nil {
			return nil, it.Err()
		}
		var stands sight
		for _, p := range withinLookback(pointsOf([]promql.Series{samples}), orLookback(0)) {
			stands = stands.with(tile.Span{From: p.t, To: p.until - 1})
		}
		found[unique.Make(labels.NewBuilder(set.At().Labels()).Del(engine.SenderLabel).Labels())] = stands
	}
	return found, set.Err()
}

// yieldToImported leaves out of a selector's results the unfilled steps for which an imported series has one that is the same, or may be a copy.
func (q *querier) yieldToImported(ctx context.Context, rd *read, times tile.Span, matchers []*labels.Matcher, all, originals []*selected) error {
	if !slices.ContainsFunc(all, func(s *selected) bool { return s.saved != nil }) {
		return nil
	}
	v, byName, last := q.view, map[string][]*selected{}, int64(-tile.Forever)
	for _, s := range originals {
		if unfilled := v.session.unfilled(s.maker()); unfilled.To >= s.from-s.maker().Interval {
			name := s.Labels().Get(model.MetricNameLabel)
			byName[name] = append(byName[name], s)
			last = max(last, unfilled.To+s.maker().Interval+copyLag)
		}
	}
	times.To = min(times.To, last)
	if times.Empty() {
		return nil
	}
	imported, err := q.importedTimes(ctx, times, matchers)
	if err != nil || len(imported) == 0 {
		return err
	}
	indexes := map[string]*resultIndex{}
	for name, results := range byName {
		indexes[name] = newResultIndex(results)
	}
	covered := map[tile.SeriesID][]tile.Span{}
	for _, s := range all {
		index, stands := indexes[s.Labels().Get(model.MetricNameLabel)], imported[s.id]
		if index == nil || index.lookups > maxLookups || len(stands) == 0 {
			continue
		} else if !s.onlySent() {
			covered[s.id] = append(covered[s.id], stands...)
			continue
		}
		for _, found := range index.alikes(s.Labels()) {
			for _, result := range found.results {
				covered[result.id] = append(covered[result.id], stands...)
			}
		}
	}
	// The steps just before an imported result must not hide it, nor count beside it in one window.
	for _, s := range originals {
		s.yielded = v.stepsUnder(s.maker(), covered[s.id], copyLag)
	}
	lag := int64(0)
	if rd.isRange() {
		lag = copyLag
	}
	for _, s := range all {
		if !s.onlySent() {
			s.yielded = v.stepsUnder(s.maker(), covered[s.id], lag)
		}
	}
	return nil
}

// stepsUnder returns a rule's unfilled steps that stand in some spans, or within a lag before one.
func (v *View) stepsUnder(r *rulebook.Rule, spans []tile.Span, lag int64) sight {
	var steps []tile.Span
	for _, span := range spans {
		span.From = partial.Floor(span.From-lag, r.Interval)
		if span = span.Within(v.session.unfilled(r)); !span.Empty() {
			steps = append(steps, span)
		}
	}
	return sightOf(steps)
}
