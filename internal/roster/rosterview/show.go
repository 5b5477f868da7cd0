package rosterview

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/moved"
	"vouch/internal/wire/batch"
)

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

// An Update is what one position changes for readers.
type Update struct {
	Publication
	Awaited     bool  // some verdict waits until every query node has the position
	items       []Row // the new producers come in order
	Revisions   []Revision
	Metadata    []batch.Metadata
	Undescribed []batch.Metadata // dropped, before those were added
	deletions   []deletion
	Outages     []batch.Span    // all of them, if they have changed
	Lost        Losses          // all of them
	Turns       []batch.Turn    // see package via
	Minutes     []RevisedMinute // all of them, if they have changed
	Moved       *moved.Days     // all of them, if they have changed
	prelude     *Prelude        // of a snapshot
}

// A transition is what follows from a row that has done more than carry on. Thousands can come in one update, so that is worked
// out before readers are locked out.
type transition struct {
	item     int
	absentee *Absentee
	undo     catalogUndo // if one catalog replaces another
	posting  *posting    // nil unless other selectors may match than before
}

// transitionsOf is for the goroutine that changes the view, which needs no lock to read it.
func (r *View) transitionsOf(b *Update) (all []transition) {
	var unknown Row
	for i := range b.items {
		was := &unknown
		now := &b.items[i]
		if isPublished(r.published, now.Producer) {
			was = &r.published[now.Producer.Index]
		}
		if !was.transitioned(now) {
			continue
		}
		t := transition{item: i}
		if was.Catalog != now.Catalog {
			now.Catalog.follow(was.Catalog)
			if !now.Catalog.matchesLike(was.Catalog) {
				t.posting = postingOf(was.Catalog, now.Catalog)
			}
		}
		if was.Catalog != now.Catalog && was.Catalog != nil {
			t.undo = newCatalogUndo(b.Position, was.Catalog, now.Catalog)
		}
		t.absentee = absenteeOf(now.Producer.Index, now.Catalog, &now.Progress)
		t.absentee.follow(was.absentee, b.Clock)
		all = append(all, t)
	}
	return all
}

// show applies an update to what readers see. The caller holds the lock.
func (r *View) show(b *Update, transitions []transition) {
	if len(r.publications) == 0 {
		r.unlisted = b.Position
		// Anything may have been deleted before the roster was opened.
		r.listDeletions([]deletion{{b.Position, batch.Span{From: batch.Never, To: batch.Forever}, absence.Matching(nil)}})
		r.began = b.Position
	}
	r.listDeletions(b.deletions)
	r.metadata.follow(b)
	r.showLost(b.Lost)
	r.shownImportCut.Store(b.ImportCut)
	r.feeds.Add(b.Turns)
	if b.Outages != nil {
		r.shownOutages = b.Outages
	}
	if b.Moved != nil {
		r.shownMoved = b.Moved
		r.NoteMoved(b.Moved)
	}
	if b.Minutes != nil {
		r.shownMinutes = b.Minutes
	}
	r.publications = append(r.publications, b.Publication)
	r.expirePublications(keptFrom(b.Clock))
	r.noteStateChanges(b)
	for i := range b.items {
		item := &b.items[i]
		p := item.Producer
		if isPublished(r.published, p) {
			p.history.add(&r.published[p.Index].Progress, &item.Progress)
		} else {
			r.enroll(p)
		}
		if r.published[p.Index].Earliest != item.Earliest {
			r.bornAt.Store(b.Position)
		}
		if was := &r.published[p.Index]; was.Producer == nil || was.Seal != item.Seal {
			r.seals[p.Index].add(&item.Progress)
		}
		item.derived = r.published[p.Index].derived
		if len(transitions) > 0 && transitions[0].item == i {
			r.derive(&r.published[p.Index], item, &transitions[0], b.Position)
			transitions = transitions[1:]
		}
		r.published[p.Index], r.forgotten = *item, max(r.forgotten, item.Forgotten)
	}
	if n := len(r.publications); n > 1 && r.publications[n-2].Clock/TidyEvery != b.Clock/TidyEvery {
		r.feeds.Expire(b.Clock)
		r.listeners.Expire(b.Clock)
		for i := range r.published { // Doing so with each update would cost it two cache misses.
			r.published[i].Producer.expire(r.oldest)
		}
	}
	r.boundUndos(b.Clock)
	r.releaseEmptied(b.Clock)
	r.listRevisions(b.Revisions)
	if b.Awaited {
		r.awaitedAt.Store(b.Position)
	}
	r.publications[len(r.publications)-1].transitions = r.transitions.end()
	r.publications[len(r.publications)-1].forgotten = r.forgotten
	r.changes.trim(len(r.published))
	r.transitions.trim(len(r.published))
}

// keepMemoryOf has the next update use that of some items.
func (r *View) keepMemoryOf(items []Row) {
	clear(items)
	r.items = items[:0]
}

// enroll gives a new producer its place, which may have been another's.
func (r *View) enroll(p *Trail) {
	if p.Index == len(r.published) {
		r.published, r.seals = append(r.published, Row{}), append(r.seals, recentSeals{})
	} else if old := r.published[p.Index].Producer; r.byID[old.ID] == old {
		delete(r.byID, old.ID)
	}
	r.published[p.Index], r.seals[p.Index] = Row{}, recentSeals{}
	r.byID[p.ID] = p
}

// LastAwaited returns the last position for which a verdict may be waiting, or a later one. That is so of a revision, and of any
// sample of a producer that answers may name.
func (r *View) LastAwaited() uint64 { return max(r.awaitedAt.Load(), r.LastRevision()) }

// LastBirth returns the last position at which some producer got its first sample. Any goroutine may call it.
func (r *View) LastBirth() uint64 { return r.bornAt.Load() }

func keptFrom(clock int64) int64 { return clock - CutLife.Milliseconds() - TidyEvery }

// expirePublications keeps the newest, and those from a time on.
func (r *View) expirePublications(from int64) {
	for len(r.publications) > 1 && r.publications[0].Clock < from {
		r.publications = r.publications[1:]
	}
	r.oldest = max(r.oldest, r.publications[0].Position)
}

// derive notes what has changed about a producer, for the readers that have to catch up with it.
func (r *View) derive(was, now *Row, t *transition, position uint64) {
	p := now.Producer
	old := was.Catalog
	if old != now.Catalog {
		if t.posting != nil {
			r.index.post(p.Index, t.posting)
			now.lastChange = r.changes.end()
			r.changes.producers = append(r.changes.producers, int32(p.Index))
		}
		if old != nil {
			p.undos = append(p.undos, t.undo)
			r.newEndings += p.undos[len(p.undos)-1].countEndings()
			if old.renumbered != now.Catalog.renumbered {
				r.forgotAt = position
				r.noteOrphans(now)
			}
		}
		now.missingUntil, now.base = absence.LastEnd(now.Catalog.absences), now.Catalog.Base()
	}
	if wasAway := old != nil && was.isAway(); now.isAway() && !wasAway {
		now.awayFrom = position
	} else if wasAway && !now.isAway() {
		now.backAt = position
	}
	now.absentee = t.absentee
	now.transitionAt = position
	r.transitions.producers = append(r.transitions.producers, int32(p.Index))
}

// Keeps reports whether a position can be read.
func (r *View) Keeps(position uint64) bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	_, ok := r.at(position)
	return ok
}

func (r *View) at(position uint64) (Publication, bool) {
	all := r.publications
	if len(all) == 0 || position < r.oldest || position > all[len(all)-1].Position {
		return Publication{}, false
	}
	// Positions rise by at least one, so a recent one is among the last few.
	all = all[len(all)-1-int(min(all[len(all)-1].Position-position, uint64(len(all)-1))):]
	if all[0].Position == position {
		return all[0], true
	} else if i, ok := slices.BinarySearchFunc(all, position, func(m Publication, position uint64) int { return cmp.Compare(m.Position, position) }); ok {
		return all[i], true
	}
	return Publication{}, false
}
