package publish

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/dated"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A dated series has its target's timestamps. All senders read the same samples, and a sample is older than the scrape that has it.
// So for such a series a lane speaks from somewhat before each of its terms, beside the lane that has the turn then:
//
//	up   a───a───a   b───b───b
//	x  a───a──a────b───b──b
//	          └ both ┘
//
// A time is clean if either speaker covers it. Each speaker's samples are published, unless one would replace a value that
// the other has vouched for. Where that leaves an old value standing, the series is named.

// spokenBy returns the parts of a span in which a lane speaks for the dated series.
func (t *target) spokenBy(lane Lane, span batch.Span) (spoken Spans) {
	for place := max(t.placeOf(span.From), 0); place < len(t.terms) && t.terms[place].first-dated.Oldest <= span.To; place++ {
		term := t.spanOf(place)
		if t.terms[place].lane == lane {
			spoken = spoken.With(batch.Span{From: term.From + 1 - dated.Oldest, To: term.To})
		}
	}
	return spoken.Within(span)
}

// coverOf returns the parts of a span in which a lane speaks for a dated series, and covers it.
func (all *claims) coverOf(t *target, lane Lane, i int32, span batch.Span) (cover Spans) {
	for _, spoken := range t.spokenBy(lane, span) {
		cover = append(cover, all.of(lane).Cover(i).Within(spoken)...)
	}
	return cover
}

// vouchedByRivals adds those up for the other contenders. An answer may have been clean in all of assumed. Only in known has
// the contender sent its samples, or does the seal wait for them.
func (all *claims) vouchedByRivals(t *target, lane Lane, i int32, span batch.Span) (assumed, known Spans) {
	for _, rival := range t.contenders {
		if rival.lane == lane {
			continue
		}
		cover := all.coverOf(t, rival.lane, i, span)
		assumed = assumed.WithAll(cover)
		if rival.lane != t.lastTerm().lane {
			sent := max(all.source.Standing(rival.lane, i).Last, rival.newest+rival.interval-dated.Oldest)
			cover = cover.Within(batch.Span{From: span.From, To: sent})
		}
		known = known.WithAll(cover)
	}
	return assumed, known
}

// unvouched returns the parts of a span, in which a lane lacks a dated series, for which it speaks and no other speaker has that.
func (v *Verdict) unvouched(t *target, lane Lane, i int32, lacked batch.Span) Spans {
	_, known := v.claims.vouchedByRivals(t, lane, i, lacked)
	parts := t.spokenBy(lane, lacked).WithoutAll(known)
	if lacked.To == absence.Unbounded { // No turn is overdue. Its lane names the series beside its successor under other labels.
		return parts
	}
	for place := max(t.placeOf(lacked.From), 0); place < len(t.terms) && t.terms[place].first <= lacked.To; place++ {
		m := t.terms[place]
		if m.lane != lane || !m.closed || lacked.To <= m.last || lacked.From < t.startOfLoss(m, lacked) {
			continue
		}
		// Only the turn after its last is lacking, and that is another's. The last scrape stands until the next can have a sample.
		next := t.term(place + 1).first
		if place == len(t.terms)-1 {
			next, t.muted = m.until, true
		}
		parts = parts.Without(batch.Span{From: lacked.From, To: next - dated.Oldest})
	}
	return parts
}

// startOfLoss is the earliest time from which a lane names a dated series if it has had every scrape of a term, and then misses one.
// An open absence begins at the newest sample, and a closed one at the turn before that.
func (t *target) startOfLoss(m term, lacked batch.Span) int64 {
	interval := t.intervalOf(m.lane)
	if lacked.To >= absence.Unbounded || interval == 0 {
		return m.last - dated.Oldest + 1
	}
	return m.last - (dated.Oldest+interval-1)/interval*interval - absence.Jitter(interval)
}

// holdForDated moves a hold back to the oldest sample that the turn which it waits for can have. As a rule the owner's lane does that.
func (r *round) holdForDated() {
	m := r.lastTerm()
	owner := r.contender(m.lane)
	if owner == nil {
		return
	}
	isOut := !r.witnessOf(owner).isAwaited() || !r.source.Sender(m.lane).Live || owner.newest > m.last
	isNew := m.last <= m.first+owner.interval // What its lane has counted as a standby has not been put to the test.
	isUnawaited := func(i int32) bool {
		return r.Splice.columns[i].dated && (isOut || isNew || !r.source.Standing(m.lane, i).Dated)
	}
	oldest := m.until - dated.Oldest
	if !isOut { // The owner has read what was measured before its last turn.
		oldest = max(m.last+owner.interval-dated.Oldest, m.last)
	} else if r.hold == batch.Forever {
		return
	}
	if slices.ContainsFunc(r.target.columns, isUnawaited) {
		answered := r.answered()
		if r.goesBy(format.SealsAwaitStandbys) {
			answered = min(answered, r.ownLedger.lastClean())
		}
		r.hold = min(r.hold, max(oldest, answered))
	}
}

// nameUncounted takes the place of that hold once the owner is overdue. Its lane would name only from its next turn those series that it has not found to be dated.
func (v *Verdict) nameUncounted(t *target, found *absence.Builder) {
	m := t.lastTerm()
	owner := t.contender(m.lane)
	if owner == nil || m.closed || len(t.contenders) == 1 || !v.witnessOf(owner).Lacking {
		return
	}
	unsure := batch.Span{From: max(m.last+owner.interval-dated.Oldest, m.last), To: m.last + owner.interval + dated.Oldest}
	for _, i := range t.columns {
		if v.columns[i].dated && !v.source.Standing(m.lane, i).Dated {
			found.Add(absence.Extent{Cause: absence.Gap, Span: unsure}, i)
		}
	}
}

// offerDated lets the owner's sample go straight. A standby's stays hidden until its sender gets a turn.
func (o *Offering) offerDated(t *target, at int64) (straight bool) {
	owner, m := t.lastTerm(), t.term(t.placeOf(at))
	isOwners := owner.lane == o.lane && at >= owner.first
	if isOwners && !o.sender.Imports && o.meetsFill(o.column, at) { // Imports of two scrapers make a series seem dated, though it has their clocks.
		o.push(push{t: at, arrived: o.now(), column: o.column, lane: o.lane, fills: true})
		return false
	} else if isOwners && o.takes(at) {
		return true
	}
	isVacant := m.lane == nobody || t.deleted.Has(at)
	if isVacant || t.spokenBy(o.lane, around(at, 0)) != nil {
		o.push(push{t: at, arrived: o.now(), column: o.column, lane: o.lane})
	}
	return false
}

// pushDated has all values decided that a run's scrapes may have had.
func (c *copier) pushDated() {
	span := batch.Span{From: c.span.From + 1 - dated.Oldest, To: c.span.To}
	if c.next == noneAfter { // The target's clock may be fast.
		span.To = batch.Forever
	} else {
		span.To = max(span.To, c.next.first-1)
	}
	for _, s := range c.source.Read(c.column, c.name(c.lane), span) {
		if s.isValue() {
			c.push(push{t: s.T, arrived: c.now(), column: c.column, lane: c.lane})
		}
	}
}

// decideDated publishes a value of a speaker, or names the time for which that is lacking.
func (r *pushReader) decideDated(p push, sample Sample) {
	t := r.targetOf(p.column)
	interval := cmp.Or(t.intervalOf(p.lane), guessedInterval)
	reach := interval + dated.Oldest
	near := r.published(around(p.t, reach))
	if _, taken := sampleAt(near, p.t); taken {
		return
	} else if p.fills && r.hasImported(r.publishers(), around(p.t, slowestClock)) {
		if !r.fakesResetBesideImport(p.lane, sample) {
			_, after := neighbours(near, p.t)
			r.put(p.lane, sample, min(after.T, p.t+reach+1))
		}
		return
	}
	if from := t.contender(p.lane); from.interval != 0 && !from.isOffTurn(p.t) && !r.hasRoom(p.lane, p.t, interval) {
		return // It may only seem dated, and then a rival has supplied its turn.
	}
	before, after := neighbours(near, p.t)
	stands := batch.Span{From: p.t - 1, To: min(after.T-1, p.t+reach)}
	assumed, known := r.claims.vouchedByRivals(t, p.lane, p.column, stands)
	isAnswered := func(s batch.Span) bool { return s.From < min(t.sealed, r.now()) }
	if t.deleted.Has(p.t) || !slices.ContainsFunc(assumed, isAnswered) {
		if !r.yieldsAsResult(p, sample, near, interval) {
			r.put(p.lane, sample, stands.To+1)
		}
		return
	}
	_, next := neighbours(r.read(r.name(p.lane), stands), p.t)
	nextTurn := t.contender(p.lane).turnAfter(p.t)
	// A change of hands may skip a measurement, as any step from one scrape to the next may.
	outdated := batch.Span{From: p.t + widestGap(interval), To: min(next.T-1, max(p.t+dated.Oldest, min(nextTurn, stands.To)+interval))}
	if !known.Has(p.t) || before.T < p.t-widestGap(interval) { // The value that stays is a guess, or already over a step behind.
		outdated.From = stands.From
	}
	for _, span := range (Spans{stands}).Within(outdated).WithoutAll(known) {
		r.source.Name(p.column, span, absence.Plain)
	}
}

// isVouchedByRival reports whether a series is dated, and another speaker has it at the time of a lane's ending.
func (r *pushReader) isVouchedByRival(p push) bool {
	t := r.targetOf(p.column)
	if t == nil || !r.columns[p.column].dated {
		return false
	}
	assumed, _ := r.claims.vouchedByRivals(t, p.lane, p.column, around(p.t, 0))
	return assumed != nil
}
