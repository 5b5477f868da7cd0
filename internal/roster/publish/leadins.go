package publish

import (
	"slices"

	"vouch/internal/roster/absence"
)

// An owner's hole begins at the turn that it has missed. A rival that is cut off may have that scrape up to half an interval sooner:
//
//	a   ●───●   ·   ●
//	b      ○   ○   ○      not heard yet
//	           └┘ lead-in
//
// Were that time clean, the rival's backlog could never fill it. The seal waits there only while it is the owner's newest turn.

// nameLeadIns names those times, until their rival has been heard beyond them.
func (v *Verdict) nameLeadIns(t *target, after int64, found *absence.Builder) {
	for n := range t.contenders {
		rival := &t.contenders[n]
		isWaitedFor := rival.interval != 0 && rival.interval <= holdingInterval && !v.source.Sender(rival.lane).Imports
		if !isWaitedFor || rival.newest >= t.lastTerm().last || !v.hasTarget(rival) {
			continue
		}
		since := max(after, rival.newest)
		for place := max(t.placeOf(since), 0); place < len(t.terms); place++ {
			for _, hole := range v.holesOf(t, place, rival.lane, since) {
				v.nameLeadIn(t, t.terms[place].lane, rival, hole, found)
			}
		}
	}
}

// holesOf returns the times after one from which another lane's term has none of a target's own series, and is named.
func (v *Verdict) holesOf(t *target, place int, rival Lane, after int64) (holes []int64) {
	m, span := t.terms[place], t.spanOf(place)
	if m.lane == rival || t.contender(m.lane) == nil {
		return nil
	} else if m.closed {
		span.To = m.last
	}
	span.From = max(span.From, after)
	isInTerm := func(a *absence.Absence) bool { return a.Cause != absence.Delayed && a.Overlaps(span) }
	if !slices.ContainsFunc(v.claims.of(m.lane).Absences, isInTerm) { // That spares a pass over the series.
		return nil
	}
	view := v.claims.viewOf(v.Splice, t, m.lane)
	for _, shown := range view.shown.Within(span) {
		if shown.To < span.To && view.present.Has(shown.To+1) {
			holes = append(holes, shown.To)
		}
	}
	return holes
}

func (v *Verdict) nameLeadIn(t *target, owner Lane, rival *contender, hole int64, found *absence.Builder) {
	interval := t.paceOf(owner, rival.lane)
	turn := rival.turnAfter(max(hole-interval/2, rival.newest))
	if turn > hole || t.ownLedger.firstClean(turn) <= hole {
		return
	}
	leadIn := Spans{{From: turn - absence.Jitter(interval), To: hole}}.WithoutAll(slices.Clone(t.ownLedger.clean))
	claim := v.claims.of(owner)
	for _, series := range v.classesOf(t) {
		if i := series[0]; v.columns[i].role == exposed || claim.Lacks(i).Has(hole+1) {
			series.name(found, leadIn, absence.Unpublished)
		}
	}
}
