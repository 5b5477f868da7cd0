package lane

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// A Prometheus that gives a target new labels scrapes it under those at once, and marks the old series up to two intervals later.
// Until then answers have both, and nothing tells that from a second target of the same job and instance. At a short interval the
// seal waits; see mayReplace. At any, the old target is named from the new one's first scrape, until it is scraped again or overdue.
//
//	up     1───────1───────1   ·   s
//	up'                        1───────1
//	named                      └───┘

// mostBegun bounds the targets that are taken to have begun at once.
const mostBegun = 64

// A succession is a target that may have been replaced by another.
type succession struct {
	up    int32
	since int64
}

// successions follow from the series, and are not kept.
func (l *Lane) successions() []succession {
	if l.collector() != nil {
		return nil
	}
	return append(l.successionsByUps(), l.successionsByForerunners()...)
}

func (l *Lane) successionsByUps() (all []succession) {
	if len(l.upList) < 2 {
		return nil
	}
	longestAgo := batch.Forever
	for up := range l.ups.All {
		if s := l.at(up); s.isAwaitedPush() {
			longestAgo = min(longestAgo, s.last)
		}
	}
	var begun []int32
	for up := range l.ups.All {
		if s := l.at(up); s.isAwaitedPush() && len(begun) < mostBegun && (s.gaps[1] == 0 || l.beganAfter(up, longestAgo)) {
			begun = append(begun, up)
		}
	}
	for up := range l.ups.All {
		if n := slices.IndexFunc(begun, func(next int32) bool { return l.maySucceed(next, up) }); n >= 0 {
			all = append(all, succession{up, l.at(begun[n]).firstTurnAfter(l.at(up).last)})
		}
	}
	return all
}

func (s *series) isAwaitedPush() bool {
	return s.last != batch.Never && s.remoteWritten() && s.status <= delayed && !s.has(stale)
}

// beganAfter reports whether a target has been scraped since a time, and was not in its interval before that.
func (l *Lane) beganAfter(up int32, t int64) bool {
	s := l.at(up)
	return s.last > t && !l.hadTargetIn(up, batch.Span{From: t - s.usual(FirstInterval)*3/2, To: t})
}

// hadTargetIn reports whether an up has a scrape in a span, and has not been removed by the end of that.
func (l *Lane) hadTargetIn(up int32, span batch.Span) bool {
	return l.scrapes.ScrapedIn(up, span) && l.scrapes.PartingOf(up, span.To).Removed == 0
}

func (s *series) firstTurnAfter(t int64) int64 {
	if s.first > t || s.interval() == 0 {
		return max(s.first, t+1)
	}
	return s.last - (s.last-t-1)/s.interval()*s.interval()
}

func (l *Lane) maySucceed(next, up int32) bool {
	old := l.at(up)
	successor := l.at(next)
	if !old.isAwaitedPush() || successor.last <= old.last || !l.areSiblings(next, up) {
		return false
	}
	if old.gaps[0] != 0 {
		return l.beganAfter(next, old.last)
	}
	// A new sender's targets all begin one after the other. So it takes labels that say nothing of a difference.
	return successor.gaps[1] == 0 && publish.DifferByAddedLabels(l.name(next), l.name(up))
}

// areSiblings reports whether two ups may be one target's, under different labels.
func (l *Lane) areSiblings(a, b int32) bool {
	return a != b && l.job(a) == l.job(b) && l.memberOf(a) == l.memberOf(b)
}

// noteSuccessions follows a review, and has the verdict worked out again while there are any, and once more.
func (l *Lane) noteSuccessions() {
	found := l.noteOverlaps() || l.successions() != nil || l.replacementsByDatedForerunners() != nil
	l.Changed = l.Changed || found || l.succeeded
	l.succeeded = found
}

// addSuccessions names the series of the targets that may have been replaced. They do not count against coverage.
func (l *Lane) addSuccessions(open *absence.Builder) {
	all := l.successions()
	replaced := l.stoppedReplacements()
	if l.succeeded { // A review follows each new series.
		replaced = append(replaced, l.replacementsByDatedForerunners()...)
	}
	for _, old := range all {
		replaced = append(replaced, replacement{up: old.up, lastScrape: l.at(old.up).last})
	}
	for _, old := range replaced {
		dated, _ := l.overlapsOf(old)
		dated.addTo(open)
	}
	if all == nil {
		return
	}
	for i, s := range l.all {
		if !s.isAwaitedPush() {
			continue
		}
		ups := []int32{i}
		if !s.has(isUp) {
			ups = l.upsOf(i)
		}
		for _, old := range all {
			if s.last < old.since && (slices.Contains(ups, old.up) || ups == nil && l.mayBeOf(old.up, i)) {
				open.Add(absence.Extent{Cause: absence.Gap, Span: batch.Span{From: old.since - 1, To: absence.Unbounded}, Untimed: true}, i)
			}
		}
	}
}

// endReplacedUps ends each up whose marker is dated after its target's first scrape under other labels, whatever became of that scrape.
func (l *Lane) endReplacedUps() {
	for _, old := range l.stoppedReplacements() {
		if s := l.at(old.up); s.has(stale) && old.began != 0 && old.began < s.last && l.hasNewSuccessor(old) {
			l.endings = append(l.endings, Ending{Column: old.up, T: old.began})
		}
	}
}

// hasNewSuccessor reports whether the scrape that followed a target's last was a new target's. It may be of a sibling that was down all along.
func (l *Lane) hasNewSuccessor(old replacement) bool {
	for next := range l.ups.All {
		if l.areSiblings(next, old.up) && l.scrapes.ScrapedIn(next, batch.Span{From: old.began - 1, To: old.began}) && l.beganAfter(next, old.lastScrape) {
			return true
		}
	}
	return false
}

// takeFormerLabelsPace comes with the second sample of an up. A first gap of several of its former intervals is no new interval.
func (l *Lane) takeFormerLabelsPace(up int32, gap int64) {
	interval := l.formerLabelsPace(up)
	if hasRoom(gap, interval) && (gap+jitter(interval))%interval <= 2*jitter(interval) {
		l.at(up).gaps[0] = int32(interval)
	}
}

// formerLabelsPace returns the interval that a target had under other labels until its first scrape, or 0.
func (l *Lane) formerLabelsPace(next int32) int64 {
	if len(l.upList) > mostBegun {
		return 0
	}
	first := l.at(next).first
	for up := range l.ups.All {
		interval := l.at(up).scrapeInterval()
		if l.at(up).first >= first || interval == 0 || !l.areSiblings(next, up) {
			continue
		}
		if !l.hadTargetIn(up, batch.Span{From: first - 1, To: shortOf(first, interval)}) {
			return interval
		}
	}
	return 0
}
