package rosterview

import (
	"slices"

	"vouch/internal/prefetch"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/via"
	"vouch/internal/wire/batch"
)

// What is here is for the one goroutine that publishes. A mirror needs none of it.

// CatalogOf returns a producer's newest published catalog, or nil.
func (r *View) CatalogOf(p *Trail) *Catalog {
	if !isPublished(r.published, p) {
		return nil
	}
	return r.published[p.Index].Catalog
}

// HasSamples reports whether a producer had any at the last published position.
func (r *View) HasSamples(p *Trail) bool {
	return isPublished(r.published, p) && r.published[p.Index].Through != batch.Never
}

// Stage adds a producer to the next publication, unless readers would learn nothing from it. New producers must come in order.
func (r *View) Stage(item *Row) {
	if p := item.Producer; !isPublished(r.published, p) || !item.repeats(&r.published[p.Index]) {
		r.items = append(r.items, *item)
	}
}

// Publish shows an update with the staged producers and the noted deletions, and keeps its delta for mirrors.
// The update must have all outages and revised minutes, changed or not.
func (r *View) Publish(b *Update) {
	b.items = r.items
	b.deletions = r.deleting
	if slices.Equal(b.Outages, r.shownOutages) {
		b.Outages = nil
	}
	if slices.Equal(b.Minutes, r.shownMinutes) {
		b.Minutes = nil
	}
	b.Minutes = slices.Clone(b.Minutes)
	if b.Moved == r.shownMoved {
		b.Moved = nil
	}
	delta := keptDelta{clock: b.Clock}
	if n := len(r.publications); n > 0 {
		delta.after = r.publications[n-1].Position
	}
	if delta.after > 0 {
		delta.delta = b.encode(delta.after, r.published)
	}
	transitions := r.transitionsOf(b)

	r.mu.Lock()
	defer r.mu.Unlock()
	r.show(b, transitions)
	if delta.after > 0 {
		r.deltas.add(delta)
	}
	r.keepMemoryOf(r.items)
	r.deleting = nil
}

// NoteDeletion must come before any of the samples goes, since readers go by it even before it is published.
func (r *View) NoteDeletion(position uint64, series *absence.Unlisted, span batch.Span) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.deleting = append(r.deleting, deletion{position, span, series})
	r.deletionsNoted.Add(1)
	r.deletedAt.Store(position)
}

// NoteRefusal sets what LastRefusal returns.
func (r *View) NoteRefusal(at int64, producer, why string) {
	r.refusal.Store(&Refusal{at, producer, why})
}

// NoteEmptied has the cuts from before a time expire soon, since their catalogs hold the labels of deleted series.
func (r *View) NoteEmptied(clock int64) { r.emptiedAt = clock }

// Listen has RelayTurns serve a lane.
func (r *View) Listen(l *via.Listener) { r.listeners.Show(l) }

// Oldest is the first position that can still be read.
func (r *View) Oldest() uint64 { return r.oldest }

// Prefetch asks for the memory that staging a producer will read.
func (r *View) Prefetch(index int) {
	if index < len(r.published) {
		prefetch.Of(&r.published[index])
	}
}

// Prefetch asks for the memory that the producer's next publication will write.
func (p *Trail) Prefetch() { prefetch.Tail(p.history.entries, 1) }
