package publish

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A hole is a time at which some contender has a series, and the scrape that is shown does not. Two healthy senders see a series begin or end
// up to an interval apart. So a hole is clean if that scrape is a good one, if it is not overdue, and if the two lanes do not differ for longer.

// A holeFinder judges one series of a target. A stand-in is another that does as well; see spellings.go.
type holeFinder struct {
	*Verdict
	*target
	column, standIn int32
	had             Spans // by any contender
	upheld          Spans // the same, with the scrapes that such a one has missed in between
	grace           int64 // for how long two healthy lanes may differ
}

// holes returns those that must be named, and end after a time.
func (v *Verdict) holes(t *target, i, standIn int32, after int64) (named Spans) {
	f := holeFinder{Verdict: v, target: t, column: i, standIn: standIn}
	for _, c := range t.contenders {
		claim, completed := v.claims.of(c.lane), v.completed(c, i)
		cover := claim.Cover(i)
		if n := len(cover) - 1; n >= 0 && cover[n].From >= absence.Unbounded { // A gap without an end is not followed by a return.
			cover = cover[:n]
		}
		if own := v.standingOf(c.lane, i); own.First == own.Last && len(cover) > 0 { // Its lane does not know for how long an only sample stands.
			cover = slices.Clone(cover).With(batch.Span{From: own.First - 1, To: absence.ShortOf(own.First, t.intervalOf(c.lane))})
		}
		if cover = cover.WithoutAll(completed); len(cover) > 0 {
			f.had = f.had.WithAll(cover)
			f.upheld = f.upheld.WithAll(claim.Lives(i).WithoutAll(completed).Within(batch.Span{From: batch.Never, To: cover[len(cover)-1].To}))
		}
		f.grace = max(f.grace, c.interval+absence.Jitter(c.interval)+v.standingOf(c.lane, i).slack())
	}
	f.grace = cmp.Or(f.grace, guessedInterval)
	for place := max(t.placeOf(after-f.grace), 0); place < len(t.terms); place++ {
		named = named.WithAll(f.inTerm(place))
	}
	if len(t.terms) == 0 || t.terms[0].first > after {
		named = named.WithAll(f.inTerm(-1))
	}
	return slices.DeleteFunc(named, func(span batch.Span) bool { return span.To <= after }).Within(batch.Span{From: batch.Never, To: absence.Unbounded})
}

// spokenBy returns the steps for which a lane has the series, or names it.
func (f *holeFinder) spokenBy(lane Lane) Spans {
	claim := f.claims.of(lane)
	return claim.Lives(f.column).WithAll(claim.Lacks(f.column)).WithAll(claim.Lives(f.standIn))
}

// inTerm takes any place.
func (f *holeFinder) inTerm(place int) (named Spans) {
	m := f.term(place)
	if m.lane == nobody {
		return f.unowned(batch.Span{From: m.last, To: f.term(place+1).first - 1})
	}
	spoken, span := f.spokenBy(m.lane), f.spanOf(place)
	if m.closed && place == len(f.terms)-1 && spoken.Has(m.last) { // The seal is held, and a rival may yet get the next turn.
		f.muted = f.muted || f.had.Within(batch.Span{From: m.last, To: span.To}).WithoutAll(spoken) != nil
		span.To = m.last
	}
	shown := f.asShown(place, spoken)
	named = f.overtime(place, spoken)
	holes := f.had.Within(span).WithoutAll(shown)
	if holes == nil {
		return named
	} else if m.beside { // The up that is shown says that the scrape has failed, so nothing shows a series to be gone.
		return named.WithAll(holes)
	}
	for _, dispute := range f.lasting(f.upheld.WithoutAll(spoken).Within(batch.Span{From: batch.Never, To: span.To})) { // It may have begun in an earlier term.
		mayBeForgotten := dispute.To <= f.source.Forgotten().To+f.grace && f.standingOf(m.lane, f.column).First > dispute.To // by the owner, and back by a backlog
		if parts := holes.Within(dispute); parts != nil && !mayBeForgotten {
			named = named.WithAll(parts).WithAll(f.underOtherLabels(m.lane, dispute.To).Within(span))
		}
	}
	for _, hole := range holes.Within(f.judgedOf(f.target, place)).WithoutAll(f.shownGone(place, holes)) {
		if !f.isRemovedByAll(m, hole) {
			named = named.With(hole)
		}
	}
	return named
}

// unowned judges a time that no lane has a term for, as before a new target's first.
func (f *holeFinder) unowned(span batch.Span) (named Spans) {
	holes := f.had.Within(span)
	if len(f.byKey[f.key]) > 1 && len(f.terms) > 0 { // The series may be no new one, but have come from a twin; see nameTwins.
		return holes
	}
	for _, dispute := range f.lasting(f.upheld.Within(span)) {
		named = named.WithAll(holes.Within(dispute))
	}
	if own := f.source.Stored(f.column); own.From >= span.To { // None of it is shown, so a sender that has since fallen silent counts too.
		for _, c := range f.contenders {
			named = named.WithAll(f.lasting(f.claims.of(c.lane).Lives(f.column).Within(span)))
		}
	}
	for _, up := range f.ups {
		if stored := f.source.Stored(up); stored.From < stored.To { // The target is shown from there, by failed scrapes that have lost their term.
			named = named.WithAll(holes.Within(batch.Span{From: stored.From, To: f.term(0).first - 1}))
		}
	}
	return named
}

// lasting returns those of some disputes that outlast the grace. One that is still open has yet to.
func (f *holeFinder) lasting(disputes Spans) (long Spans) {
	for _, d := range disputes {
		isOpen := d.To == batch.Forever
		switch {
		case !isOpen && d.To-d.From <= f.grace:
		case !f.isSentIn(d): // The rival has only been silent, or has had its next scrape late. The owner's next turn looks again.
			f.muted = f.muted || isOpen
		case isOpen:
			long = append(long, batch.Span{From: d.From + f.grace, To: d.To})
		default:
			long = append(long, d)
		}
	}
	return long
}

// isSentIn reports whether some contender may have a value of the series in a dispute. Only a short and recent one is worth a read.
func (f *holeFinder) isSentIn(dispute batch.Span) bool {
	return slices.ContainsFunc(f.contenders, func(c contender) bool {
		theirs := f.standingOf(c.lane, f.column)
		sent := batch.Span{From: dispute.From - theirs.slack(), To: min(dispute.To, theirs.Last)}
		if sent.From >= sent.To || theirs.First > sent.To {
			return false
		} else if sent.To-sent.From > longestTurn || sent.From < f.source.Kept() {
			return true
		}
		return len(valuesOf(f.Sent(c.lane, f.column, sent))) > 0
	})
}

// underOtherLabels follows a dispute that has ended only because the rival has relabelled the target. Its series has no second grace under the new name.
func (f *holeFinder) underOtherLabels(owner Lane, ended int64) Spans {
	if ended >= absence.Unbounded {
		return nil
	}
	for _, up := range f.ups {
		isNewFor := func(c contender) bool {
			lives := f.claims.of(c.lane).Lives(up)
			return c.lane != owner && !lives.Has(ended-f.grace) && lives.Has(ended+f.grace/2)
		}
		if !f.claims.of(owner).Lives(up).Has(ended) && slices.ContainsFunc(f.contenders, isNewFor) {
			return Spans{{From: ended, To: ended + 2*f.grace}}
		}
	}
	return nil
}

// shownGone returns the steps at which a term's scrapes show the series to be gone. Only one that has succeeded does. A lane that has
// never had the series does not await its piece. So its scrapes show nothing once the series has been shown by another, or named.
func (f *holeFinder) shownGone(place int, holes Spans) Spans {
	m, prev := f.terms[place], f.term(place-1)
	reached := f.claims.viewOf(f.Splice, f.target, m.lane).reached
	unborn := batch.Span{From: batch.Never, To: f.standingOf(m.lane, f.column).First - 1}
	wasHole := f.had.Has(m.first-1) && prev.lane != nobody && !f.asShown(place-1, f.spokenBy(prev.lane)).Has(m.first-1)
	if takesOver := prev.lane != nobody && holes.Has(m.first) && !wasHole; takesOver {
		return reached.Without(unborn)
	}
	if named := f.claims.of(m.lane).Lacks(f.column).WithAll(holes.WithoutAll(reached)).Within(unborn); named != nil {
		return reached.Without(batch.Span{From: named[0].From, To: unborn.To})
	}
	return reached
}

// overtime judges the part of a closed tail in which the owner's next scrape would have been due. The last one stands there only if nothing speaks against it.
func (f *holeFinder) overtime(place int, spoken Spans) Spans {
	m, next := f.terms[place], f.term(place+1)
	interval := cmp.Or(f.intervalOf(m.lane), guessedInterval)
	late := batch.Span{From: absence.ShortOf(m.last, interval), To: next.first - 1}
	isSeam := m.closed && next.lane != nobody
	switch {
	case !isSeam || late.From >= late.To || f.Splice.columns[f.column].dated:
		return nil
	case spoken.Has(m.last):
		late.From = m.last + interval + wobble(interval) // A value stands for a whole interval.
		return f.outstayed(m, next, late)
	}
	return f.leftOut(m, late)
}

// outstayed returns the overtime in which a series' value is shown, and may no longer hold.
func (f *holeFinder) outstayed(m, next term, late batch.Span) Spans {
	if late.From >= late.To {
		return nil
	}
	successor := f.claims.of(next.lane)
	sawItEnd := successor.Cover(f.column).Has(m.last) && successor.Lacks(f.column).Within(batch.Span{From: m.last, To: next.first}) == nil
	interval := f.intervalOf(m.lane)
	if wasYoung := m.last <= f.standingOf(m.lane, f.column).First+widestGap(interval); wasYoung && next.first > m.last+f.widestStep(m.lane, next.lane) {
		return Spans{late} // A first gap was taken for the interval, which has since turned out to be shorter.
	}
	if !sawItEnd && !f.spokenBy(next.lane).Has(next.first) {
		return Spans{late} // The series has ended, and no sender has seen when.
	}
	if successor.Lacks(f.column).Has(next.first) && f.source.Sender(m.lane).Imports {
		return Spans{late} // A term that began alone does not know that its first scrape has failed.
	}
	if own := f.standingOf(m.lane, f.column); own.Last == m.last && !own.Marker && f.spokenBy(next.lane).Has(next.first) {
		return nil // The owner has only fallen silent, and its lane has given the series up.
	}
	ended := Spans{late}.WithoutAll(f.claims.of(m.lane).Lives(f.column)).WithoutAll(f.claims.of(m.lane).Lives(f.standIn))
	for _, had := range f.had { // A quick owner's marker can be long before a slow successor's turn.
		ended = ended.Without(batch.Span{From: had.From, To: min(had.To, late.To) + f.longestInterval(f.target)/2})
	}
	return ended
}

// leftOut returns the overtime in which a series is not shown, and some contender has it or lacks it.
func (f *holeFinder) leftOut(m term, late batch.Span) (named Spans) {
	born, size := f.standingOf(m.lane, f.column).First, f.claims.viewOf(f.Splice, f.target, m.lane).sizeAt(m.last)
	if born > late.To && len(f.ups) < 2 {
		return nil // The series is too new for the owner's scrapes.
	}
	for _, c := range f.contenders {
		isReplacement := born > m.last && f.claims.viewOf(f.Splice, f.target, c.lane).sizeAt(late.To) <= size // of one that is shown, as under other labels
		if !isReplacement {
			named = named.WithAll(f.spokenBy(c.lane).Within(late))
		}
	}
	return named
}

// isRemovedByAll reports whether a hole only lasts from the owner's removal of a target to the others', each at its own next turn.
func (f *holeFinder) isRemovedByAll(m term, hole batch.Span) bool {
	interval := f.intervalOf(m.lane)
	goesOn := func(c contender) bool {
		view := f.claims.viewOf(f.Splice, f.target, c.lane)
		if c.lane != m.lane {
			hasJustStopped := f.source.Sender(c.lane).Imports && !f.witnessOf(&c).Marker
			return view.at(hole.To+1) != removal || hasJustStopped
		}
		hadTurn := m.first <= hole.From && view.at(hole.From) < silence
		return !hadTurn || view.at(hole.From+1) != removal || view.at(hole.From+interval) != removal
	}
	return hole.To < hole.From+interval && !slices.ContainsFunc(f.contenders, goesOn)
}
