package lane

import "vouch/internal/storage/roster/absence"

// awaits ends a series if it is time to, and reports whether its next sample is still to be judged by its interval.
func (v *review) awaits(i int32) bool {
	s := v.at(i)
	switch {
	case s.has(stale):
		return v.readMarker(i)
	case s.has(stamped) && s.status == failing:
		if v.stampedFails(i) {
			return false
		}
	case s.has(leftOut):
		mark, due := v.expect(s)
		if v.now < due+exportWait {
			v.complete = min(v.complete, mark+v.lead(s))
			v.next = min(v.next, due+exportWait-v.overdue)
			return false
		}
	case s.status == overdue && v.abandoned(s):
		// History was never waited for, so it ends by its own time.
		until := v.now
		if s.heardAt() > s.lastScrape()+MaxDelay {
			until = s.last + s.usual(0) + endAfter
		}
		v.noted.Add(v.missingOf(i, absence.Overdue, until), i)
	case !s.has(unsealed|isUp) && v.collector().sealed > s.last+max(unmarkedAfter, 2*s.interval()):
		// A target that stamps its own samples gets no stale markers, and an older collector sends no notes.
	default:
		return true
	}
	v.setStatus(s, ended)
	return false
}

// readMarker decides what a stale marker means. It reports true while that cannot be known.
func (v *review) readMarker(i int32) bool {
	v.setStatus(v.at(i), ended)
	return false
}

// abandoned reports whether an overdue series' producer has carried on without it for long enough. The
// series of a collector that has died wait for it.
func (v *review) abandoned(s *series) bool {
	if c := v.collector(); c != nil && v.HasUp() && v.now > c.heard+v.overdue {
		return false
	}
	usual := s.usual(v.interval)
	since, away := max(s.heardAt()+usual, v.Returned), int64(0)
	for _, outage := range v.Outages { // Its sender could not have come through then.
		away += max(0, outage.To-max(outage.From, since))
	}
	return v.Through > s.last+usual+endAfter && v.now > max(since+away+endAfter, v.Listening+v.overdue)
}
