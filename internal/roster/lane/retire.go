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
	pending bool    // some series was on time then, and has not been heard since
	marks   []int64 // the times of its stale markers and those of earlier retirements, in order
}

// maxMarks bounds how many of those times a lane remembers.
const maxMarks = 64

func (r *retirement) mark(t int64) {
	if i, known := slices.BinarySearch(r.marks, t); !known {
		r.marks = slices.Insert(r.marks, i, t)
		r.marks = r.marks[max(0, len(r.marks)-maxMarks):]
	}
}

// RetireSilent ends the series that are silent now.
func (l *Lane) RetireSilent() {
	if !l.GoesBy(format.RetiringEndsSilence) {
		l.Retire(l.Clock)
		return
	}
	l.retirement = retirement{at: l.Clock, marks: l.retirement.marks}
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
				t := l.markerOf(s, at)
				l.endings = append(l.endings, Ending{Column: i, T: t})
				l.retirement.mark(t)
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

// WasRetiredAt reports whether a time is that of a retirement's markers. The lane may be nil.
func (l *Lane) WasRetiredAt(t int64) bool { return l != nil && slices.Contains(l.retirement.marks, t) }

// HasRetirementMarkers reports whether it has ever marked series as it retired them.
func (l *Lane) HasRetirementMarkers() bool { return len(l.retirement.marks) > 0 }

// RetirementNear returns the times within one step of anybody's sample, if a retirement may have marked its series there.
func (l *Lane) RetirementNear(sample *Sample) (near batch.Span, found bool) {
	marks := l.retirement.marks
	if sample.IsMarker() || !l.Has(sample.Series) {
		return near, false
	}
	step := l.peek(sample.Series).usual(FirstInterval) * 3 / 2
	near = batch.Span{From: sample.T - step - 1, To: sample.T + step}
	next, _ := slices.BinarySearch(marks, near.From+1)
	return near, next < len(marks) && marks[next] <= near.To
}

// undoRetirement expects all the series again that were retired together, once a backlog shows that one of them had not ended.
// The others may be in another of the sender's queues.
func (in *Intake) undoRetirement() {
	at := in.retirement.at
	if at == 0 && in.state == Retired && in.GoesBy(format.RetiringEndsSilence) { // As an earlier format has left it.
		at = in.complete
	}
	if at == 0 || len(in.Samples) == 0 {
		return
	}
	oldest := SpanOf(in.Samples).From
	for _, earlier := range in.retirement.marks {
		if oldest < earlier && earlier < at {
			in.undoRetirementAt(earlier)
		}
	}
	in.undoRetirementAt(at)
}

func (in *Intake) undoRetirementAt(at int64) {
	if in.missingUntil < at {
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
