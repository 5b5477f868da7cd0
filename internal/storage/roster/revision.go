package roster

import (
	"cmp"
	"slices"

	"vouch/internal/wire/batch"
)

const (
	// maxRevisions bounds the list. Whoever asks about older ones is told that anything may have changed.
	maxRevisions = 1 << 16
	unrevised    = batch.Forever
)

// A Revision says that answers which could match a producer may have changed from a time on.
// Nothing else changes a value at or before a watermark, so a point that was once certified holds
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
	r.touch(p)
}

// listRevisions publishes some. The caller holds the lock.
func (r *Roster) listRevisions(more []Revision) {
	r.revisions = append(r.revisions, more...)
	for len(r.revisions) > maxRevisions || len(r.revisions) > 1 && r.revisions[0].position <= r.oldest {
		r.unlisted, r.revisions = r.revisions[0].position, r.revisions[1:]
	}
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

// Revisions returns those after a position, and the position to ask with next time. The list is shared.
func (r *Roster) Revisions(after uint64) (all []Revision, through uint64) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if len(r.publications) > 0 {
		through = r.publications[len(r.publications)-1].position
	}
	if after < r.unlisted {
		for i := range r.published {
			all = append(all, Revision{through, int32(i), batch.Never})
		}
		return all, through
	}
	first := len(r.revisions)
	for first > 0 && r.revisions[first-1].position > after {
		first--
	}
	return slices.Clip(r.revisions[first:]), through
}

// FirstRevised returns the earliest time of the revisions that are in the scope, or batch.Forever.
func (r *Roster) FirstRevised(s *Scope, revisions []Revision) int64 {
	if len(revisions) == 0 {
		return unrevised
	}
	first, members := unrevised, s.refresh(r)
	for _, v := range revisions {
		if _, in := slices.BinarySearchFunc(members, v.producer, func(m member, p int32) int { return cmp.Compare(m.producer, p) }); in {
			first = min(first, v.from)
		}
	}
	return first
}
