package publish

import (
	"slices"

	"vouch/internal/wire/batch"
)

// A quiet counter can be reset without either lane seeing a fall: one has 0 and then 1, and the other only ever 0. By itself that looks
// like two scrapes in the wrong order. A busy counter moves at every scrape, so it sees each reset and each wrong order, and speaks for those.

// isExplainedByRestart reports whether one of the counters that fit shows a single restart, and a turn's place among the scrapes around those that do not.
func (r *round) isExplainedByRestart(c turn, unfit []candidate, fitting []int32, interval int64) bool {
	restarted := order{batch.Never, batch.Forever}
	for series := range r.candidates(c, fitting, interval) {
		if series.showsRestart(interval) {
			restarted.learn(series)
		}
	}
	return !slices.ContainsFunc(unfit, func(series candidate) bool { return !restarted.covers(series) })
}

// isBusy reports whether a counter has lately moved at each of a lane's scrapes.
func (series candidate) isBusy(lane Lane, interval int64) bool {
	values := valuesOf(series.sentBy(series.name(lane), around(series.sample.T, gaugeSamples*interval)))
	falls, rises := countSteps(values, batch.Never)
	return len(values) > leastRises && falls+rises == len(values)-1
}

// showsRestart reports whether a published counter is busy, and has lately been reset just once, with or before this value.
func (series candidate) showsRestart(interval int64) bool {
	values := valuesOf(series.published(around(series.sample.T, max(gaugeSamples*interval, series.doubt(interval)))))
	falls, rises := countSteps(values, batch.Never)
	isBusy := rises >= leastRises && falls+rises == len(values)-1
	if series.falls() {
		falls++
	}
	return isBusy && falls == 1
}
