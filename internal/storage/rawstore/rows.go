package rawstore

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/storage/rawstore/bundle"
)

// AppendRow is Append for one float of each of several series. The references are first plus the number of each bit that is set in
// others. It takes nothing, and reports false, if any has lapsed. A commit's rows count as written before its other samples.
func (a *appender) AppendRow(first storage.SeriesRef, others uint64, t int64, floats []float64) bool {
	id, slot := bundle.Of(first)
	own := bundle.Slots(others << slot)
	next := bundle.Slots(others >> (bundle.Size - slot))
	if live := a.db.names.Load().live; !live.HasAll(id, own) || next != 0 && !live.HasAll(id+1, next) {
		return false
	}
	a.addRow(id, own, t, floats[:own.Len()])
	if next != 0 {
		a.addRow(id+1, next, t, floats[own.Len():])
	}
	return true
}

// Reserve returns the reference of a series, and gives it the next one if it is new. No selection has it until it has a sample.
func (a *appender) Reserve(l labels.Labels) storage.SeriesRef {
	live := a.db.names.Load().live
	if ref := live.Find(l); ref != 0 {
		return ref
	}
	return live.Add(l)
}

// Prefetch asks for the memory that a row with a reference will need: first without deeper, and a little later with it.
func (a *appender) Prefetch(ref storage.SeriesRef, deeper bool) {
	id, _ := bundle.Of(ref)
	a.db.names.Load().live.Prefetch(id, deeper)
}

// addRow takes the fields one by one, since copying a new row stalls the processor.
func (a *appender) addRow(id bundle.ID, slots bundle.Slots, t int64, floats []float64) {
	a.floats = append(a.floats, floats...)
	a.rows = slices.Grow(a.rows, 1)[:len(a.rows)+1]
	row := &a.rows[len(a.rows)-1]
	row.ID = id
	row.Slots = slots
	row.T = t
	row.Floats = a.floats[len(a.floats)-len(floats):]
}

// dropRows keeps the memory of large commits only while they go on.
func (a *appender) dropRows() {
	a.fewRows++
	if cap(a.floats) <= max(keptPending, 8*len(a.floats)) {
		a.fewRows = 0
	}
	clear(a.rows)
	a.rows = a.rows[:0]
	a.floats = a.floats[:0]
	if a.fewRows == smallCommits {
		a.rows = nil
		a.floats = nil
	}
}
