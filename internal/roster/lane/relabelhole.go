package lane

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A reload that adds a label moves a target's turn. Its old series are marked stale at their next turn, which can be before the first
// scrape of the new ones. Until that comes the target looks removed. From then on the time between is named.
//
//	up     1───────1───────s
//	up'                        1───────1
//	named                  └───┘

// noteRelabelHoles follows a batch in which some target has begun or stopped.
func (l *Lane) noteRelabelHoles() {
	if !l.GoesBy(format.RelabelHolesAreNamed) {
		return
	}
	for _, old := range l.stoppedReplacements() {
		up := *l.at(old.up)
		if !up.has(stale) || old.began <= up.last || !l.isRelabelledAt(old) {
			continue
		}
		hole := absence.Extent{Cause: absence.Gap, Span: batch.Span{From: up.last - 1, To: old.began - 1}}
		isNoted := func(a *absence.Absence) bool { return a.From <= hole.From && hole.To <= a.To && a.Series.Has(old.up) }
		if slices.ContainsFunc(l.absences, isNoted) {
			continue
		}
		for i, s := range l.all {
			hadEnded := s.has(stale) && s.last == old.lastScrape
			lastedToTheEnd := old.lastScrape <= s.last && s.last <= up.last && !hadEnded
			if lastedToTheEnd && (i == old.up || slices.Contains(l.upsOf(i), old.up)) {
				l.noted.Add(hole, i)
			}
		}
	}
}

// isRelabelledAt reports whether the scrape that followed a target's last is the first of one that has only more labels, or fewer.
func (l *Lane) isRelabelledAt(old replacement) bool {
	return slices.ContainsFunc(l.upList, func(next int32) bool {
		return l.at(next).first == old.began && l.areSiblings(next, old.up) && publish.DifferByAddedLabels(l.name(next), l.name(old.up))
	})
}
