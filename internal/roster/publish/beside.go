package publish

import (
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// A failed scrape's up is a clean answer, though the target's own series are named. So a rival's backlog fills only those, beside that up.

// showsUpIn reports whether an up is published in a span. Between two terms that is of a failed scrape, for which a turn may have been passed over.
func (r *round) showsUpIn(span batch.Span) bool {
	return slices.ContainsFunc(r.ups, func(up int32) bool { return len(valuesOf(r.source.Read(up, "", span))) > 0 })
}

// upBeside returns the time of another lane's up that stands for a turn, or batch.Never if the turn's own reports can be published.
func (r *round) upBeside(o opening, c turn) int64 {
	if r.leadsUpToOwnScrape(o, c) {
		return batch.Never
	}
	interval := r.paceOf(o.prev.lane, c.lane)
	before, next := batch.Never, o.next.first
	ups := slices.Clip(r.ups)
	for _, t := range r.twinsFor(o, c) {
		ups = append(ups, t.ups...)
	}
	for _, up := range ups {
		series := reader{Splice: r.Splice, column: up}
		for _, s := range valuesOf(series.published(batch.Span{From: c.t - engine.Lookback.Milliseconds(), To: c.t + interval})) {
			if s.T >= c.t+leastGapBefore(interval) {
				next = min(next, s.T)
			} else if series.isRivals(c.lane, s.T) {
				before = max(before, s.T)
			} else if s.T == c.t { // It came long before the rest.
				return batch.Never
			}
		}
	}
	if before > c.t-leastGap(interval) || !r.changesNoAnswer(o, c, up, next) {
		return before
	}
	return batch.Never
}
