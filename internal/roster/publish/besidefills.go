package publish

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/sendername"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A term does not say who has each of its series, once an import has filled some. Nor has a late piece been judged with its turn.
// So where an import's samples meet a live sender's, whichever comes second is held against what is published.

// importName is that of every import's lane. The schedule still has it once the lane has gone.
var importName = sendername.Stored(evidence.Sender{Kind: evidence.Import})

// hasImported reports whether a series may have published samples of an import in a span.
func (s *Splice) hasImported(owners Owners, span batch.Span) bool {
	for sender := range owners.During(span) {
		if sender == importName {
			return s.goesBy(format.ImportedHistory)
		}
	}
	return false
}

func (o *Offering) takesInTurn(at int64) bool { return !o.meetsFill(o.column, at) && o.takes(at) }

// meetsFill reports whether an import's samples and a live sender's may meet at a time. None can then go straight.
func (o *Offering) meetsFill(i int32, at int64) bool {
	if carriesOn := o.columns[i].tail == o.lane && at > o.source.Stored(i).To; carriesOn {
		return false
	}
	if o.fillsIn(o.lane) {
		return o.hasRivalIn(o.lane, i, around(at, slowestClock))
	}
	return !o.sender.Imports && o.hasImported(o.Owners(i), around(at, slowestClock))
}

func (s *Splice) hasSentIn(lane Lane, i int32, span batch.Span) bool {
	own := s.standingOf(lane, i)
	return own.First <= span.To && own.Last > span.From
}

func (s *Splice) hasRivalIn(lane Lane, i int32, span batch.Span) bool {
	return slices.ContainsFunc(s.source.Lanes(), func(other Lane) bool { return other != lane && s.hasSentIn(other, i, span) })
}

func (r *reader) comparison(lane Lane, own, saved []Sample) Comparison {
	return Compare(r.source.Metric(r.column), r.source.Type(r.column), own, saved).At(r.targetOf(r.column).intervalOf(lane))
}

// compare holds a lane's value against those of the published samples around it that count.
func (r *reader) compare(lane Lane, s Sample, counts func(t int64) bool) (_ Fit, interval int64) {
	span := around(s.T, slowestClock)
	r.ahead = max(r.ahead, apart) // The next value is mostly of the next turn.
	saved := slices.DeleteFunc(slices.Clone(r.published(span)), func(p Sample) bool { return !counts(p.T) })
	if s.IsMarker() || len(saved) == 0 {
		return Vacant, 0
	}
	compared := r.comparison(lane, r.sentBy(r.name(lane), span), saved)
	return compared.Fit(s), compared.Interval(s.T)
}

// givesWay reports whether a value of a turn is to stay hidden: an import's for a live sender's, or the other way round.
func (r *reader) givesWay(lane Lane, s Sample) bool {
	imports, near := r.source.Sender(lane).Imports, around(s.T, slowestClock)
	if r.fillsIn(lane) && r.hasRivalIn(lane, r.column, near) { // Its filler names it, if need be.
		fit, _ := r.compare(lane, s, func(t int64) bool { return r.publisher(t) != r.name(lane) })
		if fit == Adjoins { // The turns have settled that, but for a sender that takes none.
			fit, _ = r.compare(lane, s, r.isPushed)
			return fit >= Adjoins
		}
		return fit >= Doubles
	} else if imports || !r.hasImported(r.publishers(), near) {
		return false
	}
	fit, interval := r.compare(lane, s, func(t int64) bool { return r.publisher(t) == importName })
	if fit == Unordered {
		r.source.Name(r.column, batch.Span{From: s.T - 1, To: s.T + interval}, absence.Plain)
	}
	return fit >= Adjoins
}

// fakesResetBesideImport is givesWay for a live sender's value of a dated series, which may be any time from the import's. It names what it hides.
func (r *reader) fakesResetBesideImport(lane Lane, s Sample) bool {
	span := around(s.T, slowestClock)
	imported := slices.DeleteFunc(slices.Clone(r.published(span)), func(p Sample) bool { return r.publisher(p.T) != importName })
	compared := r.comparison(lane, r.sentBy(r.name(lane), span), imported)
	fakes := compared.FakesReset(s)
	if fakes {
		r.source.Name(r.column, batch.Span{From: s.T - 1, To: s.T + compared.Interval(s.T)}, absence.Plain)
	}
	return fakes
}

// isRefilled reports whether a rival has filled a deleted time again.
func (r *reader) isRefilled(lane Lane, s Sample) bool {
	return r.isVacated(r.column, s.T) && r.goesBy(format.ImportedHistory) && r.isFilledByRival(lane, s)
}

// isCompletedByRival reports whether a value is of a series that an import's turn lacks, and a rival has added that already.
func (r *pushReader) isCompletedByRival(p push, s Sample) bool {
	t := r.targetOf(p.column)
	completesImport := p.fills && t != nil && r.importAround(t, p.t, p.lane) != nobody
	return completesImport && r.isFilledByRival(p.lane, s)
}

// isFilledByRival is for a time of which no term says who has a series. Half an interval alone cannot tell, if that is how far two senders are apart.
func (r *reader) isFilledByRival(lane Lane, s Sample) bool {
	fit, _ := r.compare(lane, s, func(t int64) bool { return r.isRivals(lane, t) })
	return fit == Adjoins || fit == Doubles
}

// nameBesideImport follows a live sender's turn that is withheld, though it leads up to an import's, or follows one and will not be offered again.
// No lane lacks that time.
func (r *round) nameBesideImport(o opening, c turn) {
	follows := r.fillsIn(o.prev.lane) && !slices.Contains(r.shelved, c)
	if r.fillsIn(c.lane) || !(follows || r.fillsIn(o.next.lane)) {
		return
	}
	stands := batch.Span{From: c.t - 1, To: min(c.t+r.paceOf(c.lane, o.next.lane), o.next.first-1)}
	for _, i := range r.target.columns {
		if r.hasSentIn(c.lane, i, stands) {
			r.source.Name(i, stands, absence.Plain)
		}
	}
}

// importAround returns the lane of the import whose term has a time or begins within a step of it, or nobody.
func (s *Splice) importAround(t *target, at int64, lane Lane) Lane {
	for _, at := range []int64{at, at + t.paceOf(lane, nobody)} {
		if m := t.term(t.placeOf(at)); s.fillsIn(m.lane) {
			return m.lane
		}
	}
	return nobody
}

// completeImport follows a live sender's turn that is passed over for an import's. That may have only some of the target's series.
func (r *round) completeImport(c turn) {
	imports := r.importAround(r.target, c.t, c.lane)
	if imports == c.lane || imports == nobody {
		return
	}
	has := func(i int32) bool { return r.claims.of(imports).Lives(i).Within(around(c.t, 0)) != nil }
	if slices.ContainsFunc(r.ups, has) { // It has the whole page.
		return
	}
	for _, i := range r.target.columns {
		if !has(i) && r.hasSentIn(c.lane, i, around(c.t, 0)) {
			r.push(push{t: c.t, arrived: c.arrived, column: i, lane: c.lane, fills: true})
		}
	}
}

// freeAfterImport comes before a live sender's turn in the tail of an import's term. No answer has had any live sender's scrape there,
// so that one may fill it as it would if it were alone.
func (r *round) freeAfterImport(o opening, c turn) {
	if o.cut || o.prev.lane == c.lane || !r.fillsIn(o.prev.lane) {
		return
	}
	tail := batch.Span{From: o.prev.last, To: min(o.next.first-1, r.now())}
	if tail.From < tail.To {
		r.ownLedger.reopen(tail)
		r.upLedger.reopen(tail)
		r.changed = true
	}
}
