package roster

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
)

// A catalogUndo says how to get back from a producer's catalog to the one that it replaced. An answer
// at an earlier cut must name and withhold what it did then, and under churn whole catalogs
// would be too many to keep.
type catalogUndo struct {
	replaced uint64 // the position
	series   int
	common   labels.Labels
	born     int64
	flipped  []int32 // the series that have become active, or ceased to be
	absences []*Absence
	times    times
	whole    *Catalog // instead of the rest, if series were forgotten
}

func newCatalogUndo(position uint64, old, now *Catalog) catalogUndo {
	if old.renumbered != now.renumbered {
		return catalogUndo{replaced: position, whole: old}
	}
	e := catalogUndo{replaced: position, series: len(old.names), common: old.Common, born: old.Born, absences: old.absences, times: old.times}
	for i, entry := range old.entries {
		if entry.active != now.entries[i].active {
			e.flipped = append(e.flipped, int32(i))
		}
	}
	return e
}

// catalogAt returns the producer's catalog as it was at a position. The caller holds the lock.
func (p *published) catalogAt(position uint64) *Catalog {
	c, copied := p.catalog, false
	if p.position <= position {
		return c
	}
	for _, e := range slices.Backward(p.producer.undos) {
		if e.replaced <= position {
			break
		} else if e.whole != nil {
			c, copied = e.whole, false
			continue
		}
		if !copied {
			c, copied = &Catalog{ID: c.ID, names: c.names, entries: slices.Clone(c.entries), abridged: c.abridged}, true
		}
		c.names, c.entries, c.absences, c.times, c.Common, c.Born = c.names[:e.series], c.entries[:e.series], e.absences, e.times, e.common, e.born
		for _, i := range e.flipped {
			c.entries[i].active = !c.entries[i].active
		}
	}
	return c
}

// membersAt returns at least the producers that could match at a position. Only one from before
// some series was forgotten costs a pass over the roster.
func (s *Scope) membersAt(r *Roster, position uint64) []member {
	members := s.refresh(r)
	var earlier map[int32]*Catalog
	r.mu.RLock()
	if position < r.forgotAt {
		earlier = map[int32]*Catalog{}
		for i := range r.published {
			p := &r.published[i]
			if slices.ContainsFunc(p.producer.undos, func(e catalogUndo) bool { return e.whole != nil && e.replaced > position }) {
				earlier[int32(i)] = p.catalogAt(position)
			}
		}
	}
	r.mu.RUnlock()
	if len(earlier) > 0 {
		members = slices.DeleteFunc(slices.Clone(members), func(m member) bool { return earlier[m.producer] != nil })
	}
	for producer, c := range earlier {
		if m, ok := s.match(producer, c); ok {
			members = append(members, m)
		}
	}
	return members
}
