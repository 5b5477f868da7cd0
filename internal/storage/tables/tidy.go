package tables

import (
	"slices"

	"vouch/internal/storage/tables/block"
)

// tidy drops a table's expired steps, joins its short extents, and brings to the present position those that
// hold there. The last keeps each extent within the change log, and the part of it that a read searches short.
func (s *validator) tidy(tb *table, clock int64, joiner *block.Joiner) {
	s.mu.RLock()
	extents, edits, oldest, newest := tb.extents, tb.edits, tb.oldest(clock), tb.newest()
	s.mu.RUnlock()
	sound, needs, err := s.sort(tb, extents, oldest, clock, s.sound[:0], nil)
	_, _ = s.feedersOf(tb) // A replica that copies has them ready for when it takes over.
	s.sound = sound
	extents = withStale(join(sound, clock, joiner), needs)
	behind := false
	for _, n := range needs {
		if n.stale != nil {
			behind = behind || n.grid.Start < clock-repairedFor
		} else {
			behind = behind || n.grid.End < newest || n.grid.Start < clock-max(idleCatchUp, 4*tb.step())
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case tb.class == unplanned && tb.idle(clock) && s.tables[tb.view.ID] == tb:
		s.remove(tb)
	case err == nil && edits == tb.edits && !tb.closed:
		s.setExtents(tb, extents)
		tb.tidyAt, tb.behind = clock+tidyEvery, tb.behind || behind && tb.class != unplanned
	default:
		tb.tidyAt = clock + tidyEvery/10
	}
}

// join makes longer extents of those that follow one another, but for the newest, which are the ones that get repaired.
func join(extents []extent, clock int64, joiner *block.Joiner) []extent {
	const longest, settledAfter = 64, 45_000
	blocks, joined := make([]block.Block, 0, 8), make([]extent, 0, 32)
	for len(extents) > 0 {
		blocks = append(blocks[:0], extents[0].Block)
		for steps := extents[0].Grid.Len(); len(blocks) < len(extents); {
			next := extents[len(blocks)]
			steps += next.Grid.Len()
			if steps > longest || next.Grid.Start-next.Grid.Step != blocks[len(blocks)-1].Grid.End || next.Grid.End > clock-settledAfter {
				break
			}
			blocks = append(blocks, next.Block)
		}
		// A long extent waits until half as much has come after it, or each of its steps would be copied thirty times.
		if own := blocks[0].Grid; 2*(blocks[len(blocks)-1].Grid.End-own.End) < own.End-own.Start {
			blocks = blocks[:1]
		}
		// An extent that is a small part of its block is copied, so that the rest can be freed.
		if len(blocks) == 1 && 2*extents[0].Size() > len(extents[0].Data) {
			joined = append(joined, extents[0])
		} else if b, err := joiner.Join(blocks...); err == nil {
			joined = append(joined, extent{b, extents[0].position})
		}
		extents = extents[len(blocks):]
	}
	return slices.Clone(joined)
}

// withStale puts back, among sound extents, those that the needs are to repair.
func withStale(extents []extent, needs []need) []extent {
	for _, n := range needs {
		for _, r := range n.stale {
			extents = replace(extents, r)
		}
	}
	return extents
}
