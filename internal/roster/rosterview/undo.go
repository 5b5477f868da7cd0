package rosterview

import (
	"slices"
	"sort"

	"github.com/prometheus/prometheus/model/labels"
)

// A catalogUndo says how to get back from a producer's catalog to the one that it replaced. An answer
// at an earlier cut must name and withhold what it did then, and under churn whole catalogs
// would be too many to keep.
type catalogUndo struct {
	replaced    uint64 // the position
	absences    []*Absence
	*seriesUndo // nil if only the absences have changed, as they do many times while a backlog drains
}

// A seriesUndo is the rest of a catalogUndo.
type seriesUndo struct {
	series  int
	common  labels.Labels
	born    int64
	endings []ending // as they were, of the series that have ended, come back or gained older samples
	pauses  []*earlierPause
	times   Traits
	whole   *Catalog // instead of the rest, if series were forgotten
}

func (u catalogUndo) forgets() bool { return u.seriesUndo != nil && u.whole != nil }

func (u catalogUndo) countEndings() int {
	if u.seriesUndo == nil {
		return 0
	}
	return len(u.endings)
}

// An ending is a series' catalogEntry.ended, began and pause.
type ending struct {
	series, ended, began uint32
	pause                Interlude
}

// endings lists those of some entries that differ in others. An entry that the others lack has neither time there.
func endings(of, others []CatalogEntry) (differ []ending) {
	for i := sharedEntries(of, others); i < len(of); i++ {
		e := of[i]
		var other CatalogEntry
		if i < len(others) {
			other = others[i]
		}
		if e.ended != other.ended || e.began != other.began || e.pause != other.pause {
			differ = append(differ, ending{uint32(i), e.ended, e.began, e.pause})
		}
	}
	return differ
}

func setEndings(entries []CatalogEntry, all []ending) {
	for _, e := range all {
		entry := &entries[e.series]
		entry.ended = e.ended
		entry.began = e.began
		entry.pause = e.pause
	}
}

func newCatalogUndo(position uint64, old, now *Catalog) catalogUndo {
	undo := catalogUndo{replaced: position, absences: old.absences}
	switch {
	case old.renumbered != now.renumbered:
		undo.seriesUndo = &seriesUndo{whole: old}
	case old.Base() != now.Base():
		undo.seriesUndo = old.undoTo(endings(old.entries, now.entries))
	}
	return undo
}

// undoTo returns what leads back to the catalog, from a later one in which some endings differ.
func (c *Catalog) undoTo(differing []ending) *seriesUndo {
	return &seriesUndo{series: len(c.entries), common: c.Common, born: c.Born, endings: differing, pauses: c.pauses, times: c.times}
}

// A sender that keeps ending and resuming its series makes an ending of each sample. So a shard keeps leastEndings, and
// endingsPerSeries for a fleet that fails all at once. Beyond that, cuts expire early, though none that is under leastCutLife old.
const leastEndings, endingsPerSeries, leastCutLife = 1 << 21, 4, 10_000

// boundUndos looks only once many endings have been added. The caller holds the lock.
func (r *View) boundUndos(clock int64) {
	if r.newEndings < leastEndings/4 {
		return
	}
	r.newEndings = 0
	for life := CutLife.Milliseconds() / 2; life >= leastCutLife && r.hasTooManyEndings(); life /= 2 {
		r.expirePublications(clock - life)
		for i := range r.published {
			r.published[i].Producer.expire(r.oldest)
		}
	}
}

func (r *View) hasTooManyEndings() bool {
	room := leastEndings
	for i := range r.published {
		room += endingsPerSeries * len(r.published[i].Catalog.entries)
		for _, undo := range r.published[i].Producer.undos {
			room -= undo.countEndings()
		}
	}
	return room < 0
}

// A rebuiltCatalog is the one that was replaced at a position.
type rebuiltCatalog struct {
	replaced uint64
	*Catalog
}

// undosAfter returns those that lead back to a position. The caller holds the lock.
func (p *Row) undosAfter(position uint64) []catalogUndo {
	if p.Position <= position {
		return nil
	}
	undos := p.Producer.undos
	return undos[sort.Search(len(undos), func(i int) bool { return undos[i].replaced > position }):]
}

// absencesAt returns those of catalogAt, without making the catalog. The caller holds the lock.
func (p *Row) absencesAt(position uint64) []*Absence {
	if undos := p.undosAfter(position); len(undos) > 0 {
		return undos[0].absences
	}
	return p.Catalog.absences
}

// catalogAt returns the producer's catalog as it was at a position. Every scope keeps the one that it is given, so all
// get the same one, and it shares the entries unless they differ. The caller holds the lock.
func (p *Row) catalogAt(position uint64) *Catalog {
	undos := p.undosAfter(position)
	if len(undos) == 0 {
		return p.Catalog
	} else if last := p.Producer.rebuilt.Load(); last != nil && last.replaced == undos[0].replaced {
		return last.Catalog
	}
	c := p.Catalog
	copied := false
	// What readers have worked out about the series holds for as far back as only the absences differ.
	if !slices.ContainsFunc(undos, func(e catalogUndo) bool { return e.seriesUndo != nil }) {
		c = &Catalog{ID: c.ID, names: c.names, entries: c.entries, births: c.births, absences: undos[0].absences, pauses: c.pauses,
			times: c.times, Common: c.Common, Born: c.Born, forgotten: c.forgotten, base: c.Base()}
		p.Producer.rebuilt.Store(&rebuiltCatalog{undos[0].replaced, c})
		return c
	}
	for _, e := range slices.Backward(undos) {
		if e.forgets() {
			c = e.whole
			copied = false
			continue
		}
		if e.seriesUndo == nil {
			e.seriesUndo = c.undoTo(nil)
		}
		c = &Catalog{ID: c.ID, names: c.names.Slice(0, e.series), entries: c.entries[:e.series], births: c.births, absences: e.absences, pauses: e.pauses,
			times: e.times, Common: e.common, Born: e.born, forgotten: c.forgotten}
		if !copied && len(e.endings) > 0 {
			c.entries = slices.Clone(c.entries)
			copied = true
		}
		setEndings(c.entries, e.endings)
	}
	p.Producer.rebuilt.Store(&rebuiltCatalog{undos[0].replaced, c})
	return c
}

// membersAt returns the producers that could match at a position. Only one from before some of them joined
// costs a pass over them, and only one from before some series was forgotten a pass over the roster. The
// caller holds the scope's lock.
func (s *Scope) membersAt(r *View, position uint64) members {
	s.refresh(r)
	if position >= max(s.joined, s.forgot) {
		return s.members
	}
	var earlier []candidate
	since := func(producer int32, forgot bool) {
		p := &r.published[producer]
		if p.transitionAt <= position {
			return
		} else if _, known := p.at(position); !known {
			earlier = append(earlier, candidate{producer, &Catalog{}})
		} else if slices.ContainsFunc(p.Producer.undos, func(e catalogUndo) bool { return e.replaced > position && (!forgot || e.forgets()) }) {
			earlier = append(earlier, candidate{producer, p.catalogAt(position)})
		}
	}
	r.mu.RLock()
	for _, producer := range s.producers() {
		since(producer, false)
	}
	for i := 0; position < s.forgot && i < len(r.published); i++ {
		since(int32(i), true)
	}
	r.mu.RUnlock()
	then := Scope{selectors: s.selectors, members: members{s.sharedScope, slices.Clone(s.onlyUnlisted)}, series: slices.Clone(s.series)}
	then.rematch(r, earlier, nil)
	return then.members
}

// releaseEmptied gives up the cuts from before ForgetDeleted, whose catalogs hold the labels. The caller holds the lock.
func (r *View) releaseEmptied(clock int64) {
	if r.emptiedAt == 0 || clock < r.emptiedAt+leastCutLife {
		return
	}
	r.expirePublications(r.emptiedAt + 1)
	r.emptiedAt = 0
	for i := range r.published {
		r.published[i].Producer.expire(r.oldest)
	}
}
