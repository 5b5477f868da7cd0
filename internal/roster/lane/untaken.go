package lane

import (
	"slices"

	"vouch/internal/wire/batch"
)

// A collector goes on sealing while it waits for a removed target to come back, and only then sends the markers.
// Meanwhile it makes good nothing that a live pusher lacks.

// Untaken returns the steps from a turn of a series that its collector has sealed without a sample. It is empty if there is none.
func (l *Lane) Untaken(column int32) batch.Span {
	c := l.collector()
	if c == nil || !l.Has(column) || !c.hasPassed(l.peek(column)) {
		return batch.Span{}
	}
	s := l.peek(column)
	return batch.Span{From: shortOf(s.last, s.interval()), To: batch.Forever}
}

func (c *stream) hasPassed(s *series) bool {
	longest := int64(max(s.gaps[0], s.gaps[1]))
	return s.timed() && !s.has(stale|stamped|unsealed) && c.sealed >= s.last+longest+jitter(longest)
}

// noteUntaken has the verdict worked out again if it rests on such a turn. It comes before a collector's batch, and after it.
func (l *Lane) noteUntaken() {
	if !l.Shared {
		return
	}
	for i, s := range l.all {
		lacks := func(other *Lane) bool { return other != l && other.Has(i) && other.peek(i).status == overdue }
		if l.stream.hasPassed(s) && slices.ContainsFunc(l.Lanes, lacks) {
			l.Changed = true
			return
		}
	}
}
