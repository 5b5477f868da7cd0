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

// A backlog is a host's first late scrape that a query sent at some time may still name it for.
type backlog struct {
	found        bool
	scrape       int
	sent, absent time.Time // an answer must be later than these
}

func (b *backlog) shownBy(done time.Time) bool {
	return b.found && !b.sent.After(done) && b.absent.Before(done)
}

func (f *Fleet) backlogAt(h *Host, sent time.Time) (b backlog) {
	for _, push := range h.history { // It is a backlog too, if it came late enough.
		if sent.Sub(push.acked) < longestCatchUp && f.timeOf(h, push.from).Time().Add(overdue).Before(push.acked) {
			return backlog{found: true, scrape: push.from}
		}
	}
	first := h.ackedBy(sent.Add(-longestCatchUp)) - h.preloaded
	h.locked(func() {
		for i := first; i < len(h.sent) && !b.found; i++ {
			if absent := f.timeOf(h, h.preloaded+i).Time().Add(overdue); i >= len(h.acked) || h.acked[i].After(absent) {
				b = backlog{true, h.preloaded + i, h.sent[i], absent}
			}
		}
	})
	return b
}

// catchesUpFrom returns the first scrape of a backlog for which an answer may still name a host.
func (f *Fleet) catchesUpFrom(h *Host, sent, done time.Time) (scrape int, may bool) {
	b := f.backlogAt(h, sent)
	return b.scrape, b.shownBy(done)
}

// mayNameCatchingUp is true also if a brief certificate does not list them all. It may be nil.
func (c *Certificate) mayNameCatchingUp() bool {
	if c == nil {
		return false
	}
	listed := c.Producers.Absent
	return len(listed) < c.Producers.AbsentCount || slices.ContainsFunc(listed, func(a Absent) bool { return a.State == catchingUp })
}
