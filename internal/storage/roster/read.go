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

	// Complete lists the catalogs of the required producers that are not in Absent.
	Complete []*Catalog
	// Retired lists those that have left. They are not named, but say whose place a newcomer took.
	Retired []Absentee
}

// An Absentee is a producer that could match a query but is not complete for it.
type Absentee struct {
	*Catalog
	State   State // Live if it is back, but lost samples that the query would have read
	Through int64
	// Missing are the times at which it counts against coverage.
	Missing []batch.Span
	// Gone is the time after which it counts neither for nor against.
	Gone int64
}

// Reset empties the reading and keeps its memory.
func (g *Reading) Reset() {
	clear(g.Complete)
	*g = Reading{Watermark: batch.Forever, Absent: g.Absent[:0], Complete: g.Complete[:0], Retired: g.Retired[:0]}
}

// Read adds the scope's producers, as they were at a position, to a reading. reads is the span of
// samples that the query covers. matched is false if no saved sample there can be selected.
func (r *Roster) Read(s *Scope, position uint64, reads batch.Span, g *Reading) (matched bool, err error) {
	members := s.membersAt(r, position)
	r.mu.RLock()
	defer r.mu.RUnlock()
	now, ok := r.at(position)
	if !ok {
		return false, ErrExpired
	}
	g.Watermark = min(g.Watermark, now.clock, r.forgottenSeal(position, reads.From))
	for _, m := range members {
		p := &r.published[m.producer]
		progress, ok := p.at(position)
		if !ok || m.since > position {
			continue
		}
		a := Absentee{Catalog: p.catalogAt(position), State: progress.State, Through: progress.Through, Gone: batch.Forever}
		if progress.State == Retired {
			g.Retired = append(g.Retired, a)
			continue
		}
		for _, gap := range a.gaps {
			if gap.From < reads.To && gap.To > reads.From {
				a.Missing = append(a.Missing, gap)
			}
		}
		if progress.State == Live {
			g.Watermark = min(g.Watermark, progress.Seal)
			g.Required++
			if progress.repaired {
				g.Repaired++
			}
			if a.Missing == nil {
				g.Complete = append(g.Complete, a.Catalog)
				continue
			}
		} else {
			a.Gone = progress.Through + now.down
			a.Missing = append(a.Missing, batch.Span{From: progress.Seal, To: a.Gone})
			if now.clock > a.Gone {
				a.State = Down
			}
		}
		g.Absent = append(g.Absent, a)
	}
	return len(members) > 0 || r.forgotten > reads.From, nil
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
		if s, ok := r.published[i].at(position); ok && s.State == Live && s.forgotten > after {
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
	return p != nil && p.Index < len(r.published) && r.published[p.Index].State == Live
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
		if now := r.publications[len(r.publications)-1]; m.State == Absent && now.clock > m.Through+now.down {
			m.State = Down
		}
		if m.Series > 0 {
			dst = append(dst, m)
		}
	}
	return dst
}
