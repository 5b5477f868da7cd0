package publish

import (
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// The rest of the verdict takes it that a published series shows what the lane with the turn would show alone. Where both senders are in
// trouble, that can fail: a published sample is never taken back, so another lane's may stand in the way, or outstay its turn.
// The audit therefore reads what is published, and names every time at which that differs. No copy has to foresee how it came to.

// Misshown returns those times after one. A target that has had one owner, which has lacked nothing, is not read.
func (v *Verdict) Misshown(after int64) []*absence.Absence {
	var found absence.Builder
	after = max(after, v.source.Kept()+engine.Lookback.Milliseconds())
	for _, t := range v.targets {
		if v.isUneventful(t, after) {
			continue
		}
		for _, series := range v.classesOf(t) {
			if v.isOnlyInTurns(t, series[0]) {
				series.name(&found, v.audit(t, series[0], after), absence.Plain)
			}
		}
	}
	return found.Done()
}

func (v *Verdict) isUneventful(t *target, after int64) bool {
	m := t.lastTerm()
	if len(t.contenders) < 2 || m.lane == nobody || m.last+engine.Lookback.Milliseconds() <= after {
		return true
	}
	beganFailing := slices.ContainsFunc(t.ups, func(up int32) bool { return v.source.Stored(up).From < m.first-1 })
	hasChangedHands := (len(t.terms) > 1 || beganFailing) && m.first+engine.Lookback.Milliseconds() > after
	isRecent := func(a *absence.Absence) bool { return a.Cause != absence.Delayed && a.To > after && a.From < m.last }
	from := after - engine.Lookback.Milliseconds()
	return !hasChangedHands && !m.beside && !t.hasDeletionAfter(from) && !v.hasComeBack(t, m, from) && !slices.ContainsFunc(v.claims.of(m.lane).Absences, isRecent)
}

// hasComeBack reports whether an owner's witness has begun anew within its term, since a time. A marker before that may have passed for a failure's.
func (v *Verdict) hasComeBack(t *target, m term, since int64) bool {
	owner := t.contender(m.lane)
	if owner == nil || owner.witness < 0 {
		return false
	}
	isRecent := func(away batch.Span) bool { return away.To > since }
	return v.witnessOf(owner).First > max(m.first, since) || slices.ContainsFunc(v.claims.of(m.lane).Away[owner.witness], isRecent)
}

// isOnlyInTurns reports whether all of a series' samples are of scrapes, and have their times.
func (v *Verdict) isOnlyInTurns(t *target, i int32) bool {
	return !v.columns[i].dated && !slices.ContainsFunc(v.source.Lanes(), func(lane Lane) bool {
		own := v.source.Standing(lane, i)
		isOfNoTurn := own.Dated || own.Stray || t.contender(lane) == nil
		return own.Last != batch.Never && isOfNoTurn
	})
}

// audit returns the times at which one series is not shown as its owners have it.
func (v *Verdict) audit(t *target, i int32, after int64) Spans {
	from, stored := after-engine.Lookback.Milliseconds(), v.source.Stored(i)
	due, unjudged := v.dueOf(t, i, from)
	unjudged = unjudged.WithAll(v.filledIn(t, i))
	if v.isUnbroken(t, i, slices.Clone(due).WithAll(unjudged), from) {
		return nil
	}
	published := v.source.Read(i, "", batch.Span{From: max(from, stored.From), To: stored.To})
	owners, interval := v.Owners(i), v.longestInterval(t)
	var shown, wrong, outdated Spans
	for n, s := range published {
		if s.IsMarker() {
			continue
		}
		_, next := neighbours(published[n:min(n+2, len(published))], s.T)
		shown = shown.With(batch.Span{From: s.T - 1, To: stepEnd(next)}) // How long a value may stand is for its lane to say.
		step := batch.Span{From: s.T - 1, To: min(next.T-1, s.T+engine.Lookback.Milliseconds())}
		if next.T > s.T+widestGap(interval) {
			outdated = outdated.WithAll(v.overdueIn(t, i, owners.At(s.T), step, interval)).WithAll(v.passedOverIn(t, i, step))
		} else if next.IsMarker() && v.isInOwnTerm(t, owners.At(s.T), step) {
			continue // A lane that has found an ending without a marker dates that earlier than the marker which it asks for.
		}
		undue := Spans{step}.WithoutAll(due)
		if undue != nil && v.precedesScrapes(t, owners.At(s.T), s.T) { // No term is to show the value, and its own lane says for how long it stands.
			undue = undue.Without(batch.Span{From: batch.Never, To: t.term(0).first - 1})
		}
		wrong = wrong.WithAll(undue)
	}
	for _, span := range t.deleted {
		_, next := neighbours(published, span.To)
		due = due.Without(batch.Span{From: span.From, To: next.T})
	}
	last := t.lastTerm().last
	isToCome := func(span batch.Span) bool { return span.From >= last } // The seal waits for that, or the tail is named.
	if v.columns[i].role != exposed {
		wrong = wrong.Without(batch.Span{From: batch.Never, To: t.term(0).first - 1}) // See besides.
	}
	wrong = slices.DeleteFunc(wrong.WithAll(due.WithoutAll(shown)).WithoutAll(unjudged), isToCome)
	wrong = wrong.WithAll(outdated.WithoutAll(unjudged)).Within(batch.Span{From: after, To: absence.Unbounded})
	if wrong != nil && wrong[len(wrong)-1].To > last { // The next scrape may put that right, though no lane has news.
		t.muted = true
	}
	return wrong
}

// stepEnd is the last step before a sample, which may be lacking.
func stepEnd(next Sample) int64 {
	if next.T == batch.Forever {
		return batch.Forever
	}
	return next.T - 1
}

// precedesScrapes reports whether a sender has pushed a value before the target's first term, and before any up of its own.
func (v *Verdict) precedesScrapes(t *target, sender string, at int64) bool {
	return at < t.term(0).first && slices.ContainsFunc(t.contenders, func(c contender) bool {
		hasBegun := func(up int32) bool { return v.standingOf(c.lane, up).First <= at }
		return v.name(c.lane) == sender && v.hasUp(&c) && !slices.ContainsFunc(t.ups, hasBegun)
	})
}

// isInOwnTerm reports whether a sender has one term for all of a span.
func (v *Verdict) isInOwnTerm(t *target, sender string, span batch.Span) bool {
	place := t.placeOf(span.From + 1)
	return t.term(place).lane != nobody && sender == v.name(t.term(place).lane) && span.To <= t.spanOf(place).To
}

// overdueIn returns the parts of a value's long step in which it is overdue, and no lane speaks for its age. That is so for a report
// beside another lane's failed scrapes, for a value that has filled deleted time in another's term, and for any that outlasts the next term's first scrape.
func (v *Verdict) overdueIn(t *target, i int32, sender string, step batch.Span, interval int64) (parts Spans) {
	overdue := batch.Span{From: absence.ShortOf(step.From+1, interval), To: step.To}
	if owner := t.term(t.placeOf(step.From + 1)).lane; owner != nobody && sender != v.name(owner) && v.isVacated(i, step.From+1) {
		return Spans{step}.Without(batch.Span{From: step.From, To: step.From + interval*3/2}) // It stands as in a seam.
	} else if v.columns[i].role != exposed {
		parts = t.besides(overdue)
	}
	next := t.term(t.placeOf(step.From+1) + 1)
	if next.first > step.To || next.lane == nobody {
		return parts
	}
	own := v.standingOf(next.lane, i)
	isInEachScrape := own.Interval != 0 && own.Interval <= widestGap(interval)
	if isInEachScrape && own.First <= next.first && next.first <= own.Last {
		parts = parts.With(overdue)
	}
	return parts
}

// passedOverIn returns the rest of a long step from a value that its owner has sent, and that is not published. A term has then grown over
// a turn that was passed over, while its lane's interval seemed longer.
func (v *Verdict) passedOverIn(t *target, i int32, step batch.Span) Spans {
	m := t.term(t.placeOf(step.From + 1))
	body := batch.Span{From: step.From + 1, To: min(step.To, m.last)}
	if m.lane == nobody || body.From >= body.To || (m.beside && v.columns[i].role != exposed) {
		return nil
	} else if hidden := valuesOf(v.source.Read(i, v.name(m.lane), body)); len(hidden) > 0 {
		return Spans{{From: hidden[0].T - 1, To: step.To}}
	}
	return nil
}

// isUnbroken reports whether a series has had nothing but values since a time, and each owner has spoken for it. That needs no read.
func (v *Verdict) isUnbroken(t *target, i int32, spoken Spans, from int64) bool {
	hasBreak := func(c contender) bool {
		isRecent := func(away batch.Span) bool { return away.To > from }
		hasFailed := func(a *absence.Absence) bool {
			return a.Cause == absence.Failing && isRecent(a.Span) && a.Series.Has(i)
		}
		claim := v.claims.of(c.lane)
		return v.standingOf(c.lane, i).Marker || slices.ContainsFunc(claim.Away[i], isRecent) || slices.ContainsFunc(claim.Absences, hasFailed)
	}
	for publisher := range v.Owners(i).During(batch.Span{From: max(from, v.source.Stored(i).From), To: batch.Forever}) {
		if publisher == "" { // That is a marker which no lane has sent.
			return false
		}
	}
	isWhole := len(spoken) == 1 && spoken[0].From == max(v.source.Stored(i).From, t.spanOf(max(t.placeOf(from), 0)).From) && spoken[0].To == batch.Forever
	isBeside := v.columns[i].role != exposed && t.besides(batch.Span{From: max(from, v.source.Stored(i).From), To: batch.Forever}) != nil
	mayBeRefilled := v.columns[i].deleted && t.hasDeletionAfter(from)
	return isWhole && !isBeside && !mayBeRefilled && !slices.ContainsFunc(t.contenders, hasBreak)
}

// dueOf returns the steps for which the terms from a time on are to show a series. In the unjudged ones the series is named, or no lane speaks for it.
func (v *Verdict) dueOf(t *target, i int32, from int64) (due, unjudged Spans) {
	for place := max(t.placeOf(from), 0); place < len(t.terms); place++ {
		m, span := t.terms[place], t.spanOf(place)
		if m.lane == nobody {
			unjudged = unjudged.With(span)
			continue
		}
		owner := v.claims.of(m.lane)
		lives, lacks := owner.Lives(i), owner.Lacks(i)
		if own := v.standingOf(m.lane, i); own.Marker && own.Open { // Its up has yet to say what that means, and the seal waits.
			lacks = lacks.With(batch.Span{From: own.Last - 1, To: batch.Forever})
		}
		if m.closed && !lacks.Has(m.last) { // Nothing names the tail.
			lacks = lacks.Within(batch.Span{From: batch.Never, To: m.last})
		}
		due, unjudged = due.WithAll(t.asShown(place, lives)), unjudged.WithAll(t.asShown(place, lacks))
	}
	return due, unjudged
}

// besides returns the parts of a span whose reports are of no term. A new target's failed scrapes lose their term to a rival's good one.
func (t *target) besides(span batch.Span) Spans {
	parts := Spans{span}.Within(batch.Span{From: batch.Never, To: t.term(0).first - 1})
	for place := max(t.placeOf(span.From), 0); place < len(t.terms) && t.terms[place].first <= span.To; place++ {
		if t.terms[place].beside {
			parts = parts.WithAll(Spans{span}.Within(t.spanOf(place)))
		}
	}
	return parts
}
