package lane

import (
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Retiring gives up on the series that are silent, on an operator's word or after a long time. Each that still has a value
// gets a stale marker, or that value would show again as soon as its absence is over.
//
// A series that is on time goes on being waited for. Its host may have been switched off a moment ago, so if it
// sends nothing more, it ends where it fell silent.

// A retirement is a lane's latest. The zero value is none.
type retirement struct {
	at      int64
	pending bool // some series was on time then, and has not been heard since
}

// RetireSilent ends the series that are silent now.
func (l *Lane) RetireSilent() {
	if !l.GoesBy(format.RetiringEndsSilence) {
		l.Retire(l.Clock)
		return
	}
	l.retirement = retirement{at: l.Clock}
	l.endContest()
	l.endSilent(l.Clock)
}

// followRetirement follows a review, before which the lane was complete up to some time.
func (l *Lane) followRetirement(complete int64) {
	if !l.retirement.pending {
		return
	}
	l.retirement.pending = false
	for s := range l.inBulk {
		if l.isUnheardSinceRetirement(s) && l.isGone(s) {
			l.endSilent(min(complete, l.Clock))
			return
		}
		l.retirement.pending = l.retirement.pending || l.isUnheardSinceRetirement(s) && s.status <= delayed
	}
}

func (l *Lane) isUnheardSinceRetirement(s *series) bool {
	return s.status != ended && s.heardAt() <= l.retirement.at+500
}

func (l *Lane) isGone(s *series) bool { return s.status == overdue || l.state != Live }

func (l *Lane) endSilent(at int64) {
	l.retirement.pending = false
	for i, s := range l.all {
		switch {
		case !l.isUnheardSinceRetirement(s):
		case l.isGone(s):
			l.end(i, at)
			if !s.has(stale) && s.last >= at-engine.Lookback.Milliseconds() {
				l.endings = append(l.endings, Ending{Column: i, T: l.markerOf(s, at)})
			}
		case s.status <= delayed:
			l.retirement.pending = true
		}
	}
	goesOn := func(up int32) bool { return l.peek(up).status != ended }
	for i, s := range l.all {
		if s.status == failing && !slices.ContainsFunc(l.upsOf(i), goesOn) {
			l.end(i, at)
		}
	}
	if l.open == 0 {
		l.Retire(at)
		return
	}
	l.derive()
	l.record()
}

// markerOf takes the time at which a series has ended. One that was still on time at the retirement is complete through that.
func (l *Lane) markerOf(s *series, at int64) int64 {
	switch {
	case at == l.retirement.at:
	case s.gaps[0] == 0: // Nothing of it was known to be due.
		at = max(at+1, l.retirement.at)
	default:
		at++
	}
	return max(at, s.last+1)
}

// RetiredAt is when the lane was last told to retire, or 0.
func (l *Lane) RetiredAt() int64 { return l.retirement.at }

// WasRetiredAt reports whether a time is that of its last retirement's markers. The lane may be nil.
func (l *Lane) WasRetiredAt(t int64) bool { return l != nil && t != 0 && l.retirement.at == t }

// Outlives reports whether a sample shows that its series had a value when the lane was last retired.
func (l *Lane) Outlives(sample *Sample) bool {
	at := l.retirement.at
	return sample.T < at && !sample.IsMarker() && at <= sample.T+l.peek(sample.Series).usual(FirstInterval)*3/2
}

// undoRetirement expects all the series again that were retired together, once a backlog shows that one of them had not ended.
// The others may be in another of the sender's queues.
func (in *Intake) undoRetirement() {
	at := in.retirement.at
	if at == 0 && in.state == Retired && in.GoesBy(format.RetiringEndsSilence) { // As an earlier format has left it.
		at = in.complete
	}
	if at == 0 || in.missingUntil < at {
		return
	}
	wasEndedThen := func(e absence.Extent) bool { return e.Cause == absence.Overdue && e.To == at }
	refutes := func(sample Sample) bool {
		s := in.peek(sample.Series)
		isBacklog := s.last < sample.T && sample.T <= at && !sample.IsMarker()
		hasIt := func(a *absence.Absence) bool { return wasEndedThen(a.Extent) && a.Series.Has(sample.Series) }
		return isBacklog && s.status == ended && slices.ContainsFunc(in.absences, hasIt)
	}
	if !slices.ContainsFunc(in.Samples, refutes) {
		return
	}
	in.revisit(wasEndedThen, func(e absence.Extent, i int32) absence.Extent {
		s := in.at(i)
		if s.status != ended || s.last > at {
			return e
		}
		in.setStatus(s, overdue)
		return absence.Extent{}
	})
	if in.state == Retired {
		in.setState(Absent)
		in.complete = batch.Never
	}
	in.retirement.pending = false
	in.reopened = true
}
