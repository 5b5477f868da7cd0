package scrapes

import (
	"slices"

	"vouch/internal/wire/batch"
)

// HadOnlyOwnSeries reports whether a target's last good scrape before a time proves that no other producer has series of it:
// the lane has as many as that scrape states, and no turn has been lost since.
func (j *Judge) HadOnlyOwnSeries(up Column, before int64) bool {
	place, known := j.lane.find(up)
	if !known {
		return false
	}
	turns := j.lane.targets[place].turns
	reached := turns.lastWith(OK, before)
	interval := turns.stepBefore(reached)
	lostNone := interval != batch.Forever && turns.after(reached) <= reached+interval*3/2
	return lostNone && j.meetsCount(scrape{int32(place), reached}, batch.Never)
}

// FailedWithOnlyOwnSeries reports whether HadOnlyOwnSeries holds before each of an up's failures that HasFailed looks at.
func (j *Judge) FailedWithOnlyOwnSeries(up Column) bool {
	return !slices.ContainsFunc(j.lane.latestRuns(up), func(r run[Outcome]) bool {
		return r.value == Failed && !j.HadOnlyOwnSeries(up, r.first)
	})
}
