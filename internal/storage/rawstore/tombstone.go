package rawstore

import (
	"context"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/storage/rawstore/bundle"
	"vouch/internal/storage/rawstore/catalog"
)

// A tombstone hides deleted samples until their segments have been written anew. It holds only for what had
// been written before it, so that a deleted time can be filled again. It never changes.
type tombstone struct {
	// LastHead is the number of the last head that it holds for. In a manifest, it counts the segments instead.
	LastHead int
	Span     bundle.Span
	Series   map[bundle.ID]bundle.Slots
	All      bool // it holds for every series instead
}

func (t tombstone) slotsOf(id bundle.ID) bundle.Slots {
	if t.All {
		return ^bundle.Slots(0)
	}
	return t.Series[id]
}

// tombstones are in the order in which they were made.
type tombstones []tombstone

// Delete removes the samples of the matching series from one time to another. If there are any such
// series, it first shows them to announce. The appending goroutine must call it, between commits.
func (db *DB) Delete(matchers []*labels.Matcher, first, last int64, announce func([]labels.Labels)) error {
	span := bundle.Span{First: first, Last: last}
	found, err := db.refsToDelete(span, matchers)
	if err != nil || len(found) == 0 {
		return err
	}
	names := make([]labels.Labels, len(found))
	refs := make([]storage.SeriesRef, len(found))
	for i, s := range found {
		names[i], refs[i] = s.Labels(), s.Ref
	}
	announce(names)
	db.bury(map[bundle.Span][]storage.SeriesRef{span: refs})
	for _, ref := range refs {
		db.names.Load().live.Unlist(ref, span)
	}
	return nil
}

// DeleteSamples removes one sample of each of some series, by its time. The appending goroutine must call it, between commits.
func (db *DB) DeleteSamples(series []labels.Labels, times []int64) error {
	refs := map[bundle.Span][]storage.SeriesRef{}
	for i, name := range series {
		var matchers []*labels.Matcher
		name.Range(func(l labels.Label) {
			matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
		})
		span := bundle.Span{First: times[i], Last: times[i]}
		found, err := db.refsToDelete(span, matchers)
		if err != nil {
			return err
		}
		for _, s := range found {
			if labels.Equal(s.Labels(), name) {
				refs[span] = append(refs[span], s.Ref)
			}
		}
	}
	db.bury(refs)
	return nil
}

func (db *DB) refsToDelete(span bundle.Span, matchers []*labels.Matcher) ([]catalog.Series, error) {
	n := db.names.Load()
	found, _, err := n.selectRefs(context.Background(), span, matchers)
	if err == nil && len(found) > 0 && len(n.coldIndexes) > 0 { // A repair borrows by labels, so it may have put these times under a series' other references too.
		found, _, err = n.selectRefs(context.Background(), bundle.Always, matchers)
	}
	return found, err
}

// bury makes a tombstone for each span.
func (db *DB) bury(refs map[bundle.Span][]storage.SeriesRef) {
	var made tombstones
	for span, some := range refs {
		t := tombstone{Span: span, Series: map[bundle.ID]bundle.Slots{}}
		for _, ref := range some {
			id, slot := bundle.Of(ref)
			t.Series[id] |= 1 << slot
		}
		made = append(made, t)
	}
	db.mu.Lock()
	lastHead := db.freeze()
	for i := range made {
		made[i].LastHead = lastHead
	}
	db.tombstones = slices.Concat(db.tombstones, made)
	db.mu.Unlock()
	db.windowCaches.spoilAll()
}

// LowerFloor lets the store take samples from a time on again, or from any if that is zero. WholeFrom goes along if it is at the floor.
// What the floor has hidden is deleted, since another replica may have dropped it. The appending goroutine must call it, between commits.
func (db *DB) LowerFloor(to int64) {
	db.mu.Lock()
	hidden, _ := db.belowFloor(math.MinInt64)
	db.tombstones = append(slices.Clip(db.tombstones), tombstone{LastHead: db.freeze(), Span: hidden, All: true})
	for _, s := range db.segments { // Those are now the tombstone's to clean. Dropping them would raise the floor again.
		if s.Span.Last <= hidden.Last {
			s.goesAt = time.Time{}
		}
		if s.trimmedBefore <= hidden.Last+1 {
			s.trimsAt, s.trimmedBefore = time.Time{}, 0
		}
	}
	if db.thinned = max(db.thinned, db.dropped); db.thinned <= db.Floor() {
		db.thinned = 0
	}
	if db.WholeFrom() <= db.Floor() {
		db.wholeFrom.Store(to)
	}
	db.dropped = min(db.dropped, to)
	db.floor.Store(to)
	db.mu.Unlock()
	db.windowCaches.spoilAll()
}

// of returns those of one bundle. Each deletion starts a head, so to go through all for each head would take time by their square.
func (all tombstones) of(id bundle.ID) (own tombstones) {
	for _, t := range all {
		if t.slotsOf(id) != 0 {
			own = append(own, t)
		}
	}
	return own
}

// hide follows the reading of a head, or of a segment with that head last in it. Sources are read
// oldest first, so a tombstone that holds for this one holds for all that has been read.
func (all tombstones) hide(r *bundle.ReadBuffer, head int) {
	for _, t := range all {
		if head <= t.LastHead && t.All {
			hideSpan(r, t.Span)
		} else if head <= t.LastHead {
			for slot := range (t.slotsOf(r.ID) & r.Wanted).All() {
				r.Points[slot].Delete(t.Span)
			}
		}
	}
}

func hideSpan(r *bundle.ReadBuffer, span bundle.Span) {
	for slot := range r.Wanted.All() {
		// Histograms are also read from a little before the times that are wanted.
		if p := &r.Points[slot]; r.Spans[slot].Overlaps(span) || len(p.Histograms) > 0 {
			p.Delete(span)
		}
	}
}

// touch reports whether some series of a bundle may have deleted samples in a span.
func (all tombstones) touch(id bundle.ID, slots bundle.Slots, span bundle.Span) bool {
	return slices.ContainsFunc(all, func(t tombstone) bool { return t.slotsOf(id)&slots != 0 && t.Span.Overlaps(span) })
}

// forManifest is for a checkpoint with these segments, which are numbered from 1 when it is opened.
func (all tombstones) forManifest(files []*stored) tombstones {
	saved := slices.Clone(all)
	for i, t := range all {
		saved[i].LastHead = 0
		for _, s := range files {
			if !s.Names && s.spill <= t.LastHead {
				saved[i].LastHead++
			}
		}
	}
	return saved
}

// holdsFor reports whether a segment may still have samples that the tombstone hides.
func (t tombstone) holdsFor(s *stored) bool {
	return s.spill <= t.LastHead && s.cleaned < t.LastHead && s.Span.Overlaps(t.Span)
}

// A cleanSource is a segment without its deleted samples.
type cleanSource struct {
	source
	tombstones
	from int64 // the samples before this time go too
}

func (s cleanSource) Read(r *bundle.ReadBuffer) error {
	ofOthers := len(r.LostSpans)
	err := s.source.Read(r)
	s.hide(r, s.spill)
	if s.from > s.Span.First {
		hideSpan(r, bundle.Span{First: s.Span.First, Last: s.from - 1})
	}
	if !s.damaged.Load() { // It has added only the spans that it has lost for good, which merge passes on.
		r.LostSpans = r.LostSpans[:ofOthers]
	}
	return err
}

// stillLost returns a segment's lost spans, less those that have been deleted whole.
func (all tombstones) stillLost(s *stored) []bundle.LostSpan {
	return slices.DeleteFunc(slices.Clone(s.Lost), func(lost bundle.LostSpan) bool {
		id, slot := bundle.Of(lost.Ref)
		return slices.ContainsFunc(all, func(t tombstone) bool {
			return t.holdsFor(s) && t.slotsOf(id).Has(slot) && lost.Span.Within(t.Span) == lost.Span
		})
	})
}

// buries reports whether all that a segment has is deleted.
func (all tombstones) buries(s *stored) bool {
	for from := s.Span.First; ; {
		i := slices.IndexFunc(all, func(t tombstone) bool {
			hasTime := t.Span.First <= from && from <= t.Span.Last
			return t.All && s.spill <= t.LastHead && hasTime
		})
		if i < 0 || all[i].Span.Last >= s.Span.Last {
			return i >= 0
		}
		from = all[i].Span.Last + 1
	}
}

// dropBuried lets the segments go that have only deleted samples. It needs no room, and so comes before all that does.
func (db *DB) dropBuried() {
	var dropped []*stored
	db.mu.Lock()
	db.segments = slices.DeleteFunc(db.segments, func(s *stored) bool {
		goes := !db.marked && s.rewritable() && db.tombstones.buries(s) // As in clean.
		if goes {
			dropped = append(dropped, s)
		}
		return goes
	})
	db.mu.Unlock()
	release(dropped)
}

// clean writes one segment anew without its deleted samples, and drops the tombstones that hide nothing any more.
func (db *DB) clean(ctx context.Context) error {
	db.mu.RLock()
	all := db.tombstones
	db.mu.RUnlock()
	if len(all) == 0 {
		return nil
	} else if err := db.spillThrough(ctx, all[len(all)-1].LastHead); err != nil {
		return err
	}
	room, _ := FreeBytes(db.cfg.Dir) // The merge says so if it cannot be measured.
	db.mu.Lock()
	all = slices.DeleteFunc(slices.Clone(db.tombstones), func(t tombstone) bool {
		return t.LastHead <= db.spilled && !slices.ContainsFunc(db.segments, t.holdsFor)
	})
	var due []*stored
	for _, s := range db.segments { // A checkpoint that is under way may be from before the deletion.
		if due != nil && s.Size+spareRoom > room {
			continue
		} else if !db.marked && s.rewritable() && slices.ContainsFunc(all, func(t tombstone) bool { return t.holdsFor(s) }) {
			due = []*stored{s}
		}
	}
	db.tombstones = all
	db.mu.Unlock()
	if due == nil {
		return nil
	}
	return db.merge(ctx, due, all)
}
