package sim

import (
	"math/rand/v2"
	"time"
)

// newStopwatch measures the work on one opening of a shard's summaries. All work is quick by it, but the process is paused once, at a look
// that follows from the seed. It draws no number of the world's.
func (w *world) newStopwatch() func() time.Duration {
	const pause, mostLooks = 250 * time.Millisecond, 400
	w.stopwatches++
	pausedAt := rand.New(rand.NewPCG(w.seed, ^w.stopwatches)).Int64N(mostLooks)
	var looks int64
	var now time.Duration
	return func() time.Duration {
		if looks++; looks == pausedAt {
			now += pause
			w.reached["pauses in the work on summaries"]++
		}
		now += time.Microsecond
		return now
	}
}
