package lane

import (
	"slices"

	"vouch/internal/wire/format"
)

// A backlog that comes little faster than it grows has nearly the same delay from one sample to the next, as a sender has that is
// always late. Were that learned, its producer would be live long before it had caught up, and every piece would change its
// verdict. What tells the two apart is that a backlog ends: so an absent lane learns no delay while it makes up ground.
// See journal/decisions/completeness/slow-drains.md.

// A drain follows the backlog of an absent lane. The zero value has seen none.
type drain struct {
	// soonestEnd is the earliest that any batch has said it would be over, at the slowest gain from then on.
	// Only a batch that beats it counts, so the jitter of a late sender soon stops passing for a gain.
	soonestEnd int64
	gained     int64 // when one last did
}

// NoteArrival comes before a batch's samples are taken, with their times.
func (l *Lane) NoteArrival(times []int64) {
	if !l.GoesBy(format.SlowDrains) {
		return
	}
	d := &l.drain
	if l.state != Absent && !l.isDraining() {
		*d = drain{}
	}
	if l.state != Absent || len(times) == 0 {
		return
	}
	newest := slices.Max(times)
	end := l.Clock + slowestGain*(l.Clock-newest)
	switch begins := d.soonestEnd == 0 || l.Clock > l.heard+l.longestLull(); {
	case newest <= l.newest:
	case begins && l.Clock-newest <= l.Wait: // If that is learned, summaries wait for it, and it costs nothing.
		d.soonestEnd = 0
	case begins:
		d.soonestEnd = end
	case end < d.soonestEnd:
		*d = drain{end, l.Clock}
	}
}

// longestLull is how long a backlog may pause.
func (l *Lane) longestLull() int64 { return l.interval + l.Times.Overdue.Milliseconds() }

func (l *Lane) isDraining() bool {
	return l.drain.gained != 0 && l.Clock <= l.drain.gained+l.longestLull()
}

// learnsDelays is false while a sample's delay may be the cluster's doing, or a backlog's.
func (l *Lane) learnsDelays() bool {
	return l.Clock > l.listening()+l.Times.Overdue.Milliseconds() && !l.isDraining()
}
