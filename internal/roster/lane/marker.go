package lane

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
)

// proofEvery is how often the series that stay overdue are held against their targets' scrapes again. That takes their labels.
const proofEvery = 5000

// awaits ends a series if it is time to, and reports whether its next sample is still to be judged by its interval.
func (v *review) awaits(i int32) bool {
	s := v.at(i)
	switch {
	case s.has(stale) && s.has(isUp):
	case s.inBreak():
		return v.readMarker(i)
	case s.status == failing:
		if v.stampedFails(i) {
			return false
		}
	case s.has(leftOut):
		mark, due := v.expect(s)
		if v.now < due+exportWait {
			v.complete = min(v.complete, mark+v.lead(s))
			v.next = min(v.next, due+exportWait-v.overdue)
			return false
		}
	case s.status == overdue && v.abandoned(s) && v.mayLapse(i):
		// History was never waited for, so it ends by its own time.
		until := v.now
		if s.heardAt() > s.lastScrape()+MaxDelay {
			until = s.last + s.usual(0) + endAfter
		}
		v.end(i, until)
	case !s.has(unsealed|isUp) && v.collector().sealed > s.last+max(unmarkedAfter, 2*s.interval()):
		// A target that stamps its own samples gets no stale markers, and an older collector sends no notes.
	default:
		return true
	}
	v.setStatus(s, ended)
	return false
}

// readMarker takes the verdict on a series' break. It reports true while there is none yet.
func (v *review) readMarker(i int32) bool {
	s := v.at(i)
	verdict := v.judged.Verdict(i)
	due := verdict.Recovered + s.delay.millis()
	switch {
	case verdict.State == scrapes.Pending && s.has(stale):
		v.setStatus(s, min(s.status, overdue))
		return true
	case verdict.State != scrapes.Ended:
		v.followCollector(v.collector())
		v.followUnsavedUps(s)
		v.setStatus(s, failing)
	case verdict.Recovered == 0 && verdict.Bare && v.awaitBinding(s):
		return true
	case verdict.Recovered == 0:
		v.setStatus(s, ended)
	case v.now <= due+v.overdue && v.collector() == nil: // Its target is back, and its sample may be in another of the sender's queues.
		v.complete = min(v.complete, verdict.Recovered-1+v.lead(s))
		v.next = min(v.next, due)
		v.timely = v.timely || v.state == Live // Or it has been removed, and that is no silence.
		v.setStatus(s, failing)
	default:
		v.judged.Confirm(i, verdict.Recovered)
		v.setStatus(s, ended)
	}
	return false
}

// followUnsavedUps keeps a failing series' producer live for as long as its target's up would, had that been saved.
func (v *review) followUnsavedUps(s *series) {
	for last, interval := range v.scrapes.UnsavedFailures {
		interval = cmp.Or(s.usual(0), interval, FirstInterval)
		due := last + interval + v.delayOf(s).millis()
		if timely, _ := v.timeliness(s, due, v.state == Live); timely {
			v.timely, v.complete, v.next = true, min(v.complete, shortOf(last, interval)+v.lead(s)), min(v.next, due)
		}
	}
}

// endOnProof is for a series that is late, and has no stale marker. It reports whether a scrape has shown what became of it.
func (v *review) endOnProof(i int32) bool {
	s := v.at(i)
	c := v.collector()
	if s.has(isUp|stale|leftOut) || s.last == batch.Never || s.status == overdue && !v.proves {
		return false
	}
	lack, found := v.judged.Lacks(i, max(s.lastScrape()+s.slack(), v.heardFor(i)), func(w int32) bool { return v.wasBeside(s, w) })
	if !found {
		return false
	}
	if c == nil && lack.Dated && lack.Outcome == scrapes.OK && s.remoteWritten() && !v.judged.MayHaveCounted(i, lack.At) {
		v.dropCount(i)
		return false
	}
	if c != nil && (!v.attests(lack, s) || !v.isOnTurn(i) || v.now <= s.heardAt()+s.usual(0)*3/2) {
		return false
	}
	if c != nil && !s.has(stamped) && s.last > c.since { // It has had the series in this run and lost nothing since, so it would have sent a marker.
		return false
	}
	if c == nil && !lack.Dated && v.missingUntil > s.last { // Its sender's trouble made it seem dated, so no scrape may have skipped it.
		v.dropCount(i)
	}
	v.noteMissedBefore(i, lack.At)
	switch {
	case s.has(stamped) && lack.Outcome == scrapes.Failed:
		v.endAt(i, max(lack.At, s.last+1))
		v.setStatus(s, failing)
		v.followCollector(c)
		return true
	case lack.Dated && c == nil: // Its own Prometheus shows its last value for as long as any query looks back.
		v.setStatus(s, ended)
	default:
		v.endAt(i, max(lack.At, s.last+1))
	}
	if !s.has(stamped) {
		v.stopped = append(v.stopped, stop{i, scrapes.Break{Follows: s.last, At: lack.At, Next: batch.Forever}})
	}
	return true
}

// wasLacked is endOnProof for a pushed series that is back before any review has found that one whole scrape lacked it.
func (in *Intake) wasLacked(sample *Sample) bool {
	i, s := sample.Series, in.at(sample.Series)
	skipped := s.status <= overdue && !s.has(isUp|stale) && hasRoom(sample.T-s.last, s.interval())
	if !skipped || !in.isRemoteWrite() || in.reports <= len(in.upList) {
		return false
	}
	if in.judged == nil {
		in.judged = new(in.judge())
	}
	lack, found := in.judged.Lacks(i, s.last, nil)
	justBefore := lack.At < sample.T && sample.T-lack.At <= s.interval()*3/2
	if !found || lack.Dated || !justBefore || lack.Outcome != scrapes.OK {
		return false
	}
	in.noteMissedBefore(i, lack.At)
	in.endings = append(in.endings, Ending{Column: i, T: lack.At})
	in.noteAway(i, lack.At, sample.T, 0)
	in.scrapes.Lacked(i, lack.At, sample.T)
	return true
}

// heardFor returns a time just after the last turn for which a series has come that is counted against its up's, or else 0.
func (l *Lane) heardFor(i int32) int64 {
	c := l.storedCount(i)
	if c == nil || c.Heard() == 0 {
		return 0
	}
	return c.Heard() + jitter(c.Interval())
}

// isPassedOver reports whether a collector has sealed two of a series' turns without it.
func (l *Lane) isPassedOver(s *series) bool {
	c := l.collector()
	return c != nil && s.has(unsealed) && c.sealed > s.lastScrape()+2*s.usual(FirstInterval)
}

// wasBeside reports whether another series was in a series' last scrape, as far as its schedule shows.
func (l *Lane) wasBeside(s *series, other int32) bool {
	if !l.Has(other) {
		return false
	}
	w := l.at(other)
	slack := s.slack() + l.at(other).slack()
	if w.has(isUp) {
		return l.scrapes.ScrapedIn(other, batch.Span{From: s.lastScrape() - slack - 1, To: s.lastScrape() + slack})
	}
	apart := w.lastScrape() - s.lastScrape()
	return w.first <= s.lastScrape()+slack && apart >= -slack && w.interval() > 0 && (apart+slack/2)%w.interval() <= slack
}

// isOnTurn reports whether a series' last sample may be from the target that its labels point to, if any. Labels alone can point to the wrong one.
func (l *Lane) isOnTurn(i int32) bool {
	s := l.at(i)
	ups := l.upsOf(i)
	return len(ups) == 0 || slices.ContainsFunc(ups, func(up int32) bool { return l.wasBeside(s, up) || l.at(up).turnAt(s.last) })
}

// A stop is a break that a review has found. It is taken afterwards, since the review's verdicts must not change under it.
type stop struct {
	column int32
	scrapes.Break
}

// attests reports whether a collector has sealed a whole interval past a scrape that lacks a series, so that no other of its targets has that.
func (l *Lane) attests(lack scrapes.Lack, s *series) bool {
	c, interval := l.stream, s.usual(FirstInterval)
	if c.since == 0 || lack.Witnessed && c.fails(batch.UnknownTarget) { // The witness may be of another target.
		return false
	}
	return min(c.sealed, l.Clock) >= max(lack.At, c.since)+interval+jitter(interval)+2*s.slack()
}

// noteMissedBefore names the scrapes that lie between a series' last and the one that surely lacked it.
func (l *Lane) noteMissedBefore(i int32, lacked int64) {
	s := l.at(i)
	if c := l.storedCount(i); l.heardFor(i) != 0 && lacked <= c.NextTurn(&l.habits)+jitter(c.Interval()) {
		return
	}
	missedTurn := l.countOf(i) != nil && !l.habits.DropsRepeats()
	if missedTurn || lacked-s.lastScrape() > s.usual(cmp.Or(l.firstPace(s), FirstInterval))*3/2+s.slack() {
		gap := l.missingOf(i, absence.Gap, lacked-1)
		if missedTurn {
			gap.From = min(gap.From, l.countOf(i).LastSure(s.last))
		}
		l.noted.Add(gap, i)
	}
}
