package scraper

import (
	"time"

	"vouch/internal/clock"
)

const (
	// leastSkew is what is left to a wall clock, so that a right one's timestamps stay evenly spaced.
	leastSkew = 10
	// maxStampAge is how long before a scrape starts its loop may have read the wall clock.
	maxStampAge = 5000
)

// A moment is the start of a scrape, in milliseconds.
type moment struct {
	wall int64
	skew int64 // of the wall clock, ahead of the cluster's time
}

func readClocks(c *clock.Clock) moment {
	return moment{time.Now().UnixMilli(), c.Skew().Milliseconds()}
}

// date turns a timestamp from the wall clock into the cluster's time. Prometheus's scrape loop can
// only read the wall clock, and does not say whether a timestamp is its own or the target's, which
// must stay as it is. Its own are from just before the scrape, but for the stale markers of a target that
// has been removed. The wall clock may have been right when those were dated.
func (m moment) date(t int64, staleMarker bool) int64 {
	age := m.wall - t
	own := age >= 0 && (age < maxStampAge || staleMarker && (m.skew < 0 || age < m.skew))
	if !own || max(m.skew, -m.skew) < leastSkew {
		return t
	}
	return t - m.skew
}
