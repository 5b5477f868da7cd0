package sources

import "vouch/internal/wire/batch"

// Senders batch, retry and stall, each by itself. So the newest samples of a series are nearly always one sender's, and look like those of
// a series that has only one. A conflict therefore ends only once one sender has been heard for a while, and no other has.

const (
	// leastHold is added to a period. It is short, since two scrapers overlap at many a restart, and all their targets are withheld meanwhile.
	leastHold = 30_000
	// loopbackHold is for how long any dead host counts against coverage. Under a name like localhost, the silent sender is one.
	loopbackHold = 5 * 60_000
	// sendDeadline is for how long a Prometheus lets a request fill.
	sendDeadline = 5000
)

// renewHold follows a sign of several senders.
func (w *Witness) renewHold(period int64, is Traits) {
	w.hold = max(w.hold, leastHold+period)
	if is.Loopback {
		w.hold = max(w.hold, loopbackHold+period)
	}
	w.heldAt = batch.Forever
}

// IsHeld reports whether the conflict goes on.
func (w *Witness) IsHeld() bool { return w.hold > 0 }

// Hold takes the log's time at each batch, the lane's newest sample, and the interval that the lane believes in.
// It keeps the conflict ahead of the lane's seal, and reports whether it has grown.
func (w *Witness) Hold(clock, newest, interval int64) bool {
	period := max(w.period, interval)
	heardFor := min(clock-w.heldAt, max(period, sendDeadline)) // A time in which nobody was heard says nothing of who is left.
	w.hold -= max(heardFor, 0)
	w.heldAt = clock
	nextIsCovered := newest+period*9/8 <= w.conflict.To
	if !w.IsHeld() || nextIsCovered {
		return false
	}
	w.conflict.To = newest + period*5/4
	return true
}

// isCrowded reports whether some three times in a row are within about a period, in which one sender has only two.
func isCrowded(times []int64, period int64) bool {
	for i := 2; i < len(times); i++ {
		if times[i]-times[i-2] <= period*5/4 {
			return true
		}
	}
	return false
}
