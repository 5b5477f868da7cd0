package roster

import (
	"cmp"
	"slices"

	"vouch/internal/wire/batch"
)

// A Standing is how far a producer had come at a position.
type Standing struct {
	position      uint64
	Seal, Through int64
	forgotten     int64
	interval      int32
	State         State
	repaired      bool
}

// published is what readers see of a producer now. A query scans these, so they lie side by side.
type published struct {
	Standing
	earliest int64
	arrived  int64
	catalog  *Catalog
	producer *Producer
}

// A changeLog lists the producers whose catalogs were replaced, so that a scope can catch up
// without looking at everyone.
type changeLog struct {
	dropped   int
	producers []int32
}

func (l *changeLog) end() int { return l.dropped + len(l.producers) }

// A bulletin is what one position changes for readers.
type bulletin struct {
	moment
	items     []published // the new producers come in order
	revisions []Revision
	metadata  []batch.Metadata
}

// Publish lets readers see the roster at the current position.
func (r *Roster) Publish() {
	b := bulletin{moment{r.position, r.clock, r.rules.Down.Milliseconds()}, r.items[:0], r.revised, r.described}
	for _, p := range r.touched {
		item := published{Standing{r.position, p.seal, p.through, p.forgotten, int32(p.interval), p.state, p.repaired}, p.earliest, p.arrived, nil, p}
		if p.recatalog {
			item.catalog = p.catalog()
		} else {
			item.catalog = r.published[p.Index].catalog
		}
		b.items, p.touched, p.recatalog = append(b.items, item), false, false
	}
	delta := keptDelta{clock: r.clock}
	if n := len(r.moments); n > 0 {
		delta.after = r.moments[n-1].position
	}
	if delta.after > 0 {
		delta.delta = b.encode(delta.after, r.published)
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.show(&b)
	if delta.after > 0 {
		r.deltas.add(delta)
	}
	clear(b.items)
	r.items, r.touched, r.revised, r.described = b.items, r.touched[:0], r.revised[:0], nil
}

// show applies a bulletin to what readers see. The caller holds the lock.
func (r *Roster) show(b *bulletin) {
	if len(r.moments) == 0 {
		r.unlisted = b.position
	}
	r.moments = append(r.moments, b.moment)
	for len(r.moments) > 1 && r.moments[0].clock < b.clock-CutLife.Milliseconds()-tidyEvery {
		r.moments = r.moments[1:]
	}
	r.oldest = max(r.oldest, r.moments[0].position)
	r.noteTurns(b)
	for _, item := range b.items {
		p := item.producer
		if p.Index == len(r.published) {
			r.published = append(r.published, published{})
		} else {
			p.history = append(p.history, r.published[p.Index].Standing)
		}
		if old := r.published[p.Index].catalog; old != item.catalog {
			if old != nil {
				p.editions = append(p.editions, newEdition(b.position, old, item.catalog))
				if old.renumbered != item.catalog.renumbered {
					r.forgotAt = b.position
				}
			}
			r.changes.producers = append(r.changes.producers, int32(p.Index))
		}
		r.published[p.Index], r.forgotten = item, max(r.forgotten, item.forgotten)
		p.expire(r.oldest)
	}
	r.listRevisions(b.revisions)
	if extra := len(r.changes.producers) - len(r.published); extra > len(r.published) { // By then a full scan is no slower.
		r.changes = changeLog{r.changes.dropped + extra, slices.Clone(r.changes.producers[extra:])}
	}
}

// expire drops what only positions before oldest would need.
func (p *Producer) expire(oldest uint64) {
	for len(p.history) > 1 && p.history[1].position <= oldest {
		p.history = p.history[1:]
	}
	for len(p.editions) > 0 && p.editions[0].replaced <= oldest {
		p.editions[0], p.editions = edition{}, p.editions[1:]
	}
	for len(p.late) > 0 && p.late[0].position <= oldest {
		p.late = p.late[1:]
	}
}

// Keeps reports whether a position can be read.
func (r *Roster) Keeps(position uint64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	_, ok := r.at(position)
	return ok
}

func (r *Roster) at(position uint64) (moment, bool) {
	i, ok := len(r.moments)-1, true
	if i < 0 || r.moments[i].position != position {
		i, ok = slices.BinarySearchFunc(r.moments, position, func(m moment, position uint64) int { return cmp.Compare(m.position, position) })
	}
	if !ok || position < r.oldest {
		return moment{}, false
	}
	return r.moments[i], true
}

// at reports false for a producer that had not yet been heard of.
func (p *published) at(position uint64) (Standing, bool) {
	if p.position <= position {
		return p.Standing, true
	}
	for _, s := range slices.Backward(p.producer.history) {
		if s.position <= position {
			return s, true
		}
	}
	return Standing{}, false
}
