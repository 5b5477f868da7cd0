package recording

import (
	"context"
	"slices"
	"sort"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// Samples that leave the cluster are added up by whoever takes them. So a possible copy has only those that an instant selector on its name would see.

// FindOriginals prepares for Only a view that is filled. A query that takes any name leaves no copy out, and so has not looked.
func (v *View) FindOriginals(ctx context.Context, sent Sent) error {
	rd := v.reads[0]
	if !engine.TakesAnyName(rd.Use.Matchers) {
		return nil
	}
	wasSent := map[string]bool{}
	for _, p := range rd.parts {
		named := []*labels.Matcher{rulebook.Equal(model.MetricNameLabel, p.rule.Name)}
		wasSent[p.rule.Name] = wasSent[p.rule.Name] || p.wasArchived() || sent(named, rd.oldest())
	}
	return v.fillOriginalsOf(ctx, rd, func(r *rulebook.Rule) bool { return wasSent[r.Name] })
}

// cutCopies takes from the sent series their samples at the times at which they may be copies of some originals.
func (rd *read) cutCopies(all, originals []*selected) {
	results, indexes := byName(originals), map[string]*resultIndex{}
	asInstant := *rd
	asInstant.Site = rulebook.Site{Selector: rd.Selector, Whole: rd.Selector}
	for _, s := range all {
		name := s.Labels().Get(model.MetricNameLabel)
		if !s.onlySent() || results[name] == nil {
			continue
		} else if indexes[name] == nil {
			indexes[name] = newResultIndex(results[name])
		}
		s.copied = sight{{From: -tile.Forever, To: tile.Forever}}
		if indexes[name].lookups <= maxLookups {
			_, s.copied = indexes[name].copies(&asInstant, s.Labels())
		}
	}
}

// without leaves out the points at its times, and ends those that would stand into them.
func (s sight) without(points []point) []point {
	points = slices.DeleteFunc(points, func(p point) bool { return s.meets(tile.Span{From: p.t, To: p.t}) })
	for i, p := range points {
		next := sort.Search(len(s), func(i int) bool { return s[i].From > p.t })
		if next < len(s) && s[next].From < min(p.until, p.t+orLookback(0)) {
			points[i].until = s[next].From
		}
	}
	return points
}
