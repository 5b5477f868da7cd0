package rosterview

import (
	"slices"

	"vouch/internal/wire/batch"
)

// MayHaveUnheard is false if no [Silence] that is Unheard begins to count after a time. It is far cheaper than asking for each.
func (g *Completeness) MayHaveUnheard(after int64) bool {
	isHeld := func(a *Absentee) bool { return int64(a.excuse.Held.Until)*1000 > after }
	for i, list := range g.Lists {
		if len(list.Absentees) > 0 && (g.sources[i].roster.excusesAfter(after) || slices.ContainsFunc(list.Absentees, isHeld)) {
			return true
		}
	}
	return false
}

// excusesAfter reports whether one of the cluster's outages keeps silences from counting until after a time.
func (r *View) excusesAfter(t int64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return slices.ContainsFunc(r.shownOutages, func(outage batch.Span) bool { return outage.To > t-SilentAfter })
}
