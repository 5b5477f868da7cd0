package roster

import (
	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

const (
	// endAfter is how long a series is overdue, while its producer carries on, before it has ended.
	endAfter = 5 * 60_000
	// exportWait is how long after it was due a series that an OTLP export left out may yet come in another request.
	exportWait = 2000
	// maxAhead is how far into the future a producer is sealed. One with a longer interval is reviewed meanwhile.
	maxAhead = maxInterval + 60_000
)

// A review goes once through a producer's series, to find which have ended, which are waited for, and so
// how far the producer is complete.
type review struct {
	*Roster
	*Producer
	now, overdue int64
	ups          []int32      // nil until needed
	index        *targetIndex // likewise
	returns      []comeback   // likewise

	timely, late bool  // some series is well in time; one that was waited for has become overdue
	waiting      int   // series that were waited for
	complete     int64 // just short of the first sample that is still to come
	next         int64 // when the first is due
}

// expect returns up to when a series is complete, and when its next sample should arrive.
func (p *Producer) expect(s *series) (mark, due int64) {
	mark, due = batch.Forever, batch.Forever
	usual := s.usual(p.firstPace(s))
	if c := p.collectorOf(s); c != nil && s.has(stamped) {
		return s.expectStamped(c)
	} else if c != nil {
		mark, due = c.sealed, c.due()
		if !s.has(unsealed) {
			return mark, due
		}
		usual = s.usual(firstInterval)
	}
	complete := shortOf(s.last, usual)
	if s.has(stale) { // It waits for the up that says what its marker means.
		usual, complete = 0, s.last-1
	}
	return min(mark, complete), min(due, min(s.last, s.heardAt())+usual+p.delayOf(s).millis())
}

// review follows a producer's news, or one of its timers. Only news can make it live.
func (r *Roster) review(p *Producer, news bool) {
	v := review{Roster: r, Producer: p, now: r.clock, overdue: p.times.Overdue.Milliseconds(), complete: batch.Forever, next: batch.Forever}
	shortest := batch.Forever
	for i := range p.series {
		s := &p.series[i]
		if s.status == ended || (s.status > delayed || s.has(stale|leftOut) || s.last+endAfter < p.through) && !v.awaits(int32(i)) {
			continue
		}
		v.weigh(int32(i))
		switch usual := s.usual(0); {
		case usual == 0 || s.status == overdue:
		case usual < s.interval(): // That was a pause, and says nothing of how soon a new series is due.
			shortest = min(shortest, firstInterval)
		default:
			shortest = min(shortest, usual)
		}
	}
	if shortest != batch.Forever {
		p.interval = min(shortest, maxInterval)
	}
	switch {
	case p.active == 0 && len(p.series) > 0:
		at := p.through
		if p.hasOthersRecovered() { // It has sent nothing since its markers, and yet is missing for as long as that failure lasted.
			at = max(at, absence.LastEnd(r.noted))
		}
		at = max(at, min(p.unscrapedUntil(r.noted), r.clock))
		r.retire(p, at)
		return
	case p.state == Retired:
		r.setState(p, Absent)
		fallthrough
	case p.state == Absent:
		if v.timely && news {
			r.setState(p, Live)
			p.arrived, p.returned = min(p.arrived, r.clock-1), r.clock
		}
	case !v.timely && (v.late || v.waiting == 0):
		r.setState(p, Absent)
	}
	v.seal()
	if p.state == Live && p.due == batch.Forever { // Its new interval has made all overdue, and no timer would ever free its seal.
		r.setState(p, Absent)
		v.seal()
	}
	r.record(p)
}

// awaits ends a series if it is time to, and reports whether its next sample is still to be judged by its interval.
func (v *review) awaits(i int32) bool {
	s := &v.series[i]
	switch {
	case s.status == failing && v.outlivesCollector(i):
		v.noted.Add(s.missing(Failing, v.now), i)
	case s.has(stale):
		return v.readMarker(i)
	case s.has(stamped) && s.status == failing:
		if v.stampedFails(i) {
			return false
		}
	case s.has(leftOut):
		mark, due := v.expect(s)
		if v.now < due+exportWait {
			v.complete, v.next = min(v.complete, mark+v.lead(s)), min(v.next, due+exportWait-v.overdue)
			return false
		}
	case s.status == overdue && v.abandoned(s) && !v.stillFails(i) && !v.mayBeUnreached(i):
		// History was never waited for, so it ends by its own time.
		until := v.now
		if s.heardAt() > s.lastScrape()+maxDelay {
			until = s.last + s.usual(0) + endAfter
		}
		v.noted.Add(v.missingOf(i, Overdue, until), i)
	case !s.has(unsealed|isUp) && v.collectorOf(s).sealed > s.last+max(CutLife.Milliseconds(), 2*s.interval()):
		// A target that stamps its own samples gets no stale markers, and an older collector sends no notes.
	default:
		return true
	}
	v.setStatus(s, ended)
	return false
}

// lead is how far a producer's seal may be ahead of a series that comes too late for summaries to wait for it. See seal.
func (v *review) lead(s *series) int64 {
	if delay := v.delayOf(s).millis(); delay > v.limits.Wait.Milliseconds() {
		return delay
	}
	return 0
}

// abandoned reports whether an overdue series' producer has carried on without it for long enough. The
// series of a collector that has died wait for it, unless another has taken over its targets.
func (v *review) abandoned(s *series) bool {
	if c := v.collectorOf(s); c != nil && v.now > c.heard+v.overdue && v.now <= c.heard+v.times.Retire.Milliseconds() {
		for _, up := range v.targets() {
			if v.series[up].stream == s.stream {
				return false
			}
		}
	}
	usual := s.usual(v.interval)
	since, away := max(s.heardAt()+usual, v.returned), int64(0)
	for _, outage := range v.outages { // Its sender could not have come through then.
		away += max(0, outage.To-max(outage.From, since))
	}
	return v.through > s.last+usual+endAfter && v.now > max(since+away+endAfter, v.listening+v.overdue)
}

func (v *review) targets() []int32 {
	if v.ups == nil {
		v.ups = v.Producer.targets()
	}
	return v.ups
}

func (v *review) indexed() *targetIndex {
	if v.index == nil {
		v.index = v.indexTargets(v.Producer)
	}
	return v.index
}

func (v *review) stillFails(i int32) bool {
	return len(v.failures) > 0 && v.indexed().stillFails(i)
}

// scrapeOf judges the stale marker that is a series' newest sample.
func (v *review) scrapeOf(i int32) (_ scrapeOutcome, recovered int64) {
	switch s := &v.series[i]; {
	case s.has(isUp):
		return scrapeSucceeded, s.last
	default:
		return v.indexed().scrapeAt(i, s.last)
	}
}

// readMarker decides what a stale marker means. It reports true while that cannot be known.
func (v *review) readMarker(i int32) bool {
	s := &v.series[i]
	c := v.collectorOf(s)
	outcome, recovered := v.scrapeOf(i)
	failed := outcome == scrapeFailed
	if outcome == scrapeUnknown { // Its up was missing, and may have come back as 0.
		failed = recovered > max(s.last, v.indexed().holeEnd(v.indexed().of(i), s.last)+1)
	}
	queued := failed && c == nil
	switch {
	case outcome == scrapeAwaited && s.status == failing: // It stays as it is until that up comes.
		return false
	case outcome == scrapeAwaited:
		return true
	case outcome == scrapeSucceeded && v.now < s.heardAt()+v.overdue*3/4 && v.indexed().isApart(i):
		// Its replica's up is not saved, so nothing shows that it has come. If that is 0, it should be here in a moment.
		v.complete, v.next = min(v.complete, s.last-1+v.lead(s)), min(v.next, s.heardAt()-v.overdue/4)
		v.timely = v.timely || s.status == expected
		return false
	case outcome == scrapeSucceeded:
	case recovered == batch.Forever:
		v.followCollector(c)
		v.setStatus(s, failing)
		return false
	case queued && v.now <= recovered+s.delay.millis()+v.overdue:
		// Its target is back, and its sample may be in another of the sender's queues.
		v.complete, v.next = min(v.complete, recovered-1+v.lead(s)), min(v.next, recovered+s.delay.millis())
		v.timely = v.timely || v.state == Live // Or it has been removed, and that is no silence.
		v.setStatus(s, failing)
		return false
	default:
		e := s.missing(Failing, recovered-1)
		e.Unproven = outcome == scrapeUnknown
		v.noted.Add(e, i)
		if queued && v.indexed().unsureUntil(recovered) >= recovered {
			// Nothing shows that the target was back by then. In order, the failure would have lasted through that hole in its up.
			// This is a gap, so that the series' samples can take it back.
			until := min(v.indexed().unsureUntil(recovered), recovered+endAfter)
			v.noted.Add(absence.Extent{Cause: Gap, Span: batch.Span{From: recovered - 1, To: until}, Interval: s.usual(firstInterval)}, i)
			recovered = until + 1
		}
		if queued { // Its queue may have stalled. But most have ended with a restart, so it is only named.
			e = absence.Extent{Cause: Overdue, Span: batch.Span{From: recovered - 1, To: recovered + endAfter}, Untimed: true}
			e.Interval = s.scrapeInterval()
			v.noted.Add(e, i)
		}
	}
	v.setStatus(s, ended)
	return false
}

// timeliness says whether a series that is due at a time is well in time, and whether it is overdue. One
// that is waited for, or new to a live producer, is not blamed for the time in which we were not listening. Any other must catch up.
func (v *review) timeliness(s *series, due int64, live bool) (timely, late bool) {
	if !live || s.status == overdue && s.added != v.position {
		timely = v.now < due+v.overdue*3/4
		if s.added == v.position && s.last == v.earliest { // A producer's first sample has no absence to recover from.
			timely = v.now <= due+v.overdue
		}
		return timely, !timely
	}
	if v.through < due+v.overdue+v.limits.Wait.Milliseconds() { // Else the rest of its producer has long got through.
		due = max(due, v.listening)
	}
	return v.now < due+v.overdue*3/4, v.now > due+v.overdue
}

func (v *review) weigh(i int32) {
	s := &v.series[i]
	_, due := v.expectOf(i)
	timely, late := v.timeliness(s, due, v.state == Live)
	v.timely = v.timely || timely
	if s.status != overdue {
		v.late, v.waiting = v.late || late, v.waiting+1
	}
}

// seal gives each series its status, and the producer its seal. A producer that is absent as a whole has
// no absence of its own for the series that stopped with it, so that its catalog stays as it is.
func (v *review) seal() {
	p, live := v.Producer, v.state == Live
	wasLive, maxDelay := live && v.returned != v.now, v.limits.Wait.Milliseconds()
	p.arrivalStats = arrivalStats{lateSeal: batch.Forever, untimed: !live}
	for i := range p.series {
		s := &p.series[i]
		if s.status > overdue || s.has(leftOut) {
			p.lacking = p.lacking || s.status != expected && s.status != ended
			continue
		}
		mark, due := p.expectOf(int32(i))
		_, late := v.timeliness(s, due, wasLive)
		if !live {
			late = v.behind(s)
			if mark == batch.Never { // Its collector died before it had sealed anything, which is no fault of earlier steps.
				mark = s.last
			}
		} else if ahead := p.slowedOf(int32(i)); ahead.Ahead { // It may yet be back at its former pace, and then nobody has named it for nothing.
			if sooner := due - s.usual(0) + ahead.Interval - v.overdue/10; v.now <= sooner+v.overdue {
				mark, due = min(mark, ahead.From), min(due, sooner)
			}
		}
		switch delay := p.delayOf(s); {
		case late:
			p.setStatus(s, overdue)
			p.lacking, p.partly = true, p.partly || s.has(isUp) && !s.imported()
			continue
		case live && delay.millis() > maxDelay: // Summaries go on without it, and take its samples as revisions.
			p.setStatus(s, delayed)
			p.lacking, p.lateSeal, p.lateDelay = true, min(p.lateSeal, mark), max(p.lateDelay, delay)
			mark += delay.millis()
			if s.has(stamped) {
				mark = min(mark, s.beforeNextNote())
			}
		default:
			p.setStatus(s, expected)
			p.delay = max(p.delay, delay)
		}
		v.complete, v.next = min(v.complete, mark), min(v.next, due)
		p.untimed = p.untimed && s.gaps[0] == 0 && p.collectorOf(s) == nil
	}
	if v.complete != batch.Forever && v.complete > v.now+maxAhead { // Summaries would be made that far in advance.
		v.complete, v.next = v.now+maxAhead, min(v.next, v.now+maxAhead/2)
	}
	p.due = v.next
	if v.complete != batch.Forever {
		p.complete = v.complete
	}
	// No answer has covered the future, so that part of a seal can be taken back when a pusher
	// turns out to be quicker than its first gap suggested.
	p.seal = max(min(p.seal, v.now), p.complete)
	v.touch(p)
}

// behind reports whether a series of an absent producer stopped before the rest did. One that is judged by its
// interval is soon taken to have, or the others would be complete only as far as it is.
func (v *review) behind(s *series) bool {
	usual, c, last := s.usual(v.interval), v.collectorOf(s), s.lastScrape()
	if usual > 0 && (c == nil || s.has(unsealed) && c.sealed > last+usual) {
		return v.through > shortOf(last, usual)
	}
	return v.through > last+usual+v.overdue
}

// end ends a series. What it has missed so far stays missing.
func (r *Roster) end(p *Producer, i int32, at int64) {
	switch s := &p.series[i]; {
	case s.status == ended:
		return
	case s.status == failing:
		r.noted.Add(s.missing(Failing, at), i)
	case s.status == overdue || p.state != Live:
		r.noted.Add(p.missingOf(i, Overdue, at), i)
	}
	p.setStatus(&p.series[i], ended)
}

// retire ends all of a producer's series at a time.
func (r *Roster) retire(p *Producer, at int64) {
	if p.through == batch.Never {
		r.hearUnsaved(p)
	}
	for i := range p.series {
		r.end(p, int32(i), at)
	}
	p.closeFailures(at, r.clock)
	p.seal, p.complete, p.arrivalStats = max(p.seal, p.through), at, arrivalStats{lateSeal: batch.Forever}
	r.setState(p, Retired)
	r.record(p)
}

// judge runs a producer's timers.
func (r *Roster) judge(p *Producer) {
	if len(p.held) > 0 && r.late(p, p.heldDue) {
		r.handovers = append(r.handovers, p)
	}
	switch {
	case p.state == Live && r.clock > max(p.due, r.listening)+p.times.Overdue.Milliseconds():
		r.review(p, false)
	case p.state == Absent && r.clock > p.heard+p.times.Retire.Milliseconds():
		r.retire(p, r.clock)
	}
}
