package publish

import "vouch/internal/wire/batch"

// TimesOf returns the times of some samples.
func TimesOf(samples []Sample) []int64 {
	times := make([]int64, len(samples))
	for i, s := range samples {
		times[i] = s.T
	}
	return times
}

// MayBeCounter reports whether some samples are those of a counter of which neighbouring readings may have changed places.
func MayBeCounter(samples []Sample) bool {
	samples = valuesOf(samples)
	for i := 2; i < len(samples); i++ {
		if isFall(samples[i-2], samples[i]) || i > 2 && isFall(samples[i-3], samples[i]) {
			return false
		}
	}
	const enough = 8 // Any gauge may rise a few times.
	return len(samples) >= enough && samples[len(samples)-1].F > samples[0].F
}

// Falls returns, for each fall among a counter's samples, the times from the value before it to the value after.
func Falls(samples []Sample) (falls []batch.Span) {
	samples = valuesOf(samples)
	for i := 1; i < len(samples); i++ {
		if isFall(samples[i-1], samples[i]) {
			falls = append(falls, batch.Span{From: samples[i-1].T, To: samples[i].T})
		}
	}
	return falls
}
