package publish

import (
	"cmp"
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// While all of a target's senders are in trouble, nobody can tell when a series began or ended. A torn scrape may lack its first sample,
// a restart loses its marker, and a sample without its up passes for a dated one. So no rule tries: such a series is named.

// troubleTurns is for how many intervals around a trouble a lane may be mistaken.
const troubleTurns = 2

// nameChangesInTrouble names the series that begin or stop around such a time, for all of it and for as long as their last value is shown.
func (v *Verdict) nameChangesInTrouble(t *target, after int64, found *absence.Builder) {
	troubles := v.troublesOf(t, after-engine.Lookback.Milliseconds())
	if troubles == nil {
		return
	}
	for _, series := range v.classesOf(t) {
		if i := series[0]; v.columns[i].role == exposed && !v.hasOtherSpelling(t, i) {
			unsure := v.unsureIn(t, i, troubles).Within(batch.Span{From: after, To: absence.Unbounded})
			series.name(found, unsure, absence.Plain)
			// The next scrape may have the series, though no lane has news.
			t.muted = t.muted || (unsure != nil && unsure[len(unsure)-1].To > t.lastTerm().last)
		}
	}
}

// troublesOf returns the times around those, after one, near which each of several contenders has lacked some series by its own fault.
// A torn scrape that is shown says that they did, though a backlog may since have made a rival whole. While a collector scrapes, it tells what changes.
func (v *Verdict) troublesOf(t *target, after int64) (troubles Spans) {
	// A collector tells of its own scrapes, and history that stops is no trouble; see historyseams.go.
	isExempt := func(c contender) bool { return v.source.Sender(c.lane).Imports || v.source.Sender(c.lane).Collects }
	scrapers := t.contenders
	if slices.ContainsFunc(scrapers, isExempt) {
		scrapers = slices.DeleteFunc(slices.Clone(scrapers), isExempt)
	}
	if len(scrapers) < 2 {
		return nil
	}
	reach := troubleTurns * min(cmp.Or(t.intervalOf(nobody), guessedInterval), guessedInterval)
	var torn Spans
	common := Spans{{From: after, To: absence.Unbounded}}
	for _, c := range scrapers {
		var shared Spans
		for _, fault := range v.faultsOf(t, c.lane, after) {
			shared = shared.WithAll(common.Within(widened(fault, reach/2)))
			for place := max(t.placeOf(max(fault.From, after)), 0); place < len(t.terms) && t.terms[place].first <= fault.To; place++ {
				if m := t.terms[place]; m.lane == c.lane {
					torn = torn.WithAll(Spans{fault}.Within(batch.Span{From: max(m.first-1, after), To: m.last}))
				}
			}
		}
		common = shared
	}
	for _, c := range t.contenders {
		if common != nil && v.source.Sender(c.lane).Collects && v.goesBy(format.TroublesCountCollectors) {
			told := v.claims.viewOf(v.Splice, t, c.lane).present
			for _, fault := range v.faultsOf(t, c.lane, after) {
				told = told.Without(fault)
			}
			common = common.WithoutAll(told)
		}
	}
	for _, span := range common.WithAll(torn) {
		troubles = troubles.With(widened(span, reach))
	}
	return troubles
}

// faultsOf returns the times, after one, for which a lane has lacked some of a target's series by its own fault. They may overlap.
func (v *Verdict) faultsOf(t *target, lane Lane, after int64) (faults []batch.Span) {
	for _, a := range v.claims.of(lane).Absences {
		isOwnFault := a.Cause != absence.Delayed && a.Cause != absence.Failing && !a.Untimed
		isLackedInTurn := func(series class) bool {
			return a.Series.Has(series[0]) && !v.columns[series[0]].dated && !v.hasOtherSpelling(t, series[0])
		}
		if isOwnFault && a.To > after && slices.ContainsFunc(v.classesOf(t), isLackedInTurn) {
			faults = append(faults, a.Span)
		}
	}
	return faults
}

// hasOtherSpelling reports whether a series may only have been respelled by an upgrade, which is no trouble and no change.
func (v *Verdict) hasOtherSpelling(t *target, i int32) bool {
	_, found := v.respelled(t, i)
	return found
}

func widened(span batch.Span, by int64) batch.Span {
	return batch.Span{From: max(span.From, batch.Never+by) - by, To: min(span.To, absence.Unbounded-by) + by}
}

// unsureIn returns the steps at which a series may be wrongly shown, or wrongly left out, for some troubles.
func (v *Verdict) unsureIn(t *target, i int32, troubles Spans) (unsure Spans) {
	first, newest := batch.Forever, Standing{Last: batch.Never}
	for _, c := range t.contenders {
		own := v.source.Standing(c.lane, i)
		if own.Dated { // Its lane has made sure of that. Such a series is always behind its scrapes, and has no markers.
			return nil
		}
		first = min(first, own.First)
		if own.Last > newest.Last {
			newest = own
		}
	}
	last := t.lastTerm().last
	lastValue, end := neighbours(nil, last)
	if hasStopped := newest.Marker || newest.Last < last; hasStopped {
		published := v.source.Read(i, "", batch.Span{From: troubles[0].From - engine.Lookback.Milliseconds(), To: batch.Forever})
		lastValue, _ = neighbours(valuesOf(published), batch.Forever)
		_, end = neighbours(published, lastValue.T)
	}
	for _, trouble := range troubles {
		trouble.To = min(trouble.To, last+engine.Lookback.Milliseconds())
		if (Spans{trouble}).Has(first) {
			unsure = unsure.With(trouble)
		}
		if (Spans{trouble}).Has(lastValue.T) {
			unsure = unsure.With(batch.Span{From: trouble.From, To: max(trouble.To, min(stepEnd(end), lastValue.T+engine.Lookback.Milliseconds()))})
		}
	}
	return unsure
}
