package shard

import (
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
)

const (
	maxChanges = 32

	// undoFor and undoBytes bound what is kept of cells as they were before a revision.
	undoFor    = 3000
	undoBytes  = 8 << 20
	entryBytes = 64
)

// A change says that, at a position, cells changed from a step on.
type change struct {
	position uint64
	step     int64
}

// In a list of changes, both positions and steps ascend.
type changes []change

func (l *changes) add(position uint64, step int64) {
	for len(*l) > 0 && (*l)[len(*l)-1].step >= step {
		*l = (*l)[:len(*l)-1]
	}
	if len(*l) == maxChanges { // Dating the oldest later than it was costs some old cut its summaries.
		(*l)[1].step = (*l)[0].step
		*l = slices.Delete(*l, 0, 1)
	}
	*l = append(*l, change{position, step})
}

// stable returns the first step that may have changed after a position.
func (l changes) stable(position uint64) int64 {
	step := unwanted
	for i := len(l) - 1; i >= 0 && l[i].position > position; i-- {
		step = l[i].step
	}
	return step
}

// An undoLog keeps for a moment the rows that revisions replace. Another server's cut is a few
// milliseconds old when it gets here, and while a depot backfills it would never be in time.
type undoLog struct {
	entries []undo // only appended to, or cut from the front
	bytes   int
}

type undo struct {
	cellKey
	position uint64
	clock    int64
	rows     partial.Rows
}

func (l *undoLog) add(u undo) {
	l.entries, l.bytes = append(l.entries, u), l.bytes+entryBytes+len(u.rows)
	u.table.undone = u.position
}

// expire turns old entries into changes that cannot be undone.
func (l *undoLog) expire(clock int64) {
	for len(l.entries) > 0 && (l.bytes > undoBytes || l.entries[0].clock+undoFor < clock) {
		u := &l.entries[0]
		u.table.revised.add(u.position, u.step)
		l.entries, l.bytes = l.entries[1:], l.bytes-entryBytes-len(u.rows)
	}
	if len(l.entries) == 0 {
		l.entries = nil
	}
}

// since returns the entries after a position, if any is a table's.
func (l *undoLog) since(t *table, position uint64) []undo {
	first := len(l.entries)
	for t.undone > position && first > 0 && l.entries[first-1].position > position {
		first--
	}
	return l.entries[first:]
}

// rewind takes a table's rows at the times of g back to before the entries.
func rewind(entries []undo, t *table, g engine.Grid, rows []partial.Rows) {
	for _, u := range slices.Backward(entries) {
		if step := max(g.Step, 1); u.table == t && u.step >= g.Start && u.step <= g.End && (u.step-g.Start)%step == 0 {
			rows[(u.step-g.Start)/step] = u.rows
		}
	}
}
