package oracle

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A sample that is pushed into a collector's series is a stray, which promises nothing. This file has the exceptions.

// pushedTo is how far pushes make a series complete beyond its collector's newest sample, or batch.Never.
func (v *view) pushedTo(s series) int64 {
	to := batch.Never
	var scraped sample
	for _, x := range s.kept {
		if x.position > v.position() {
			continue
		} else if !x.pushed {
			scraped = x
			continue
		}
		beside := scraped.position != 0
		if beside && x.t >= s.last().t && v.turns[x.t] { // It is a copy of the collector's scrape.
			to = max(to, x.t+v.interval-1)
		}
		if beside && v.pusherScrapes() { // A slower one that keeps no schedule makes nothing good.
			to = max(to, x.t+v.interval*3/2)
		}
		if beside && v.endedBetween(scraped.position, x.position) { // The series is a pusher's now.
			to = max(to, x.t+longestRhythm)
		}
	}
	return to
}

// takenOver returns what has been pushed into a collector's series since that may have ended. Those are a pusher's own samples.
func (v *view) takenOver(s series) []sample {
	last := s.last()
	i, _ := search(s.kept, last.t+1)
	return slices.DeleteFunc(slices.Clone(s.kept[i:]), func(x sample) bool {
		return !x.pushed || x.position > v.position() || !v.endedBetween(last.position, x.position)
	})
}

// pusherScrapes reports whether an up was pushed before any collector had sent it. The pusher is then a scraper, for all that the cluster can tell.
func (v *view) pusherScrapes() bool {
	return slices.ContainsFunc(v.saved, func(s series) bool {
		return s.labels.Get(model.MetricNameLabel) == "up" && slices.ContainsFunc(s.shown, func(x sample) bool { return x.pushed })
	})
}

// endedBetween reports whether a series with no scrape from one position to another may have ended.
func (v *view) endedBetween(from, to uint64) bool {
	signedOff := slices.ContainsFunc(v.heard, func(a arrival) bool { return a.kind == batch.Retire && from <= a.position && a.position < to })
	return signedOff || from < to && v.log[to].clock > v.log[from].clock+min(v.limits.Retire, endAfter)
}

// allPushedTo is how far all of a producer's series in a group are complete, if pushes have carried some of them on. Otherwise it is batch.Never.
func (v *view) allPushedTo(group labels.Labels) int64 {
	to, carried := batch.Forever, false
	for _, s := range v.within(group) {
		pushed := v.pushedTo(s)
		carried = carried || pushed != batch.Never
		if pushed != batch.Never || !s.last().marker() && v.remembers(s) {
			to = min(to, max(pushed, s.last().t+v.interval-1))
		}
	}
	if !carried {
		return batch.Never
	}
	return to
}

// pushedTurn reports whether a pusher that has sent an up supplies the turn before a step, for all of a producer's series in a group.
// Nothing is missing at that step. That says nothing of the steps before it.
func (v *view) pushedTurn(group labels.Labels, step int64) bool {
	supplies := func(x sample) bool { return x.pushed && !x.marker() && step-v.interval < x.t && x.t <= step }
	lacks := func(s series) bool { return !slices.ContainsFunc(s.shown, supplies) }
	return v.pushesUp() && !slices.ContainsFunc(v.within(group), lacks)
}

// awaitsPush reports whether pushes have carried one of a collector's series so far on that it is not overdue.
func (v *view) awaitsPush() bool {
	return slices.ContainsFunc(v.saved, func(s series) bool { return v.now().clock <= v.pushedTo(s)+v.limits.Overdue+1000 })
}
