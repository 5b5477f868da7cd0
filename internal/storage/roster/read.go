package roster

import (
	"errors"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// ErrExpired means that a position is too old to be read.
var ErrExpired = errors.New("the position is no longer kept")

// A Reading says how complete a query's producers are. It adds up over shards.
type Reading struct {
	Watermark int64 // every required producer is complete up to here
	Required  int
	Repaired  int
	Absent    []Absentee
	// Unsummarized says that a producer is not waited for whose samples summaries hold only up to its seal.
	Unsummarized bool

	// Complete lists the catalogs of the required producers that are not in Absent.
	Complete []*Catalog
	// Retired lists those that have left. They are not named, but say whose place a newcomer took.
	Retired []Absentee
}

// A Demand is what a query asks of its producers.
type Demand struct {
	Reads     batch.Span // at least the times of the samples that it covers
	Time      int64      // that it is for, or the cut's if that is earlier
	Staleness int64      // how far behind that the watermark may be
}

// leastDelay is the usual delay up to which a sender is waited for by every request.
const leastDelay = 5000

// leaves reports whether the query does not wait for series that have a usual delay and are complete up to a time.
func (d Demand) leaves(delay centis, seal int64) bool {
	return seal < d.Time && delay.millis() > max(d.Staleness, leastDelay)
}

// leavesDelayed is for series that summaries do not wait for either, and so need never make a query stale.
func (d Demand) leavesDelayed(g *Progress) bool {
	return d.leaves(g.lateDelay, g.lateSeal()) || g.lateSeal() < d.Time-d.Staleness
}

func (g *Progress) lateSeal() int64 { return g.Seal - int64(g.lateLag) }

// Reset empties the reading and keeps its memory.
func (g *Reading) Reset() {
	clear(g.Complete)
	*g = Reading{Watermark: batch.Forever, Absent: g.Absent[:0], Complete: g.Complete[:0], Retired: g.Retired[:0]}
}

// Read adds the scope's producers, as they were at a position, to a reading. matched is false if no
// saved sample that the query reads can be selected.
func (r *Roster) Read(s *Scope, position uint64, d Demand, g *Reading) (matched bool, err error) {
	members := s.membersAt(r, position)
	r.mu.RLock()
	defer r.mu.RUnlock()
	now, ok := r.at(position)
	if !ok {
		return false, ErrExpired
	}
	g.Watermark = min(g.Watermark, now.clock, r.forgottenSeal(position, d.Reads.From))
	for _, m := range members {
		p, matches := &r.published[m.producer], m.since <= position
		matched = matched || m.series > 0
		if p.position <= position && p.missingUntil <= d.Reads.From { // Nearly always.
			if !matches {
				continue
			} else if p.waited && p.delay.millis() <= leastDelay {
				g.require(&p.Progress)
				g.Complete = append(g.Complete, p.catalog)
				continue
			}
		}
		if progress, ok := p.at(position); ok {
			g.add(s, p.catalogAt(position), &progress, matches, d, now.clock)
		}
	}
	return matched || r.forgotten > d.Reads.From, nil
}

func (g *Reading) require(p *Progress) {
	g.Watermark = min(g.Watermark, p.Seal)
	g.Required++
	if p.repaired {
		g.Repaired++
	}
}

// add takes a producer that may lack something. matches is false if the scope has none of its catalog's series.
func (g *Reading) add(s *Scope, c *Catalog, p *Progress, matches bool, d Demand, clock int64) {
	a := Absentee{Catalog: c, State: Live, Through: p.Through, Delay: max(p.delay, p.lateDelay).millis(), Gone: batch.Forever, clock: clock, retired: batch.Forever}
	down := c.times.Down.Milliseconds()
	for _, one := range c.absences {
		if !one.Open() && !one.overlaps(d.Reads) || !s.touches(c, one) {
			continue
		}
		counted := one.counted(down)
		if one.Cause == Delayed && !d.leavesDelayed(p) {
			g.Watermark = min(g.Watermark, p.lateSeal())
			continue
		} else if one.Cause == Delayed {
			counted = batch.Span{From: p.lateSeal(), To: batch.Forever}
		}
		a.Missing = append(a.Missing, Missing{counted, one})
	}
	switch {
	case p.State == Retired:
		a.State, a.Gone, a.retired = Retired, p.Through+down, p.Seal
	case !matches:
	case !p.waited:
		a.State, a.Gone = Absent, p.Through+down
		from := p.Seal
		if p.untimed {
			from = p.Through + c.times.firstWait()
		}
		a.Missing = append(a.Missing, Missing{Span: batch.Span{From: from, To: a.Gone}})
		if clock > a.Gone {
			a.State = Down
		}
	case d.leaves(p.delay, p.Seal):
		a.Missing, g.Unsummarized = append(a.Missing, Missing{Span: batch.Span{From: p.Seal, To: batch.Forever}}), true
	case slices.ContainsFunc(a.Missing, Missing.absent):
		g.Watermark = min(g.Watermark, p.Seal)
	default:
		g.require(p)
	}
	a.matches = matches
	if a.Missing != nil {
		g.Absent = append(g.Absent, a)
	} else {
		g.acquit(a)
	}
}

// acquit takes a producer that lacks nothing.
func (g *Reading) acquit(a Absentee) {
	if a.matches && a.State == Retired {
		g.Retired = append(g.Retired, a)
	} else if a.matches {
		g.Complete = append(g.Complete, a.Catalog)
	}
}

// Narrow drops what does not concern the query after all, now that its steps are known. windows is the span
// that its selectors' ranges cover, with no lookback, and first is the earliest time at which it evaluates one.
func (g *Reading) Narrow(windows batch.Span, first int64) {
	kept := g.Absent[:0]
	for _, a := range g.Absent {
		a.Missing = slices.DeleteFunc(a.Missing, func(m Missing) bool {
			if m.absent() {
				return false
			}
			// Ending a series, or retiring a producer, frees the later steps whatever their windows.
			return !m.Of.overlaps(windows) || first > a.retired || m.Of.Cause == Overdue && first > m.Of.To
		})
		if len(a.Missing) > 0 {
			kept = append(kept, a)
		} else {
			g.acquit(a)
		}
	}
	g.Absent = kept
}

// Overlaps reports whether, at a position, a producer in the scope had samples in a span, retired
// or not. Up to the time forgotten, there may be others in series that the roster has dropped.
// At a position that is no longer kept, anybody may have had some.
func (r *Roster) Overlaps(s *Scope, position uint64, span batch.Span) (overlaps bool, forgotten int64) {
	members := s.refresh(r)
	r.mu.RLock()
	defer r.mu.RUnlock()
	return position < r.oldest || slices.ContainsFunc(members, func(m member) bool {
		p := &r.published[m.producer]
		progress, ok := p.at(position)
		return ok && m.since <= position && progress.Through > span.From && p.earliest <= span.To
	}), r.forgotten
}

// Lacks reports whether it is certain that, at a position, the scope had no sample in a span.
func (r *Roster) Lacks(s *Scope, position uint64, span batch.Span) bool {
	overlaps, forgotten := r.Overlaps(s, position, span)
	return !overlaps && forgotten <= span.From
}

// forgottenSeal returns the lowest seal among the live producers that have forgotten series with
// samples after a time. No scope can tell whether those match, and summaries hold a live producer
// only up to its seal, so a query that reaches that far back must wait for all of them.
func (r *Roster) forgottenSeal(position uint64, after int64) int64 {
	seal := batch.Forever
	for i := 0; r.forgotten > after && i < len(r.published); i++ {
		if s, ok := r.published[i].at(position); ok && s.waited && s.forgotten > after {
			seal = min(seal, s.Seal)
		}
	}
	return seal
}

// Catalog returns a producer's newest published catalog, or nil.
func (r *Roster) Catalog(id string) *Catalog {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if p := r.byID[id]; p != nil && p.Index < len(r.published) {
		return r.published[p.Index].catalog
	}
	return nil
}

// IsLive reports whether a producer was waited for at the last published position.
func (r *Roster) IsLive(id string) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	p := r.byID[id]
	return p != nil && p.Index < len(r.published) && r.published[p.Index].waited
}

// A Member is one line of the roster, for people.
type Member struct {
	ID            string
	Labels        labels.Labels
	State         State
	Seal, Through int64
	Series        int
}

// Members appends the newest published state of every producer that has a series.
func (r *Roster) Members(dst []Member) []Member {
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, p := range r.published {
		m := Member{p.catalog.ID, p.catalog.Common, p.State, p.Seal, p.Through, len(p.catalog.names)}
		if now := r.publications[len(r.publications)-1]; m.State == Absent && now.clock > m.Through+p.catalog.times.Down.Milliseconds() {
			m.State = Down
		}
		if m.Series > 0 {
			dst = append(dst, m)
		}
	}
	return dst
}
