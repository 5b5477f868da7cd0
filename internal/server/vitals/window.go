package vitals

import (
	"slices"
	"time"
)

const (
	windowSeconds = 10
	// excusedSeconds is how many of the worst are left out. One stall can spoil two.
	excusedSeconds = 2
)

// A Window has the last seconds' timings of one thing.
type Window struct {
	seconds [windowSeconds]time.Duration // the mean of each, oldest first
	sum     time.Duration                // of the present one
	count   int
}

// Add takes one timing.
func (w *Window) Add(took time.Duration) {
	w.sum += took
	w.count++
}

// Close ends a second, and returns how long the thing typically takes. A second without timings does not count.
func (w *Window) Close() time.Duration {
	if w.count > 0 {
		copy(w.seconds[:], w.seconds[1:])
		w.seconds[windowSeconds-1] = w.sum / time.Duration(w.count)
		w.sum = 0
		w.count = 0
	}
	sorted := w.seconds
	slices.Sort(sorted[:])
	var sum time.Duration
	for _, mean := range sorted[:windowSeconds-excusedSeconds] {
		sum += mean
	}
	return sum / (windowSeconds - excusedSeconds)
}
