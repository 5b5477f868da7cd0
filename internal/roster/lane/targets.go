package lane

import (
	"slices"

	"vouch/internal/wire/batch"
)

// upsOf returns a series' own ups: those that its labels agree with, or else the only one of its job. It is nil if labels do not tell.
func (l *Lane) upsOf(column int32) []int32 {
	j := l.judge()
	return j.Ups(nil, column)
}

// goesOn reports whether more is to come of an up.
func (s *series) goesOn() bool { return !s.has(stale) && s.status != ended && s.last != batch.Never }

// turnAt reports whether a time is that of one of an up's scrapes, past or to come.
func (s *series) turnAt(at int64) bool {
	interval := s.interval()
	apart := max(at-s.last, s.last-at)
	return apart == 0 || interval != 0 && (apart+interval/100)%interval <= interval/50
}

// FailedAt reports whether a scrape is known to have failed at just some time.
func (l *Lane) FailedAt(at int64) bool { return l.scrapes.FailedAt(at) }

// EndedBy reports whether a scrape of a series' target succeeded at just the time of one of its stale markers.
func (l *Lane) EndedBy(column int32, marker int64) bool {
	return slices.ContainsFunc(l.upsOf(column), func(up int32) bool { return l.scrapes.PartingOf(up, marker).Reached == marker })
}

// takeTargetsPace gives a pushed series with one sample the interval of the up that has just that timestamp. It was in that
// scrape, so the next one owes its second sample or a stale marker.
func (l *Lane) takeTargetsPace(i int32) {
	s := l.at(i)
	if s.gaps[0] != 0 || !s.remoteWritten() || s.has(isUp|stale|stray) || s.status > overdue {
		return
	}
	if interval := l.scrapeIntervalAt(i, s.last); interval >= oneRound && interval <= MaxInterval {
		s.gaps[0] = int32(interval)
		s.former = 0
		l.Changed = l.Changed || s.status == overdue
	}
}

// keepTargetsPace is the same for a series that began while its up was held to a former interval. Its own gaps may all be holes.
func (l *Lane) keepTargetsPace(i int32) {
	s := l.at(i)
	if s.gaps[0] == 0 || s.former != 0 || !s.remoteWritten() || s.has(isUp|stale|stray|regular|early) || s.status > overdue {
		return
	}
	j := l.judge()
	up, found := j.NearestUp(i)
	if !found || !l.hadTurn(up, s.last) {
		return
	}
	if pace := int64(l.at(up).former); pace >= oneRound && s.interval() > pace+jitter(pace) {
		s.gaps[0] = int32(pace)
		l.Changed = true
	}
}

// scrapeIntervalAt returns the interval of a series' target if that was scraped at just some time, or else 0. It may be another producer's.
func (l *Lane) scrapeIntervalAt(i int32, at int64) int64 {
	j := l.judge()
	if up, found := j.NearestUp(i); found && l.hadTurn(up, at) {
		if l.at(up).gaps[1] == 0 { // Its only gap may be a hole.
			return l.formerLabelsPace(up)
		}
		return l.at(up).paceBesideThaw()
	}
	heard := l.scrapes.Heard()
	for n := 1; n < len(heard); n++ {
		if heard[n].At == at && heard[n].Binds && heard[n-1].Target == heard[n].Target {
			return at - heard[n-1].At
		}
	}
	return 0
}

// hadTurn reports whether a target was scraped at just some time, or its up has lost the turn of that time.
// A sender that crashes in mid-scrape loses what some of its queues held.
func (l *Lane) hadTurn(up int32, at int64) bool {
	isPast := l.at(up).last > at || l.at(up).status == overdue
	return l.scrapes.ScrapedIn(up, batch.Span{From: at - 1, To: at}) || isPast && l.scrapes.HasLost(up, at)
}

// paceBesideThaw is an up's scrapeInterval, unless that is only the step from a thawed sender's scrape to its next turn.
func (s *series) paceBesideThaw() int64 {
	for _, interval := range [...]int64{s.scrapeInterval(), s.interval()} {
		if interval >= oneRound {
			return interval
		}
	}
	return int64(max(s.gaps[0], s.gaps[1]))
}
