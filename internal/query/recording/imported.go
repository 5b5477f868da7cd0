package recording

import (
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/promql/partial"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// An import begins where its Prometheus's retention did. The results that it brings from then were made from samples that are gone,
// so a week's window would be evaluated here from a day's. At such steps the rule gives way to what was imported under its name.

// unfilled returns the steps of a rule whose windows begin before the first sample, and for which any result must have been imported.
func (s *Session) unfilled(r *rulebook.Rule) tile.Span {
	if r.Query == nil || r.Query.Reach.Window <= 1 {
		return tile.Span{From: tile.Forever, To: -tile.Forever}
	}
	return tile.Span{From: -tile.Forever, To: min(s.Founded, min(s.Founded, s.Source.Earliest())+r.Query.Reach.Window) - 1}
}

// yieldToImported leaves out of a selector's results the unfilled steps for which a sent series has one that is the same, or may be a copy.
func (v *View) yieldToImported(rd *read, all, originals []*selected) error {
	byName := map[string][]*selected{}
	for _, s := range originals {
		if !v.session.unfilled(s.maker()).Within(tile.Span{From: s.from - s.maker().Interval, To: tile.Forever}).Empty() {
			name := s.Labels().Get(model.MetricNameLabel)
			byName[name] = append(byName[name], s)
		}
	}
	indexes := map[string]*resultIndex{}
	for name, results := range byName {
		indexes[name] = newResultIndex(results)
	}
	covered := map[tile.SeriesID][]tile.Span{}
	for _, s := range all {
		index := indexes[s.Labels().Get(model.MetricNameLabel)]
		if index == nil || index.lookups > maxLookups || !s.hasSent() {
			continue
		}
		_, points, err := s.ownAndSent()
		if err != nil {
			return err
		}
		var stands sight
		for _, p := range withinLookback(points, orLookback(0)) {
			stands = stands.with(tile.Span{From: p.t, To: p.until - 1})
		}
		if !s.onlySent() {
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

func (s *selected) hasSent() bool {
	return s.saved != nil || s.archived != nil || slices.ContainsFunc(s.runs, func(r run) bool { return r.part.rule.Sent })
}
