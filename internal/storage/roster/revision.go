package roster

import (
	"slices"
	"sort"

	"vouch/internal/wire/batch"
)

const (
	// maxRevisions bounds the list. Whoever asks about older ones is told that anything may have changed.
	maxRevisions = 1 << 16
	unrevised    = batch.Forever
)

// A Revision says that answers which could match a producer may have changed from a time on.
// But for a deletion, nothing else changes a value at or before a watermark, so a point that was once certified holds
// until a revision touches it.
type Revision struct {
	position uint64
	producer int32
	from     int64
}

// revise notes that the current record is a revision. from is unrevised if it only changes who is absent.
func (r *Roster) revise(p *Producer, from int64) {
	p.revisedAt = r.position
	r.revised = append(r.revised, Revision{r.position, int32(p.Index), from})
	r.noteRevisedMinute(from)
	r.touch(p)
}

// listRevisions publishes some. The caller holds the lock.
func (r *Roster) listRevisions(more []Revision) {
	for _, v := range more {
		r.published[v.producer].revisedAt = v.position
	}
	r.revisions = append(r.revisions, more...)
	for len(r.revisions) > maxRevisions || len(r.revisions) > 1 && r.revisions[0].position <= r.oldest {
		r.unlisted, r.revisions = r.revisions[0].position, r.revisions[1:]
	}
}

// noteOrphans comes when a producer has forgotten some series. A scope finds revisions by their producers' series, so it
// would now miss one that was of those, as an import's is within a minute. Such a one counts for every scope. The caller holds the lock.
func (r *Roster) noteOrphans(p *published) {
	r.orphans = slices.DeleteFunc(r.orphans, func(v Revision) bool { return v.position <= r.unlisted })
	if p.revisedAt <= r.unlisted {
		return
	}
	for _, v := range r.revisions {
		covers := func(o Revision) bool { return o.position >= v.position && o.from <= v.from }
		if int(v.producer) == p.producer.Index && v.from <= p.forgotten && !slices.ContainsFunc(r.orphans, covers) {
			r.orphans = append(slices.DeleteFunc(r.orphans, func(o Revision) bool { return v.position >= o.position && v.from <= o.from }), v)
		}
	}
}

// firstOrphaned returns the earliest time of the revisions after a position that no scope may find.
func (r *Roster) firstOrphaned(after uint64) int64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if after < r.unlisted {
		return batch.Never
	}
	first := unrevised
	for _, v := range r.orphans {
		if v.position > after {
			first = min(first, v.from)
		}
	}
	return first
}

// LastRevision returns the position of the newest published revision, or a later one.
func (r *Roster) LastRevision() uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.revisions) == 0 {
		return r.unlisted
	}
	return r.revisions[len(r.revisions)-1].position
}

// LastUnlisted returns the earliest position after which all revisions are known.
func (r *Roster) LastUnlisted() uint64 {
	r.mu.RLock()
	defer r.mu.RUnlock()
	return r.unlisted
}

// revisionsAfter returns those that are listed. The caller holds the lock.
func (r *Roster) revisionsAfter(position uint64) []Revision {
	return r.revisions[sort.Search(len(r.revisions), func(i int) bool { return r.revisions[i].position > position }):]
}

// FirstRevised returns the earliest time of the revisions and deletions after a position that are in the scope, or batch.Forever.
func (r *Roster) FirstRevised(s *Scope, after uint64) int64 {
	return min(r.Deleted(s.selectors, after).From+1, r.FirstAdded(s, after))
}

// FirstAdded is FirstRevised without the deletions. It is batch.Never if the position is too old to tell.
func (r *Roster) FirstAdded(s *Scope, after uint64) int64 {
	if r.LastRevision() <= after {
		return unrevised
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

// revisedSince is a shared scope's revisions between two positions, less each that a later one reaches back as far
// as. So the first after a position is also the earliest.
type revisedSince struct {
	after, through uint64
	revisions      []Revision
}

// firstRevised is for a shared scope that may be nil.
func (c *sharedScope) firstRevised(r *Roster, after uint64) int64 {
	if c == nil {
		return unrevised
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
	if i := sort.Search(len(all), func(i int) bool { return all[i].position > after }); i < len(all) {
		return all[i].from
	}
	return unrevised
}

func (c *sharedScope) listRevisions(r *Roster) {
	known := &c.revised
	more := r.revisionsAfter(known.through)
	if len(more) == 0 {
		return
	}
	revised := func(producer int32) bool { return r.published[producer].revisedAt > known.through }
	if 4*len(more) < len(c.producers) || slices.ContainsFunc(c.producers, revised) { // One host need not read of a region's backlog.
		for _, v := range more {
			if _, in := slices.BinarySearch(c.producers, v.producer); in {
				kept := sort.Search(len(known.revisions), func(i int) bool { return known.revisions[i].from >= v.from })
				known.revisions = append(known.revisions[:kept], v)
			}
		}
	}
	for len(known.revisions) > 0 && known.revisions[0].position <= r.unlisted {
		known.revisions = known.revisions[1:]
	}
	known.through = more[len(more)-1].position
}
