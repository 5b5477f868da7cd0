package recording

import (
	"context"
	"maps"
	"slices"
	"sort"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
)

// Samples that leave the cluster are added up by whoever takes them. So a possible copy has only those that an instant selector would see.
// It is left out of the same selectors as in a query.

// CopyAdvice follows the words for some samples that were sent.
const CopyAdvice = `are left out, since a recording rule has that name, and they may be copies of its results. Select them with __sent__=""`

// A Copy is a sent series that Only leaves out, with the times of the first and last sample that it lacks.
type Copy struct {
	Labels labels.Labels
	tile.Span
	IsSure bool // its sender has sent the rule's inputs too
}

// MayCutCopies is false if Only leaves nothing out of a view that is filled. The view may be nil.
func (v *View) MayCutCopies() bool {
	return v != nil && v.reads[0] != nil && len(v.reads[0].originals) > 0
}

// Copies returns what Only leaves out at some times.
func (v *View) Copies(ctx context.Context, saved storage.Queryable, matchers []*labels.Matcher, times tile.Span) (all []Copy, _ error) {
	q, _ := v.Only(saved).Querier(times.From, times.To) // It cannot fail.
	defer q.Close()
	names := map[string]bool{} // A pattern may match far more than these.
	for _, p := range v.reads[0].originals {
		names[p.rule.Name] = true
	}
	for _, name := range slices.Sorted(maps.Keys(names)) {
		set := q.Select(ctx, true, nil, append(slices.Clip(matchers), rulebook.Equal(model.MetricNameLabel, name))...)
		for set.Next() {
			s, is := set.At().(*selected)
			if !is || s.copied == nil {
				continue
			}
			points, err := s.points()
			if err != nil {
				return nil, err
			}
			points = slices.DeleteFunc(points, func(p point) bool { return p.t < times.From || p.t > times.To || !s.copied.has(p) })
			if len(points) > 0 {
				all = append(all, Copy{s.Labels().Copy(), tile.Span{From: points[0].t, To: points[len(points)-1].t}, s.isSure})
			}
		}
		if set.Err() != nil {
			return nil, set.Err()
		}
	}
	return all, nil
}

// Settle finds out which copies are sure. Only cannot, since it outlasts the view's request. list visits the sent series of a selector from a time on.
func (v *View) Settle(list func(matchers []*labels.Matcher, from int64, visit func(labels.Labels)), sent Sent, like SentLike) {
	if !v.MayCutCopies() {
		return
	}
	v.sent, v.sentLike = sent, like
	rd := v.reads[0]
	finder, instant := v.newCopyFinder(rd, rd.selectedOf(rd.originals, rd.Use.Matchers, tile.Always), true), rd.asInstant()
	for _, name := range slices.Sorted(maps.Keys(finder.results)) {
		var all []labels.Labels
		list(rd.narrowedTo(name), rd.oldest(), func(series labels.Labels) { all = append(all, series.Copy()) })
		slices.SortFunc(all, labels.Compare) // Every server must ask about the same one.
		for _, series := range all {
			finder.find(instant, series)
		}
	}
}

func (rd *read) asInstant() *read {
	instant := *rd
	instant.Site = rulebook.Site{Selector: rd.Selector, Whole: rd.Selector}
	return &instant
}

// cutCopies takes from the sent series their samples at the times at which they may be copies of some originals.
// One that has a result's own labels does not stand in for the steps that are withheld.
func (v *View) cutCopies(rd *read, all, originals []*selected) {
	finder, instant := v.newCopyFinder(rd, originals, false), rd.asInstant()
	for _, s := range all {
		if s.onlySent() {
			_, s.copied, s.isSure = finder.find(instant, s.Labels())
		} else if s.saved != nil || s.archived != nil {
			s.replaced = instant.sightOfResults([]*selected{s})
		}
	}
}

func (s sight) has(p point) bool { return s.meets(tile.Span{From: p.t, To: p.t}) }

// without leaves out the points at its times, and ends those that would stand into them.
func (s sight) without(points []point) []point {
	points = slices.DeleteFunc(points, s.has)
	for i, p := range points {
		next := sort.Search(len(s), func(i int) bool { return s[i].From > p.t })
		if next < len(s) && s[next].From < min(p.until, p.t+orLookback(0)) {
			points[i].until = s[next].From
		}
	}
	return points
}
