package lane

import (
	"slices"

	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// Silence is a loss, unless its sender has given evidence of something else. This file has the evidence that pushers give.

const (
	// FinishedFor is how long a job that has finished is named.
	FinishedFor = endAfter
	// longestPodInterval is the longest at which a pod's stale markers are waited for. Beyond it, that would take too much of the usual max_staleness.
	longestPodInterval = 30_000
)

// IsEmpty reports whether a sample is that of a counter or a histogram that has counted nothing.
func (s Sample) IsEmpty() bool { return s.IsZero() || s.H != nil && s.H.Count == 0 && s.H.Sum == 0 }

// markStarts finds the zeros that a sender has written at the time at which their series began to count. Such a zero is stored, but
// it is no turn: it may be hours before the next sample, and nothing is missing in between.
func (in *Intake) markStarts() {
	if in.batch.Kind != batch.Push || in.batch.Imported {
		return
	}
	for i := range in.Samples {
		if s := &in.Samples[i]; s.Start || s.IsEmpty() && (i == 0 || in.Samples[i-1].Series != s.Series) && in.isStart(in.Samples[i:min(i+3, len(in.Samples))]) {
			s.Start = true
			in.starts = true
		}
	}
}

// isStart takes a series' first sample in the batch, which is a zero, and the next two of any series.
func (in *Intake) isStart(samples []Sample) bool {
	zero, s := &samples[0], in.at(samples[0].Series)
	follows := func(n int) bool { return n < len(samples) && samples[n].Series == zero.Series }
	switch {
	case s.has(isUp):
		return false
	case !follows(1): // It may have come after the series' second sample.
		return zero.T < s.first && s.last != batch.Never && !Similar(s.first-zero.T, s.interval())
	case follows(2) && Similar(samples[1].T-zero.T, samples[2].T-samples[1].T):
		return false
	case zero.T < s.first:
		return true
	}
	// An older gateway does not mark the one that it gives an OTLP counter whose process has restarted.
	return in.Sender.Kind == evidence.Export && !in.batch.MarksStarts && (zero.T <= s.last || !Similar(zero.T-s.last, s.interval()))
}

// takeHint gives a new target the interval that the gateway has seen others of its job keep. So its second scrape is waited for, and not missed.
func (in *Intake) takeHint() {
	if in.interval == 0 && in.isRemoteWrite() {
		in.interval = min(int64(in.batch.Interval), MaxInterval)
	}
}

// HasFinished reports whether the lane is an OTLP resource that has fallen silent as a job does that is done: after an export that
// came early, as at a shutdown, or after fewer than three.
func (l *Lane) HasFinished() bool {
	if l.Sender.Kind != evidence.Export || l.state != Absent || l.open == 0 {
		return false
	}
	established := false
	for _, s := range l.all {
		if s.has(early) && s.last > l.newest-oneRound {
			return true
		}
		established = established || s.gaps[1] != 0 || s.status == failing
	}
	return !established
}

// leavingWait is for how much longer a late series is waited for, since its pod may have been removed. Prometheus writes the stale
// markers of a removal 1.1 intervals after their time, and until then that looks like a sender that has died.
func (v *review) leavingWait(i int32, due int64) int64 {
	s := v.at(i)
	interval := s.usual(v.firstPace(s))
	if v.state != Live || s.status == overdue || !s.remoteWritten() || interval == 0 || interval > longestPodInterval+jitter(interval) {
		return 0
	}
	if v.countOf(i) != nil { // It holds answers back as far as they can bear already.
		return 0
	}
	wait := RemovalWait(interval) - MarkersWithin
	turn := s.last + interval
	if s.has(stale) { // The markers have begun to come.
		turn = s.last
	}
	if _, late := v.timeliness(s, due+wait, true); late || v.Through > turn+jitter(interval) || v.Labels.Get(int(i), "pod") == "" {
		return 0
	}
	for up := range v.ups.All {
		if u := v.at(up); !u.has(stale) && u.last > turn-interval/2 {
			return 0
		}
	}
	return wait * int64(bit(v.HasUp()))
}

// awaitMarkers has only those requests wait for a series that can without becoming stale, and lets summaries go on. It reports false if it is too late for that.
func (v *review) awaitMarkers(i int32, mark, due int64) bool {
	s := v.at(i)
	wait := v.leavingWait(i, due)
	if wait == 0 {
		return false
	}
	v.setStatus(s, delayed)
	v.lateSeal = min(v.lateSeal, mark)
	v.lateDelay = max(v.lateDelay, s.delay, 1)
	v.hold(s, 1, due+wait+v.overdue, due+wait)
	return true
}

// dropStarts takes the start zeros out of the samples, once they are stored.
func (in *Intake) dropStarts() {
	if in.starts {
		in.Samples = slices.DeleteFunc(in.Samples, func(s Sample) bool { return s.Start })
	}
}
