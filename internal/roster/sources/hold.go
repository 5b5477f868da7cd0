package sources

import (
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// Senders batch, retry and stall, each by itself. So the newest samples of a series are nearly always one sender's, and look like those of
// a series that has only one. A conflict therefore counts until one sender has been heard for a while, and no other has.
// The silent one is then still named, like any silent host, unless both have only read the same target.

const (
	// leastHold is added to a period. It is short, since two scrapers overlap at many a restart, and all their targets are withheld meanwhile.
	leastHold = 30_000
	// loopbackHold is for how long any dead host counts against coverage. Under a name like localhost, the silent sender is one.
	loopbackHold = 5 * 60_000
	// Senders that have overlapped for no longer than a rollout may be one and its successor. The silent one is then named for afterRollout, and not until it retires.
	rollout, afterRollout = 5 * 60_000, 15 * 60_000
	// sendDeadline is for how long a Prometheus lets a request fill.
	sendDeadline = 5000
)

// IsHeld reports whether the conflict is still named.
func (w *Witness) IsHeld() bool { return w.alone > 0 }

// HasLapsed reports whether a conflict is held, and no longer counts against coverage.
func (w *Witness) HasLapsed(is Traits) bool { return w.alone > w.hold(is) }

func (w *Witness) hold(is Traits) int64 {
	if is.Loopback {
		return loopbackHold + w.period
	}
	return leastHold + w.period
}

// Release ends the conflict.
func (w *Witness) Release() { w.alone = 0 }

// Hold takes the log's time at each batch, the lane's newest sample, the interval that the lane believes in, and the silence that retires a host.
// It keeps the conflict ahead of the lane's seal, and reports whether it has grown.
func (w *Witness) Hold(clock, newest, interval, retire int64, is Traits) bool {
	period := max(w.period, interval)
	counted := !w.HasLapsed(is)
	heardFor := min(clock-w.heldAt, max(period, sendDeadline)) // A time in which nobody was heard says nothing of who is left.
	w.alone += max(heardFor, 0)
	w.heldAt = clock
	if counted && w.HasLapsed(is) {
		if w.conflict.To-w.conflict.From <= rollout+w.hold(is) {
			w.alone = max(w.alone, retire-afterRollout)
		}
		w.conflict.From = w.conflict.To
	}
	if w.HasLapsed(is) && (w.alone > retire || w.back.explains) {
		w.Release()
	}
	nextIsCovered := newest+period*9/8 <= w.conflict.To
	if !w.IsHeld() || nextIsCovered {
		return false
	}
	w.conflict.To = newest + period*5/4
	return true
}

// LastShared returns a span that has the last samples of the silent sender, if the conflict has only just lapsed. newest is the lane's newest sample.
func (w *Witness) LastShared(newest int64, is Traits) (_ batch.Span, found bool) {
	found = w.HasLapsed(is) && newest <= w.conflict.From+2*w.period
	return batch.Span{From: w.conflict.From - w.hold(is) - Reach, To: w.conflict.From}, found
}

// ReadOneCounter reports whether a counter's samples have risen through the last turns that several senders took at it.
// interval is that of the sender which is left.
func ReadOneCounter(samples []publish.Sample, interval int64) bool {
	const turns = 5
	times := publish.TimesOf(samples)
	for end := len(samples); end >= turns && len(times) == len(samples); end-- {
		if isCrowded(times[end-3:end], interval) {
			last := samples[end-turns : end]
			return rises(last, 1) && last[0].F < last[turns-1].F
		}
	}
	return false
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
