package shard

import (
	"vouch/internal/summary"
)

// thinAfter is the age at which few samples still come for a step. Each that does, once the cell
// has lost something, costs a rebuild.
const thinAfter = 5 * 60_000

// A thinning says how far a cell of ranks has been thinned.
type thinning uint8

const (
	whole thinning = iota
	tried          // and it had too few values to lose any
	thinned
)

// thin shrinks a table's old cells of ranks. Readers thin whatever they are given in the same way,
// so they cannot tell when it happens, and replicas need not do it together.
func (s *Shard) thin(t *table) {
	if t.view.Def.Merge.Kind != summary.Ranks {
		return
	}
	for i := range t.cells {
		c := &t.cells[i]
		if t.first+int64(i)*t.view.Def.Step > s.roster.Clock()-thinAfter {
			return
		}
		if c.thinning != whole {
			continue
		}
		s.merger.Reset(summary.Ranks)
		if s.merger.Add(c.rows) != nil {
			continue
		}
		reached := tried
		if s.merger.Thin() {
			reached = thinned
		}
		s.scratch = s.merger.AppendTo(s.scratch[:0])
		s.mu.Lock()
		s.set(t, c, s.scratch)
		c.thinning = reached
		s.mu.Unlock()
	}
}
