package publish

import (
	"slices"

	"vouch/internal/wire/batch"
)

// joinsAfterReset is joins for an old lane that has lately fallen. The new lane must have all of those resets behind it, or one would show twice.
func (r *round) joinsAfterReset(i int32, old, next reading, doubt int64) bool {
	from := old.T - 6*doubt
	olds := valuesOf(r.sentBy(old.sender, i, batch.Span{From: from, To: old.T}, r.stored))
	nexts := valuesOf(r.sentBy(next.sender, i, batch.Span{From: from, To: next.T}, r.stored))
	oldFalls, nextFalls := Falls(olds), Falls(nexts)
	if len(oldFalls) == 0 || len(nexts) == 0 {
		return false
	}
	last := oldFalls[len(oldFalls)-1]
	if len(nextFalls) == 0 { // It may have begun after the reset. Then it has been as low as the old lane.
		return nexts[0].T > last.From && !isFall(nexts[0], old.Sample) && !isFall(old.Sample, next.Sample)
	}
	since := max(startOfBurst(slices.Concat(oldFalls, nextFalls), last.To, doubt), olds[0].T+1)
	isEarlier := func(fall batch.Span) bool { return fall.To < since }
	isNew := nextFalls[len(nextFalls)-1].To > old.T
	ahead := len(slices.DeleteFunc(nextFalls, isEarlier)) - len(slices.DeleteFunc(oldFalls, isEarlier))
	if isFall(old.Sample, next.Sample) {
		return ahead > 0 && isNew
	}
	return ahead >= 0
}

// startOfBurst goes back from the fall at t for as long as another is within doubt. No reset has its falls on both sides of the result.
func startOfBurst(falls []batch.Span, t, doubt int64) int64 {
	for {
		n := slices.IndexFunc(falls, func(fall batch.Span) bool { return t-doubt <= fall.To && fall.To < t })
		if n < 0 {
			return t
		}
		t = falls[n].To
	}
}
