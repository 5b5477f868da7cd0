package lane

import (
	"slices"
	"sync"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

const (
	// endAfter is how long a series is overdue, while its producer carries on, before it has ended.
	endAfter = 5 * 60_000
	// exportWait is how long after it was due a series that an OTLP export left out may yet come in another request.
	exportWait = 2000
	// maxAhead is how far into the future a producer is sealed. One with a longer interval is reviewed meanwhile.
	maxAhead = MaxInterval + 60_000
)

// expect returns up to when a series is complete, and when its next sample should arrive.
func (l *Lane) expect(s *series) (mark, due int64) {
	mark = batch.Forever
	due = batch.Forever
	usual := s.usual(l.firstPace(s))
	if c := l.collector(); c != nil && s.has(stamped) {
		return s.expectStamped(c)
	} else if c != nil {
		mark, due = c.sealed, c.due()
		if !s.has(unsealed) {
			return mark, due
		}
		usual = s.usual(FirstInterval)
	}
	complete := shortOf(s.last, usual)
	if s.has(stale) { // It waits for the up that says what its marker means.
		usual = 0
		complete = s.last - 1
	} else if mark, _, awaited := l.expectOnSchedule(s); awaited {
		complete = mark
	}
	return min(mark, complete), min(due, min(s.last, s.heardAt())+usual+l.delayOf(s).millis())
}

// expectOnSchedule is expect for the turn at which a scraper that has thawed may be back on its schedule. That scrape comes in pieces too.
// It is awaited until it would be overdue, and is never named.
func (l *Lane) expectOnSchedule(s *series) (mark, due int64, awaited bool) {
	late := s.pastTurn()
	if late == 0 || !s.remoteWritten() || !l.HasUp() {
		return 0, 0, false
	}
	overdue, interval := l.Times.Overdue.Milliseconds(), s.usual(0)
	due = min(s.last, s.heardAt()) + interval - late + l.delayOf(s).millis() - overdue/10
	return max(s.last, shortOf(s.last, interval)-late), due, l.Clock <= due+overdue
}

// lead is how far a producer's seal may be ahead of a series that comes too late for summaries to wait for it. See seal.
func (v *review) lead(s *series) int64 {
	if delay := v.delayOf(s).millis(); delay > v.Wait {
		return delay
	}
	return 0
}

// timeliness says whether a series that is due at a time is well in time, and whether it is overdue. One
// that is waited for, or new to a live producer, is not blamed for the time in which we were not listening. Any other must catch up.
func (v *review) timeliness(s *series, due int64, live bool) (timely, late bool) {
	if !live || s.status == overdue && s.added != uint32(v.Position) {
		timely = v.now < due+v.overdue*3/4
		if s.added == uint32(v.Position) && s.last == v.oldest { // A producer's first sample has no absence to recover from.
			timely = v.now <= due+v.overdue
		}
		return timely, !timely
	}
	if v.Through < due+v.overdue+v.Wait && !v.wasPushedOnce(s, due) { // Else the rest of its producer has long got through.
		due = max(due, v.listening())
	}
	return v.now < due+v.overdue*3/4, v.now > due+v.overdue
}

func (v *review) weigh(i int32) {
	s := v.at(i)
	if s.last < v.newest && (s.former != 0 || v.upInDoubt) { // What it is awaited by may be the holes between two crashes.
		v.takeTargetsPace(i)
		v.keepTargetsPace(i)
	}
	_, due := v.expectOf(i)
	timely, late := v.timeliness(s, due, v.state == Live)
	mayBeLacked := late || v.isPassedOver(s)
	if missedTurn := s.last < v.earlyTurn && !mayBeLacked; missedTurn && v.isOnTurn(i) && v.endOnProof(i) {
		return
	}
	if late && v.endWithResource(i) {
		return
	}
	if isBehind := mayBeLacked && s.last < v.newest; isBehind && (v.endOnProof(i) || v.endIfMarkerWasLost(i)) {
		return
	}
	if late && s.last < v.newest && (s.status != overdue || v.proves) {
		v.takeTargetsPace(i)
	}
	if late && v.leavingWait(i, due) > 0 {
		timely = true
		late = false
	}
	v.timely = v.timely || timely
	if s.status != overdue {
		v.late = v.late || late
		v.waiting++
	}
}

// newestEarlyTurn is for a pusher whose turns have moved, as in a reload. Such a scrape ends the series that it lacks before those are due.
func (l *Lane) newestEarlyTurn() int64 {
	newest := batch.Never
	for n := 0; n < len(l.upList) && l.GoesBy(format.EarlyTurnsAreWhole); n++ {
		up := l.peek(l.upList[n])
		isEarly := up.has(early) || int64(up.gaps[0]) < shortOf(0, int64(up.gaps[1]))
		if isScraped := up.status <= delayed && !up.has(stale); isEarly && isScraped && up.remoteWritten() {
			newest = max(newest, up.last)
		}
	}
	return newest
}

// behind reports whether a series of an absent producer stopped before the rest did. One that is judged by its
// interval is soon taken to have, or the others would be complete only as far as it is.
func (v *review) behind(s *series) bool {
	usual := s.usual(v.interval)
	c := v.collector()
	last := s.lastScrape()
	mayBeUnattested := s.has(unsealed) || v.Shared
	isPassedOver := c != nil && c.sealed > last+usual // Its collector has sealed a turn without it.
	goesByInterval := c == nil || (isPassedOver && mayBeUnattested)
	if usual > 0 && goesByInterval {
		return v.Through > shortOf(last, usual)
	}
	return v.Through > last+usual+v.overdue
}

// end ends a series. What it has missed so far stays missing.
func (l *Lane) end(i int32, at int64) {
	switch s := l.at(i); {
	case s.status == ended:
		return
	case s.inBreak():
		l.scrapes.GiveUp(i, at)
	case s.status == failing:
		l.noted.Add(s.missing(absence.Failing, at), i)
	case s.status == overdue || l.state != Live:
		e := l.missingOf(i, absence.Overdue, at)
		e.OnlyImported = l.isRemovedByPartner(i)
		l.noted.Add(e, i)
	}
	l.giveUpTarget(i, at)
	l.setStatus(l.at(i), ended)
}

// A review goes once through a lane's series, to find which have ended, which are waited for, and so how far the lane is complete.
//
// A Prometheus sends one scrape in as many pieces as it has queues, and a review after each would cost far more than the samples.
// But the seal cannot move until every series that holds it has had a sample. So an uneventful piece is followed by a review
// only if enough samples have come for that, and to pay for it. Failing only the second, the next timer sees to it.
type review struct {
	*Lane
	now, overdue  int64
	punctualAfter int64 // a steady series that is due after this is well in time
	hasPlain      bool  // see isPlain
	upInDoubt     bool  // some up is held to a former interval
	earlyTurn     int64 // the newest that an up has had before its time, or batch.Never

	timely, late bool  // some series is well in time; one that was waited for has become overdue
	waiting      int   // series that were waited for
	complete     int64 // just short of the first sample that is still to come
	next         int64 // when the first is due

	judged  scrapes.Judge
	proves  bool // it is time to look at the series that stay overdue; see proofEvery
	stopped []stop
	lapses
}

const (
	// Each sample pays for a review's visit to so many series. A review of fewSeries costs no more than a batch does anyway.
	visitsPerSample, fewSeries = 4, 16
	// A lane with no more than manySeries is reviewed after every batch of a backlog.
	manySeries = 64
	// unmarkedAfter is how far a collector may seal past a series that has had no stale marker, before that has ended.
	unmarkedAfter = 15 * 60_000
)

var reviews = sync.Pool{New: func() any { return new(review) }}

func (v *review) release() {
	*v = review{}
	reviews.Put(v)
}

// Review follows a lane's news, or one of its timers. Only news can make it live. accompanied says that another lane is live.
func (l *Lane) Review(news, accompanied bool) {
	v := reviews.Get().(*review)
	defer v.release()
	*v = review{Lane: l, now: l.Clock, overdue: l.Times.Overdue.Milliseconds(), complete: batch.Forever, next: batch.Forever}
	v.punctualAfter = batch.Forever
	v.earlyTurn = l.newestEarlyTurn()
	v.hasPlain = l.HasSteadyScrapes() && v.earlyTurn == batch.Never
	if l.state == Live && v.hasPlain {
		v.punctualAfter = v.now - v.overdue*3/4
	}
	v.upInDoubt = slices.ContainsFunc(l.upList, func(up int32) bool { return l.peek(up).former != 0 })
	v.judged = l.judge()
	v.lapsed = batch.Never
	v.proves = l.Clock/proofEvery != l.reviewed/proofEvery || l.Shared && l.Changed && (l.isSilent() || l.Sender.Kind == evidence.Import)
	l.reviewed = l.Clock
	l.unreviewed = 0
	if news && l.state == Absent {
		l.shareDelay()
	}
	defer l.followRetirement(l.complete)
	v.weighAll()
	v.awaitOpening()
	for _, s := range v.stopped {
		l.scrapes.Stop(s.column, s.Break)
	}
	l.derive()
	switch {
	case l.open == 0 && l.state == Retired && !news && l.collector() == nil: // A relayed turn must not date that back.
		l.complete = max(l.complete, min(l.unscrapedUntil(l.noted), l.Clock))
		l.record()
		return
	case l.open == 0 && l.size > 0:
		l.Retire(max(l.newest, v.lapsed, min(l.unscrapedUntil(l.noted), l.Clock)))
		return
	case l.state != Live && v.timely && news:
		l.setState(Live)
		l.revived = l.Clock
	case l.state != Live, !v.timely && (v.late || v.waiting == 0):
		l.setState(Absent)
	}
	v.seal(accompanied)
	if l.state == Live && l.due == batch.Forever { // Its new interval has made all overdue, and no timer would ever free its seal.
		l.setState(Absent)
		v.seal(accompanied)
	}
	l.noteSuccessions()
	l.record()
}

func (l *Lane) setState(to State) {
	l.Changed = l.Changed || (l.Shared || l.Sender.Kind == evidence.Export) && l.state != to
	l.state = to
}

// ReviewIsDue reports whether one of a live lane's timers has run out, or a review that was put off may find something.
func (l *Lane) ReviewIsDue() bool {
	overdue := l.Clock > max(l.due, l.listening())+l.Times.Overdue.Milliseconds()
	if l.state == Absent { // It may have waited for a series whose target is back.
		return overdue && l.reviewed <= l.due+l.Times.Overdue.Milliseconds()
	}
	// An outage can outlast maxAhead. No sample is due then, so there is none to wait for.
	outrun := l.complete == l.reviewed+maxAhead && l.complete < l.Clock
	return l.state == Live && (overdue || outrun || l.unreviewed >= max(l.holders, 1))
}

// RestsUntil returns a log time before which no review is due, nor anything else that a silent lane needs.
func (l *Lane) RestsUntil() int64 {
	switch {
	case l.state == Retired:
		return batch.Forever
	case l.state == Absent && (l.Shared || l.reviewed <= l.due+l.Times.Overdue.Milliseconds()), l.ReviewIsDue():
		return 0
	case l.state == Absent:
		return l.heard + FinishedFor
	}
	return max(l.due, l.listening()) + l.Times.Overdue.Milliseconds()
}

// HasUnreviewedNews reports whether a review has been put off.
func (l *Lane) HasUnreviewedNews() bool { return l.unreviewed > 0 && l.heard >= l.reviewed }

// weighAll finds out whether any series is in time, and the lane's interval.
func (v *review) weighAll() {
	shortest := batch.Forever
	v.spreadUnlessPunctual()
	for s, n := range v.inBulk {
		i := s.column
		if s.status == ended {
			continue
		}
		due, punctual := v.punctual(s)
		if punctual {
			v.timely = true
			v.waiting += n
			shortest = min(shortest, int64(s.gaps[0]))
			continue
		}
		if v.Shared && v.proves && (s.status > delayed || v.state != Live) && v.yields(i) {
			continue
		}
		if v.isPlain(s) && v.weighPlain(s, due) {
			if s.status != overdue {
				shortest = min(shortest, int64(s.gaps[0]))
			}
			continue
		}
		mayEnd := s.status > delayed || s.has(stale|leftOut) || s.last+endAfter < v.Through
		if mayEnd && !v.awaits(i) {
			continue
		}
		v.weigh(i)
		switch usual := s.usual(0); {
		case usual == 0 || s.status >= overdue:
		case usual < s.interval(): // That was a pause, and says nothing of how soon a new series is due.
			shortest = min(shortest, FirstInterval)
		default:
			shortest = min(shortest, usual)
		}
	}
	if shortest != batch.Forever {
		v.interval = min(shortest, MaxInterval)
	}
}

// seal gives each series its status, and finds how far the lane is complete. A producer that is absent as a whole has
// no absence of its own for the series that stopped with it, so that its catalog stays as it is.
func (v *review) seal(accompanied bool) {
	l := v.Lane
	live := v.state == Live
	wasLive := live && v.revived != v.now
	l.arrivalStats = arrivalStats{lateSeal: batch.Forever, untimed: !live, young: true}
	l.holders = 0
	v.spreadUnlessPunctual()
	for s, n := range l.inBulk {
		i := s.column
		if s.status > overdue || s.has(leftOut) {
			continue
		}
		due, punctual := v.punctual(s)
		if punctual && live {
			l.delay = max(l.delay, s.delay)
			l.young = false
			v.hold(s, n, shortOf(s.last, int64(s.gaps[0])), due)
			continue
		}
		if v.isPlain(s) && v.sealPlain(s, due, accompanied) {
			continue
		}
		mark, due := l.expectOf(i)
		var late bool
		if live {
			_, late = v.timeliness(s, due, wasLive)
			mark, due = v.byFormerPace(i, mark, due)
		} else {
			late = accompanied || v.behind(s)
			if mark == batch.Never { // Its collector died before it had sealed anything, which is no fault of earlier steps.
				mark = s.last
			}
		}
		switch {
		case late && wasLive && v.awaitMarkers(i, mark, due):
		case late:
			if s.status != overdue && s.last < v.newest { // It may be late only by the interval that this review has found.
				v.takeTargetsPace(i)
			}
			l.setStatus(s, overdue)
		default:
			v.await(s, l.waitFor(i, mark, due), mark, due)
		}
	}
	if v.complete != batch.Forever && v.complete > v.now+maxAhead { // Summaries would be made that far in advance.
		v.complete = v.now + maxAhead
		v.next = min(v.next, v.now+maxAhead/2)
	}
	l.due = v.next
	if v.complete != batch.Forever {
		l.complete = v.complete
	}
}

// A waiting is what it takes to wait for a series' next sample.
type waiting struct {
	delay centis // a request waits only if its max_staleness allows this
	lag   centis // how far behind the clock the series holds the watermark just before that sample is due
	apart bool   // that is no usual lag, so requests about other series do not wait for it
}

// await is for a series that is not late.
func (v *review) await(s *series, w waiting, mark, due int64) {
	if v.state == Live && (w.apart || w.lag.millis() > v.Wait) { // Summaries go on without it, and take its samples as revisions.
		v.setStatus(s, delayed)
		v.lateSeal = min(v.lateSeal, mark)
		v.lateDelay = max(v.lateDelay, w.delay, 1)
		mark += w.lag.millis()
		if s.has(stamped) {
			mark = min(mark, s.beforeNextNote())
		}
	} else {
		v.setStatus(s, expected)
		v.delay = max(v.delay, w.delay)
	}
	v.hold(s, 1, mark, due)
	v.young = v.young && s.gaps[1] == 0
	v.untimed = v.untimed && s.gaps[0] == 0 && v.collector() == nil && !v.isTimedByAnother(s.column)
}

// hold keeps the seal at the mark of n series that are alike. One that has a stale marker waits for its up, and not for a sample of its own.
func (v *review) hold(s *series, n int, mark, due int64) {
	if mark < v.complete {
		v.complete = mark
		v.holders = 0
	}
	if mark == v.complete && s.carriesOn() {
		v.holders += int64(n)
	}
	v.next = min(v.next, due)
}

// byFormerPace waits for a series that has slowed down as long as it may yet be back at its former pace. Then nobody has named it for nothing.
func (v *review) byFormerPace(i int32, mark, due int64) (_, _ int64) {
	s := v.at(i)
	if _, sooner, awaited := v.expectOnSchedule(s); awaited {
		due = min(due, sooner)
	}
	if s.former == 0 {
		return mark, due
	}
	ahead := v.slowedOf(i)
	if sooner := due - s.usual(0) + ahead.Interval - v.overdue/10; ahead.Ahead && v.now <= sooner+v.overdue {
		return min(mark, ahead.From), min(due, sooner)
	}
	return mark, due
}
