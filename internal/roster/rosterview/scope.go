package rosterview

import (
	"cmp"
	"context"
	"math"
	"slices"
	"sync"
	"time"

	"vouch/internal/prefetch"
	"vouch/internal/sched/meter"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

// A Scope is the producers of one shard that can match some selectors. It keeps itself up to
// date, at a cost that follows the roster's changes rather than its size.
type Scope struct {
	selectors []Selector

	mu        sync.Mutex // taken before a shared scope's lock
	roster    *View
	seen      int         // of the roster's change log
	unmatched []candidate // those that a Fill has left when it was stopped
	members
	series       []int32        // how many of each of the shared scope's are selected
	joined       uint64         // from this position on, all the members could match
	forgot       uint64         // the roster's forgotAt
	memberFilter *memberFilter  // nil while no producer has several members
	filter       *absenceFilter // nil while nobody lacks only some of its series
	delayFilter  *delayFilter   // nil while no request waits for only some of a member's series
}

// members are the producers that can match.
type members struct {
	sharedScope  *sharedScope // those that have a series that does; nil if there are none
	onlyUnlisted []int32      // those of which only the unlisted series of an absence can
}

func (m members) producers() []int32 {
	if m.sharedScope == nil {
		return nil
	}
	return m.sharedScope.producers
}

// NewScope returns a scope that is filled in when it is first read.
func NewScope(selectors []Selector) *Scope { return &Scope{selectors: selectors} }

// A candidate is a producer that is to be matched.
type candidate struct {
	producer int32
	catalog  *Catalog
}

// refresh brings the members to the newest published position. The caller holds the scope's lock.
func (s *Scope) refresh(r *View) { s.refreshWithin(r, nil) }

// Fill does, inside a request's budget, the matching that the next read of the scope would do outside any.
// If it fails, the next goes on from where it stopped.
func (s *Scope) Fill(ctx context.Context, r *View) error {
	if !slices.ContainsFunc(s.selectors, func(sel Selector) bool { return sel.slow }) {
		return nil
	}
	for wait := 20 * time.Microsecond; !s.mu.TryLock(); wait = min(2*wait, 10*time.Millisecond) { // Another request may be filling it.
		if !pause.For(ctx, wait) {
			return ctx.Err()
		}
	}
	defer s.mu.Unlock()
	timer := meter.NewTimer(ctx)
	s.refreshWithin(r, timer)
	return timer.Err()
}

func (s *Scope) refreshWithin(r *View, timer *meter.Timer) {
	var changed []int32
	r.mu.RLock()
	if s.roster != r || s.seen < r.changes.dropped {
		s.roster, s.members, s.series, s.joined, s.unmatched, changed = r, members{}, nil, 0, nil, r.candidates(s.selectors)
	} else {
		changed = s.appendChanged(make([]int32, 0, 64), r)
	}
	candidates := append(slices.Grow(make([]candidate, 0, 16), len(changed)), s.unmatched...)
	for _, producer := range changed {
		candidates = append(candidates, candidate{producer, r.published[producer].Catalog})
	}
	s.seen = r.changes.end()
	s.forgot = r.forgotAt
	r.mu.RUnlock() // Matching can take milliseconds, which a waiting Publish would pass on to every reader.
	s.rematch(r, candidates, timer)
}

// appendChanged appends the producers in the log of changes that the scope has yet to see, if it has them or may match them now.
// It has each once, though one that begins is there for every piece of its first scrape. The caller holds both locks.
func (s *Scope) appendChanged(changed []int32, r *View) []int32 {
	has := func(producer int32) bool {
		_, isMember := slices.BinarySearch(s.producers(), producer)
		_, isUnlisted := slices.BinarySearch(s.onlyUnlisted, producer)
		return isMember || isUnlisted || len(s.unmatched) > 0 // Those wait with their old catalogs.
	}
	if s.seen == r.changes.end() {
		return changed
	}
	wanted := r.index.appendSearch(make(search, 0, 16), s.selectors)
	for i, producer := range r.changes.producers[s.seen-r.changes.dropped:] {
		concerns := r.index.isCandidate(wanted, producer) || has(producer)
		if concerns && r.published[producer].lastChange == s.seen+i {
			changed = append(changed, producer)
		}
	}
	return changed
}

func (s *Scope) rematch(r *View, candidates []candidate, timer *meter.Timer) {
	producers := s.producers()
	shared := true
	s.unmatched = nil
	for n, c := range candidates {
		if n%lookAhead == 0 {
			prefetchCandidates(candidates[n:min(n+lookAhead, len(candidates))])
		}
		series, since, onlyUnlisted := s.match(c.catalog, timer)
		if timer.Err() != nil {
			s.unmatched = append(s.unmatched, candidates[n:]...)
			break
		}
		if i, was := slices.BinarySearch(s.onlyUnlisted, c.producer); was && !onlyUnlisted {
			s.onlyUnlisted = slices.Delete(s.onlyUnlisted, i, i+1)
		} else if onlyUnlisted && !was {
			s.onlyUnlisted = slices.Insert(s.onlyUnlisted, i, c.producer)
		}
		i, was := slices.BinarySearch(producers, c.producer)
		if shared && was != (series > 0) {
			producers = slices.Clone(producers)
			shared = false
		}
		switch {
		case was && series > 0:
			s.series[i], s.joined = series, max(s.joined, since) // Its series may have been forgotten, and have come again.
		case was:
			producers, s.series = slices.Delete(producers, i, i+1), slices.Delete(s.series, i, i+1)
		case series > 0:
			producers, s.series = slices.Insert(producers, i, c.producer), slices.Insert(s.series, i, series)
			s.joined = max(s.joined, since)
		}
	}
	if !shared {
		s.sharedScope = r.sharedScopes.of(producers)
	}
}

// prefetchCandidates asks for what matching will read.
func prefetchCandidates(some []candidate) {
	catalogs := make([]*Catalog, 0, lookAhead)
	for _, c := range some {
		catalogs = append(catalogs, c.catalog)
	}
	PrefetchCatalogs(catalogs)
	for _, c := range catalogs {
		prefetch.Slice(c.births)
	}
}

// match counts the selected series, and finds the position at which the first of them came.
func (s *Scope) match(c *Catalog, timer *meter.Timer) (series int32, since uint64, onlyUnlisted bool) {
	first := math.MaxInt32 // Series come in the order of their places.
	for _, sel := range s.selectors {
		sel.Timed(timer).each(c, nil, func(i int) bool {
			series, first = series+1, min(first, i)
			return true
		})
		onlyUnlisted = onlyUnlisted || slices.ContainsFunc(c.absences, func(a *Absence) bool { return sel.mayMatch(a.Unlisted) })
	}
	return series, c.births.Of(int32(first)), onlyUnlisted && series == 0
}

// touches reports whether any of the selectors may select one of an absence's series.
func (s *Scope) touches(c *Catalog, a *Absence) (found bool) {
	for _, sel := range s.selectors {
		sel.each(c, a, func(int) bool { found = true; return false })
		if found || sel.mayMatch(a.Unlisted) {
			return true
		}
	}
	return false
}

// A Size is how much a scope's selectors can match.
type Size struct {
	Series    int
	PerMinute int64 // samples
	Earliest  int64 // no sample is older
	Latest    int64 // nor newer
}

// Size measures the scope at the newest published position.
func (s *Scope) Size(r *View) Size {
	const assumedInterval = 15_000
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refresh(r)
	size := Size{Earliest: batch.Forever, Latest: batch.Never}
	r.mu.RLock()
	defer r.mu.RUnlock()
	for i, producer := range s.producers() {
		p := &r.published[producer]
		size.Series += int(s.series[i])
		size.Earliest = min(size.Earliest, p.Earliest)
		size.Latest = max(size.Latest, p.Through)
		size.PerMinute += max(1, int64(s.series[i])*60_000/int64(cmp.Or(p.Interval, assumedInterval)))
	}
	return size
}
