package query

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/coverage"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A panel by region goes on showing the lit regions while a dark one sends its backlog. Each piece of that would end its cached points
// from the outage on. So a results cache may keep points that are out of date for some groups, for as long as those are withheld.

// A tail is the steps of one group from some step on. Its labels are ones that the query separates.
type tail struct {
	group coverage.Pattern
	from  int64
}

type tails []tail

// mostTails keeps the passes over them short.
const mostTails = 16

// withheldTails returns the groups that are withheld up to the grid's last step. areAll says that no other is spared at the fresh steps.
func (a *attempt) withheldTails() (all tails, areAll bool) {
	if a.grid.Step == 0 || !a.query.stepwise || a.foresee() == nil {
		return nil, false
	}
	areAll = true
	for w := range a.sparable {
		hasValues := len(w.Pattern) > 0 && !slices.ContainsFunc(w.Pattern, func(l labels.Label) bool { return l.Value == "" })
		if w.To >= a.grid.End && hasValues && len(all) < mostTails {
			all = append(all, tail{w.Pattern, w.From})
		} else if a.isFresh(w) {
			areAll = false
		}
	}
	return all, areAll
}

// firstShown returns the first step at which one of them is not among those that are withheld on a grid with some start, or batch.Forever.
func (all tails) firstShown(withheld tails, start int64) int64 {
	first := batch.Forever
	for _, t := range all {
		covers := func(w tail) bool { return w.from <= max(t.from, start) && slices.Equal(w.group, t.group) }
		if !slices.ContainsFunc(withheld, covers) {
			first = min(first, t.from)
		}
	}
	return first
}

// with adds the steps of some others from a time on.
func (all tails) with(more tails, since int64) tails {
	for _, t := range more {
		from := max(since, t.from)
		if i := slices.IndexFunc(all, func(o tail) bool { return slices.Equal(o.group, t.group) }); i >= 0 {
			all[i].from = min(all[i].from, from)
		} else {
			all = append(all, tail{t.group, from})
		}
	}
	return all
}

// areAllOf reports whether a producer's series are all in one of the groups.
func (all tails) areAllOf(c *rosterview.Catalog) bool {
	return slices.ContainsFunc(all, func(t tail) bool { return coverage.Withheld{Pattern: t.group}.Covers(c.Common) })
}

// firstAddedAndShown returns the first step of a results cache that new samples have changed, in a group that may be shown.
// first is that for any group. The cache notes the others.
func (a *cutState) firstAddedAndShown(m *resultsCache, withheld tails, first int64) int64 {
	beginsLater := func(t tail) bool { return t.from-a.grid.Step >= first }
	if len(withheld) == 0 || first > m.Grid().End || slices.ContainsFunc(withheld, beginsLater) {
		return first
	}
	shown := batch.Forever
	for i, scope := range a.query.Scopes(len(a.shards)) {
		if m.positions[i] < a.cut.Positions[i] && shown > first {
			shown = min(shown, a.shards[i].Roster().FirstAddedBesides(scope, m.positions[i], withheld.areAllOf))
		}
	}
	if shown > first {
		m.outdated = m.outdated.with(withheld, first)
	}
	return shown
}

// noteSpared follows the extending of a results cache by the fresh steps.
func (a *attempt) noteSpared(m *resultsCache) {
	m.spared = a.firstSpared()
	if m.spared == batch.Forever {
		return
	}
	if withheld, areAll := a.withheldTails(); areAll {
		m.outdated, m.spared = m.outdated.with(withheld, m.spared), batch.Forever
	}
}
