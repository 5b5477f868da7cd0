package slabs

import (
	"vouch/internal/promql/cells"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/storage/slabs/shelf"
	"vouch/internal/wire/batch"
)

const (
	// shelvedAfter is the age, in milliseconds, beyond which neither a refresh nor the usual late sample reaches.
	shelvedAfter = 3 * 60_000
	// An extent of fewer steps is left to be joined with the next.
	fewestShelvedSteps = 16
	// One with so many old steps, as a backfill makes, does not wait for its newest to be old too.
	manyShelvedSteps = 48
	// A larger view stays in memory, where all its readers share it. From the shelf, each would have a copy.
	largestShelvedView = 4 << 20
)

// Shelve moves older steps out of memory, and stops at the first error. It holds no lock while it writes. One goroutine at a time may call it.
func (s *Summaries) Shelve(to *shelf.Shelf) error {
	clock := s.Clock()
	s.mu.Lock()
	all, bytes := s.views.inOrder(), s.views.bytes
	s.mu.Unlock()
	room := 2*bytes - to.Expire(clock) // What repairs have replaced stays on the shelf until it expires.
	for _, v := range all {
		extents, history := v.toShelve(clock)
		for _, r := range extents {
			if room -= int64(len(r.Data)); room < 0 {
				return nil
			}
			item, err := to.Put(r.Data, r.Grid.End, history)
			if err != nil {
				return err
			}
			s.editor.noteShelved(v, r.Block, item)
		}
	}
	return nil
}

func (v *view) toShelve(clock int64) (extents []extent, history int64) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if sizeOf(v.extents) > largestShelvedView {
		return nil, 0
	}
	for _, r := range v.extents {
		enough := max(fewestShelvedSteps, min(r.Grid.Len(), manyShelvedSteps))
		r.Block = r.Within(batch.Never, clock-shelvedAfter)
		if !r.pinned && r.shelved == nil && r.Grid.Len() >= enough && !r.isDisqualified() {
			extents = append(extents, r)
		}
	}
	return extents, v.history
}

// isDisqualified reports whether its notes rule a repair out. None on the shelf do, so planning a repair need not read those.
func (r *extent) isDisqualified() (found bool) {
	if r.shelved == nil {
		r.Annotations(r.Grid.Start, r.Grid.End, func(n cells.Note) { found = found || n.Text.Disqualifies() })
	}
	return found
}

// noteShelved has a view let go of a block's bytes at the block's steps, as far as it still uses them.
func (e *editor) noteShelved(v *view, b block.Block, item *shelf.Item) {
	e.Lock()
	defer e.Unlock()
	e.s.mu.Lock()
	defer e.s.mu.Unlock()
	extents := appendWithin(nil, v.extents, batch.Never, batch.Forever)
	for _, r := range appendWithin(nil, v.extents, b.Grid.Start, b.Grid.End) {
		if r.shelved == nil && &r.Data[0] == &b.Data[0] {
			r.Data = nil
			r.inSlab = false
			r.shelved = item
			extents = replace(extents, r)
		}
	}
	e.s.views.setExtents(v, extents)
}

// load returns its block, if need be from the shelf. The caller holds no lock. After an error, tidying drops the extent, and History fills the hole.
func (r *extent) load() (b block.Block, err error) {
	b = r.Block
	if r.shelved != nil {
		b.Data, err = r.shelved.Read()
	}
	return b, err
}

func isLost(r extent) bool { return r.shelved != nil && r.shelved.Lost() }

// shelvedSizeOf is the part of sizeOf that is not in memory.
func shelvedSizeOf(extents []extent) (bytes int64) {
	for i := range extents {
		if r := &extents[i]; r.shelved != nil {
			bytes += int64(r.ShareOf(r.shelved.Len()))
		}
	}
	return bytes
}

// MemoryBytes is the Bytes of its Status, less those on the shelf, and with those of the held views.
func (s *Summaries) MemoryBytes() int64 {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.views.bytes + s.views.feedersInOwnRoom - s.views.shelvedBytes + s.views.heldBytes
}
