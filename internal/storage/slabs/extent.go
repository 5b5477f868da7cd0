package slabs

import (
	"slices"
	"sort"

	"vouch/internal/storage/slabs/block"
	"vouch/internal/storage/slabs/shelf"
	"vouch/internal/wire/batch"
)

// An extent is some of a view's steps, with the positions at which they are known to hold.
type extent struct {
	block.Block
	shelved *shelf.Item // if not nil, this has the block's Data
	since   uint64
	until   uint64 // if it is pinned
	pinned  bool
	inSlab  bool // its memory is a whole slab's
}

// last is the latest position at which it is known to hold.
func (r *extent) last(checked uint64) uint64 {
	if r.pinned {
		return r.until
	}
	return max(r.since, checked)
}

// nearest is, of the positions at which it is known to hold, the nearest to one.
func (r *extent) nearest(position, checked uint64) uint64 {
	return min(max(position, r.since), r.last(checked))
}

// pin keeps it from following the checked position any further.
func (r *extent) pin(checked uint64) {
	r.until = r.last(checked)
	r.pinned = true
}

func (r *extent) leaveSlab() {
	if r.inSlab {
		r.Block = r.Clone()
		r.inSlab = false
	}
}

func isPinned(r extent) bool { return r.pinned }

func isOpen(r extent) bool { return !r.pinned }

const extentBytes = 88

func sizeOf(extents []extent) (bytes int64) {
	for i := range extents {
		bytes += extentBytes + int64(extents[i].Size())
	}
	return bytes + shelvedSizeOf(extents)
}

func stepsOf(extents []extent) (steps int) {
	for i := range extents {
		steps += extents[i].Grid.Len()
	}
	return steps
}

// overlapping returns the extents that have steps between two times.
func overlapping(extents []extent, from, to int64) []extent {
	extents = extents[sort.Search(len(extents), func(i int) bool { return extents[i].Grid.End >= from }):]
	return extents[:sort.Search(len(extents), func(i int) bool { return extents[i].Grid.Start > to })]
}

// appendWithin appends the extents' steps from one time to another.
func appendWithin(dst, extents []extent, from, to int64) []extent {
	for _, r := range overlapping(extents, from, to) {
		r.Block = r.Within(from, to)
		if r.Grid.Start <= r.Grid.End {
			dst = append(dst, r)
		}
	}
	return dst
}

// replace puts an extent in the place of whatever a list has for its steps, in the list's memory.
func replace(extents []extent, r extent) []extent {
	first := sort.Search(len(extents), func(i int) bool { return extents[i].Grid.End >= r.Grid.Start })
	old := overlapping(extents[first:], r.Grid.Start, r.Grid.End)
	parts := appendWithin(make([]extent, 0, 3), old, batch.Never, r.Grid.Start-1)
	parts = appendWithin(append(parts, r), old, r.Grid.End+1, batch.Forever)
	return slices.Replace(extents, first, first+len(old), parts...)
}
