package format7

// What has held up one replica has mostly held up the other too, and their queues then drain in any order. If each took over
// from the other as it got ahead, every sample would cost several reads, and a server that was behind would stay so.

// longestLateWait bounds how much longer a late value waits for its leader. Its series is named meanwhile, or the seal held.
const longestLateWait = 20_000

// lateDue returns until when a value waits for being late: for as long again, and at least as long as its lane's older ones.
// The time in which the cluster holds both replicas up does not count against the leader.
// That word must last until the next tick, and a log that is far behind has few.
func (s *Splice) lateDue(w wait, i int32, leader Lane) (until int64) {
	own, leaders := s.source.Sender(w.lane), s.source.Sender(leader)
	if !own.Replica || !leaders.Replica {
		return decided
	}
	usual := s.source.Standing(w.lane, i).Delay
	of := func(w wait) int64 { return w.arrived + min(w.arrived-w.t-usual, longestLateWait) }
	until = max(of(w), min(own.HeldUp, leaders.HeldUp)+longestLateWait)
	for _, older := range s.columns[i].waiting {
		if older.lane == w.lane && older.t < w.t && !older.marker {
			until = max(until, of(older))
		}
	}
	return until
}

// isAhead reports whether a wait is for a value that nothing published can bear on yet, and whose interval is known.
func (s *Splice) isAhead(w wait, i int32) bool {
	c, standing := &s.columns[i], s.source.Standing(w.lane, i)
	steady := standing.Interval != 0 && !standing.Slowing && standing.Interval == c.group.interval()
	return !w.marker && !c.ended && steady && w.t >= c.last+leastGap(standing.Interval) && s.areRivals(w.lane, c.owner)
}
