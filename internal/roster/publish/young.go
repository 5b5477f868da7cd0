package publish

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A result passes for a dated series until both senders have shown their timers, and one may never do so. Two senders' results are
// no readings of one series, so they must not be mingled. While a series may be either, they meet as two scrapes do.

// yieldsAsResult reports whether a value of such a series stays hidden for another sender's. It names the hole if that leaves one.
func (r *pushReader) yieldsAsResult(p push, sample Sample, near []Sample, interval int64) bool {
	before, after := neighbours(near, p.t)
	follows, precedes := before.isValue() && r.isRivals(p.lane, before.T), after.isValue() && r.isRivals(p.lane, after.T)
	if !(follows || precedes) || !r.goesBy(format.ResultsOfRules) {
		return false
	}
	step, mayBeResult := r.timerAround(p.t)
	if !mayBeResult {
		return false
	}
	step = cmp.Or(step, interval)
	_, next := neighbours(r.sentBy(r.name(p.lane), around(p.t, longestTurn)), p.t)
	resumes := min(after.T, next.T)
	leavesNoHole := before.isValue() && resumes <= before.T+widestGap(step)
	isFirst := !before.isValue() && after.T <= p.t+widestGap(step)
	switch {
	case leavesNoHole, isFirst && after.T < p.t+leastGap(step):
	case r.fits(p.lane, sample, max(step, interval)):
		return false
	case !isFirst:
		r.source.Name(p.column, batch.Span{From: p.t - 1, To: min(resumes-1, p.t+step)}, absence.Plain)
	}
	return true
}

// timerAround reports whether the senders' values near a time are as rules would give them, and returns their shortest gap, or 0.
// Each one's are whole seconds apart. Replicas may evaluate at the same times, but then they differ at some, or else have nothing to fake.
// Nor has one that only begins where the other ends, in step to the millisecond.
func (r *pushReader) timerAround(t int64) (gap int64, mayBeResult bool) {
	for lane, standing := range r.standings {
		if r.source.Sender(lane).Collects || (!standing.Marker && standing.Gaps[0]%1000 != 0) {
			return 0, false
		}
	}
	var others []Sample
	share, differ := false, false
	for lane := range r.standings {
		own := valuesOf(r.sentBy(r.name(lane), around(t, longestTurn)))
		for n, s := range own {
			if theirs, found := sampleAt(others, s.T); found {
				share, differ = true, differ || !theirs.SameValue(s)
			}
			if n == 0 {
				continue
			} else if (s.T-own[n-1].T)%1000 != 0 {
				return 0, false
			}
			gap = shorter(gap, s.T-own[n-1].T)
		}
		others = InOrder(append(others, own...))
	}
	isOffStep := func(s Sample) bool { return (s.T-t)%gap != 0 }
	haveOneClock := share || (gap != 0 && !slices.ContainsFunc(others, isOffStep))
	return gap, !haveOneClock || differ
}
