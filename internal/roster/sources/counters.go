package sources

import "vouch/internal/roster/publish"

// Senders that share an address can still show by their values that they read different counters.

// AreTwoCounters reports whether two senders with one clock cannot have read the same counter. One has then read a value that the other,
// which saw no reset, had not reached a whole scrape later.
func AreTwoCounters(one, other []publish.Sample) bool {
	return staysBelow(one, other) || staysBelow(other, one)
}

func staysBelow(low, high []publish.Sample) bool {
	if len(low) < 2 || !rises(low, 1) {
		return false
	}
	last := low[len(low)-1]
	for i := 1; i < len(high); i++ {
		if read := high[i-1]; low[1].T <= read.T && high[i].T <= last.T && read.F > last.F && high[i].F >= read.F {
			return true
		}
	}
	return false
}

// rises reports whether no value is below the one so many places before it, and none is a stale marker.
func rises(samples []publish.Sample, places int) bool {
	for i := places; i < len(samples); i++ {
		if !(samples[i].F >= samples[i-places].F) {
			return false
		}
	}
	return true
}

// InterleavedSamples is as many as Interleaved needs.
const InterleavedSamples = mostInterleaved * interleavedTurns

// More senders than these are never evenly spaced, so their times show them.
const mostInterleaved, interleavedTurns = 5, 4

// Interleaved returns the last of a counter's samples if they are those of several counters in turn, each of which grows and never reaches the next.
func Interleaved(samples []publish.Sample) []publish.Sample {
	for counters := 2; counters <= min(mostInterleaved, len(samples)/interleavedTurns); counters++ {
		last := samples[len(samples)-counters*interleavedTurns:]
		grows := last[len(last)-1].F > last[counters-1].F // One that is reset at every turn repeats its values.
		if !grows || !rises(last, counters) || rises(last, 1) {
			continue
		}
		turns := make([][]publish.Sample, counters)
		for i, s := range last {
			turns[i%counters] = append(turns[i%counters], s)
		}
		if AreTwoCounters(turns[0], turns[1]) {
			return last
		}
	}
	return nil
}
