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
	interval, apart := s.interval(), max(at-s.last, s.last-at)
	return apart == 0 || interval != 0 && (apart+interval/100)%interval <= interval/50
}

// FailedAt reports whether a scrape is known to have failed at just some time.
func (l *Lane) FailedAt(at int64) bool { return l.scrapes.FailedAt(at) }

// EndedBy reports whether a scrape of a series' target succeeded at just the time of one of its stale markers.
func (l *Lane) EndedBy(column int32, marker int64) bool {
	return slices.ContainsFunc(l.upsOf(column), func(up int32) bool { return l.scrapes.PartingOf(up, marker).Reached == marker })
}
