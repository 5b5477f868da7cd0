package tables

import (
	"sync"
	"sync/atomic"
)

// A backlog watches for a flood of late samples, such as a region sends when it comes back. Each piece of
// it changes all the steps after it, so a repair that is made while it flows is wasted, and takes the cores
// that would end it sooner. So costly repairs wait a moment for it to ebb, and are then made all together.
type backlog struct {
	mu          sync.Mutex
	began, last int64
	lines       int
	owed        bool // a round of repairs

	pending atomic.Bool // that round has not ended
}

// These are in milliseconds, but for the first.
const floodLines, lateBy, ebbAfter, longestFlood = 32, 20_000, 200, 4000

func (b *backlog) note(c change, clock int64) {
	if c.last >= clock-lateBy {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if clock-b.last >= ebbAfter {
		b.began, b.lines = clock, 0
	}
	b.last, b.lines = clock, b.lines+1
	b.owed = b.owed || b.lines == floodLines
}

func (b *backlog) flowing(clock int64) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.lines >= floodLines && clock-b.last < ebbAfter && clock-b.began < longestFlood
}

// state also reports, once, that a flood has ebbed.
func (b *backlog) state(clock int64) (flowing, ebbed bool) {
	flowing = b.flowing(clock)
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.owed {
		b.pending.Store(true)
	}
	ebbed, b.owed = b.owed && !flowing, b.owed && flowing
	return flowing, ebbed
}

// Flooded reports whether late samples are pouring in, and have not been for long.
func (t *Tables) Flooded() bool { return t.tended.Load() && t.backlog.flowing(t.clock.Load()) }
