package roster

import (
	"cmp"
	"slices"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/storage/roster/lane"
	"vouch/internal/wire/batch"
)

// A Progress is how far a producer had come at a position.
type Progress struct {
	position      uint64
	Seal, Through int64
	forgotten     int64
	interval      int32
	lateLag       int32  // how far its delayed series are behind Seal
	delay         centis // the longest usual delay of the others
	lateDelay     centis // of those, or 0 if it has none
	State         State  // for people: absent also if only some of its targets are
	waited        bool   // summaries hold it only up to Seal
	untimed       bool   // it is absent, and may only be taking its time over its second samples
	repaired      bool
	excuse        excuse // while State is Absent
}

func (p *Producer) progress(position uint64) Progress {
	g := Progress{position: position, Seal: p.complete, Through: p.Through, forgotten: p.Forgotten, interval: int32(p.interval),
		delay: p.delay, lateDelay: p.lateDelay, State: p.state, waited: p.state == Live, untimed: p.untimed, repaired: p.repaired}
	if p.lateDelay > 0 {
		g.lateLag = int32(min(max(0, p.complete-p.lateSeal), lane.MaxGap))
	}
	if p.partly && g.waited {
		g.State = Absent
	}
	if g.State == Absent {
		g.excuse = p.currentExcuse()
		g.excuse.until = max(g.excuse.until, uint32(p.excusedUntil/1000))
	}
	return g
}

// published is what readers see of a producer now. A query scans these, so they lie side by side.
type published struct {
	Progress
	earliest int64
	arrived  int64
	catalog  *Catalog
	producer *Producer
	derived
}

// derived is what each server works out for itself, from one update to the next.
type derived struct {
	missingUntil int64 // the end of the last of its absences
	base         *Catalog
	absentee     *Absentee
	transitionAt uint64 // the position of its last transition
	revisedAt    uint64
	lastChange   int // its last place in the roster's log of changes
}

// transitioned reports whether a producer has done anything but carry on. While it does, its seal rises, and no
// shared scope need hear of that.
func (p *published) transitioned(to *published) bool {
	if p.catalog != to.catalog || p.waited != to.waited || p.repaired != to.repaired || p.excuse != to.excuse {
		return true
	} else if !p.waited {
		return p.Seal != to.Seal || p.Through != to.Through || p.State != to.State || p.untimed != to.untimed || p.longestDelay() != to.longestDelay()
	}
	return to.Seal < p.Seal || p.delay != to.delay && max(p.delay, to.delay).millis() > leastDelay
}

// repeats reports whether readers would learn nothing from it.
func (p published) repeats(old *published) bool {
	p.position = old.position
	p.derived = old.derived
	return p == *old
}

// A changeLog lists the producers that something happened to, so that a reader can catch up
// without looking at everyone.
type changeLog struct {
	dropped   int
	producers []int32
}

func (l *changeLog) end() int { return l.dropped + len(l.producers) }

// trim drops what only a reader would need for whom a pass over so many producers is no slower.
func (l *changeLog) trim(producers int) {
	if extra := len(l.producers) - producers; extra > producers {
		*l = changeLog{l.dropped + extra, slices.Clone(l.producers[extra:])}
	}
}

// changedSince appends the producers in the log of changes from a place on, each once. One that begins is
// there for every piece of its first scrape. The caller holds the lock.
func (r *Roster) changedSince(changed []int32, seen int) []int32 {
	for i, producer := range r.changes.producers[seen-r.changes.dropped:] {
		if r.published[producer].lastChange == seen+i {
			changed = append(changed, producer)
		}
	}
	return changed
}

// An update is what one position changes for readers.
type update struct {
	publication
	items       []published // the new producers come in order
	revisions   []Revision
	metadata    []batch.Metadata
	undescribed []batch.Metadata // dropped, before those were added
	deletions   []deletion
	outages     []batch.Span    // all of them, if they have changed
	lost        losses          // all of them
	turns       []batch.Turn    // see package via
	minutes     []revisedMinute // all of them, if they have changed
}

// Publish lets readers see the roster at the current position.
func (r *Roster) Publish() {
	b := update{publication{position: r.position, clock: r.clock, importCut: r.importCut}, r.items[:0], r.revised, r.descriptions.fresh(), r.descriptions.dropped, r.deleting, nil, r.lost, r.turns, nil}
	r.turns = nil
	if !slices.Equal(r.outages, r.shownOutages) {
		b.outages = r.outages
	}
	if !slices.Equal(r.minutes, r.shownMinutes) {
		b.minutes = slices.Clone(r.minutes)
	}
	for _, p := range r.touched {
		p.showPublishers()
		item := published{Progress: p.progress(r.position), earliest: p.earliest, arrived: p.Arrived, producer: p}
		if isPublished(r.published, p) {
			item.catalog = r.published[p.Index].catalog
		}
		if p.recatalog {
			item.catalog = p.catalog(item.catalog, &r.entries)
		}
		p.touched = false
		p.recatalog = false
		if !isPublished(r.published, p) || !item.repeats(&r.published[p.Index]) {
			b.items = append(b.items, item)
		}
	}
	delta := keptDelta{clock: r.clock}
	if n := len(r.publications); n > 0 {
		delta.after = r.publications[n-1].position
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
	r.items, r.touched, r.revised, r.descriptions.added, r.descriptions.dropped, r.deleting = b.items, r.touched[:0], r.revised[:0], nil, nil, nil
}

// isPublished is false of a new producer, also one that has taken over another's index.
func isPublished(all []published, p *Producer) bool {
	return p.Index < len(all) && all[p.Index].producer == p
}

// show applies an update to what readers see. The caller holds the lock.
func (r *Roster) show(b *update) {
	if len(r.publications) == 0 {
		r.unlisted = b.position
		// Anything may have been deleted before the roster was opened.
		r.listDeletions([]deletion{{b.position, batch.Span{From: batch.Never, To: batch.Forever}, absence.Matching(nil)}})
	}
	r.listDeletions(b.deletions)
	r.showLost(b.lost)
	r.shownImportCut.Store(b.importCut)
	r.feeds.Add(b.turns)
	if b.outages != nil {
		r.shownOutages = b.outages
	}
	if b.minutes != nil {
		r.shownMinutes = b.minutes
	}
	r.publications = append(r.publications, b.publication)
	r.expirePublications(b.clock - CutLife.Milliseconds() - tidyEvery)
	r.noteStateChanges(b)
	for _, item := range b.items {
		p := item.producer
		if p.Index == len(r.published) {
			r.published = append(r.published, published{})
		} else if isPublished(r.published, p) {
			p.history.add(&r.published[p.Index].Progress, &item.Progress)
		} else {
			r.published[p.Index] = published{}
		}
		if r.published[p.Index].earliest != item.earliest {
			r.bornAt.Store(b.position)
		}
		r.derive(&r.published[p.Index], &item, b.position)
		r.published[p.Index], r.forgotten = item, max(r.forgotten, item.forgotten)
		p.expire(r.oldest)
	}
	if n := len(r.publications); n > 1 && r.publications[n-2].clock/tidyEvery != b.clock/tidyEvery {
		r.feeds.Expire(b.clock)
		r.listeners.Expire(b.clock)
		for i := range r.published { // Those that have left are in no update.
			r.published[i].producer.expire(r.oldest)
		}
	}
	r.boundUndos(b.clock)
	r.releaseEmptied(b.clock)
	r.listRevisions(b.revisions)
	r.publications[len(r.publications)-1].transitions = r.transitions.end()
	r.changes.trim(len(r.published))
	r.transitions.trim(len(r.published))
}

// LastBirth returns the last position at which some producer got its first sample. Any goroutine may call it.
func (r *Roster) LastBirth() uint64 { return r.bornAt.Load() }

// expirePublications keeps the newest, and those from a time on.
func (r *Roster) expirePublications(from int64) {
	for len(r.publications) > 1 && r.publications[0].clock < from {
		r.publications = r.publications[1:]
	}
	r.oldest = max(r.oldest, r.publications[0].position)
}

// derive notes what has changed about a producer, for the readers that have to catch up with it.
func (r *Roster) derive(was, now *published, position uint64) {
	p, old := now.producer, was.catalog
	now.derived = was.derived
	if !was.transitioned(now) {
		return
	}
	if old != now.catalog {
		if !now.catalog.follow(old) {
			now.lastChange = r.changes.end()
			r.changes.producers = append(r.changes.producers, int32(p.Index))
		}
		if old != nil {
			p.undos = append(p.undos, newCatalogUndo(position, old, now.catalog))
			r.newEndings += p.undos[len(p.undos)-1].countEndings()
			if old.renumbered != now.catalog.renumbered {
				r.forgotAt = position
				r.noteOrphans(now)
			}
		}
		now.missingUntil, now.base = absence.LastEnd(now.catalog.absences), now.catalog.Base()
	}
	now.absentee, now.transitionAt = absenteeOf(p.Index, now.catalog, &now.Progress), position
	r.transitions.producers = append(r.transitions.producers, int32(p.Index))
}

// expire drops what only positions before oldest would need.
func (p *Producer) expire(oldest uint64) {
	p.history.expire(oldest)
	for len(p.undos) > 0 && p.undos[0].replaced <= oldest {
		p.undos[0], p.undos = catalogUndo{}, p.undos[1:]
		p.rebuilt.Store(nil)
	}
}

// Keeps reports whether a position can be read.
func (r *Roster) Keeps(position uint64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	_, ok := r.at(position)
	return ok
}

func (r *Roster) at(position uint64) (publication, bool) {
	i, ok := len(r.publications)-1, true
	if i < 0 || r.publications[i].position != position {
		i, ok = slices.BinarySearchFunc(r.publications, position, func(m publication, position uint64) int { return cmp.Compare(m.position, position) })
	}
	if !ok || position < r.oldest {
		return publication{}, false
	}
	return r.publications[i], true
}

// at reports false for a producer that had not yet been heard of.
func (p *published) at(position uint64) (Progress, bool) {
	if p.position <= position {
		return p.Progress, true
	}
	for s := range p.earlier {
		if s.position <= position {
			return s, true
		}
	}
	return Progress{}, false
}
