package capacity

import "time"

const (
	// surgeLingers is how long after a backlog its memory may still be on the heap: that of its absences, its changes and its rounds.
	surgeLingers = 5 * time.Minute
	// longestSurge ends one in any case, since some fleets always have late samples.
	longestSurge = 30 * time.Minute
	// dearestSeries is how many times its count a new series is allowed to have taken.
	dearestSeries = 4
)

// A surge tells what a backlog takes for a while from what series take for good. The heap cannot, and a sender
// drops the samples of a series that is refused. So series have grown by no more than their count can explain.
type surge struct {
	until, calmAt time.Time
	calm          int64 // what was pressing before it
	// The heap shows new series only after a while, so those of the last one or two settling times may not be in that.
	addedEarlier, addedLately int64
	notedAt                   time.Time
	notes                     int
}

// observe takes what is pressing, and the bytes of all the series that have ever been added. It returns how much of the first is the backlog's.
func (s *surge) observe(pressing, added int64, isBacklog bool, now time.Time) int64 {
	if isBacklog && s.notes > 2 { // Until then the heap may lack some of what the server has started with.
		s.until = now.Add(surgeLingers)
	}
	if now.Before(s.until) && now.Sub(s.calmAt) < longestSurge {
		return max(0, pressing-s.calm-dearestSeries*(added-s.addedEarlier))
	}
	s.calm, s.calmAt = pressing, now
	if now.Sub(s.notedAt) >= settlingTime {
		s.addedEarlier, s.addedLately, s.notedAt = s.addedLately, added, now
		s.notes++
	}
	return 0
}
