package format7

import (
	"slices"

	"vouch/internal/wire/batch"
)

// isTurn reports whether a published series lacks a value at t, unless some lane supplies that scrape. interval may be unknown.
func (c *column) isTurn(t, interval int64) bool {
	if c.last == batch.Never || c.ended {
		return t > c.last
	}
	return interval != 0 && t >= c.last+interval-interval/10
}

// endsForAllReplicas reports whether a marker is a replica's, and every other replica that has had the series has sent one too.
func (s *Splice) endsForAllReplicas(lane Lane, i int32) bool {
	goesOn := func(t track) bool {
		return t.lane != lane && s.source.Sender(t.lane).Replica && !s.source.Standing(t.lane, i).Marker
	}
	return s.source.Sender(lane).Replica && !slices.ContainsFunc(s.columns[i].tracks, goesOn)
}

// Unsealed returns the time of a column's first value that answers lack while it waits, though it does not hold the seal.
// That is so if it came late. The time is batch.Forever if there is none.
func (s *Splice) Unsealed(i int32) int64 {
	c := &s.columns[i]
	first := batch.Forever
	for _, w := range c.waiting {
		if w.marker || w.holds {
			continue
		}
		interval := s.orPresumed(s.source.Standing(w.lane, i).Interval, i)
		// One that is a little before the leader's turn takes its place if the leader misses it.
		standsIn := interval != 0 && w.t >= c.last+leastGap(interval)
		if standsIn {
			first = min(first, w.t)
		}
		mayFillHole := w.t < c.since
		if mayFillHole || c.isTurn(w.t, interval) || standsIn && s.hadMissedTurn(i, interval, w.arrived) {
			return min(first, w.t)
		}
	}
	return batch.Forever
}

// hadMissedTurn reports whether the next value of a column's owner was overdue at a time.
func (s *Splice) hadMissedTurn(i int32, interval, now int64) bool {
	c := &s.columns[i]
	return c.owner != nobody && now > c.last+interval+s.source.Standing(c.owner, i).Delay+turnWait
}
