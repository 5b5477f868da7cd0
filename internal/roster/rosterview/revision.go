package rosterview

import (
	"slices"
	"sort"

	"vouch/internal/wire/batch"
)

const (
	// maxRevisions bounds the list. Whoever asks about older ones is told that anything may have changed.
	maxRevisions = 1 << 16
	Unrevised    = batch.Forever
)

// A Revision says that answers which could match a producer may have changed from a time on.
// But for a deletion, nothing else changes a value at or before a watermark, so a point that was once certified holds
// until a revision touches it.
type Revision struct {
	Position uint64
	Producer int32
	From     int64
}

// listRevisions publishes some. The caller holds the lock.
func (r *View) listRevisions(more []Revision) {
	for _, v := range more {
		r.published[v.Producer].revisedAt = v.Position
	}
	r.revisions = append(r.revisions, more...)
	most := maxRevisions
	if len(r.revisions) > most {
		r.revisions = mergeOldest(r.revisions, len(r.revisions)-maxRevisions/4, len(r.published))
		most -= maxRevisions / 4 // So that the next merge is not soon.
	}
	for len(r.revisions) > most || len(r.revisions) > 1 && r.revisions[0].Position <= r.oldest {
		r.unlisted = r.revisions[0].Position
		r.revisions = r.revisions[1:]
	}
}

// mergeOldest leaves one revision for each producer among the first so many: its last, from the earliest time of any. Each piece
// of a backlog is a revision. If they filled the list, all that is cached of other producers would be given up every few seconds.
func mergeOldest(all []Revision, n, producers int) []Revision {
	last := make([]int32, producers) // where each one's is, plus one
	kept := n
	for _, v := range slices.Backward(all[:n]) {
		if place := last[v.Producer]; place != 0 {
			all[place-1].From = min(all[place-1].From, v.From)
			continue
		}
		last[v.Producer] = int32(kept)
		kept--
		all[kept] = v
	}
	return slices.Delete(all, 0, kept)
}

// noteOrphans comes when a producer has forgotten some series. A scope finds revisions by their producers' series, so it
// would now miss one that was of those, as an import's is within a minute. Such a one counts for every scope. The caller holds the lock.
func (r *View) noteOrphans(p *Row) {
	r.orphans = slices.DeleteFunc(r.orphans, func(v Revision) bool { return v.Position <= r.unlisted })
	if p.revisedAt <= r.unlisted {
		return
	}
	for _, v := range r.revisions {
		covers := func(o Revision) bool { return o.Position >= v.Position && o.From <= v.From }
		if int(v.Producer) == p.Producer.Index && v.From <= p.Forgotten && !slices.ContainsFunc(r.orphans, covers) {
			r.orphans = append(slices.DeleteFunc(r.orphans, func(o Revision) bool { return v.Position >= o.Position && v.From <= o.From }), v)
		}
	}
}

// firstOrphaned returns the earliest time of the revisions after a position that no scope may find.
func (r *View) firstOrphaned(after uint64) int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if after < r.unlisted {
		return batch.Never
	}
	first := Unrevised
	for _, v := range r.orphans {
		if v.Position > after {
			first = min(first, v.From)
		}
	}
	return first
}

// LastRevision returns the position of the newest published revision, or a later one.
func (r *View) LastRevision() uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.revisions) == 0 {
		return r.unlisted
	}
	return r.revisions[len(r.revisions)-1].Position
}

// LastUnlisted returns the earliest position after which all revisions are known.
func (r *View) LastUnlisted() uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.unlisted
}

// revisionsAfter returns those that are listed. The caller holds the lock.
func (r *View) revisionsAfter(position uint64) []Revision {
	return r.revisions[sort.Search(len(r.revisions), func(i int) bool { return r.revisions[i].Position > position }):]
}

// FirstRevised returns the earliest time of the revisions and deletions after a position that are in the scope, or batch.Forever.
func (r *View) FirstRevised(s *Scope, after uint64) int64 {
	return min(r.Deleted(s.selectors, after).From+1, r.FirstAdded(s, after))
}

// FirstAdded is FirstRevised without the deletions. It is batch.Never if the position is too old to tell.
func (r *View) FirstAdded(s *Scope, after uint64) int64 {
	if r.LastRevision() <= after {
		return Unrevised
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refresh(r)
	first := r.firstOrphaned(after) // After the refresh, which may drop the producer.
	if len(s.onlyUnlisted) == 0 {
		return min(first, s.sharedScope.firstRevised(r, after))
	}
	return min(first, s.sharedScope.firstRevised(r, after), (&sharedScope{producers: s.onlyUnlisted}).firstRevised(r, after))
}

// FirstAddedBesides is FirstAdded without the producers whose newest catalogs a function picks, which must not call the roster.
// It looks at each member, and keeps nothing.
func (r *View) FirstAddedBesides(s *Scope, after uint64, besides func(*Catalog) bool) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.refresh(r)
	others := slices.Clone(s.onlyUnlisted)
	r.mu.RLock()
	for _, producer := range s.producers() {
		if p := &r.published[producer]; p.revisedAt > after && !besides(p.Catalog) {
			others = append(others, producer)
		}
	}
	r.mu.RUnlock()
	if len(others) == 0 {
		return r.firstOrphaned(after)
	}
	slices.Sort(others)
	return min(r.firstOrphaned(after), (&sharedScope{producers: others}).firstRevised(r, after))
}

// revisedSince is a shared scope's revisions between two positions, less each that a later one reaches back as far
// as. So the first after a position is also the earliest.
type revisedSince struct {
	after, through uint64
	revisions      []Revision
}

// firstRevised is for a shared scope that may be nil.
func (c *sharedScope) firstRevised(r *View, after uint64) int64 {
	if c == nil {
		return Unrevised
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	r.mu.RLock()
	defer r.mu.RUnlock()
	if after < r.unlisted {
		return batch.Never
	}
	if known := &c.revised; after < known.after || known.through < r.unlisted || known.through == 0 {
		*known = revisedSince{after: after, through: after}
	}
	c.listRevisions(r)
	all := c.revised.revisions
	if i := sort.Search(len(all), func(i int) bool { return all[i].Position > after }); i < len(all) {
		return all[i].From
	}
	return Unrevised
}

func (c *sharedScope) listRevisions(r *View) {
	known := &c.revised
	more := r.revisionsAfter(known.through)
	if len(more) == 0 {
		return
	}
	revised := func(producer int32) bool { return r.published[producer].revisedAt > known.through }
	if 4*len(more) < len(c.producers) || slices.ContainsFunc(c.producers, revised) { // One host need not read of a region's backlog.
		var members memberSieve
		members.add(c.producers)
		for _, v := range more {
			if !members.mayHave(v.Producer) {
				continue
			}
			if _, in := slices.BinarySearch(c.producers, v.Producer); in {
				kept := sort.Search(len(known.revisions), func(i int) bool { return known.revisions[i].From >= v.From })
				known.revisions = append(known.revisions[:kept], v)
			}
		}
	}
	for len(known.revisions) > 0 && known.revisions[0].Position <= r.unlisted {
		known.revisions = known.revisions[1:]
	}
	known.through = more[len(more)-1].Position
}

// A memberSieve rules out most producers that are not among some, in a twentieth of the time of a search.
type memberSieve [128]uint64

func (s *memberSieve) add(producers []int32) {
	for _, p := range producers {
		s[uint32(p)/64%uint32(len(s))] |= 1 << (uint32(p) % 64)
	}
}

func (s *memberSieve) mayHave(p int32) bool {
	return s[uint32(p)/64%uint32(len(s))]>>(uint32(p)%64)&1 != 0
}
