package capacity

import "time"

// settlingTime is how long the heap may go on rising for the series that were taken before any was refused.
const settlingTime = 30 * time.Second

// A backstop notices a full server that goes on growing by something that is not counted, such as further senders of known series.
type backstop struct {
	fullSince time.Time
	settled   int64 // the heap's own excess at the end of the settling time
}

// isPassed takes the bytes by which the server is over its limit, how many of them are only promised, and by how many the heap may grow.
// A promise lapses as its producer goes, but the producer's memory stays. So that must not leave the heap room to grow.
func (b *backstop) isPassed(excess, promised, allowed int64, now time.Time) bool {
	onHeap := excess - promised
	if excess <= 0 || b.fullSince.IsZero() {
		*b = backstop{fullSince: now, settled: onHeap}
	}
	if now.Sub(b.fullSince) < settlingTime {
		b.settled = max(b.settled, onHeap)
	}
	return onHeap > b.settled+allowed
}
