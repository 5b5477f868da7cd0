package publish

const (
	// TurnWait is how long a turn may be overdue before another lane supplies it. That is before its series counts as overdue.
	TurnWait = 7500
	// guessedInterval stands for one that no lane has shown. It is Prometheus's default.
	guessedInterval = 60_000
	// longestFirstGap is how long a turn waits for any lane to show an interval.
	longestFirstGap = 2 * 3600_000
	// apart is a distance at which the samples of two lanes have no bearing on each other.
	apart = 15 * 60_000
)

// Two samples of different lanes are one scrape if they are within about half an interval. The two sides differ a little.
// Otherwise jitter could make a replica that is half an interval from the other miss a hole on both sides.

// leastGap is the shortest time from one lane's published value to another's.
func leastGap(interval int64) int64 { return interval/2 + 1 }

// leastGapBefore is the same for a value that is put in between two that are published.
func leastGapBefore(interval int64) int64 { return interval/2 - wobble(interval) + 1 }

// widestGap is the longest time between two values in which no scrape is missing.
func widestGap(interval int64) int64 { return interval*3/2 + wobble(interval) }

// wobble is by how much jitter may shorten or lengthen a step. A timer is no less punctual for a longer interval.
func wobble(interval int64) int64 { return min(interval/50, 500) }

// shorter is the shorter of two intervals, of which either may be unknown.
func shorter(a, b int64) int64 {
	if a == 0 || b == 0 {
		return max(a, b)
	}
	return min(a, b)
}
