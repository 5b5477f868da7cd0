package publish

import (
	"cmp"
	"slices"
	"sync"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A turn waits for the rest of its pieces, for the owner, and for a better one. Each wait is the log time at which it ends, or done.

// intervalDue is until when a rival's turn waits, if nobody can tell yet which of the owner's it stands for. One long gap may be a pause.
func (r *round) intervalDue(o opening, c turn) int64 {
	owner := r.contender(o.prev.lane)
	isSure := r.contender(c.lane).interval != 0 || (0 < r.intervalOf(c.lane) && r.intervalOf(c.lane) <= 2*guessedInterval)
	isInHole := o.next != noneAfter || o.overFailure
	if isSure || isInHole || owner == nil {
		return done
	} else if r.witnessOf(owner).Marker || owner.newest > o.prev.last {
		return done
	} else if from := r.source.Sender(owner.lane); !from.Live && (from.Collects || from.Imports) {
		return done
	}
	return c.arrived + cmp.Or(2*r.intervalOf(c.lane), longestFirstGap)
}

// secondGapDue is until when a rival's turn waits in a named time that is a new owner's only gap. That one's lane finds a hole there with its next scrape.
func (r *round) secondGapDue(c turn) int64 {
	owner := r.contender(r.term(r.placeOf(c.t)).lane)
	if owner == nil || owner.lane == c.lane || !r.isInHole(c) {
		return done
	}
	witness, step := r.witnessOf(owner), r.shortestStep(r.target)
	isOnlyGap := witness.Gaps[1] == 0 && witness.First < c.t && c.t < witness.Last
	if !isOnlyGap || witness.Interval <= widestGap(step) {
		return done
	}
	return min(witness.Last+witness.Delay, c.arrived) + step + TurnWait
}

// ownersTurn returns the owner's waiting turn for the same scrape as a rival's, or for an earlier one.
func (r *round) ownersTurn(o opening, c turn, interval int64) (_ turn, found bool) {
	return r.firstReported(r.target, o.prev.lane, batch.Span{From: o.prev.last, To: min(o.latestFor(c, interval), o.next.first)})
}

// latestFor is the time of the owner's latest scrape that stands for a rival's turn. One that is over a step after the last, as when the owner
// has thawed, would leave a hole that the rival's does not.
func (o opening) latestFor(c turn, interval int64) int64 {
	if step := o.prev.last + widestGap(interval); c.t <= step {
		return step
	}
	return c.t + interval/2
}

// ownersDue is until when the owner may yet supply the scrape of a rival's turn. That counts from the arrival of the rival's,
// and so has a bound however often the log pauses.
func (r *round) ownersDue(o opening, c turn) int64 {
	owner := r.contender(o.prev.lane)
	if owner == nil || o.cut {
		return done
	}
	interval := max(r.paceOf(owner.lane, c.lane), r.commonGap(r.target))
	if w, found := r.ownersTurn(o, c, interval); found && r.wholeBy(w) <= r.now() {
		if r.shortfallOf(w) > 0 && r.wholeBy(c) <= r.now() && r.shortfallOf(c) < r.shortfallOf(w) {
			return done
		}
		return batch.Forever // That one is decided first.
	} else if hasSkipped := found && w.t > c.t; hasSkipped && r.shortfallOf(c) == 0 && c.arrived+TurnWait <= r.now() {
		return done
	} else if hasPassed := owner.newest > min(c.t+interval/2, o.latestFor(c, interval)) || o.next.lane == owner.lane; !found && (hasPassed || !r.hasTarget(owner)) {
		return done
	}
	from := r.source.Sender(owner.lane)
	if !from.Live && (from.Collects || from.Imports) {
		return done
	} else if !from.Live && r.commonGap(r.target) == 0 { // It may be in the midst of its backlog.
		return min(from.Heard, c.arrived) + TurnWait
	}
	delay := min(r.witnessOf(owner).Delay, max(0, c.arrived-c.t)+slowerOwner)
	return max(c.arrived, o.prev.last+interval+delay) + TurnWait
}

// wholeBy is until when more of a turn may come.
func (r *round) wholeBy(c turn) int64 {
	switch from, view := r.source.Sender(c.lane), r.viewOf(c.lane); {
	case !from.Imports && !view.awaits(c.t) && r.lacksOwed(c):
		return c.arrived + TurnWait
	case from.Imports || !view.awaits(c.t):
		return r.unannouncedDue(c)
	case from.Live && (from.Collects || r.witnessOf(r.contender(c.lane)).Dated): // Only its lane's seal can tell, and that has a timer.
		return batch.Forever
	default:
		return max(c.arrived, c.t+view.delay) + TurnWait
	}
}

// lacksOwed reports whether a turn is the owner's, and some series of its last has yet to come for it.
func (r *round) lacksOwed(c turn) bool {
	m := r.lastTerm()
	return m.lane == c.lane && slices.ContainsFunc(r.target.columns, func(i int32) bool { return r.isOwed(r.contender(c.lane), i, m.last, c.t) })
}

// HasWholeTurn reports whether a lane owns a target, and has sent all of its first turn from a time on that waits.
func (s *Splice) HasWholeTurn(lane Lane, from int64) bool {
	return slices.ContainsFunc(s.targets, func(t *target) bool {
		m := t.lastTerm()
		w, waits := t.firstWaiting(lane, batch.Span{From: max(m.last, from-1), To: batch.Forever})
		if !waits || m.lane != lane {
			return false
		}
		for range t.columns { // To begin where the last search ended makes one pass for all of a scrape's pieces.
			t.searched %= len(t.columns)
			if own := s.standingOf(lane, t.columns[t.searched]); own.goesOn() && own.Last < w.t && !s.isOutOfTurn(t.contender(lane), own) {
				return false
			}
			t.searched++
		}
		return true
	})
}

// unannouncedDue is for the pieces of a scrape that its lane cannot know of: those with a series that it has never had,
// or that has ended or been lacking. It is until when those may come.
func (r *round) unannouncedDue(c turn) int64 {
	from, m := r.source.Sender(c.lane), r.term(r.placeOf(c.t))
	due := c.arrived + TurnWait
	if from.Collects || from.Imports || due <= r.now() {
		return done
	}
	carriesOn := m.lane == c.lane && from.Live && m == r.lastTerm()
	isOfUp := func(up int32) bool { return len(r.Sent(c.lane, up, around(c.t, 0))) > 0 }
	hasUp := sync.OnceValue(func() bool { return slices.ContainsFunc(r.ups, isOfUp) })
	isBehind := func(i int32) bool { // Each series comes in order. But a time without an up may be a dated sample's, and no turn at all.
		last := r.standingOf(c.lane, i).Last
		return last < c.t || (last > c.t && !hasUp())
	}
	switch short := r.shortfallOf(c); {
	case r.isStranger(r.target), !carriesOn && 0 < short && short < failure:
		return due
	case !slices.ContainsFunc(r.target.columns, isBehind):
		return done
	case short == failure && !c.failed && r.hasValue(c, false): // No up says so, and its page may be on its way.
		return due
	case short >= failure:
		return done
	}
	own, witness := r.claims.of(c.lane), r.witnessOf(r.contender(c.lane))
	changesHands := m.lane != nobody && m.lane != c.lane && !r.isOldHistory(m.lane, m.last, c.t)
	isBack := r.hasUp(r.contender(c.lane)) && Spans(own.Failures(r.contender(c.lane).witness)).Has(c.t-1) // Its markers of that failure ended nothing.
	mayCome := func(i int32) bool {
		had := r.standingOf(c.lane, i)
		isTolerated := carriesOn && had.goesOn()
		if !isBehind(i) || isTolerated || own.Lives(i).Has(c.t) {
			return false
		}
		wasOnLastPage := had.Last >= witness.Last-witness.Gaps[0] && !had.Marker // Only another's word has ended it.
		wasFailing := isBack && had.Last != batch.Never
		isOwners := changesHands && (r.standingOf(m.lane, i).goesOn() || r.source.Stored(i).To >= m.last)
		return wasOnLastPage || wasFailing || isOwners
	}
	if slices.ContainsFunc(r.target.columns, mayCome) {
		return due
	}
	return done
}

// isOldHistory reports whether a lane is an import, and one of its samples is too long before a time to say what a scrape should have then.
func (s *Splice) isOldHistory(lane Lane, sample, at int64) bool {
	return s.fillsIn(lane) && sample+apart < at
}

// rivalsDue is until when a bad scrape waits for another contender, which has a better one for the same turn or is about to.
func (r *round) rivalsDue(o opening, c turn, short shortfall) (due int64) {
	if short == 0 || (short == removal && o.next.lane == c.lane) { // Its series would linger into that term meanwhile.
		return done
	}
	due = done
	interval := cmp.Or(r.intervalOf(c.lane), guessedInterval)
	from := r.source.Sender(c.lane)
	if from.Claimed && short == removal {
		due = o.prev.last + widestGap(interval) + TurnWait
	}
	for n := range r.contenders {
		rival := &r.contenders[n]
		if rival.lane == c.lane || rival.lane == o.prev.lane {
			continue
		}
		turns := batch.Span{From: max(o.prev.last+interval/2, c.t-interval), To: max(o.prev.last+r.widestStep(c.lane, rival.lane), c.t+interval/2)}
		theirs := r.source.Sender(rival.lane)
		if w, found := r.firstReported(r.target, rival.lane, turns); found {
			if whole := r.wholeBy(w); whole > r.now() {
				due = max(due, min(whole, r.heldUntil(c, w)))
			} else if r.shortfallOf(w) < short {
				return batch.Forever // That one is decided first.
			}
		} else if next := rival.turnAfter(turns.From); rival.newest <= turns.From && next <= turns.To && r.viewOf(rival.lane).at(rival.newest) < short {
			due = max(due, r.expectedBy(rival, next))
			if !from.Live && !theirs.Live { // Both may be sending their backlogs.
				due = max(due, theirs.Heard+TurnWait)
			}
		}
	}
	return due
}

// heldUntil is when the seal stops waiting for two rival turns that have come in time. That time is then named, whichever gets it.
func (s *Splice) heldUntil(c, rival turn) int64 {
	ends := max(c.t, rival.t) + holdingDelay
	if max(c.arrived, rival.arrived) >= ends || !s.goesBy(format.SealsAwaitStandbys) {
		return batch.Forever
	}
	return max(ends, c.arrived+TurnWait)
}

// expectedBy is until when a contender that is on time may take to send a turn.
func (r *round) expectedBy(c *contender, turn int64) int64 {
	witness, from := r.witnessOf(c), r.source.Sender(c.lane)
	switch due := turn + witness.Delay + TurnWait; {
	case !from.Live || !witness.isAwaited():
		return done
	case due <= r.now() && from.Complete < turn && turn <= c.newest+widestGap(c.interval): // Its lane still waits, as after a pause of the log, and has a timer.
		return batch.Forever
	default:
		return due
	}
}

// fillersDue is until when an owner that is back after a hole waits for the rest of a rival's scrape in that. The hole would be named meanwhile.
func (r *round) fillersDue(o opening, c turn) (due int64) {
	due = done
	interval := r.intervalOf(c.lane)
	if isBack := o.prev.lane == c.lane && o.next == noneAfter && c.t-o.prev.last > widestGap(interval); !isBack || interval == 0 {
		return due
	}
	hole := batch.Span{From: o.prev.last + interval/2, To: max(c.t-leastGap(interval), o.prev.last+widestGap(interval))}
	for _, rival := range r.contenders {
		if w, found := r.firstReported(r.target, rival.lane, hole); found && rival.lane != c.lane {
			due = max(due, min(r.wholeBy(w), w.arrived+TurnWait))
		}
	}
	return due
}
