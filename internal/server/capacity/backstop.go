package capacity

import "time"

// settlingTime is how long the heap may go on rising for the series that were taken before any was refused.
const settlingTime = 30 * time.Second

// A backstop notices a full server that goes on growing by something that is not counted, such as further senders of known series.
type backstop struct {
	fullSince time.Time
	settled   int64 // the excess at the end of the settling time
}

// isPassed takes the bytes by which the heap is over its limit, and how many more than at first it may be.
func (b *backstop) isPassed(excess, allowed int64, now time.Time) bool {
	if excess <= 0 || b.fullSince.IsZero() {
		*b = backstop{fullSince: now}
	}
	if now.Sub(b.fullSince) < settlingTime {
		b.settled = max(b.settled, excess)
	}
	return excess > b.settled+allowed
}
