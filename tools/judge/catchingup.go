package main

import (
	"slices"
	"time"
)

// A host that was absent may stay named after its backlog has been acknowledged, and count against coverage from where that began.
const (
	catchingUp     = "catching_up"
	longestCatchUp = 30 * time.Second
	// overdue is the least by which a host is late before it is absent.
	overdue = 10 * time.Second
)

// catchesUpFrom returns the first scrape of a backlog for which an answer may still name a host.
func (f *Fleet) catchesUpFrom(h *Host, sent, done time.Time) (scrape int, may bool) {
	for _, push := range h.history { // It is a backlog too, if it came late enough.
		if sent.Sub(push.acked) < longestCatchUp && f.timeOf(h, push.from).Time().Add(overdue).Before(push.acked) {
			return push.from, true
		}
	}
	for n := h.ackedBy(sent.Add(-longestCatchUp)); n < h.sentBy(done); n++ {
		if absentAt := f.timeOf(h, n).Time().Add(overdue); absentAt.Before(done) && h.ackedBy(absentAt) <= n {
			return n, true
		}
	}
	return 0, false
}

// mayNameCatchingUp is true also if a brief certificate does not list them all. It may be nil.
func (c *Certificate) mayNameCatchingUp() bool {
	if c == nil {
		return false
	}
	listed := c.Producers.Absent
	return len(listed) < c.Producers.AbsentCount || slices.ContainsFunc(listed, func(a Absent) bool { return a.State == catchingUp })
}
