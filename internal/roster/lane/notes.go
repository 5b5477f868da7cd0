package lane

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A collector knows what the roster can only infer for a push: each target's interval, and which series each scrape had.
// It says so in notes. They matter most for a stamped series, one whose target dates its samples. Those come at no
// steady interval, and may be older than the collector's seal, so the series is judged by its scrapes and not by its samples.
// Its heard is then the time of the last scrape that had it, and its delay is how long before a scrape a sample may be dated.

// rounding is the most by which a series' heard can be off.
const rounding = 500

// readNotes keeps those of a batch's notes that can be used, with their series' columns, and in order.
// Each one's Before is then the interval that led to its scrape, whether or not the target's turn has moved.
func (in *Intake) readNotes() {
	if in.batch.Kind == batch.Push {
		return
	}
	for _, n := range in.batch.Samples.Notes {
		i := in.columns[n.Series]
		if !in.Has(i) || n.T <= 0 || n.T > in.Clock+in.Ahead {
			continue
		}
		n.Series = uint32(i)
		n.Before = min(max(n.Before, n.Interval), MaxGap)
		n.Interval = min(n.Interval, MaxGap)
		if n.Kind == batch.Left && in.at(i).has(stamped) {
			n.Kind = batch.Gone
		} else if n.Kind == batch.Left {
			n.Kind = batch.Removed
		}
		in.leaving = in.leaving || n.Kind == batch.Removed
		in.notes = append(in.notes, n)
	}
	slices.SortStableFunc(in.notes, compareNotes)
}

func compareNotes(a, b batch.Note) int {
	return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T))
}

func (in *Intake) noteOn(s *Sample, kind batch.NoteKind) (batch.Note, bool) {
	if len(in.notes) == 0 {
		return batch.Note{}, false
	}
	i, ok := slices.BinarySearchFunc(in.notes, batch.Note{Series: uint32(s.Series), T: s.T}, compareNotes)
	if !ok || in.notes[i].Kind != kind {
		return batch.Note{}, false
	}
	return in.notes[i], true
}

// extendNoted is extend, for a sample on which there may be a note.
func (in *Intake) extendNoted(sample *Sample, first bool) {
	s := in.at(sample.Series)
	if in.stamped.Has(sample.Series) {
		in.reachSample(sample)
		if s.status == failing && sample.IsMarker() && s.last != batch.Never { // The open absence begins no sooner than the newest sample.
			in.noted.Add(s.missing(absence.Failing, sample.T), sample.Series)
		}
		s.last = sample.T
		in.Through = max(in.Through, sample.T)
		in.news = true
		return
	}
	if in.batch.Imported {
		in.extendImported(sample, first)
		return
	}
	n, stated := in.noteOn(sample, batch.Scraped)
	if stated { // If the interval has changed, either may have led to this sample.
		s.setInterval(max(int64(n.Before), s.usual(0)))
	}
	in.extend(sample, first)
	if stated {
		s.setInterval(int64(n.Interval))
	}
}

func (s *series) setInterval(interval int64) {
	s.gaps, s.flags, s.slow = [2]int32{int32(interval), int32(interval)}, s.flags&^early, interval > MaxInterval
}

// followScrapes takes the notes on stamped series. It comes after a batch's ups are noted, and before its samples extend their series.
func (in *Intake) followScrapes() {
	for _, n := range in.notes {
		if n.Kind < batch.Stamped {
			continue
		}
		i, s := int32(n.Series), in.at(int32(n.Series))
		if n.Lag > MaxDelay { // No answer would wait that long, so it is judged by its samples, and found overdue.
			if s.status != ended && s.last != batch.Never { // Most scrapes have no new sample to show that it is still there.
				if n.T-s.heardAt() <= int64(n.Before)*3/2+rounding {
					in.datedBack.Add(i)
				}
				if s.has(stamped) { // Its interval was that of the scrapes, and its timestamps may move less often.
					s.gaps = [2]int32{}
				}
				s.flags = s.flags&^stamped | unsealed
				s.hear(in.Clock)
			}
			continue
		}
		in.stamped.Add(i)
		wasEnded := s.status == ended
		switch second := (n.T + rounding) / 1000; {
		case !s.has(stamped):
			in.scrapes.Sample(i, n.T) // Notes judge it from now on.
			if s.inBreak() {
				in.setStatus(s, ended)
			}
			s.flags = s.flags&isUp | unsealed | stamped
			// Until now it was heard when its samples arrived, which for an import or a backlog is long after their scrapes.
			if s.last != batch.Never && s.last < n.T-int64(n.Before)-int64(max(n.Lag, n.Interval/2)) {
				s.hear(s.last)
			} else if s.last != batch.Never && n.Kind != batch.Stamped { // The last scrape that had it was an earlier one.
				s.hear(min(s.heardAt(), n.T-max(int64(n.Before), s.interval())))
			} else if s.heard == 0 || s.heardAt() > n.T {
				s.hear(n.T)
			}
		case second < int64(s.heard), second == int64(s.heard) && n.Kind == batch.Stamped: // It is a replay, or another collector is ahead.
			continue
		}
		// A Prometheus that is federated leaves out the series of a target that it fails to scrape, and shows only its up.
		if n.Kind == batch.Gone && !s.has(isUp) && in.failsAt(i, n.T) {
			n.Kind = batch.Failed
		}
		if n.Kind == batch.Stamped && in.isHidden(i, n.T) && len(in.between(i, s.last, batch.Forever)) == 0 {
			n.Kind = batch.Failed
			wasEnded = false
		}
		missed := n.T-s.heardAt() > max(int64(n.Before), s.interval())*3/2+rounding
		switch {
		case n.Kind == batch.Failed || s.status == ended:
		case s.status == failing:
			in.noteUnscraped(i, s.missing(absence.Failing, n.T-1))
		case missed:
			in.noteUnscraped(i, s.missing(absence.Gap, n.T-1))
		}
		in.Changed = in.Changed || s.status == overdue
		switch {
		case n.Kind == batch.Gone:
			in.setStatus(s, ended)
		case n.Kind == batch.Failed && !wasEnded:
			in.setStatus(s, failing)
		case n.Kind == batch.Stamped:
			if s.status > overdue {
				in.setStatus(s, overdue) // It is waited for again once it is on time.
			}
			s.hear(n.T)
			s.setInterval(int64(n.Interval))
			s.delay = centisOf(int64(n.Lag))
			s.lastDelay = 0
			in.news = true
		}
	}
}

// isHidden reports whether the sample that a scrape has of a stamped series lies behind a stale marker, where a query would have seen it.
func (l *Lane) isHidden(i int32, scrape int64) bool {
	const lookback = 5 * 60_000
	b, stopped := l.scrapes.Stopped(i)
	return stopped && b.At == l.at(i).last && b.At < scrape && scrape <= b.Follows+lookback
}

func (l *Lane) failsAt(i int32, at int64) bool {
	return slices.ContainsFunc(l.upsOf(i), func(up int32) bool {
		p := l.scrapes.PartingOf(up, at)
		return p.Failed && p.Removed == 0
	})
}

// noteUnscraped notes what a stamped series has missed, up to the scrape that has it again.
func (in *Intake) noteUnscraped(i int32, missed absence.Extent) {
	in.noted.Add(missed, i)
	if in.resumed == nil {
		in.resumed = map[int32][]absence.Extent{}
	}
	in.resumed[i] = append(in.resumed[i], missed)
}

// unscrapedUntil returns the end of the last outage of a producer's series, among those that are recorded and some more.
// One that is stamped, or is failing, can end without a further marker, so that can be long after its newest sample.
func (l *Lane) unscrapedUntil(noted []*absence.Absence) int64 {
	until := batch.Never
	for _, a := range slices.Concat(l.absences, l.derivedAbsences(), noted) {
		if a.Cause != absence.Failing && a.Cause != absence.Gap || a.To <= until {
			continue
		}
		for i := range a.Series.All {
			if a.Cause == absence.Failing || l.at(i).has(stamped) {
				until = a.To
				break
			}
		}
	}
	return until
}

// reachSample carries that on to the first sample after it. A target whose clock runs fast would have
// dated the missing samples after their scrapes, and so perhaps after the one that ended the outage.
func (in *Intake) reachSample(sample *Sample) {
	s := in.at(sample.Series)
	outages := in.resumed[sample.Series]
	if len(outages) == 0 || s.last == batch.Never || sample.T-s.last <= s.interval()*3/2 {
		return
	}
	// A backlog may have several outages, and each pause in its samples is for the first that has begun.
	for len(outages) > 0 && outages[0].From < sample.T {
		missed := outages[0]
		outages = outages[1:]
		if s.last <= missed.To+in.Ahead { // Else that one has left no pause.
			missed.Span = batch.Span{From: max(missed.To, s.last), To: sample.T - 1}
			in.noted.Add(missed, sample.Series)
			break
		}
	}
	in.resumed[sample.Series] = outages
}

// lastScrape is the time from which a series' next scrape is due.
func (s *series) lastScrape() int64 {
	if s.has(stamped) {
		return s.heardAt()
	}
	return s.last
}

// beforeNextStamp returns a time before any that a stamped series' next sample may have. However long it has
// lagged, that is not before its newest, since a collector reports timestamps that go back as a failure.
func (s *series) beforeNextStamp() int64 {
	before := s.beforeNextNote() - s.delay.millis()
	if s.has(stale) {
		return before
	}
	return max(before, s.last)
}

func (s *series) beforeNextNote() int64 { return shortOf(s.heardAt()-rounding, s.interval()) }

// expectStamped is expect for a stamped series. It is late only once its collector is, or has gone past its next scrape.
func (s *series) expectStamped(c *stream) (mark, due int64) {
	mark, due = min(c.sealed, s.beforeNextStamp()), c.due()
	if next := s.heardAt() + s.interval() + rounding; c.sealed > next {
		due = min(due, next)
	}
	return mark, due
}

// due is when more is to be expected of a collector. A sender whose clock runs fast has sealed the future, so its silence counts too.
func (c *stream) due() int64 { return min(c.sealed+c.held, c.heard) }

// delayOf is how late a series' next sample will be. A slow scrape holds its collector's seal back, and nothing is missing for that.
func (l *Lane) delayOf(s *series) centis {
	if c := l.collector(); c != nil && c.held > 0 {
		return centisOf(s.delay.millis() + c.held)
	}
	return s.delay
}

// hearFailing takes a collector's word on which stale markers are those of failures. A batch from its
// spool may be older than one that has come already, and so only adds to them.
func (in *Intake) hearFailing() {
	c := in.stream
	told := in.batch.Failing
	if c == nil || in.batch.Kind == batch.Push {
		return
	}
	if slices.Equal(told, c.failing) {
		return
	}
	defer in.tellFailures(slices.Clone(c.failing))
	if in.batch.Kind == batch.Sequenced && in.knowsFailures() {
		c.failing = c.failing[:0]
	} else if in.batch.Kind == batch.Sequenced { // Only those of an earlier run are in doubt, however wrong its clock was.
		c.failing = slices.DeleteFunc(c.failing, func(at int64) bool { return at > c.opened+in.Ahead })
	}
	c.failing = append(c.failing, told...)
	slices.Sort(c.failing)
	c.failing = slices.Compact(c.failing)
	c.failing = slices.Clone(c.failing[max(0, len(c.failing)-in.MaxSeries):]) // Each has a series at least.
}

// knowsFailures reports whether the failures that a batch leaves out are over. A collector that has restarted may have forgotten
// one, until it has had time to scrape, or has reached every target. And each run marks a failing series anew, and knows the failure only by
// that marker, which can be lost or re-dated. So a failure whose markers the shard lacks may stand for any that it has.
func (in *Intake) knowsFailures() bool {
	b := in.batch
	c := in.stream
	if c.failures() == 0 || slices.Equal(b.Failing, c.failing) {
		return true
	}
	unseen := map[int64]bool{}
	forgotten := false
	for _, at := range b.Failing {
		unseen[at] = true
	}
	unknown := unseen[batch.UnknownTarget]
	delete(unseen, batch.UnknownTarget)
	for _, at := range b.Samples.Times {
		delete(unseen, at)
	}
	for _, s := range in.all {
		if s.has(stale) {
			delete(unseen, s.last)
		}
		if s.status == failing && s.lastScrape() < c.opened {
			forgotten = forgotten || unknown || b.Seal < c.opened+s.usual(FirstInterval)+in.Times.Overdue.Milliseconds()
		}
	}
	return len(unseen) == 0 && !forgotten
}

// failures counts those that a collector has told of.
func (c *stream) failures() int { return len(c.failing) - int(bit(c.fails(batch.UnknownTarget))) }

// fails reports whether a collector has said that the stale markers at a time are those of a failure.
func (c *stream) fails(at int64) bool {
	_, found := slices.BinarySearch(c.failing, at)
	return found
}

// stampedFails judges a stamped series that is failing, and reports whether it still is. Should the
// note that ends the failure be lost, the failure is over when neither the collector nor an up tells of any.
func (v *review) stampedFails(i int32) bool {
	c := v.collector()
	if c.failures() == 0 && !v.judged.Fails(i, v.at(i).last) && !v.isHidden(i, v.now) {
		v.noted.Add(v.at(i).missing(absence.Failing, v.now), i)
		return false
	}
	v.followCollector(c)
	return true
}

// followCollector keeps a producer live by its collector's seals, for a failing series, which may be all that it has.
func (v *review) followCollector(c *stream) {
	if c != nil && v.now < c.due()+v.overdue*3/4 {
		v.timely, v.complete, v.next = true, min(v.complete, c.sealed), min(v.next, c.due())
	}
}
