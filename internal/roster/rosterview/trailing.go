package rosterview

// A sender's usual delay is learned only if it is even, and not too long. One that sends in bursts, or from further behind,
// stays absent however long it goes on. Answers need no more than that, but its alerts must still be decided.

// A trailing is what an absent producer's arrivals have shown.
type trailing struct {
	since, lag int64 // when it last gained on the present, as a backlog does, and how far behind that left it
	until      int64 // when it will have been silent for too long, or 0 unless it has kept pace since then
}

// Trails reports whether a producer is absent only because it is behind: its samples keep coming, at the pace at which they are taken.
func (a *Absentee) Trails() bool { return a.State == Absent && a.clock < a.trailing.until }

// follow takes over from the producer's last absentee, which may be nil, at a log time.
func (a *Absentee) follow(was *Absentee, clock int64) {
	if a == nil || was == nil || a.State != Absent || was.State != Absent || int64(a.excuse.Held.Until)*1000 > clock {
		return
	}
	a.trailing = was.trailing
	switch lag := clock - a.Through; {
	case a.Through <= was.Through:
	case a.trailing.since == 0 || lag < a.trailing.lag-SilentAfter/2:
		a.trailing = trailing{since: clock, lag: lag}
	case clock >= a.trailing.since+SilentAfter:
		a.trailing.until = clock + a.interval + SilentAfter
	}
}
