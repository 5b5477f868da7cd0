package roster

import (
	"vouch/internal/wire/batch"
)

// A pusher does not say what its interval is, and a slower one looks just like lost samples. So a long
// gap is named at once, and taken back if the gaps after it show that it was an interval:
//
//   - A series' first gap is one if the second is as long.
//   - A series that has been regular is held to that former interval until it has had newPaceAfter gaps alike. Only naming
//     goes by that. Its next sample is awaited by its latest gaps as ever, so it is not overdue, and pages nobody.
//
// A series that OTLP exports leave out, and that comes back twice after the same time, has that interval.

const (
	newPaceAfter = 10
	// regularAfter is how many gaps alike, with nothing missing in them, put a series' pace beyond doubt again.
	regularAfter = 3
)

// A provenPace is what a batch has shown about a series' earlier gaps.
type provenPace struct {
	interval int64
	first    int64 // its first gap, if the interval is its second
	since    int64 // or else from when it has kept the interval
}

func (in *Intake) prove(i int32, pace provenPace) {
	if in.proven == nil {
		in.proven = map[int32]provenPace{}
	}
	in.proven[i] = pace
}

func similar(a, b int64) bool { return 3*max(a, b) < 4*min(a, b) }

// hasRoom reports whether a gap is at least two intervals, so that a sample is missing wherever the schedule has moved.
func hasRoom(gap, interval int64) bool { return interval > 0 && gap >= 2*interval-jitter(interval) }

// holdToPace judges the gap before a pushed sample by its series' former interval, and reports whether that has settled it.
func (r *Roster) holdToPace(in *Intake, sample *Sample) bool {
	p, s := in.Producer, &in.Producer.series[sample.Series]
	gap := sample.T - s.last
	// One of a pair need only keep its schedule, as the other's samples are dropped for the time that seems to lack none.
	paced := s.has(regular) || s.replica != 0 && s.gaps[1] != 0 && s.keepsTime(int64(max(s.gaps[0], s.gaps[1]))) && s.keepsTime(gap)
	if s.former == 0 && !(paced && hasRoom(gap, s.interval())) || !r.mended() || s.has(leftOut) {
		return false
	}
	p.recatalog = true
	if in.batch.Kind != batch.Push || in.batch.Imported || p.collectorOf(s) != nil || s.status == ended {
		s.former, s.alike = 0, 0
		return false
	} else if s.has(stale) {
		return false
	}
	if s.former == 0 {
		s.former = int32(s.interval())
	}
	if !similar(gap, int64(s.gaps[0])) {
		s.alike = 0
	}
	s.alike++
	switch former := int64(s.former); {
	case !hasRoom(gap, former):
		if s.alike >= regularAfter {
			s.former, s.alike = 0, 0
		}
		return false
	case s.alike >= newPaceAfter:
		s.former, s.alike = 0, 0
		in.prove(sample.Series, provenPace{interval: gap, since: sample.T - newPaceAfter*gap + gap/2})
	default:
		r.noted.add(absenceSpan{Cause: Gap, Span: batch.Span{From: shortOf(s.last, former), To: sample.T - 1}, interval: former, unproven: true}, sample.Series)
	}
	return true
}

// slowed returns what a series will have missed, by its former interval, when its next sample comes. Queries do not wait for that.
func (s *series) slowed() (e absenceSpan) {
	if former := int64(s.former); s.status <= overdue && !s.has(stale|leftOut) && hasRoom(s.interval(), former) {
		e = absenceSpan{Cause: Gap, Span: batch.Span{From: shortOf(s.last, former), To: s.last + s.interval()}, interval: former, ahead: true}
	}
	return e
}

// learnReturn takes the gap of a series that exports had left out for long enough to end it.
func (s *series) learnReturn(gap int64) {
	if before := int64(s.former); gap <= maxSteadyInterval && max(gap-before, before-gap) <= gap/10 {
		s.setInterval(min(gap, before))
		s.former = 0
	} else {
		s.former = int32(min(gap, maxGap))
	}
	s.alike = 0
}

// clearGaps takes back the gaps that a batch has shown to be intervals. A first gap that was none counts against coverage from now on.
func (r *Roster) clearGaps(in *Intake) {
	if len(in.proven) == 0 {
		return
	}
	r.revisit(in, func(e absenceSpan) bool { return e.untimed || e.unproven && e.Cause == Gap }, func(e absenceSpan, i int32) absenceSpan {
		pace, ok := in.proven[i]
		began := e.From - shortOf(0, e.interval)
		length := e.To + 1 - began
		if e.untimed { // It may have been merged with those of other series.
			length = pace.first
		}
		switch {
		case !ok:
		case pace.first == 0:
			if !e.untimed && e.To > pace.since && similar(length, pace.interval) {
				return absenceSpan{}
			}
		case pace.interval > pace.first*3/2: // The second gap is the doubtful one.
		case length <= pace.interval*3/2:
			return absenceSpan{}
		case e.Cause == Gap:
			return absenceSpan{Cause: Gap, Span: batch.Span{From: shortOf(began, pace.interval), To: e.To}, interval: pace.interval}
		}
		return e
	})
}
