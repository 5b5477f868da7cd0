package publish

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// This file has the rule by which a waiting turn is published or passed over.

const (
	// done is returned in place of the time at which to look at a turn again.
	done = batch.Never
	// slowerOwner is by how much an owner's usual delay may exceed a rival's before that one takes over.
	slowerOwner = 15_000
	// mostWaiting bounds a target's turns. Beyond that, the oldest wait for nobody.
	mostWaiting = 8192
)

// A round decides the turns of one target.
type round struct {
	*Splice
	*target
	claims *claims
	unheld *unheld
	run    run    // see copy.go
	copied copies // see fill.go; it may be nil

	unordered []string // the metrics that the turn in hand is published without; see leavesOut
}

// Settle decides what can be decided by now. Every offered sample must be readable, and its lane have been reviewed since.
// news says whether any lane has changed what it has or lacks. The verdict that it returns holds until one does again.
func (s *Splice) Settle(news bool) Verdict {
	s.due = batch.Forever
	s.settlePushes()
	if len(s.byKey) < len(s.targets) {
		s.uniteAll()
	}
	s.divideAll()
	all, copied, seals := claims{source: s.source}, copies{}, unheld{}
	for _, t := range s.targets {
		if news {
			t.tolerated = 0
		}
		s.keepLedgers(t)
		s.learnIntervals(t)
		r := round{Splice: s, target: t, claims: &all, unheld: &seals, copied: copied}
		owner := t.lastTerm().lane
		r.unshelve()
		r.decideAll()
		r.flush()
		seals.known = seals.known && t.lastTerm().lane == owner
		r.holdAll()
	}
	if news || s.changed {
		s.settleDoubts()
	}
	s.dropCopied(copied)
	s.SettleEndings()
	return Verdict{Splice: s, claims: all}
}

// decideAll goes through the turns, oldest first, for as long as any is decided.
func (r *round) decideAll() {
	for again := true; again; {
		again = false
		due := batch.Forever
		var waits laneSet // A lane's later turns wait behind its earlier one, unless they are for another opening.
		place := -2
		for n := 0; n < len(r.waiting); {
			c := r.waiting[n]
			if p := r.placeOf(c.t); p != place {
				place, waits = p, laneSet{}
			}
			next := batch.Forever
			if !waits.has(c.lane) {
				next = r.decide(c, len(r.waiting)-n > mostWaiting)
			}
			if next > r.now() {
				due = min(due, next)
				if !r.mayBeDated(r.target, c) {
					waits.add(c.lane)
				}
				n++
				continue
			}
			r.waiting = slices.Delete(r.waiting, n, n+1)
			r.changed = r.changed || r.isInHole(c)
			again = again || n > 0
		}
		if !again {
			r.due = min(r.due, due)
		}
	}
	if len(r.waiting) == 0 && cap(r.waiting) > 4 {
		r.waiting = nil
	}
}

// An opening is the time between two terms. A hole in a term is one too, and cuts that in two if a rival fills it.
type opening struct {
	prev, next  term
	from, to    int  // the places of the terms that those replace, if a turn is given
	cut         bool // it is a hole
	overFailure bool // prev ends before some failed scrapes, which do not count
}

// openingFor reports false if a turn's time is taken.
func (r *round) openingFor(c turn) (o opening, found bool) {
	place := r.placeOf(c.t)
	m := r.term(place)
	o = opening{prev: m, next: r.term(place + 1), from: max(place, 0), to: min(place+2, len(r.terms))}
	isSolid := o.next == noneAfter && min(c.t, m.last) > r.solid
	addsHistory := m.lane == c.lane && r.source.Sender(c.lane).Imports
	hasRoom := !m.closed || o.next == noneAfter || addsHistory
	inTail := c.t > m.last && hasRoom
	if m.lane == nobody || m.lane == c.lane || isSolid {
		return o, inTail
	}
	at := min(c.t, m.last)
	hole, found := r.holeFor(c, m, at)
	if next := min(c.t+r.intervalOf(m.lane)/2, m.last); !found && r.ownLedger.firstClean(c.t) > next {
		at = next // The owner's next scrape may have failed, before anybody knew of this one.
		hole, found = r.holeFor(c, m, at)
	}
	short := r.viewOf(m.lane).at(at)
	hasFailed := short < silence || (short == silence && c.t > m.last)
	o.overFailure = found && hasFailed && r.shortfallOf(c) < failure
	if !found || (c.t > m.last && !o.overFailure) {
		o.overFailure = false
		return o, inTail
	}
	o.cut = true
	if c.t < m.last {
		o.next, o.to = m, place+1
		o.next.first, o.next.failed = min(hole.To+1, m.last), hole.To >= m.last
	}
	o.prev.last = hole.From - absence.ShortOf(0, r.intervalOf(m.lane))
	o.prev.until, o.prev.closed = batch.Forever, false
	if hole.From < m.first {
		o.prev, o.from = r.term(place-1), max(place-1, 0)
	} else {
		o.prev.last = max(o.prev.last, m.first)
	}
	return o, o.prev.last < c.t && c.t < o.next.first
}

// decide publishes a turn, or passes it over, or returns when to look at it again.
func (r *round) decide(c turn, forced bool) (due int64) {
	if place := r.placeOf(c.t); r.term(place).lane == c.lane && c.t <= r.term(place).last { // It is a late piece.
		r.copyLatePiece(c, place)
		return done
	}
	hasTime := func(up int32) bool { return len(r.Sent(c.lane, up, around(c.t, 0))) > 0 }
	if r.mayBeDated(r.target, c) && !slices.ContainsFunc(r.ups, hasTime) {
		if due := c.arrived + TurnWait; due > r.now() && !forced {
			return due
		} else if from := r.contender(c.lane); (from.interval != 0 && from.isOffTurn(c.t)) || from.phase > c.t { // Otherwise its up may only be late.
			r.takeForDated(c)
			return done
		}
	}
	o, found := r.openingFor(c)
	if !found {
		if due := r.secondGapDue(c); due > r.now() && !forced {
			return due
		}
		r.completeScrape(c)
		r.completeImport(c)
		return done
	}
	own := o.prev.lane == c.lane && !o.cut
	if due := r.intervalDue(o, c); !own && !forced && due > r.now() {
		return due
	} else if r.isSupplied(o, c) {
		r.bridge(o)
		r.completeImport(c)
		return done
	}
	if !own && !forced {
		if due := r.ownersDue(o, c); due > r.now() {
			return due
		}
	}
	if due := max(r.wholeBy(c), r.fillersDue(o, c)); due > r.now() && !forced {
		return due
	}
	short := r.shortfallOf(c)
	r.freeAfterImport(o, c)
	if !own && (!r.isFree(o, c, short) || short >= r.ownersShortfall(o, c)) {
		r.endPushed(c, short)
		return done
	}
	if own && o.next != noneAfter && !r.isFree(o, c, short) { // A backlog goes on only as far as its hole.
		r.withhold(o, c)
		return done
	}
	if due := r.rivalsDue(o, c, short); due > r.now() && !forced {
		return due
	}
	meets := r.meetsRival(o, c)
	if meets && !r.fitsAll(c) {
		r.unordered = nil
		r.shelve(c)
		r.withhold(o, c)
		return done
	}
	beside := batch.Never
	if (meets || o.next != noneAfter) && short != removal { // A cut may have left out a failed scrape nearby, whose up is published.
		beside = r.upBeside(o, c)
	}
	if beside == batch.Never || short < failure {
		r.give(o, c, short, beside)
		r.doubtLeftOut(c)
		r.bridgeAfter(o.next, c, short)
	}
	r.unordered = nil
	return done
}

// bridgeAfter follows a turn that is given just before another lane's failed scrapes. Its lane's next turn may have been passed over already.
func (r *round) bridgeAfter(next term, c turn, short shortfall) {
	if !r.goesBy(format.BacklogsBesideFailures) || !next.failed || next.lane == c.lane || short >= failure {
		return
	}
	if o, found := r.openingFor(turn{t: next.first, lane: c.lane}); found && o.prev.last == c.t {
		r.bridge(o)
	}
}

// endPushed follows a turn that is passed over. If that is a removal, it still ends the series whose last value its sender has published
// outside any turn, before it was known to scrape.
func (r *round) endPushed(c turn, short shortfall) {
	for n := 0; short == removal && n < len(r.target.columns); n++ {
		if i := r.target.columns[n]; r.Splice.columns[i].tail == c.lane && r.term(r.placeOf(r.newest(i))).lane != c.lane {
			r.push(push{t: c.t, arrived: c.arrived, column: i, lane: c.lane, ends: true})
		}
	}
}

// takeForDated is for a time that no up has come for, and that is off its sender's turns.
func (r *round) takeForDated(c turn) {
	for _, i := range r.target.columns {
		if own := r.standingOf(c.lane, i); c.t < own.First || c.t > own.Last || r.source.Read(i, r.name(c.lane), around(c.t, 0)) == nil {
			continue
		}
		r.Splice.columns[i].dated = true
		clear(r.claims.views)
		if r.term(r.placeOf(c.t)).lane == c.lane {
			r.push(push{t: c.t, arrived: c.arrived, column: i, lane: c.lane})
		}
	}
}

// isSupplied reports whether another lane's scrape is published within half an interval of a turn. One that has failed does not count.
func (r *round) isSupplied(o opening, c turn) bool {
	interval := r.paceOf(o.prev.lane, c.lane)
	followsRival := o.prev.lane != c.lane && c.t < o.prev.last+leastGap(interval) && !r.endsEmpty(o.prev, c.t-leastGap(interval))
	if followsRival && !r.isRemovalAt(o.prev) && !r.hasScrapeOf(c.lane, o.prev.last) {
		return true
	}
	interval = r.paceOf(o.next.lane, c.lane)
	least := leastGap(interval)
	if c.t <= o.prev.last+widestGap(interval) {
		least = leastGapBefore(interval)
	}
	precedesRival := o.next.lane != c.lane && o.next.first < c.t+least
	return precedesRival && !o.next.failed && !r.hasScrapeOf(c.lane, o.next.first)
}

// hasScrapeOf reports whether an import has the very scrape that is published for a time. It is that sender's own history, so its other scrapes are others, however near.
func (r *round) hasScrapeOf(lane Lane, t int64) bool {
	return r.source.Sender(lane).Imports && len(r.Sent(lane, r.contender(lane).witness, around(t, 0))) > 0
}

// bridge takes out the failed scrapes between two good ones that are only a step apart.
func (r *round) bridge(o opening) {
	isStep := o.next.first-o.prev.last <= r.widestStep(o.prev.lane, o.next.lane) && o.prev.lane != o.next.lane
	joinsGoodScrapes := o.overFailure && isStep && !o.next.failed
	step := batch.Span{From: o.prev.last, To: o.next.first - 1}
	if !r.goesBy(format.BacklogsBesideFailures) {
		step.To++
	}
	if joinsGoodScrapes && r.cutOffAt(step) == batch.Forever {
		r.terms = slices.Replace(r.terms, o.from, o.to, o.prev, o.next)
		r.link(o.from)
		r.changed = true
	}
}

// isRemovalAt reports whether a term's last turn has only the stale markers of a target that its lane has let go.
func (r *round) isRemovalAt(m term) bool {
	isSolid := m.last > r.solid && m.last == r.lastTerm().last
	return m.lane != nobody && !isSolid && r.viewOf(m.lane).at(m.last) == removal
}

// ownersShortfall is what the owner has for a rival's turn, once it has had its time.
func (r *round) ownersShortfall(o opening, c turn) shortfall {
	if o.cut {
		m := r.term(r.placeOf(c.t))
		return max(r.viewOf(m.lane).at(min(c.t, m.last)), failure)
	} else if o.prev.lane == nobody {
		return removal
	} else if w, found := r.ownersTurn(o, c, r.paceOf(o.prev.lane, c.lane)); found {
		short := r.shortfallOf(w)
		if mayBeCompleted := short < failure && r.now() <= r.source.Sender(w.lane).Heard+TurnWait; mayBeCompleted {
			return max(r.viewOf(w.lane).leftOut, 1) // Only a whole scrape is better. Two senders that are late would otherwise swap at every turn.
		}
		return max(short, 1)
	} else if short := r.viewOf(o.prev.lane).at(c.t); short == failure && r.contender(o.prev.lane).newest > c.t {
		return short
	} else if short == removal {
		return short
	}
	return silence
}

func (r *round) shortfallOf(c turn) shortfall {
	short := r.viewOf(c.lane).at(c.t)
	if c.failed && len(r.ups) == 1 {
		return failure
	} else if c.failed { // Its other ups may be well.
		return max(short, 1)
	} else if short == failure && r.hasValue(c, true) { // Its lane names that time for another reason, such as a restore.
		return failure - 1
	}
	return short
}

// hasValue reports whether a turn has a value of one of the target's own series, or else of a report.
func (r *round) hasValue(c turn, own bool) bool {
	return slices.ContainsFunc(r.target.columns, func(i int32) bool {
		if (r.Splice.columns[i].role == exposed) != own {
			return false
		}
		sent := r.standingOf(c.lane, i)
		if c.t < sent.First || c.t >= sent.Last {
			return c.t == sent.Last && !sent.Marker
		}
		return len(valuesOf(r.Sent(c.lane, i, around(c.t, 0)))) > 0
	})
}

// holeFor returns the span around a time of a term in which its owner has no good scrape, if a rival's turn may fill that.
func (r *round) holeFor(c turn, m term, at int64) (hole batch.Span, found bool) {
	if len(r.ups) > 0 && r.viewOf(c.lane).shown.Has(c.t) {
		return r.viewOf(m.lane).blankAt(at)
	}
	return r.viewOf(m.lane).holeAt(at)
}

// turnAfter is when a contender scrapes next, whether or not it is heard. It is batch.Forever if that is not known.
func (c *contender) turnAfter(t int64) int64 {
	if c.interval == 0 {
		return batch.Forever
	}
	return t + c.interval - ((t-c.phase)%c.interval+c.interval)%c.interval
}

func (c *contender) isOffTurn(t int64) bool {
	tolerance := absence.Jitter(c.interval) / 4
	return c.turnAfter(t-tolerance-1) > t+tolerance
}

// paceOf is the interval by which a turn is held against another lane's. It is the shorter of the two, so the quicker lane ends up owning the target.
func (t *target) paceOf(a, b Lane) int64 {
	return cmp.Or(shorter(t.intervalOf(a), t.intervalOf(b)), guessedInterval)
}

// meetsRival reports whether a turn may be near enough to another lane's for a counter to be out of order.
func (r *round) meetsRival(o opening, c turn) bool {
	if r.leadsUpToOwnScrape(o, c) {
		return false
	}
	doubt := r.source.Clock().Ahead + guessedInterval + slowestClock
	isAmongRivals := o.cut || o.prev.beside || o.next.beside
	isUnproven := o.prev.lane == c.lane && o.prev.unproven
	followsRival := o.prev.lane != c.lane && c.t < o.prev.last+doubt
	if isAmongRivals || isUnproven || followsRival {
		return true
	}
	return o.next.lane != c.lane && o.next.first < c.t+doubt
}

// withhold has the time named of a turn that cannot be published, if that is the owner's.
func (r *round) withhold(o opening, c turn) {
	r.nameBesideImport(o, c)
	if o.prev.lane == c.lane && !o.cut {
		m := &r.terms[o.from]
		m.until, m.closed = min(m.until, c.t-1), false
		r.changed = true
	}
}

// give publishes a turn.
func (r *round) give(o opening, c turn, short shortfall, besideUp int64) {
	isLast, beside := o.next == noneAfter, besideUp != batch.Never
	job := run{lane: c.lane, span: batch.Span{From: c.t - 1, To: c.t}, beside: beside, besideUp: besideUp, cut: o.cut, prev: o.prev, next: o.next}
	m := o.prev
	terms := []term{o.prev, m, o.next}
	isCutOff := false // by stale markers, so that the step to it is a hole
	if o.cut {
		marker := r.cutOffAt(batch.Span{From: o.prev.last, To: c.t - 1})
		isCutOff, terms[0].until = marker < c.t, min(o.prev.until, marker-1)
		if o.prev == noneBefore || !isCutOff {
			terms[0] = o.prev
		}
	} else if o.prev.lane != c.lane {
		isCutOff = r.isRemovalAt(o.prev)
	}
	isOfSameKind := beside == m.beside || (short == removal && !isLast)
	if isOfSameKind && !isCutOff && r.goesOn(o, c, short) {
		job.span.From = m.last
		isAwaited := r.muted || len(r.doubted) > 0 // The verdict, or an ending, has waited for this turn.
		isUnusual := short > 0 || !isLast || m.isNamedAt(c.t)
		r.changed = r.changed || isAwaited || isUnusual
		if r.solid >= m.last || c.t-m.last > widestGap(r.intervalOf(c.lane)) {
			r.solid = max(r.solid, c.t-1)
		}
		m.closed = m.closed && isLast
		m.unproven = m.unproven && short > 0 && c.t < m.first+apart
		terms[0] = noneBefore
	} else {
		job.begins, r.changed = true, true
		m = newTerm(c.lane, c.t, c.t)
		m.failed, m.beside, m.unproven = short >= failure || isCutOff, beside, short > 0 && (o.prev.lane != c.lane || o.prev.unproven)
		r.solid = max(r.solid, c.t-1)
	}
	m.reach(c.t, isLast && short == 0 && o.prev.isNamedAt(c.t))
	terms[1] = m
	r.predate(c.t)
	r.terms = slices.Replace(r.terms, o.from, o.to, slices.DeleteFunc(terms, func(m term) bool { return m == noneBefore || m == noneAfter })...)
	place := r.placeOf(c.t)
	r.link(place)
	if short == removal || (short >= failure && !isLast) {
		r.terms[place].closed = false
	}
	if job.begins {
		r.link(place - 1)
	}
	if isLast && short > 0 {
		r.solid, r.tolerated = c.t, short
	}
	r.copyLater(job)
}

// goesOn reports whether a turn extends the term before it. After a hole it begins another, so that the hole stays named from where the
// seal was held, and a rival's backlog can fill it.
func (r *round) goesOn(o opening, c turn, short shortfall) bool {
	interval := r.intervalOf(c.lane)
	switch {
	case o.prev.lane != c.lane, o.cut, short >= failure && r.mayBeFilledBefore(o, c):
		return false
	case r.source.Sender(c.lane).Imports: // No seal was held for history, and its lane knows which series a hole lacks.
		isHole := c.t-o.prev.last > widestGap(interval) && r.goesBy(format.BacklogsBesideFailures)
		return !isHole || !r.showsUpIn(batch.Span{From: o.prev.last, To: c.t - 1})
	case interval == 0 || c.t-o.prev.last <= widestGap(interval):
		return true
	}
	return !o.prev.unproven && (o.prev.until == batch.Forever || r.viewOf(c.lane).at(o.prev.last+interval) < failure)
}

// mayBeFilledBefore reports whether a rival's backlog may have a turn just before the owner's, for which no answer has been clean.
func (r *round) mayBeFilledBefore(o opening, c turn) bool {
	interval := r.intervalOf(c.lane)
	isUnheard := func(rival contender) bool {
		owesTurn := rival.newest <= o.prev.last+interval/2 && rival.turnAfter(o.prev.last+interval/2) < c.t
		goesOn := r.witnessOf(&rival).Open && r.hasTarget(&rival)
		return rival.lane != c.lane && owesTurn && goesOn
	}
	return o.prev.until < c.t-1 && r.viewOf(c.lane).at(o.prev.last) < failure && slices.ContainsFunc(r.contenders, isUnheard)
}
