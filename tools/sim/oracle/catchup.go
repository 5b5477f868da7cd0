package oracle

import "vouch/internal/wire/batch"

// longestCatchUp is how long after an outage answers may wait for a producer whose backlog is coming in.
const longestCatchUp = 3 * 60_000

// catchesUp reports whether the producer has sent news without a pause ever since a recent outage.
func (v *view) catchesUp() bool {
	now, pause := v.now(), v.limits.Overdue+2000
	last := now.since
	for _, a := range v.heard {
		if at := v.log[a.position].clock; a.news && at > last && at <= min(last+pause, now.since+longestCatchUp) {
			last = at
		}
	}
	return now.clock <= last+pause
}

// progress is how far the producer's backlog has come. It may hold the watermark there, and no further back.
func (v *view) progress() int64 {
	sealed := batch.Never
	for _, a := range v.heard {
		if v.takesSeal(a) {
			sealed = max(sealed, a.seal)
		}
	}
	if sealed == batch.Never {
		return v.through
	}
	return min(v.through, sealed)
}
