package lane

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// A pusher does not say what its interval is, and a slower one looks just like lost samples. So a long
// gap is named at once, and taken back if the gaps after it show that it was an interval:
//
//   - A series' first gap is one if the second is as long. A short one is named only once the second has shown that it was none.
//   - A series that has been regular is held to that former interval until it has had newPaceAfter gaps alike. Only naming
//     goes by that. Its next sample is awaited by its latest gaps as ever, so it is not overdue, and pages nobody.
//
// A series that OTLP exports leave out, and that comes back twice after the same time, has that interval.

const (
	newPaceAfter = 10
	// regularAfter is how many gaps alike, with nothing missing in them, put a series' pace beyond doubt again.
	regularAfter = 3
)

// outOfTurn is how long before a turn a sample must be, to be surely not that turn's. A job that dates
// its samples when its work is done is early whenever that goes quickly, and a slow job has more work.
func outOfTurn(interval int64) int64 { return max(2000, interval/4) }

// A provenPace is what a batch has shown about a series' earlier gaps.
type provenPace struct {
	interval int64
	first    int64 // its first gap, if the interval is its second
	since    int64 // or else from just before it has kept the interval
}

func (in *Intake) prove(i int32, pace provenPace) {
	if in.proven == nil {
		in.proven = map[int32]provenPace{}
	}
	in.proven[i] = pace
}

// Similar reports whether two gaps may be the same interval.
func Similar(a, b int64) bool { return 3*max(a, b) < 4*min(a, b) }

// hasRoom reports whether a gap is at least two intervals, so that a sample is missing wherever the schedule has moved.
func hasRoom(gap, interval int64) bool { return interval > 0 && gap >= 2*interval-jitter(interval) }

// holdToPace judges the gap before a pushed sample by its series' former interval, and reports whether that has settled it.
func (in *Intake) holdToPace(sample *Sample) bool {
	s := in.at(sample.Series)
	gap := sample.T - s.last
	// It was only borrowed, or is the time for which exports left out a series that is no slow one after all.
	if !s.has(leftOut) && (s.gaps[0] == 0 || in.stream != nil && s.alike == 0 && hasRoom(int64(s.former), s.interval())) {
		s.former = 0
	}
	if s.former == 0 && !s.leavesPace(gap) || s.has(leftOut) {
		return false
	}
	former := cmp.Or(int64(s.former), s.interval())
	long := hasRoom(gap+s.lateness(former), former)
	in.Changed = in.Changed || long || hasRoom(s.interval(), former) // See slowed.
	// One that was given up is held to its pace, unless that is the second time running.
	anew := s.status == ended && !s.has(stale) && s.gaps[0] > endAfter
	if in.batch.Kind != batch.Push || in.batch.Imported || in.collector() != nil || anew {
		s.former = 0
		s.alike = 0
		return false
	} else if s.status == ended && s.has(stale) { // Its last gaps are no less in doubt for its having been away.
		return false
	}
	s.former = int32(former)
	if s.has(stale) || s.status == ended {
		return false
	} else if !long {
		in.noted.Add(absence.Extent{Cause: absence.Gap, Span: s.skippedTurn(gap, former, in.stream != nil), Interval: former, Unproven: true}, sample.Series)
	}
	if !Similar(gap, int64(s.gaps[0])) {
		s.alike = 0
	}
	s.alike++
	switch {
	case s.alike >= newPaceAfter || !long && s.alike >= regularAfter && s.has(regular):
		if !Similar(gap, former) {
			in.prove(sample.Series, provenPace{interval: gap, since: sample.T - int64(s.alike)*gap - gap/2})
		}
		s.former = 0
		s.alike = 0
	case long:
		in.noted.Add(absence.Extent{Cause: absence.Gap, Span: batch.Span{From: shortOf(s.last, former), To: sample.T - 1}, Interval: former, Unproven: true}, sample.Series)
	}
	return long
}

// skippedTurn is for a gap that is too short to lack a sample by itself. But if it follows a sample that was off the schedule,
// and leads back to that, the turns in between can be counted. It returns the time of one that has no sample, if there is one.
func (s *series) skippedTurn(gap, interval int64, export bool) batch.Span {
	near := func(a, b int64) bool { return max(a-b, b-a) <= jitter(interval) }
	first := int64(s.gaps[0])
	second := gap
	back := s.last + gap
	switch {
	case s.has(early): // Timers are never early, so it took no turn's place. But an SDK that restarts flushes, and then starts a new schedule.
		if (gap > interval*3/2 || !export && gap > interval+outOfTurn(interval)) && near(int64(s.gaps[1])+gap, 2*interval) {
			return batch.Span{From: shortOf(back-2*interval, interval), To: back - 1}
		}
		return batch.Span{}
	case near(gap, first): // These may be a new interval, until the next gap shows that they were not.
		return batch.Span{}
	case near(gap, interval) && near(first, int64(s.gaps[1])):
		first, second, back = int64(s.gaps[1]), first, s.last
	}
	if !near(first+second, 3*interval) || hasRoom(first, interval) {
		return batch.Span{}
	} else if first < second { // The sample between them is the first turn's. Otherwise it may be either's.
		return batch.Span{From: shortOf(back-2*interval, interval), To: back - 1}
	}
	return batch.Span{From: shortOf(back-3*interval, interval), To: back - 1}
}

// missesTurn is the same for late samples. It reports whether a gap is just one turn of a series, and they have none for that.
func (s *series) missesTurn(gap absence.Extent, late []Sample) bool {
	turn := gap.From + jitter(gap.Interval)
	off := gap.To + 1 - turn - gap.Interval
	return gap.Cause == absence.Gap && (s.remoteWritten() || s.imported()) && max(off, -off) <= jitter(gap.Interval) &&
		!slices.ContainsFunc(late, func(x Sample) bool {
			return (x.T >= turn-outOfTurn(gap.Interval) || x.stated != 0 || x.IsMarker()) && x.T <= gap.To
		})
}

// leavesPace reports whether a gap puts in doubt an interval that is worth holding the series to. For a regular one any
// odd gap does, or a late sample would leave it open to the losses that follow. Others must have skipped a sample on their schedule.
func (s *series) leavesPace(gap int64) bool {
	interval := s.interval()
	longer := int64(max(s.gaps[0], s.gaps[1]))
	if s.has(regular) {
		return max(gap, longer)-min(gap, interval) > jitter(interval)
	} else if s.gaps[1] == 0 || !hasRoom(gap, interval) {
		return false
	} else if s.sender == evidence.Replica { // The other's samples are not published for a time that seems to lack none.
		return s.keepsTime(longer) && s.keepsTime(gap)
	}
	return longer-interval <= jitter(interval) && s.skips(gap, MaxGap)
}

// judgeFirstGap comes with a series' third sample, once it has learned the second gap. A first gap that was too short
// to name may now show a hole. But only a scraper is sure to have kept its schedule from the start.
func (in *Intake) judgeFirstGap(sample *Sample) {
	i := sample.Series
	s := in.at(i)
	first := int64(s.gaps[1])
	gap := sample.T - s.last
	if len(in.absences)+len(in.noted) > 0 {
		in.prove(i, provenPace{interval: gap, first: first})
	}
	if in.isRemoteWrite() && first <= in.Times.FirstWait() && gap >= oneRound && hasRoom(first, gap) && s.keepsTime(first) &&
		!s.has(stale) && (s.has(isUp) || in.replayed || in.upsOf(i) != nil || in.hasTurns(s.last-first, gap)) {
		in.noted.Add(absence.Extent{Cause: absence.Gap, Span: batch.Span{From: shortOf(s.last-first, gap), To: s.last - 1}, Interval: gap}, i)
	}
}

// hasTurns reports whether a target is scraped at an interval, and was at just some time. That shows a series to be
// scraped though its labels are not its up's. It tries only the first few targets, as each series of a batch may ask.
func (l *Lane) hasTurns(at, interval int64) bool {
	tries := 16
	for i := range l.ups.All {
		if up := l.at(i); up.first <= at && up.turnAt(at) && Similar(up.interval(), interval) {
			return true
		}
		tries--
		if tries == 0 {
			break
		}
	}
	return false
}

// divideFirstGaps is for late samples that land in a pushed series' only gap. They are its second and third, or more, so
// it learns its interval as if they had come in order. That comes before they fill what the gap lacks.
func (in *Intake) divideFirstGaps() {
	if in.batch.Kind != batch.Push || in.batch.Imported {
		return
	}
	for samples := range BySeries(in.Samples) {
		i, s := samples[0].Series, in.at(samples[0].Series)
		if samples[0].T >= s.last || s.gaps[0] == 0 || s.gaps[1] != 0 {
			continue
		}
		whole := int64(s.gaps[0])
		divided := series{}
		before := s.last - whole
		longest := int64(0)
		take := func(t int64) {
			divided.gaps = [2]int32{int32(t - before), divided.gaps[0]}
			longest = max(longest, t-before)
			before = t
		}
		for _, late := range samples {
			if before < late.T && late.T < s.last && !late.IsMarker() {
				take(late.T)
			}
		}
		take(s.last)
		times, interval := in.Times, divided.interval()
		if divided.gaps[1] == 0 || interval < oneRound || interval > times.FirstWait() { // Then the next sample decides, as for a first gap.
			continue
		}
		s.gaps = divided.gaps
		in.prove(i, provenPace{interval: interval, first: whole})
		divided.setInterval(interval)
		if whole <= times.FirstWait() && divided.skips(longest, times.Overdue.Milliseconds()) {
			addRest(&in.noted, absence.Extent{Cause: absence.Gap, Span: batch.Span{From: shortOf(s.last-whole, interval), To: s.last - 1}, Interval: interval}, samples)
		}
	}
}

func (in *Intake) isRemoteWrite() bool {
	return in.batch.Kind == batch.Push && in.stream == nil && !in.batch.Imported
}

// borrowPace comes with a series' first sample. If that is from a slow export, or a scrape of a slow target, the second
// is not due as soon as the producer's quickest series. It is no more than a guess, so nothing is named by it.
func (in *Intake) borrowPace(sample *Sample) {
	s := in.at(sample.Series)
	if in.Sender.Kind == evidence.Export {
		if in.exportPace == 0 {
			in.exportPace = cmp.Or(in.quickest(), -1)
		}
		s.former = int32(min(max(in.exportPace, 0), MaxInterval))
	}
	if !in.isRemoteWrite() || s.has(isUp) {
		return
	}
	for _, i := range in.upsOf(sample.Series) {
		if up := in.at(i); up.turnAt(sample.T) {
			s.former = max(s.former, int32(min(up.usual(0), MaxInterval)))
		}
	}
}

// quickest returns the shortest usual interval among the series of a batch, or 0 if none has one.
func (in *Intake) quickest() (every int64) {
	for i := range in.Samples {
		if usual := in.at(in.Samples[i].Series).usual(0); usual != 0 && (every == 0 || usual < every) {
			every = usual
		}
	}
	return every
}

// firstPace is how long a pushed series with one sample is expected to take for its second.
func (l *Lane) firstPace(s *series) int64 { return max(l.interval, int64(s.former)) }

// slowed returns what a series will have missed, by its former interval, when its next sample comes.
// Queries wait only until the first of those samples is overdue.
func (s *series) slowed() (e absence.Extent) {
	if former := int64(s.former); s.status <= overdue && !s.has(stale|leftOut) && hasRoom(s.interval(), former) {
		e = absence.Extent{Cause: absence.Gap, Span: batch.Span{From: shortOf(s.last, former), To: s.last + s.interval()}, Interval: former, Ahead: true}
	}
	return e
}

// isSlow reports whether a long gap is the series' interval and no pause: it is the second that is the same, or the third that
// is about as long. A series that is still held to a former interval has yet to show that.
func (s *series) isSlow(gap int64) bool {
	last := int64(s.gaps[0])
	before := int64(s.gaps[1])
	if s.slow && Similar(last, before) { // One odd gap does not change that.
		return true
	} else if gap > MaxGap+MaxGap/50 { // Longer gaps are all remembered as a day, and would seem the same.
		return false
	} else if gap = min(gap, MaxGap); gap <= MaxInterval || s.former != 0 && !Similar(gap, int64(s.former)) {
		return false
	}
	return max(gap-last, last-gap) <= gap/50 || Similar(gap, last) && Similar(gap, before)
}

// learnReturn takes the gap of a series that exports had left out for long enough to end it.
func (s *series) learnReturn(gap int64) {
	if before := int64(s.former); gap <= MaxGap && max(gap-before, before-gap) <= gap/10 {
		s.setInterval(min(gap, before))
		s.former = 0
	} else {
		s.former = int32(min(gap, MaxGap))
	}
	s.alike = 0
}

// clearGaps takes back the gaps that a batch has shown to be intervals. A first gap that was none counts against coverage from now on.
func (in *Intake) clearGaps() {
	if len(in.proven) == 0 {
		return
	}
	in.revisit(func(e absence.Extent) bool { return e.Untimed || e.Unproven && e.Cause == absence.Gap }, func(e absence.Extent, i int32) absence.Extent {
		pace, ok := in.proven[i]
		began := e.From - shortOf(0, e.Interval)
		length := e.To + 1 - began
		if e.Untimed { // It may have been merged with those of other series.
			length = pace.first
		}
		switch {
		case !ok:
		case pace.first == 0:
			if !e.Untimed && e.To > pace.since && length <= pace.interval*3/2 { // The gap that led to the new schedule is of any length.
				return absence.Extent{}
			}
		case pace.interval > pace.first*3/2: // The second gap is the doubtful one.
		case length <= pace.interval*3/2:
			return absence.Extent{}
		case e.Cause == absence.Gap:
			return absence.Extent{Cause: absence.Gap, Span: batch.Span{From: shortOf(began, pace.interval), To: e.To}, Interval: pace.interval}
		}
		return e
	})
}
