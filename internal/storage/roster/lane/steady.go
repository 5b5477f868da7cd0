package lane

import (
	"slices"

	"vouch/internal/storage/roster/evidence"
	"vouch/internal/wire/batch"
)

// Nearly every sample is the next of a regular series, just one interval after its last. It teaches a lane only how late it came.
// This file is a short way for those, to the same state as an Intake and a review give.

// isSteady reports whether a series is an ordinary one of a scrape, and has kept exactly to its interval.
func (s *series) isSteady() bool {
	return s.flags == unsealed|regular && s.gaps[0] == s.gaps[1] && s.gaps[0] <= MaxInterval && s.former == 0 && s.status == expected
}

// HasSteadyScrapes reports whether any of its series can be steady. Those of a sender that jitters, or that passes on its targets' timestamps, are not.
func (l *Lane) HasSteadyScrapes() bool {
	remoteWrite := l.Sender.Kind == evidence.Anonymous || l.Sender.Kind == evidence.Replica
	return remoteWrite && l.state == Live && l.HasUp() && l.rhythms == nil && l.counts == nil && !l.NoShortcuts
}

// AppendSteady appends the places of those columns whose series a value at a time simply carries on.
func (l *Lane) AppendSteady(places []int32, columns []int32, t int64) []int32 {
	for place, column := range columns {
		if !l.Has(column) {
			continue
		}
		if s := l.at(column); s.isSteady() && t-s.last == int64(s.gaps[0]) && t >= l.complete && !l.scrapes.IsCount(column) {
			places = append(places, int32(place))
		}
	}
	if n := len(places); n > 0 && l.at(columns[places[n-1]]).last/bindEvery != t/bindEvery { // See offerTimes.
		return places[:0]
	}
	return places
}

// CarryOn takes the values of such series. The rest of their batch must follow in an Intake.
func (l *Lane) CarryOn(columns []int32, t int64) {
	learns := l.Clock > l.listening()+l.Times.Overdue.Milliseconds()
	for _, column := range columns {
		s := l.at(column)
		if learns {
			s.learnDelay(l.Clock - t)
		} else {
			s.lastDelay = s.delay
		}
		s.hear(l.Clock)
		s.last = t
	}
	l.newest = max(l.newest, t)
}

// punctual reports whether a series is steady and well in time, so that a review has nothing to decide about it. due is as in expect.
func (v *review) punctual(s *series) (due int64, ok bool) {
	due = min(s.last, s.heardAt()) + int64(s.gaps[0]) + s.delay.millis()
	return due, s.isSteady() && due > v.punctualAfter && s.delay.millis() <= v.Wait
}

// IsLarge reports whether the lane has so many series that its scrapes' pieces are worth gathering.
func (l *Lane) IsLarge() bool { return len(l.series) > manySeries }

// HasAll reports whether the sender has had a sample of each of some series.
func (l *Lane) HasAll(columns []int32) bool {
	return len(l.series) == l.Labels.Len() || !slices.ContainsFunc(columns, func(column int32) bool { return !l.Has(column) })
}

// CalmUntil returns the log time before which none of the lane's timers runs out, unless it has news.
func (l *Lane) CalmUntil() int64 {
	switch {
	case l.state == Retired:
		return batch.Forever
	case l.state == Absent, l.opening.at != 0, l.ReviewIsDue():
		return l.Clock
	}
	return l.due + l.Times.Overdue.Milliseconds()/2
}
