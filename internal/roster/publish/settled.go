package publish

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A term of nobody no longer says whose turns it had, but its ledgers and its samples remain. A late scrape of such a time goes
// by those, series by series: it fills only a hole, and only one that no clean answer has covered.

// Rejoined begins the ledgers of the targets that Rejoin has made. lists are all that answers name of their past.
func (v *Verdict) Rejoined(lists ...[]*absence.Absence) {
	holes := slices.DeleteFunc(slices.Concat(lists...), func(a *absence.Absence) bool { return a.Cause == absence.Overdue })
	for _, t := range v.targets {
		t.ownLedger, t.upLedger = ledger{}, ledger{}
		v.noteNamed(t, holes, namedBy)
		v.keepLedgers(t)
	}
}

// isLateForSettled reports whether a value is of a settled time, and of a scrape that has had no turn there.
func (r *pushReader) isLateForSettled(p push) bool {
	t := r.targetOf(p.column)
	if t == nil || !r.goesBy(format.SettledTimeKeepsItsAnswers) {
		return false
	} else if mayChangeAnswers := r.source.Sender(p.lane).Imports || r.isVacated(p.column, p.t); mayChangeAnswers {
		return false
	} else if m := t.term(t.placeOf(p.t)); m.lane != nobody || p.t > m.last {
		return false
	}
	showsScrape := func(i int32) bool {
		other := reader{Splice: r.Splice, column: i}
		return len(valuesOf(other.published(around(p.t, 0)))) > 0 && other.publisher(p.t) == r.name(p.lane)
	}
	leadsMetric := r.leadersOf(t)[r.source.Metric(p.column)] == turn{t: p.t, lane: p.lane}
	return !leadsMetric && !slices.ContainsFunc(t.ups, showsScrape)
}

// keepsOutOfSettled reports whether such a value would double a turn, or change a clean answer. It names the hole that this leaves.
func (r *pushReader) keepsOutOfSettled(p push, near []Sample, interval int64) bool {
	before, after := neighbours(near, p.t)
	followsRival := before.isValue() && r.isRivals(p.lane, before.T)
	if followsRival && after.T <= before.T+widestGap(interval) {
		return true
	}
	stands := min(absence.ShortOf(p.t, interval), after.T-1)
	if r.targetOf(p.column).ledgerOf(r.columns[p.column].role).firstClean(p.t) > stands {
		return false
	}
	unshown := batch.Span{From: p.t - 1, To: min(p.t+interval, after.T) - 1}
	if before.isValue() && p.t-before.T <= widestGap(interval) {
		unshown.From = absence.ShortOf(before.T, interval)
	}
	if isStep := before.isValue() && unshown.To < before.T+widestGap(interval); !isStep {
		r.source.Name(p.column, unshown, absence.Plain)
	}
	return true
}

// hasFailedNear reports whether a lane has had a failed scrape of a settled time. Its up then says nothing of the target's labels.
func (r *pushReader) hasFailedNear(lane Lane, p push, interval int64) bool {
	hasFailed := func(up int32) bool {
		return slices.ContainsFunc(r.Sent(lane, up, around(p.t, interval)), func(s Sample) bool { return s.isValue() && s.H == nil && s.F == 0 })
	}
	return slices.ContainsFunc(r.targetOf(p.column).ups, hasFailed) && r.isLateForSettled(p)
}

// endsEmpty reports whether a term is nobody's, and has no value after a time. Its end need not be that of any scrape.
func (r *round) endsEmpty(m term, after int64) bool {
	if m.lane != nobody || after < r.source.Kept() || !r.goesBy(format.SettledTimeKeepsItsAnswers) {
		return false
	}
	return !slices.ContainsFunc(r.target.columns, func(i int32) bool {
		return len(valuesOf(r.source.Read(i, "", batch.Span{From: after, To: m.last}))) > 0
	})
}
