package roster

import (
	"cmp"
	"slices"
	"sync"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

// A collector knows what the roster can only infer for a push: each target's interval, and which series each scrape had.
// It says so in notes. They matter most for a stamped series, one whose target dates its samples. Those come at no
// steady interval, and may be older than the collector's seal, so the series is judged by its scrapes and not by its samples.
// Its heard is then the time of the last scrape that had it, and its delay is how long before a scrape a sample may be dated.

// rounding is the most by which a series' heard can be off.
const rounding = 500

// readNotes keeps those of a batch's notes that can be used, with their series' places in the producer, and in order.
// Each one's Before is then the interval that led to its scrape, whether or not the target's turn has moved.
func (r *Roster) readNotes(in *Intake) {
	if in.batch.Kind == batch.Push && !in.batch.Imported {
		r.dropStrayMarkers(in)
	}
	if in.stream == nil || in.batch.Kind == batch.Push {
		return
	}
	for _, n := range in.batch.Samples.Notes {
		if i := in.series[n.Series]; i >= 0 && n.T > 0 && n.T <= r.clock+r.limits.Ahead.Milliseconds() {
			n.Series, n.Interval, n.Before = uint32(i), min(n.Interval, maxGap), min(max(n.Before, n.Interval), maxGap)
			in.notes = append(in.notes, n)
		}
	}
	slices.SortStableFunc(in.notes, compareNotes)
	r.readSignOff(in)
	r.noteRemovals(in)
	r.dropRemovals(in)
	r.markForgotten(in)
}

func compareNotes(a, b batch.Note) int {
	return cmp.Or(cmp.Compare(a.Series, b.Series), cmp.Compare(a.T, b.T))
}

func (in *Intake) noteOn(s *Sample, kind batch.NoteKind) (batch.Note, bool) {
	i, ok := slices.BinarySearchFunc(in.notes, batch.Note{Series: uint32(s.Series), T: s.T}, compareNotes)
	if !ok || in.notes[i].Kind != kind {
		return batch.Note{}, false
	}
	return in.notes[i], true
}

// noteRemovals remembers which series a collector has let go. Its markers may be dropped in favour of a pusher, and if that
// one's were then dropped in favour of the collector, nothing would take the last value out of answers.
func (r *Roster) noteRemovals(in *Intake) {
	alone := sync.OnceValue(func() bool {
		successor, _ := r.successorOf(in.Producer, in.number)
		return successor == 0
	})
	for i := range in.Samples {
		sample, s := &in.Samples[i], &in.Producer.series[in.Samples[i].Series]
		had := s.said(collectorHas)
		s.say(collectorHas, !sample.isMarker())
		if !sample.isMarker() {
			s.say(collectorGone, false)
		} else if _, removed := in.noteOn(sample, batch.Removed); removed {
			s.say(collectorGone, alone())
			// A stamped series has ended before its marker comes, and so cannot be left to another collector. The first to let it go waits for that instead.
			s.say(collectorHas, had && s.has(stamped) && !s.has(stale) && !alone() && in.Producer.isSharedAt(sample.T))
			// It is dated before it is sent, and the pusher may have scraped once more in between. It must come after that value.
			final := i+1 == len(in.Samples) || in.Samples[i+1].Series != sample.Series
			if final && alone() && s.said(pusherGone) && in.meetsPush(s) && !s.has(stale) && sample.T <= s.last {
				sample.T = s.last + 1
				in.Producer.foreign = max(in.Producer.foreign, sample.T)
			}
		}
	}
}

// endsBoth reports whether a marker is the end of a series, because its other sender has let it go already.
func (s *series) endsBoth(marker int64, other lastWords) bool {
	return s.said(other) && marker > s.last
}

// dropRemovals drops the stale markers of a target that has only moved. They would hide the samples of whoever scrapes it now.
// A slower collector may not have had its turn since the old one's last. So a healthy series is left to that as at a sign-off,
// unless it has been left to this one already: then both have let it go.
func (r *Roster) dropRemovals(in *Intake) {
	if !slices.ContainsFunc(in.notes, func(n batch.Note) bool { return n.Kind == batch.Removed }) {
		return
	}
	p := in.Producer
	successor, _ := r.successorOf(p, in.number)
	targets := sync.OnceValue(func() *targetIndex { return r.indexTargets(p) })
	fails := func(i int32) bool { return len(p.failures) > 0 && targets().failingBy(targets().of(i), in.number) >= 0 }
	in.Samples = slices.DeleteFunc(in.Samples, func(marker Sample) bool {
		n, removed := in.noteOn(&marker, batch.Removed)
		s := &p.series[marker.Series]
		if successor == 0 && (removed && r.awaitFailed(p, pusherHas, marker, targets) || s.endsBoth(marker.T, pusherGone)) {
			return false
		}
		recent := s.last > marker.T-max(int64(n.Interval), s.interval())-p.times.Overdue.Milliseconds()
		// The note that ends a stamped series makes it this collector's again, though its newest sample may be a pusher's.
		outlived := s.has(stamped) && s.said(pusherHas) && p.isPushedAt(marker.T) && marker.T <= s.last
		moved := removed && marker.isMarker() && (s.stream != in.number || s.pushes > 0 || outlived) && recent
		if removed && marker.isMarker() && s.last > marker.T-lookback && s.status < failing && !s.has(stale|stamped) {
			switch c := p.collectorOf(s); {
			case s.stream != in.number && c != nil && s.pushes == 0: // Its interval may still be that of the old collector.
				if moved = moved || !r.silent(p, c); moved {
					s.flags |= inherited
				}
			case !moved && successor != 0 && p.isSharedAt(marker.T) && !s.has(inherited) && !fails(marker.Series):
				moved, in.successor = true, successor
				in.left.Add(marker.Series)
			}
		}
		if moved { // The collector's partials include it.
			p.foreign = max(p.foreign, marker.T)
			s.say(collectorHas, s.said(collectorHas) && !s.has(stamped))
		} else if removed && marker.isMarker() {
			r.awaitOther(p, marker)
		}
		if moved && s.has(isUp) {
			p.failFrom(marker.Series, marker.T)
		}
		return moved
	})
}

// dropStrayMarkers does the same for a Prometheus that has let go of a target, or fails to scrape it, while a collector has it.
// The collector marks the series itself when it goes. So one at the very time of one of its scrapes may be a copy of its own, and stays.
func (r *Roster) dropStrayMarkers(in *Intake) {
	p := in.Producer
	if !p.hasCollector() {
		return
	}
	collector := sync.OnceValue(func() uint8 {
		number, _ := r.successorOf(p, 0)
		return number
	})
	// A pusher that is much quicker has all of a collector's series between two of its scrapes.
	outrun := sync.OnceValue(func() bool { return collector() != 0 && !p.hasSeriesOf(collector()) })
	targets := sync.OnceValue(func() *targetIndex { return r.indexTargets(p) })
	in.Samples = slices.DeleteFunc(in.Samples, func(marker Sample) bool {
		s := &p.series[marker.Series]
		if marker.isMarker() || marker.T > s.last { // An older value, such as one that a standby had held, may well follow the marker.
			s.say(pusherGone, marker.isMarker())
		}
		if marker.isMarker() && collector() != 0 && r.awaitFailed(p, collectorHas, marker, targets) {
			return false
		}
		if s.endsBoth(marker.T, collectorGone) || s.pushes > 0 && !s.said(collectorHas) { // A collector that is failing marks it only once.
			return false
		}
		shared := marker.isMarker() && s.status < failing && !s.has(stale|stamped) && p.isPushedAt(marker.T)
		// What looks like a gap may be only the time between two scrapes of a slower collector, if that was there by then.
		if shared && s.said(collectorHas) && collector() != 0 && marker.T != s.last && marker.T > max(p.streams[collector()-1].opened, s.last-lookback) {
			return true
		}
		if shared && marker.T > s.last {
			// After a push, the schedule that the series shows is the pusher's own.
			if c := p.collectorOf(s); c != nil && s.pushes > 0 && !r.silent(p, c) || s.stream == 0 && s.first <= p.pushedUntil && outrun() {
				return true
			}
		}
		scraped := marker.isMarker() && p.collectorOf(s) != nil && s.status < failing && !s.has(stale)
		scraped = scraped && (!s.has(unsealed) || s.has(stamped) || s.pushes > 0) // Else its collector has restarted, and not had it since.
		near := s.lastScrape()-lookback < marker.T && marker.T < s.lastScrape()+s.interval()+p.times.Overdue.Milliseconds()
		return scraped && near && !p.onSchedule(s, marker.T) && !p.lacksScrape(marker.Series, marker.T)
	})
}

// onSchedule is true to the millisecond, which another scraper's times hardly ever are. A series that has missed every other
// scrape seems to have twice its interval, and its producer's then says when it was due.
func (p *Producer) onSchedule(s *series, at int64) bool {
	interval := s.interval()
	if p.interval > 0 && interval%p.interval == 0 {
		interval = p.interval
	}
	return at == s.last || interval > 0 && (at-s.last)%interval == 0
}

// lacksScrape reports whether a time is before a series' first sample, or in one of its gaps. A marker hides nothing there.
func (p *Producer) lacksScrape(i int32, at int64) bool {
	return at < p.series[i].first || slices.ContainsFunc(p.absences, func(a *Absence) bool {
		return a.Cause == Gap && !a.Merged && a.From < at && at <= a.To && a.Series.Has(i)
	})
}

// extendNoted is extend, for a sample on which there may be a note.
func (r *Roster) extendNoted(in *Intake, sample *Sample, first bool) {
	p, s := in.Producer, &in.Producer.series[sample.Series]
	if in.stamped.Has(sample.Series) {
		if len(p.refused) > 0 && s.last == batch.Never {
			r.endRefused(p, absence.Brief(p.name(sample.Series)), sample.T)
		}
		r.reachSample(in, sample)
		if s.status == failing && sample.isMarker() && s.last != batch.Never { // The open absence begins no sooner than the newest sample.
			r.noted.Add(s.missing(Failing, sample.T), sample.Series)
		}
		s.last, p.through, in.news = sample.T, max(p.through, sample.T), true
		return
	}
	if in.batch.Imported {
		r.extendImported(in, sample, first)
		return
	}
	n, stated := in.noteOn(sample, batch.Scraped)
	if stated { // If the interval has changed, either may have led to this sample.
		s.setInterval(max(int64(n.Before), s.usual(0)))
	}
	r.extend(in, sample, first)
	if stated {
		s.setInterval(int64(n.Interval))
	}
}

func (s *series) setInterval(interval int64) {
	s.gaps, s.flags, s.slow = [2]int32{int32(interval), int32(interval)}, s.flags&^early, interval > maxInterval
}

// followScrapes takes the notes on stamped series. It comes after a batch's ups are noted, and before its samples extend their series.
func (r *Roster) followScrapes(in *Intake) {
	p := in.Producer
	for _, n := range in.notes {
		if n.Kind < batch.Stamped {
			continue
		}
		i, s := int32(n.Series), &p.series[n.Series]
		if n.Lag > maxDelay { // No answer would wait that long, so it is judged by its samples, and found overdue.
			if s.status != ended && n.T-int64(n.Lag) < s.last { // They are behind its newest, and would not show that it is still there.
				s.flags = s.flags&^stamped | unsealed
				s.hear(r.clock)
			}
			continue
		}
		in.stamped.Add(i)
		switch second := (n.T + rounding) / 1000; {
		case !s.has(stamped):
			if s.has(stale) && s.status != ended { // Only that flag says that its open absence begins at its marker.
				r.noted.Add(s.missing(Failing, n.T-1), i)
			}
			s.flags, s.replica, s.pushes = s.flags&isUp|unsealed|stamped, 0, 0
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
		if n.Kind == batch.Gone && !s.has(isUp) && len(p.failures) > 0 {
			// A Prometheus that is federated leaves out the series of a target that it fails to scrape, and shows only its up.
			if own := r.targetsOf(in).of(i); own != nil && (r.targetsOf(in).recovery(own, n.T) > n.T || r.targetsOf(in).failingBy(own, in.number) >= 0) {
				n.Kind = batch.Failed
				if s.status < failing { // A marker of the shard's may come with the note, and the open absence would begin only at that.
					r.noted.Add(s.missing(Failing, n.T), i)
				}
			}
		}
		missed := n.T-s.heardAt() > max(int64(n.Before), s.interval())*3/2+rounding
		switch {
		case n.Kind == batch.Failed || s.status == ended:
		case s.status == failing:
			r.noteUnscraped(in, i, s.missing(Failing, n.T-1))
		case missed:
			r.noteUnscraped(in, i, s.missing(Gap, n.T-1))
		}
		own := s.stream == in.number // Another collector may have ended it by letting its target go.
		s.stream, p.recatalog = in.number, p.recatalog || s.status == overdue
		switch {
		case n.Kind == batch.Gone:
			p.setStatus(s, ended)
		case n.Kind == batch.Failed && (s.status != ended || !own):
			p.setStatus(s, failing)
		case n.Kind == batch.Stamped:
			if s.status > overdue {
				p.setStatus(s, overdue) // It is waited for again once it is on time.
			}
			s.hear(n.T)
			s.setInterval(int64(n.Interval))
			s.delay, s.lastDelay, in.news = centisOf(int64(n.Lag)), 0, true
		}
	}
}

// noteUnscraped notes what a stamped series has missed, up to the scrape that has it again.
func (r *Roster) noteUnscraped(in *Intake, i int32, missed absence.Extent) {
	r.noted.Add(missed, i)
	if in.resumed == nil {
		in.resumed = map[int32][]absence.Extent{}
	}
	in.resumed[i] = append(in.resumed[i], missed)
}

// unscrapedUntil returns the end of the last outage of a producer's series, among those that are recorded and some more.
// One that is stamped, or is failing, can end without a further marker, so that can be long after its newest sample.
func (p *Producer) unscrapedUntil(noted []*Absence) int64 {
	until := batch.Never
	for _, a := range slices.Concat(p.absences, noted) {
		if a.Cause != Failing && a.Cause != Gap || a.To <= until {
			continue
		}
		for i := range a.Series.All {
			if a.Cause == Failing || p.series[i].has(stamped) {
				until = a.To
				break
			}
		}
	}
	return until
}

// reachSample carries that on to the first sample after it. A target whose clock runs fast would have
// dated the missing samples after their scrapes, and so perhaps after the one that ended the outage.
func (r *Roster) reachSample(in *Intake, sample *Sample) {
	s := &in.Producer.series[sample.Series]
	outages := in.resumed[sample.Series]
	if len(outages) == 0 || s.last == batch.Never || sample.T-s.last <= s.interval()*3/2 {
		return
	}
	// A backlog may have several outages, and each pause in its samples is for the first that has begun.
	for len(outages) > 0 && outages[0].From < sample.T {
		missed := outages[0]
		outages = outages[1:]
		if s.last <= missed.To+r.limits.Ahead.Milliseconds() { // Else that one has left no pause.
			missed.Span = batch.Span{From: max(missed.To, s.last), To: sample.T - 1}
			r.noted.Add(missed, sample.Series)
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
func (p *Producer) delayOf(s *series) centis {
	if c := p.collectorOf(s); c != nil && c.held > 0 {
		return centisOf(s.delay.millis() + c.held)
	}
	return s.delay
}

// hearFailing takes a collector's word on which stale markers are those of failures. A batch from its
// spool may be older than one that has come already, and so only adds to them.
func (r *Roster) hearFailing(in *Intake) {
	c, told := in.stream, in.batch.Failing
	if c == nil || in.batch.Kind == batch.Push {
		return
	}
	if in.batch.Kind == batch.Sequenced && in.knowsFailures() {
		c.failing = c.failing[:0]
	} else if in.batch.Kind == batch.Sequenced { // Only those of an earlier run are in doubt, however wrong its clock was.
		c.failing = slices.DeleteFunc(c.failing, func(at int64) bool { return at > c.opened+r.limits.Ahead.Milliseconds() })
	}
	c.failing = append(c.failing, told...)
	slices.Sort(c.failing)
	c.failing = slices.Compact(c.failing)
	c.failing = slices.Clone(c.failing[max(0, len(c.failing)-r.limits.MaxSeries):]) // Each has a series at least.
}

// knowsFailures reports whether the failures that a batch leaves out are over. A collector that has restarted may have forgotten
// one, until it has had time to scrape, or has reached every target. And each run marks a failing series anew, and knows the failure only by
// that marker, which can be lost or re-dated. So a failure whose markers the shard lacks may stand for any that it has.
func (in *Intake) knowsFailures() bool {
	p, b, c := in.Producer, in.batch, in.stream
	if c.failures() == 0 || slices.Equal(b.Failing, c.failing) {
		return true
	}
	unseen, forgotten := map[int64]bool{}, false
	for _, at := range b.Failing {
		unseen[at] = true
	}
	unknown := unseen[batch.UnknownTarget]
	delete(unseen, batch.UnknownTarget)
	for _, at := range b.Samples.Times {
		delete(unseen, at)
	}
	p.eachOf(in.number, func(_ int32, s *series) {
		if s.has(stale) {
			delete(unseen, s.last)
		}
		if s.status == failing && s.lastScrape() < c.opened {
			forgotten = forgotten || unknown || b.Seal < c.opened+s.usual(firstInterval)+p.times.Overdue.Milliseconds()
		}
	})
	return len(unseen) == 0 && !forgotten
}

// failures counts those that a collector has told of.
func (c *stream) failures() int { return len(c.failing) - int(bit(c.fails(batch.UnknownTarget))) }

// fails reports whether a collector has said that the stale markers at a time are those of a failure.
func (c *stream) fails(at int64) bool {
	if len(c.failing) <= maxFailures { // In format 4 they may be in any order.
		return slices.Contains(c.failing, at)
	}
	_, found := slices.BinarySearch(c.failing, at)
	return found
}

// stampedFails judges a stamped series that is failing, and reports whether it still is. Should the
// note that ends the failure be lost, the failure is over when neither the collector nor an up tells of any.
func (v *review) stampedFails(i int32) bool {
	c := v.collectorOf(&v.series[i])
	if (c == nil || c.failures() == 0) && !v.stillFails(i) {
		v.noted.Add(v.series[i].missing(Failing, v.now), i)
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
