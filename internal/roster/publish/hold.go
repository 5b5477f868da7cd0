package publish

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// No rival gets a time of which an answer may have been clean. So the seal waits at each turn that may yet be published: the owner's
// next, and a standby's in the second half of the interval. Once that would take too long, the target is named from there instead.
// A wrong guess at a standby's turn therefore only widens a seam.

// Waiting for a standby makes every answer older by up to half an interval. So it is done only for intervals up to
// holdingInterval, and for senders whose samples arrive within holdingDelay.
const holdingInterval, holdingDelay = 60_000, 20_000

// holdSeal follows a target's decisions.
func (r *round) holdSeal() {
	r.hold = batch.Forever
	m := r.lastTerm()
	owner := r.contender(m.lane)
	if owner == nil || (!r.hasTarget(owner) && owner.newest <= m.last) {
		r.holdVacancy(m)
		return
	}
	until, due := m.until, done
	wasNamed := func() bool { return until < r.answered() && r.ownLedger.firstClean(until+1) == batch.Forever }
	ownTurn, waits := r.firstWaiting(m.lane, batch.Span{From: m.last, To: batch.Forever})
	if m.isBehind() {
		until, due = r.openTurn(m, owner)
	} else if !m.isNamedAt(batch.Forever - 1) {
		until, due = r.openTurn(m, owner)
		if !wasNamed() && (owner.interval != 0 || len(r.waiting) == 0) { // No answer has waited for a second scrape, so that is named once a rival shows it.
			until = max(until, r.answered())
		}
	}
	if waits {
		until = min(until, ownTurn.t-1)
		if due == done && m.until == batch.Forever && r.intervalOf(m.lane) == 0 {
			due = ownTurn.t + holdingDelay
		}
	}
	from := r.source.Sender(m.lane)
	isPassed := until < r.answered() || r.isInNamedBacklog(until)
	holds := due > r.now() && !isPassed && until < batch.Forever
	isBehind := r.witnessOf(owner).Lacking || !from.Live
	hasHidden := len(r.waiting) > 0 || owner.newest > m.last
	isOut := isBehind || hasHidden || from.Collects
	if laneWaits := !isOut && from.Complete < m.last+owner.interval; laneWaits && r.goesBy(format.SealsAwaitStandbys) && wasNamed() { // That holds the seal anyway, but just beyond a standby's turn.
		holds = due > r.now()
	}
	if holds {
		r.hold, r.due = until, min(r.due, due)
	} else if !isOut { // Its lane finds nothing amiss, as with a sender that keeps no interval.
		until = batch.Forever
	}
	r.setTail(until, holds)
}

// overrunOf returns the part of a closed tail that lies beyond the owner's next turn. Answers had got there before the seal could wait.
func (t *target) overrunOf(m term) batch.Span {
	interval := t.intervalOf(m.lane)
	if interval == 0 || m.until < m.last+interval {
		return batch.Span{}
	}
	return batch.Span{From: absence.ShortOf(m.last, interval), To: m.until}
}

// isInNamedBacklog reports whether answers have long gone past a time, though the seal has not. They do not wait for a host that they name.
func (r *round) isInNamedBacklog(until int64) bool {
	if r.isNamedThroughout() {
		return until < r.now()-holdingDelay
	}
	isFarAhead := func(c contender) bool { return c.newest-holdingDelay > until }
	return r.ownLedger.named.Has(until+1) && slices.ContainsFunc(r.contenders, isFarAhead)
}

// holdForPieces waits for the rest of a former owner's scrapes, until its lane has them or names them. Nothing else waits for a standby.
func (r *round) holdForPieces() {
	isInside := func(w turn) bool { return r.answered() < w.t && w.t < r.lastTerm().last && !r.mayBeDated(r.target, w) }
	if n := slices.IndexFunc(r.waiting, isInside); n >= 0 && r.now() < r.waiting[n].t+holdingDelay { // It may take the place of a failure.
		r.hold, r.due = min(r.hold, r.waiting[n].t-1), min(r.due, r.waiting[n].t+holdingDelay)
	}
	for place := len(r.terms) - 2; place >= 0 && r.terms[place].last > r.now()-longestTurn; place-- {
		m := r.terms[place]
		if r.contender(m.lane) == nil {
			continue
		} else if from := r.source.Sender(m.lane); !from.Live || from.Complete >= m.last {
			continue
		}
		for _, k := range r.viewOf(m.lane).kinds {
			if k.complete < m.last && k.cover.Has(m.last) {
				r.hold = min(r.hold, k.complete)
			}
		}
	}
}

func (r *round) setTail(until int64, closed bool) {
	m := &r.terms[len(r.terms)-1]
	namesOtherwise := closed != m.closed || (!closed && until != m.until)
	r.changed = r.changed || namesOtherwise
	m.until, m.closed = until, closed
}

// holdVacancy is for a target that nobody owns. A turn that has just come holds the seal, and Unshown names any other.
func (r *round) holdVacancy(m term) {
	if m.lane != nobody {
		r.setTail(batch.Forever, false)
	}
	isFresh := func(w turn) bool { return w.t > max(m.last, r.answered()) && r.now() < w.t+holdingDelay }
	if n := slices.IndexFunc(r.waiting, isFresh); n >= 0 {
		r.hold, r.due = r.waiting[n].t-1, min(r.due, r.waiting[n].t+holdingDelay)
	}
}

// openTurn returns the time just before the first turn that may follow a term, and until when that is waited for.
func (r *round) openTurn(m term, owner *contender) (until, due int64) {
	interval := r.intervalOf(m.lane)
	hasRival := func(c contender) bool {
		_, waits := r.firstWaiting(c.lane, batch.Span{From: m.last, To: batch.Forever})
		return c.lane != m.lane && (waits || r.hasTarget(&c))
	}
	if interval == 0 || (!slices.ContainsFunc(r.contenders, hasRival) && owner.newest <= m.last) {
		return batch.Forever, done
	}
	next := m.last + interval
	until, due = absence.ShortOf(m.last, interval), next+r.witnessOf(owner).Delay+TurnWait
	if from := r.source.Sender(m.lane); from.Live && from.Complete < next && due <= r.now() { // Its lane still waits, and has a timer.
		due = batch.Forever
	}
	for n := 0; n < len(r.contenders); n++ {
		standby := &r.contenders[n]
		if !hasRival(*standby) || r.paceOf(m.lane, standby.lane) > holdingInterval {
			continue
		}
		turns := batch.Span{From: m.last + r.paceOf(m.lane, standby.lane)/2, To: batch.Forever}
		turn, expected := standby.turnAfter(turns.From), done
		if w, found := r.firstReported(r.target, standby.lane, turns); found {
			turn, expected = w.t, max(w.t, next)+holdingDelay
			until = min(until, w.t-1)
		} else if turn != batch.Forever {
			expected = r.expectedBy(standby, turn)
			until = min(until, max(turn-absence.Jitter(interval), turns.From))
		}
		if turn <= m.last+r.widestStep(m.lane, standby.lane) && turn < next+holdingInterval && r.witnessOf(standby).Delay <= holdingDelay {
			due = max(due, expected)
		}
	}
	return until, due
}

// Hold lowers a producer's two seals to where they are held: that for all requests, and that for those which wait for delayed series.
func (s *Splice) Hold(seal, lateSeal int64) (held, lateHeld int64) {
	for _, p := range s.pushes {
		if p.ends || !s.fillsIn(p.lane) { // No seal is held for history.
			seal = min(seal, p.t-1)
		}
	}
	for _, t := range s.targets {
		switch {
		case t.hold >= max(seal, lateSeal): // It lowers neither, and to ask which one it holds may take a pass over its series.
		case s.isDelayed(t, Standing.goesOn):
			lateSeal = min(lateSeal, t.hold)
		default:
			seal = min(seal, t.hold)
		}
	}
	return seal, lateSeal
}

// isDelayed reports whether all of some series that a target's owner sends are delayed.
func (s *Splice) isDelayed(t *target, counts func(Standing) bool) bool {
	owner := t.contender(t.lastTerm().lane)
	isPrompt := func(i int32) bool {
		standing := s.standingOf(owner.lane, i)
		return counts(standing) && !standing.Delayed
	}
	return owner != nil && s.witnessOf(owner).Delayed && !slices.ContainsFunc(t.columns, isPrompt)
}

// Sealed follows each move of those two seals.
func (s *Splice) Sealed(seal, lateSeal int64) {
	for _, t := range s.targets {
		t.seal = seal
		if s.isDelayed(t, Standing.isAwaited) { // Any other series is named.
			t.seal = min(seal, lateSeal)
		}
		t.sealed = max(min(t.sealed, s.now()), t.seal)
		s.keepLedgers(t)
	}
}

// StandsBy reports whether a lane scrapes, each of its targets has another owner, and it has sent all of the turns that it has had.
func (s *Splice) StandsBy(lane Lane) bool {
	complete := s.source.Sender(lane).Complete
	isUnfinished := func(m term) bool { return m.lane == lane && m.last > complete }
	return s.scrapers.has(lane) && !slices.ContainsFunc(s.targets, func(t *target) bool {
		owner := t.lastTerm().lane
		isNeeded := owner == lane || owner == nobody || slices.ContainsFunc(t.terms, isUnfinished)
		return isNeeded && s.hasTarget(t.contender(lane))
	})
}

// IsRivals reports whether a series is of a target that a lane scrapes, and another owns.
func (s *Splice) IsRivals(lane Lane, i int32) bool {
	t := s.targetOf(i)
	return t.contender(lane) != nil && t.lastTerm().lane != lane && t.lastTerm().lane != nobody
}

// MayShow reports whether a standby's sample is a late piece of one of its terms, or is of a series that no verdict has named with its target yet.
func (s *Splice) MayShow(lane Lane, i int32, at int64) bool {
	if !s.goesBy(format.SealsAwaitStandbys) {
		return false
	}
	t := s.targetOf(i)
	m, stored := t.term(t.placeOf(at)), s.source.Stored(i)
	isUnshown := stored.From >= stored.To
	return (m.lane == lane && at <= m.last) || (isUnshown && m.isNamedAt(at))
}
