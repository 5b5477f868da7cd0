package scrapes

import "vouch/internal/wire/batch"

// Succession is for an up that has stopped. It returns its last scrape, and the first of the target that has followed it under other labels.
func (j *Judge) Succession(up Column) (last, began int64, found bool) {
	place, known := j.lane.find(up)
	if !known {
		return 0, 0, false
	}
	turns := j.lane.targets[place].turns
	last = max(turns.lastWith(OK, batch.Forever), turns.lastWith(Failed, batch.Forever))
	if last == batch.Never {
		return 0, 0, false
	}
	_, began, found = j.successor(int32(place), last+1)
	return last, began, found
}
