package publish

import (
	"slices"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// hasResetSince reports whether the new lane has seen a reset that the old one's reading may be from before.
// A reading that is dated after a fall, and is below the value that fell, has that reset behind it: its lane has only begun too late to see it.
func (r *reader) hasResetSince(old, next reading, doubt int64) bool {
	values := valuesOf(r.sentBy(next.sender, batch.Span{From: old.T - 2*doubt, To: next.T}))
	return slices.ContainsFunc(Falls(values), func(fall batch.Span) bool {
		fallen, _ := sampleAt(values, fall.From)
		return fall.From >= old.T || (fall.To > old.T-doubt && !isFall(fallen, old.Sample))
	})
}

// joinsAfterReset is joins for an old lane that has lately fallen. The new lane must have all of those resets behind it, or one would show twice.
func (r *reader) joinsAfterReset(old, next reading, doubt, interval int64) bool {
	from := old.T - 6*doubt
	olds := valuesOf(r.sentBy(old.sender, batch.Span{From: from, To: old.T}))
	nexts := valuesOf(r.sentBy(next.sender, batch.Span{From: from, To: next.T}))
	oldFalls, nextFalls := Falls(olds), Falls(nexts)
	if len(oldFalls) == 0 || len(nexts) == 0 {
		return false
	}
	last := oldFalls[len(oldFalls)-1]
	if met, ok := lastInStep(olds, nexts, last); ok && !r.mayBeSlower(old.sender, next.sender, interval) && r.mayHaveMissed(olds[0].T, within(nexts, batch.Span{From: from, To: met}), interval) {
		fellSince := slices.ContainsFunc(nextFalls, func(fall batch.Span) bool { return fall.To > max(met, old.T) })
		if fellSince || !isFall(old.Sample, next.Sample) {
			return true
		}
	}
	if len(nextFalls) == 0 { // It may have begun after the reset. Then it has been as low as the old lane.
		return nexts[0].T > last.From && !isFall(nexts[0], old.Sample) && !isFall(old.Sample, next.Sample)
	}
	since := max(startOfBurst(slices.Concat(oldFalls, nextFalls), last.To, doubt), olds[0].T+1)
	isEarlier := func(fall batch.Span) bool { return fall.To < since }
	newest := nextFalls[len(nextFalls)-1]
	isNew := newest.To > old.T && newest.From >= last.To // Two falls that overlap may be one, and the old lane have missed an earlier.
	ahead := len(slices.DeleteFunc(nextFalls, isEarlier)) - len(slices.DeleteFunc(oldFalls, isEarlier))
	if isFall(old.Sample, next.Sample) {
		return ahead > 0 && isNew
	}
	return ahead >= 0
}

// lastInStep returns the time of the new lane's last reading that agrees with the old lane's since a fall of that lane.
// Either it ends a fall at the same time, or it lies between the old lane's readings both by its time and by its value.
func lastInStep(olds, nexts []Sample, fall batch.Span) (t int64, found bool) {
	for n := len(nexts) - 1; n >= 0 && nexts[n].T > fall.From; n-- {
		s := nexts[n]
		sharesFall := n > 0 && nexts[n-1].T < fall.To && isFall(nexts[n-1], s)
		after, _ := placeOf(olds, s.T)
		isBetween := after < len(olds) && !isFall(s, olds[after]) && (s.T <= fall.To || !isFall(olds[after-1], s))
		if sharesFall || isBetween {
			return s.T, true
		}
	}
	return 0, false
}

// mayHaveMissed reports whether a lane that has seen too few resets was more likely away for them than has them ahead.
// Its values since a time lack a scrape, and no lane's clock is seen to be fast.
func (r *reader) mayHaveMissed(since int64, values []Sample, interval int64) bool {
	for _, standing := range r.standings {
		if standing.Last > r.now()+interval {
			return false
		}
	}
	for _, s := range values {
		if s.T-since > widestGap(interval) {
			return true
		}
		since = s.T
	}
	return false
}

// mayBeSlower reports whether one sender's clock may be over a step behind another's, which shows as a delay. Falls of one date need not be the same then.
func (r *reader) mayBeSlower(sender, other string, interval int64) bool {
	var later int64
	for lane, standing := range r.standings {
		switch r.name(lane) {
		case sender:
			later += standing.Delay
		case other:
			later -= standing.Delay
		}
	}
	return later > max(widestGap(interval), TurnWait) && r.goesBy(format.RestartsHideNoTurns)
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

// isLaterByClocks is for two lanes whose falls cannot be matched, since each has missed some. If they have lately read the counter in
// step, their clocks agree to an interval. A reading that is dated over a step after the other, or after its reset, is then the later one.
func (r *reader) isLaterByClocks(old, next reading, doubt, interval int64) bool {
	lately := batch.Span{From: old.T - 6*doubt, To: next.T + doubt}
	olds, nexts := valuesOf(r.sentBy(old.sender, lately)), valuesOf(r.sentBy(next.sender, lately))
	if !areInStep(olds, nexts, interval) {
		return false
	}
	if isFall(old.Sample, next.Sample) {
		isSeen := func(fall batch.Span) bool { return fall.From < next.T && fall.To > old.T }
		return next.T > old.T+widestGap(interval) && slices.ContainsFunc(slices.Concat(Falls(olds), Falls(nexts)), isSeen)
	}
	isTooNear := func(fall batch.Span) bool { return fall.To <= old.T && next.T <= fall.To+widestGap(interval) }
	return !slices.ContainsFunc(Falls(olds), isTooNear)
}

// areInStep reports whether several of one lane's readings lie strictly between two rising neighbours of the other's, and none outside such.
func areInStep(olds, nexts []Sample, interval int64) bool {
	const enough = 3
	between := 0
	for _, s := range nexts {
		n, _ := placeOf(olds, s.T)
		if n == 0 || n == len(olds) {
			continue
		}
		before, after := olds[n-1], olds[n]
		switch {
		case after.T-before.T > widestGap(interval) || isFall(before, after): // A reset may lie between.
		case isFall(before, s) || isFall(s, after):
			return false
		case isFall(s, before) && isFall(after, s):
			between++
		}
	}
	return between >= enough
}
