package block

import (
	"slices"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
)

// A Merger merges the blocks of several shards one step at a time, so it needs a state for each group
// and no more, however long the range. The zero value is ready for Reset, and keeps its memory.
type Merger struct {
	dictionary
	writer writer
	kind   summary.Kind
	grid   engine.Grid
	states []summary.State
	groups []int32 // each block's, one list after another
	cells  []cell
	newest []int32 // by step: its last cell, plus one

	// For Block, states has only the groups that are present at the step in hand.
	present []int32
	places  []int32 // by group: its place among those, plus one
}

type cell struct {
	rows     []byte
	from, to int32 // its block's part of groups
	previous int32 // like newest
}

const leftOut = -1

// Reset empties the merger. The steps of g need not be all of the blocks' steps.
func (m *Merger) Reset(kind summary.Kind, g engine.Grid) {
	m.reset()
	clear(m.cells)
	m.kind, m.grid, m.groups, m.cells = kind, g, m.groups[:0], m.cells[:0]
	m.grid.Step = max(g.Step, 1)
	m.newest = append(m.newest[:0], make([]int32, g.Len())...)
}

// Add takes a block. regroup, if not nil, gives the group into which each of its own goes, or leaves it out.
func (m *Merger) Add(b Block, regroup func(key string) (string, bool)) error {
	r := open(b.Data)
	from := int32(len(m.groups))
	r.annos(0, 0, func(cells.Note) {})
	r.groups(func(key string) {
		group := int32(leftOut)
		kept := true
		if regroup != nil {
			key, kept = regroup(key)
		}
		if kept {
			group = m.number(key)
		}
		m.groups = append(m.groups, group)
	})
	r.cells(max(b.Grid.Start, m.grid.Start), min(b.Grid.End, m.grid.End), func(t int64, rows []byte) {
		if since := t - m.grid.Start; len(rows) > 0 && since%m.grid.Step == 0 {
			newest := &m.newest[since/m.grid.Step]
			m.cells = append(m.cells, cell{rows, from, int32(len(m.groups)), *newest})
			*newest = int32(len(m.cells))
		}
	})
	return r.Err()
}

// Len is the number of groups in all the blocks.
func (m *Merger) Len() int { return len(m.keys) }

// Group returns the number of the group with a key, and adds it if no block has it.
func (m *Merger) Group(key string) int { return int(m.number(key)) }

// Key returns a group's labels, encoded.
func (m *Merger) Key(group int) string { return m.keys[group] }

// Step returns each group's state at the i-th step, until the next call. Some may be empty.
func (m *Merger) Step(i int) ([]summary.State, error) {
	m.states = slices.Grow(m.states[:0], len(m.keys))[:len(m.keys)]
	for group := range m.states {
		m.states[group].Reset(m.kind)
	}
	if err := m.merge(i, func(group int32) *summary.State { return &m.states[group] }); err != nil {
		return nil, err
	}
	return m.states, nil
}

// merge adds each row of the i-th step to its group's state.
func (m *Merger) merge(i int, stateOf func(group int32) *summary.State) error {
	add := func(group int32, state []byte) error {
		if group == leftOut {
			return nil
		}
		return stateOf(group).Merge(state)
	}
	for at := m.newest[i]; at > 0; at = m.cells[at-1].previous {
		c := &m.cells[at-1]
		if err := eachRow(c.rows, m.groups[c.from:c.to], add); err != nil {
			return err
		}
	}
	return nil
}

// AppendBlock appends the data of a block with all the steps merged, and without the notes. It keeps no copy.
// Its work follows the rows that the blocks have, and not their groups times their steps.
func (m *Merger) AppendBlock(dst []byte) (_ []byte, err error) {
	w := &m.writer
	w.cells = dst
	m.places = append(m.places[:0], make([]int32, len(m.keys))...)
	for i := 0; i < len(m.newest) && err == nil; i++ {
		m.states, m.present = m.states[:0], m.present[:0]
		err = m.merge(i, m.presentState)
		slices.Sort(m.present)
		for _, group := range m.present {
			m.writer.stateRow(group, &m.states[m.places[group]-1])
			m.places[group] = 0
		}
		m.writer.endCell()
	}
	all := w.cells
	w.cells, w.data = nil, w.appendHead(w.data[:0], m.grid, nil, m.keys)
	return slices.Insert(all, len(dst), w.data...), err
}

func (m *Merger) presentState(group int32) *summary.State {
	if m.places[group] == 0 {
		m.present = append(m.present, group)
		m.states = slices.Grow(m.states, 1)[:len(m.present)]
		m.states[len(m.states)-1].Reset(m.kind)
		m.places[group] = int32(len(m.states))
	}
	return &m.states[m.places[group]-1]
}
