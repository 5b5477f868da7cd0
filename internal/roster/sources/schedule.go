package sources

import "slices"

// timerPrecision is how far from its turn a timer fires, if nothing holds it up.
const timerPrecision = 25

// KeepsOneSchedule reports whether one scraper can have had some times: their gaps are multiples of an interval that it has shown twice in a row.
func KeepsOneSchedule(times []int64) bool {
	gaps := gapsOf(times)
	if len(gaps) < 2 {
		return true
	}
	interval := slices.Min(gaps)
	slack := interval / 10
	shown := false
	for i, gap := range gaps {
		if (gap+slack)%interval > 2*slack {
			return false
		}
		shown = shown || i > 0 && max(gap, gaps[i-1]) <= interval+slack
	}
	return shown || len(gaps) == 2 // One lost scrape, with nothing around it, is no second schedule.
}

func gapsOf(times []int64) (gaps []int64) {
	for i := 1; i < len(times); i++ {
		gaps = append(gaps, times[i]-times[i-1])
	}
	return gaps
}

func alike(a, b int64) bool { return max(a-b, b-a) <= min(a, b)/10 }

// sharedPeriod returns the period of a pattern of uneven gaps with which some times end, if that has come so many times before. Otherwise it
// returns 0. Several timers make such a pattern. One that is held up is late by another amount each time.
func sharedPeriod(times []int64, repeats int) int64 {
	last := len(times) - 1
	changes := 0
	for senders := 2; senders*(repeats+1) <= len(times); senders++ {
		if first := times[last-senders:]; !alike(first[1]-first[0], first[2]-first[1]) {
			changes++
		}
		// Of many senders, some are always late. One sender's late or lost scrape makes too few changes to be excused.
		if changes > 0 && isRepeated(times, senders, repeats, changes/6) {
			return times[last] - times[last-senders]
		}
	}
	return 0
}

// isRepeated reports whether the periods before that of the last few times have those same times and no others, but for some to spare.
func isRepeated(times []int64, few, repeats, spare int) bool {
	last := len(times) - 1
	period := times[last] - times[last-few]
	slack := min(timerPrecision, period/100)

	first, _ := slices.BinarySearch(times, times[last]-int64(repeats+1)*period+slack+1)
	if surplus := len(times) - first - few*(repeats+1); max(surplus, -surplus) > spare {
		return false
	}
	for _, t := range times[last-few+1:] {
		for range repeats {
			t -= period
			if i, _ := slices.BinarySearch(times, t-slack); times[i] > t+slack {
				spare--
			}
		}
		if spare < 0 {
			return false
		}
	}
	return true
}

// isThinned reports whether the last period of some times is only some of the turns of a schedule that they have kept whole for as long before.
// One sender makes such a pattern while its requests overtake each other.
func isThinned(times []int64, period int64) bool {
	gaps := gapsOf(times)
	first, _ := slices.BinarySearch(times, times[len(times)-1]-period)
	interval := slices.Min(gaps[first:])
	slack := min(2*timerPrecision, interval/20)
	if slices.ContainsFunc(gaps[first:], func(gap int64) bool { return (gap+slack)%interval > 2*slack }) {
		return false
	}
	whole := int64(0)
	for _, gap := range gaps {
		whole += gap
		if max(gap-interval, interval-gap) > slack {
			whole = 0
		}
		if whole >= period {
			return true
		}
	}
	return false
}
