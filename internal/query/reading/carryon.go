package reading

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

const (
	// trendSamples is how many of a series' samples before a gap say how it would have gone on.
	trendSamples = 5
	// trendWithin is how old they may be.
	trendWithin = 10 * 60_000
)

// carryOn returns a series' samples with its gaps filled, as far as a query reads them.
// A gauge that is not rising keeps a slope only if its change is asked for, since its last value says more about its level.
// One whose variation is asked for repeats its recent past.
func (p *patch) carryOn(saved []promql.Sample, reads batch.Span) []promql.Sample {
	missed := func(from, to int64) bool {
		return slices.ContainsFunc(p.gaps, func(g batch.Span) bool { return g.From <= to && from <= g.To })
	}
	sloped := p.sloped && !p.counter
	saved = slices.DeleteFunc(saved, func(s promql.Sample) bool { return isMarker(s) && missed(s.T, s.T) }) // They are of failed scrapes.
	all := make([]promql.Sample, 0, 2*len(saved))
	for i, s := range saved {
		all = append(all, s)
		if isMarker(s) || !missed(s.T, s.T+trendWithin) {
			continue
		}
		every, from, to := trendOf(all[max(0, len(all)-trendSamples):], p.counter)
		if sloped && from.T == to.T && s.H == nil {
			from, to = slopeOf(all)
		} else if p.counter && from.F == to.F && s.H == nil { // It may count something that happens every minute or two.
			if early, late := slopeOf(all); rises(early, late) {
				from, to = early, late
			}
		}
		period := 0
		if p.varies && !p.counter && from.T == to.T {
			period = countRecent(all)
		}
		end := reads.To
		if i+1 < len(saved) {
			next := saved[i+1]
			end = next.T - every/2
			if rises(s, next) || (sloped && rises(next, s)) {
				from, to = s, next
			}
		}
		t := s.T + every
		for ; t <= end && missed(t, t+every); t += every {
			switch {
			case t <= reads.From-trendWithin:
			case period > 0:
				again := all[len(all)-period]
				again.T = t
				all = append(all, again)
			default:
				all = append(all, along(s, from, to, t))
			}
		}
		if t > s.T+every && t <= end { // From here on it no longer counts as missing.
			all = append(all, marker(t))
		}
	}
	return all
}

// countRecent returns how many of the last samples say how a series would have gone on.
func countRecent(all []promql.Sample) (n int) {
	for _, s := range slices.Backward(all) {
		if isMarker(s) || s.T < all[len(all)-1].T-trendWithin {
			break
		}
		n++
	}
	return n
}

// trendOf returns the interval of some samples, and two whose slope the series is taken to keep. They are the same if it stays as it is.
// A counter keeps the slope of its longest stretch without a reset. Any other series must have risen each time, as a timestamp does,
// since a gauge that had just gone up would soon be far beyond any value that it has had.
func trendOf(recent []promql.Sample, counter bool) (every int64, from, to promql.Sample) {
	every = engine.Lookback.Milliseconds()
	first, longest := 0, 0
	for i := 1; i < len(recent); i++ {
		every = min(every, max(recent[i].T-recent[i-1].T, 1000))
		if !rises(recent[i-1], recent[i]) || !counter && rises(recent[i], recent[i-1]) {
			first = i
		} else if i-first >= longest && (counter || i-first == trendSamples-1) {
			from, to, longest = recent[first], recent[i], i-first
		}
	}
	return every, from, to
}

// slopeOf returns two samples whose slope a gauge that has not just been rising is taken to keep. If it has not been falling steadily
// either, they are far apart, so that noise weighs little. A jump is no trend, so it gets the gentler slope of two halves of that time.
// One that has now been still for over twice its longest pause has stopped.
func slopeOf(all []promql.Sample) (from, to promql.Sample) {
	last := len(all) - 1
	first, falling, changes := last, true, 0
	var still, pause int64
	changed := all[last].T
	for ; first > 0 && !(falling && last-first == trendSamples-1); first-- {
		before := all[first-1]
		if before.H != nil || math.IsNaN(before.F) || math.IsInf(before.F, 0) || before.T < all[last].T-trendWithin {
			break
		}
		falling = falling && before.F > all[first].F
		if before.F != all[first].F {
			if changes++; changes == 1 {
				still = changed - all[first].T
			} else {
				pause = max(pause, changed-all[first].T)
			}
			changed = all[first].T
		}
	}
	start, middle, end := all[first], all[(first+last)/2], all[last]
	switch early, late := middle.F-start.F, end.F-middle.F; {
	case changes < trendSamples-1 || early*late <= 0 || still > 2*pause:
		return end, end
	case falling:
		return start, end
	case math.Abs(early) < math.Abs(late):
		return start, middle
	default:
		return middle, end
	}
}

// rises reports whether a counter could have gone from one sample to the next.
func rises(a, b promql.Sample) bool {
	if a.H != nil && b.H != nil {
		return a.H.Count <= b.H.Count
	}
	return a.H == nil && b.H == nil && a.F <= b.F
}

// along moves a sample on to a time, at the slope between two others, or at none if those are the same.
func along(s, from, to promql.Sample, t int64) promql.Sample {
	share := float64(t-s.T) / float64(cmp.Or(to.T-from.T, 1))
	s.T = t
	switch {
	case from.T == to.T:
	case (s.H == nil) != (to.H == nil): // It has just become a histogram, or ceased to be one.
	case s.H == nil && s.F >= 0 && to.F >= 0: // What drains stops when it is empty.
		s.F = max(0, s.F+(to.F-from.F)*share)
	case s.H == nil:
		s.F += (to.F - from.F) * share
	default:
		if growth, _, _, err := to.H.Copy().Sub(from.H); err == nil {
			if sum, _, _, err := s.H.Copy().Add(growth.Mul(share)); err == nil {
				sum.CounterResetHint, s.H = histogram.UnknownCounterReset, sum
			}
		}
	}
	return s
}
