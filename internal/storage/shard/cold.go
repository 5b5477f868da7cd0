package shard

import (
	"slices"

	"vouch/internal/promql/partial"
	"vouch/internal/summary"
)

const (
	// blockSteps is the number of old cells that are packed together. Most of a table is then a
	// few plain blocks, half the size and next to no work for the garbage collector.
	blockSteps = 16
	// hotSteps stay as cells, where revisions are likely.
	hotSteps = 12
)

// coldFirst is the step of the first block's first cell.
func (t *table) coldFirst() int64 {
	return t.first - int64(len(t.cold))*blockSteps*t.view.Def.Step
}

// freeze packs a table's old cells.
func (s *Shard) freeze(t *table) {
	if t.view.Def.Merge.Kind == summary.Ranks { // Each of its cells remembers how it was thinned.
		return
	}
	step := t.view.Def.Step
	n := int(min(int64(len(t.cells)-1), (s.roster.Clock()-t.first)/step-hotSteps)) / blockSteps * blockSteps
	if n <= 0 || t.history < 2*blockSteps*step {
		return
	}
	cold := slices.Clip(t.cold) // Readers may hold the old list.
	for cells := range slices.Chunk(t.cells[:n], blockSteps) {
		var steps [blockSteps]partial.Rows
		for i, c := range cells {
			steps[i] = c.rows
			s.charge(t, -cellBytes-len(c.rows))
		}
		cold = append(cold, partial.Pack(steps[:]))
		s.charge(t, len(cold[len(cold)-1]))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.cold, t.first, t.cells = cold, t.first+int64(n)*step, slices.Clone(t.cells[n:])
}

// thaw makes cells again of the blocks from a step on. The oldest block may hold expired steps,
// which must go: a longer range would fill them again.
func (s *Shard) thaw(t *table, step int64) {
	if len(t.cold) == 0 || step >= t.first {
		return
	}
	kept := int(max(0, step-t.coldFirst()) / t.view.Def.Step / blockSteps)
	var cells []cell
	for _, block := range t.cold[kept:] {
		s.charge(t, -len(block))
		for _, rows := range block.Unpack(nil) {
			cells = append(cells, cell{rows: rows, merged: uint32(len(rows))})
			s.charge(t, cellBytes+len(rows))
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	t.cold, t.first, t.cells = t.cold[:kept], t.first-int64(len(cells))*t.view.Def.Step, append(cells, t.cells...)
	s.expire(t, t.from)
}
