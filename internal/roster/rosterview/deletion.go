package rosterview

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A deletion is the one way in which saved samples go, and whatever was worked out from them must go too.
// A revision is found by its producer's series. That will not do here, since deleted series may be in no
// catalog any more, so a deletion says what its series had in common.
//
// The raw store cannot show deleted samples to an earlier position, so a read there fails if it may have lost some.
type deletion struct {
	position uint64
	span     batch.Span
	series   *absence.Unlisted
}

// maxDeletions bounds the list. Beyond it the oldest are merged, which only ever covers more.
const maxDeletions = 32

// listDeletions publishes some. The caller holds the lock.
func (r *View) listDeletions(more []deletion) {
	for _, d := range more {
		r.deletions = append(r.deletions, d)
		r.deletedAt.Store(d.position)
		r.deletionsNoted.Add(1)
		if len(r.deletions) > maxDeletions {
			first := 0
			if r.deletions[1].position > r.oldest { // The first stands for everything, so it must stay behind all cuts.
				first = 1
			}
			a := r.deletions[first]
			b := &r.deletions[first+1]
			b.span, b.series = batch.Span{From: min(a.span.From, b.span.From), To: max(a.span.To, b.span.To)}, a.series.Union(b.series)
			r.deletions = slices.Delete(r.deletions, first, first+1)
		}
	}
}

// Retains fails if anything at all has been deleted after a position.
func (r *View) Retains(position uint64) error {
	if position < r.deletedAt.Load() {
		return ErrExpired
	}
	return nil
}

// Deleted bounds the times of the samples that the selectors may have lost after a position. From is after To if there are none.
// It has every deletion that a read which is over may have met, published or not.
func (r *View) Deleted(selectors []Selector, after uint64) batch.Span {
	return r.deletedAround(always, selectors, after, r.movedAround(always, after))
}

// DeletedIn reports whether any of those times are in a span.
func (r *View) DeletedIn(span batch.Span, selectors []Selector, after uint64) bool {
	gone := r.deletedAround(span, selectors, after, r.movedAround(span, after))
	return gone.From < gone.To
}

var always, never = batch.Span{From: math.MinInt64, To: math.MaxInt64}, batch.Span{From: batch.Forever, To: batch.Never}

// deletedAround widens all by the deletions that meet a span.
func (r *View) deletedAround(span batch.Span, selectors []Selector, after uint64, all batch.Span) batch.Span {
	if r.Retains(after) == nil {
		return all
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, list := range [][]deletion{r.deletions, r.deleting} {
		for _, d := range list {
			meets := max(d.span.From, span.From) < min(d.span.To, span.To)
			if d.position > after && meets && slices.ContainsFunc(selectors, func(s Selector) bool { return s.mayMatch(d.series) }) {
				all = batch.Span{From: min(all.From, d.span.From), To: max(all.To, d.span.To)}
			}
		}
	}
	return all
}

// FirstDeleted returns the earliest time of the deletions after a position that are in the scope, or batch.Forever. It passes over
// them if they end before the samples that the caller reads, so that the retention costs newer results nothing.
func (r *View) FirstDeleted(s *Scope, after uint64, readsAfter func() int64) int64 {
	if gone := r.Deleted(s.selectors, after); gone.From < gone.To && gone.To > readsAfter() {
		return gone.From + 1
	}
	return batch.Forever
}

// SeenDeleted is Deleted for a scope, but takes nothing to have gone before the view began, nor by moving to a bucket.
func (r *View) SeenDeleted(s *Scope, after uint64) batch.Span {
	r.mu.RLock()
	after = max(after, r.began)
	r.mu.RUnlock()
	return r.deletedAround(always, s.selectors, after, never)
}

// A Guard tells a reader whether a deletion has taken some of what it reads. It is for one goroutine.
type Guard struct {
	roster    *View
	position  uint64
	span      batch.Span
	selectors []Selector
	harmless  uint64 // so many of the roster's deletions are known to be
}

// Guard returns one for a span as it was at a position. It covers no series yet.
func (r *View) Guard(position uint64, span batch.Span) *Guard {
	return &Guard{roster: r, position: position, span: span}
}

// Cover adds the series that some matchers select.
func (g *Guard) Cover(matchers []*labels.Matcher) {
	g.selectors = append(g.selectors, NewSelector(slices.Clone(matchers)))
	g.harmless = 0
}

// Err fails if the samples that have been read so far may lack some that were there at the position.
func (g *Guard) Err() error {
	if noted := g.roster.deletionsNoted.Load(); noted != g.harmless {
		if g.roster.DeletedIn(g.span, g.selectors, g.position) {
			return ErrExpired
		}
		g.harmless = noted
	}
	return nil
}
