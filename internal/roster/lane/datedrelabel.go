package lane

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A target's old series end at its first scrape under new labels. But a series that the target dates begins before that scrape,
// and as early as the old one's last sample. So the old one is named from that sample until it ends, for good.
//
//	up     1───────1       s
//	up'                1───────1
//	x    1───────1     s
//	x'             1─────────1
//	named        └─────┘

const (
	// overlapsFor is how long after a relabelling the old series may end. Without markers, that takes endAfter and a few intervals.
	overlapsFor = 3 * endAfter
	// clockSlack is how far a target's clock may be ahead without having shown it.
	clockSlack = 5000
)

// A replacement is a target that has been, or may have been, scraped under other labels since its last scrape.
type replacement struct {
	up         int32
	lastScrape int64
	began      int64 // the first scrape under the other labels, if that is known and followed at once
}

// stoppedReplacements returns the targets that have lately stopped, and have a successor.
func (l *Lane) stoppedReplacements() (all []replacement) {
	if len(l.upList) < 2 || len(l.upList) > mostBegun {
		return nil
	}
	j := l.judge()
	for up := range l.ups.All {
		s := l.at(up)
		if !s.remoteWritten() || s.isAwaitedPush() || l.Clock > s.heardAt()+overlapsFor {
			continue
		}
		last, began, found := j.Succession(up)
		switch interval := s.usual(FirstInterval); {
		case found && began <= last+2*interval:
			all = append(all, replacement{up: up, lastScrape: last, began: began})
		case found && began <= last+interval+engine.Lookback.Milliseconds(): // Its first ups may have been lost.
			all = append(all, replacement{up: up, lastScrape: last})
		}
	}
	return all
}

// An overlap is the time in which some dated series may be counted beside their successors.
type overlap struct {
	series []int32
	span   batch.Span
}

func (o *overlap) add(i int32, lastValue, end int64) {
	if o.series == nil {
		o.span = batch.Span{From: batch.Forever, To: batch.Never}
	}
	o.series = append(o.series, i)
	o.span.From = min(o.span.From, lastValue-1)
	o.span.To = max(o.span.To, end)
}

// addTo names the series. They do not count against coverage, since nothing of them is missing.
func (o overlap) addTo(absences *absence.Builder) {
	for _, i := range o.series {
		absences.Add(absence.Extent{Cause: absence.Gap, Span: o.span, Untimed: true}, i)
	}
}

// overlapsOf divides a replaced target's dated series into those that have yet to end, and those that have.
func (l *Lane) overlapsOf(old replacement) (open, closed overlap) {
	for i, s := range l.all {
		lastValue, end, shown := l.lastStretch(i, old.lastScrape)
		if !shown || !l.mayBeDatedBy(old, i, lastValue) {
			continue
		}
		if s.status == ended {
			latestSuccessor := old.began + max(0, lastValue-old.lastScrape) + clockSlack // By a clock that is ahead, it leaves a hole.
			closed.add(i, lastValue, max(end, latestSuccessor))
		} else if lastValue == s.last || s.has(stale) { // Or else it is back, under the labels that it had.
			open.add(i, lastValue, absence.Unbounded)
		}
	}
	return open, closed
}

// lastStretch returns the last value that a series has had without a break since some time, and until when answers show that.
func (l *Lane) lastStretch(i int32, since int64) (value, end int64, shown bool) {
	s := l.at(i)
	end = s.last + engine.Lookback.Milliseconds()
	if s.has(isUp) || s.last == batch.Never || end < since || l.scrapes.PausedAt(i, since) {
		return 0, 0, false
	}
	if next, found := l.scrapes.BreakAfter(i, since+1); found {
		return next.Follows, next.At - 1, next.Follows != batch.Never
	}
	return s.last, end, true
}

// mayBeDatedBy reports whether a series' value may have come in a target's last scrape, with a timestamp of its own.
func (l *Lane) mayBeDatedBy(old replacement, i int32, value int64) bool {
	if value > old.lastScrape+l.Ahead {
		return false
	}
	isNextTurn := value > old.lastScrape && l.at(old.up).turnAt(value)
	dated := l.isCounted(i) || !isNextTurn && !l.isScrapeTime(value)
	return dated && l.mayBeOf(old.up, i)
}

// isScrapeTime reports whether any target was scraped at just some time.
func (l *Lane) isScrapeTime(t int64) bool {
	for up := range l.ups.All {
		if l.scrapes.ScrapedIn(up, batch.Span{From: t - 1, To: t}) {
			return true
		}
	}
	return false
}

// mayBeOf reports whether no other up of its job fits a series' labels better. Under honor_labels they may agree with none.
func (l *Lane) mayBeOf(up, i int32) bool {
	if !l.areSiblings(i, up) {
		return slices.Contains(l.upsOf(i), up)
	}
	fit := l.fit(up, i)
	for other := range l.ups.All {
		if l.areSiblings(other, up) && l.fit(other, i) > fit {
			return false
		}
	}
	return true
}

// fit is higher for an up that shares more labels with a series, and then for one that has fewer which the series lacks.
func (l *Lane) fit(up, i int32) (fit int) {
	target := l.Labels.Shapes()[up]
	name := l.Labels.Shapes()[i]
	const shared, lacked = 1 << 16, -1
	target.Range(func(label labels.Label) {
		switch name.Get(label.Name) {
		case label.Value:
			fit += shared
		case "":
			fit += lacked
		}
	})
	return fit
}

// noteOverlaps records those of the series that have ended. It reports whether others have yet to.
func (l *Lane) noteOverlaps() (someOpen bool) {
	for _, old := range l.stoppedReplacements() {
		open, closed := l.overlapsOf(old)
		someOpen = someOpen || open.series != nil
		for _, i := range closed.series {
			l.markEnded(i, old.lastScrape)
		}
		closed.series = slices.DeleteFunc(closed.series, func(i int32) bool { return l.isNamedThroughout(i, closed.span) })
		closed.addTo(&l.noted)
		l.derive()
	}
	return someOpen
}

// markEnded gives a marker to a series that has ended without one, and would stay in answers for as long as queries look back.
func (l *Lane) markEnded(i int32, since int64) {
	ending, found := l.scrapes.BreakAfter(i, since+1)
	if found && !ending.Proven && ending.Follows == l.at(i).last {
		ending.Proven = true
		l.scrapes.Stop(i, ending)
		l.endAt(i, max(ending.At, ending.Follows+1))
	}
}

func (l *Lane) isNamedThroughout(i int32, span batch.Span) bool {
	return slices.ContainsFunc(l.absences, func(a *absence.Absence) bool { return a.From <= span.From && span.To <= a.To && a.Series.Has(i) })
}
