package rosterview

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

// A NaiveCompleteness is the twin of a Completeness. It looks at every producer each time, and keeps nothing.
type NaiveCompleteness struct {
	Watermark          int64
	Required, Repaired int
	Unsummarized       bool
	Absent, Retired    []Absentee
	Complete           []*Catalog
}

func (r *View) NaiveRead(selectors []Selector, position uint64, d Demand) (g NaiveCompleteness) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	s := NewScope(selectors)
	now, _ := r.at(position)
	g.Watermark = now.Clock
	for i := range r.published {
		p := &r.published[i]
		if progress, ok := p.at(position); ok {
			c := p.catalogAt(position)
			if series, _, onlyUnlisted := s.match(c, nil); series > 0 || onlyUnlisted {
				g.add(s, c, &progress, series > 0, d, now.Clock)
			}
		}
	}
	return g
}

// NaiveMembers returns the producers that have a selected series, and those that may only have an unlisted one.
func (r *View) NaiveMembers(selectors []Selector) (members [2][]int32) {
	for i, p := range r.published {
		listed, unlisted := false, false
		for _, s := range selectors {
			listed = listed || slices.ContainsFunc(p.Catalog.names.All(), labels.Selector(s.matchers).Matches)
			unlisted = unlisted || slices.ContainsFunc(p.Catalog.absences, s.SelectsRefused)
		}
		if listed || unlisted {
			members[bit(!listed)] = append(members[bit(!listed)], int32(i))
		}
	}
	return members
}

func (r *View) NaiveFirstRevised(selectors []Selector, after uint64) int64 {
	first := Unrevised
	for i, p := range r.published {
		if series, _, onlyUnlisted := NewScope(selectors).match(p.Catalog, nil); series == 0 && !onlyUnlisted {
			continue
		} else if after < r.unlisted {
			return batch.Never
		}
		for _, v := range r.revisions {
			if v.Position > after && int(v.Producer) == i {
				first = min(first, v.From)
			}
		}
	}
	return first
}

func (g *NaiveCompleteness) require(p *Progress) {
	g.Watermark = min(g.Watermark, p.Seal)
	g.Required++
	if p.Repaired {
		g.Repaired++
	}
}

// add takes a producer that may lack something. matches is false if the scope has none of its catalog's series.
func (g *NaiveCompleteness) add(s *Scope, c *Catalog, p *Progress, matches bool, d Demand, clock int64) {
	a := Absentee{Catalog: c, State: Live, Through: p.Through, Delay: p.longestDelay(), Gone: batch.Forever, clock: clock, retired: batch.Forever}
	down := c.times.Down.Milliseconds()
	for _, one := range c.absences {
		if !one.Open() && !one.Overlaps(d.Reads) || !s.touches(c, one) {
			continue
		}
		counted := one.Counted(down)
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
	case !p.Waited:
		a.State, a.Gone = Absent, p.Through+down
		from := max(p.Seal, c.Born-1)
		if p.Untimed {
			from = p.Through + c.times.FirstWait()
		}
		a.Missing = append(a.Missing, Missing{Span: batch.Span{From: from, To: a.Gone}})
		if clock > a.Gone {
			a.State = Down
		}
	case d.leaves(p.Delay, p.Seal):
		a.Missing, g.Unsummarized = append(a.Missing, Missing{Span: batch.Span{From: p.Seal, To: batch.Forever}}), true
	case slices.ContainsFunc(a.Missing, Missing.absent):
		g.Watermark = min(g.Watermark, p.Seal)
	default:
		g.require(p)
	}
	a.OnlyUnlisted = !matches
	if a.Missing != nil {
		g.Absent = append(g.Absent, a)
	} else {
		g.acquit(a)
	}
}

// acquit takes a producer that lacks nothing.
func (g *NaiveCompleteness) acquit(a Absentee) {
	if !a.OnlyUnlisted && a.State == Retired {
		g.Retired = append(g.Retired, a)
	} else if !a.OnlyUnlisted {
		g.Complete = append(g.Complete, a.Catalog)
	}
}

// Narrow drops what does not concern the query after all, now that its steps are known. windows is the span
// that its selectors' ranges cover, with no lookback, and first is the earliest time at which it evaluates one.
func (g *NaiveCompleteness) Narrow(windows batch.Span, first int64) {
	kept := g.Absent[:0]
	for _, a := range g.Absent {
		a.Missing = slices.DeleteFunc(a.Missing, func(m Missing) bool {
			if m.absent() {
				return false
			}
			// Ending a series, or retiring a producer, frees the later steps whatever their windows.
			missingStill := (m.Of.Cause == Limited || m.Of.IsBlindGap()) && first <= m.Of.To
			return !m.Of.Overlaps(windows) || first > a.retired && !missingStill || m.Of.Cause == Overdue && first > m.Of.To
		})
		if len(a.Missing) > 0 {
			kept = append(kept, a)
		} else {
			g.acquit(a)
		}
	}
	g.Absent = kept
}
