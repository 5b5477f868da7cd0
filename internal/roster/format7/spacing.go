package format7

const (
	// turnWait is how long a turn may be overdue before another lane supplies it. That is before its series counts as overdue.
	turnWait = 7500
	// guessedInterval stands for one that no lane has shown. It is Prometheus's default.
	guessedInterval = 60_000
	// longestFirstGap is how long a sample waits for any lane to show an interval.
	longestFirstGap = 2 * 3600_000
	// apart is a distance at which the samples of two lanes have no bearing on each other.
	apart = 15 * 60_000
)

// Two samples of different lanes are one scrape if they are within about half an interval. The two sides differ a little.
// Otherwise jitter could make a replica that is half an interval from the other miss a hole on both sides.

// leastGap is the shortest time from one lane's published value to another's.
func leastGap(interval int64) int64 { return interval/2 + 1 }

// leastGapBefore is the same for a value that is put in between two that are published.
func leastGapBefore(interval int64) int64 { return interval*48/100 + 1 }

// widestGap is the longest time between two values in which no scrape is missing.
func widestGap(interval int64) int64 { return interval * 152 / 100 }

// turnFor returns the turn, from one on, that stands for the same scrape as another lane's sample at t.
func turnFor(t, turn, interval int64) int64 {
	if beyond := t - turn - leastGap(interval); beyond >= 0 {
		return turn + (beyond/interval+1)*interval
	}
	return turn
}

// shorter is the shorter of two intervals, of which either may be unknown.
func shorter(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}

// isSure reports whether a lane's sample can be judged by an interval, given the lane's own. Another's long one may be a pause.
func isSure(interval, own int64) bool {
	return own != 0 || 0 < interval && interval <= 2*guessedInterval
}
