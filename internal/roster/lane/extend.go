package lane

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// extendAll takes the samples of the ups, or those of the other series.
func (in *Intake) extendAll(ups bool) {
	last := int32(-1)
	for i := range in.Samples {
		sample := &in.Samples[i]
		s := in.at(sample.Series)
		if s.has(isUp) != ups {
			continue
		}
		if sample.T <= s.first || s.status > overdue || s.has(stale) || sample.IsMarker() {
			in.Events = append(in.Events, Event{sample.Series, sample.T})
		}
		switch {
		case sample.T > s.last:
			in.eventful = in.eventful || !s.carriesOn() || sample.T < in.complete || sample.IsMarker()
			in.extendNoted(sample, sample.Series != last)
			last = sample.Series
		case s.status == ended: // It must not be forgotten while cached points can depend on this revision.
			s.hear(in.Clock)
		}
	}
}

// carriesOn reports whether a series is simply waited for, by an interval that it has shown.
func (s *series) carriesOn() bool {
	return s.status <= delayed && !s.has(stale|leftOut|early) && s.gaps[1] != 0
}

// extend makes a sample the newest of its series. first says that it is the batch's first to do so.
func (in *Intake) extend(sample *Sample, first bool) {
	b, s := in.batch, in.at(sample.Series)
	if s.last == batch.Never { // A late sender's new series are as late as its others.
		s.delay = min(centisOf(in.Clock-sample.T), max(in.delay, in.lateDelay))
		in.borrowPace(sample)
	} else if in.rhythms != nil || !s.repeatsGap(sample.T-s.last) {
		in.judgeGap(sample, first)
	}
	flags := s.flags & (isUp | early | regular)
	// A sample under its collector's seal has the target's own timestamp, and the next may well too.
	if b.Kind != batch.Sequenced || sample.T <= in.stream.sealed {
		flags |= unsealed
	}
	switch {
	case flags&unsealed == 0:
		s.delay = 0
		s.lastDelay = 0
	case !first || b.Kind == batch.Resend:
	case in.learnsDelays():
		s.learnDelay(in.Clock - sample.T)
	default: // The delays before and after such a time are not two in a row.
		s.lastDelay = s.delay
	}
	if sample.IsMarker() {
		flags |= stale
	} else if b.Kind == batch.Sequenced && b.Seal > sample.T+s.usual(FirstInterval)+in.Times.Overdue.Milliseconds() {
		flags |= unsealed // It may be the last from before a freeze, in which scrapes were missed.
	}
	if s.status > overdue {
		in.setStatus(s, overdue) // It is waited for again once it is on time.
	}
	in.Changed = in.Changed || s.status == overdue
	s.flags = flags
	s.hear(in.Clock)
	s.age(in.Position)
	in.reach(s, sample.T)
}

// repeatsGap reports whether a gap is just that of a regular series, as most are. Nothing is then missing, and nothing to be learned.
func (s *series) repeatsGap(gap int64) bool {
	same := gap == int64(s.gaps[0]) && s.gaps[0] == s.gaps[1] && gap <= MaxInterval
	return same && s.has(regular) && s.former == 0 && s.carriesOn()
}

func (in *Intake) reach(s *series, t int64) {
	s.last = t
	in.newest = max(in.newest, t)
	in.news = true
}

// judgeGap notes what is missing between a series' newest sample and its next, and learns its interval from them.
func (in *Intake) judgeGap(sample *Sample, first bool) {
	s := in.at(sample.Series)
	gap := sample.T - s.last
	if s.gaps[0] == 0 {
		in.continueHistory(s)
	}
	if intervalMayBeHoles := in.missingUntil > s.last-2*in.interval; intervalMayBeHoles || hasRoom(gap, in.interval) {
		in.takeTargetsPace(sample.Series)
	}
	if s.gaps[0] == 0 && s.has(isUp) && !s.has(stale) && in.isRemoteWrite() {
		in.takeFormerLabelsPace(sample.Series, gap)
	}
	settled := in.isSettled(sample.Series) || in.datedBack.Has(sample.Series)
	noted := in.noted
	if settled { // Its timestamps are only learned from.
		in.noted = nil
	}
	if s.status > overdue || s.has(stale) {
		in.noteReturn(sample)
	}
	if !in.hasNextTurn(sample) && !in.wasLacked(sample) && !in.holdToPace(sample) && !s.isSimplyFollowed(gap) {
		in.resume(sample)
	}
	// A collector that has changed its schedule around a restore may have taken the lost samples at any time.
	if in.batch.Kind != batch.Push && max(s.last, in.Arrived) < in.Restored && s.status != ended && !s.keepsTime(gap) {
		in.noted.Add(absence.Extent{Cause: absence.Gap, Span: batch.Span{From: s.last, To: min(sample.T-1, in.Restored)}}, sample.Series)
	}
	in.learnFrom(sample, first)
	if settled {
		in.noted = noted
	}
}

func (s *series) isSimplyFollowed(gap int64) bool {
	return s.status <= overdue && !s.has(stale|leftOut) && s.gaps[1] != 0 && gap <= s.interval()*3/2
}

// learnFrom takes the gap before a sample for what it says about its series' interval.
func (in *Intake) learnFrom(sample *Sample, first bool) {
	s := in.at(sample.Series)
	gap := sample.T - s.last
	young := s.gaps[1] == 0
	scraped := in.Sender.Kind == evidence.Collector
	export := in.Sender.Kind == evidence.Export
	switch {
	case s.has(stale), s.status == failing: // It was away, which says nothing of its interval.
	case first && in.wereStrays.Has(sample.Series) && hasRoom(gap, cmp.Or(in.interval, FirstInterval)): // Nor does the time since a stray.
	case export && !first && gap < oneRound: // OTLP gives target_info the first and the last time of an export.
	case (scraped || in.isRemoteWrite() && s.former != 0) && !s.has(early) && s.returnsToSchedule(gap):
		s.gaps = [2]int32{s.gaps[1], s.gaps[0]}
	case scraped && s.scrapesTwice(gap):
		s.gaps[0] = min(s.gaps[0]+int32(gap), MaxGap)
	case export && in.early && young && gap < cmp.Or(int64(s.gaps[0]), in.interval): // It is too young to tell for itself.
		s.gaps = [2]int32{cmp.Or(s.gaps[0], int32(in.interval)), int32(gap)}
		s.flags |= early
	case s.status == ended && s.has(leftOut):
		s.learnReturn(gap)
	default:
		s.slow = s.isSlow(gap)
		s.learnGap(gap, !scraped, in.steady(s) && in.missingUntil <= s.last-2*s.interval())
		in.early = in.early || s.has(early)
		if young && s.gaps[1] != 0 {
			in.judgeFirstGap(sample)
		}
	}
}

// scrapesTwice reports whether a gap is that of a collector which has thawed, and has scraped once more at once.
func (s *series) scrapesTwice(gap int64) bool {
	wasHeldUp := s.gaps[0] > s.gaps[1] && s.gaps[1] >= oneRound && !s.has(early)
	return wasHeldUp && gap < oneRound/10
}

// resume notes what a series has missed before a sample that does not simply follow its last.
func (in *Intake) resume(sample *Sample) {
	i := sample.Series
	s := in.at(i)
	gap := sample.T - in.at(i).last
	onTime := s.usual(in.interval) * 3 / 2
	// One that is slower than the exports may simply have waited for the next.
	onTime = min(onTime, s.usual(in.interval)+in.interval/2)
	// An export that was held up says nothing of the next, which has overtaken it, and may rightly have left the series out.
	heldUp := centisOf(in.Clock-sample.T-in.interval/2) > s.lastDelay
	if s.has(leftOut) && in.stream != nil && gap <= onTime {
		if !heldUp {
			in.proveSplit() // It came on time after all.
		}
	} else if s.has(leftOut) && s.status == ended && in.stream != nil && !in.stream.splits {
		in.noteOmission(sample)
	}
	long := in.Times.Overdue.Milliseconds()
	if in.batch.Kind != batch.Push && s.delay == 0 { // A collector does not drift.
		long = 0
	} else if stated := int64(sample.stated); stated != 0 && stated == s.interval() { // An import has seen it keep that on both sides of the gap.
		long = min(long, stated*3/4)
	}
	switch {
	case s.status == ended:
		revive := func(all []*absence.Absence) { // It had not ended after all, so later steps' windows lack that time too.
			for _, a := range all {
				if a.Cause == absence.Overdue && a.From >= s.last && sample.T > a.To && a.Series.Has(i) {
					in.noted.Add(absence.Extent{Cause: absence.Gap, Span: a.Span, Interval: a.Interval, Untimed: a.Untimed}, i)
				}
			}
		}
		revive(in.absences)
		// A sample from before it was given up has just cut its absence short.
		revive(in.noted)
	case s.has(stamped) && s.status == failing: // This sample has no note, as in a spool of the older format.
		in.noted.Add(s.missing(absence.Failing, sample.T-1), i)
	case s.has(stale), s.status == failing:
	case s.gaps[1] == 0 && s.gaps[0] != 0 && s.gaps[0] < oneRound && gap <= long: // A sender that has stalled sends two at once.
	case s.skips(gap, long), in.flaps(i, gap, long),
		s.gaps[0] == 0 && (in.interval != 0 || in.batch.Kind == batch.Push) && gap > max(in.Times.FirstWait(), in.interval*3/2):
		e := s.missing(absence.Gap, sample.T-1)
		e.Unproven = s.former != 0
		in.noted.Add(e, i)
	}
}

// flaps reports whether a long gap follows another that was noted as one, and so is no measure of what is usual.
func (l *Lane) flaps(i int32, gap, long int64) bool {
	s := l.at(i)
	recent := func(a *absence.Absence) bool { // Its interval is from before the outage. The series' own may since have had a scrape out of turn.
		return a.To >= s.last-int64(s.gaps[0])-1 && a.Cause != absence.Limited && a.Series.Has(i) && gap > a.Interval*3/2
	}
	return s.interval() > oneRound && gap > s.interval()*3/2+long &&
		(slices.ContainsFunc(l.absences, recent) || slices.ContainsFunc(l.noted, recent))
}

// steady reports whether a series' last two gaps show its schedule, and not two pauses of about one length.
func (l *Lane) steady(s *series) bool {
	interval := s.interval()
	longer := int64(max(s.gaps[0], s.gaps[1]))
	if s.gaps[1] == 0 || longer >= min(interval, MaxInterval)*3/2 {
		return false
	}
	paused := l.missingUntil > s.last-interval-longer
	return l.stream == nil || !paused && longer-interval <= jitter(interval)
}
