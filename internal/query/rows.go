package query

import (
	"errors"
	"slices"
	"sync"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/engine"
	"vouch/internal/partial"
	"vouch/internal/summary"
)

// rows holds the cells, from every shard, of the slices of a hole and its siblings.
type rows struct {
	first, end int // holes
	grid       engine.Grid
	cells      []partial.Rows // by hole, then shard, then step
	intact     bool           // they are as they were at the cut

	merger, thinner partial.Merger
	thinned         partial.Rows

	// Where groups were kept apart: what became of each, and the labels of those that they became.
	picks map[uint64]pick
	names map[uint64]labels.Labels
}

type pick struct {
	group  uint64
	listed bool
}

var (
	rowsPool   = sync.Pool{New: func() any { return new(rows) }}
	errUnnamed = errors.New("a group has no labels")
)

func newRows(hole int, g engine.Grid) *rows {
	r := rowsPool.Get().(*rows)
	r.first, r.end, r.grid, r.cells, r.intact = hole, hole, g, r.cells[:0], true
	return r
}

func (r *rows) release() {
	clear(r.cells)
	r.picks, r.names = nil, nil
	rowsPool.Put(r)
}

// gather adds the cells of the next hole.
func (a *attempt) gather(r *rows) {
	n := r.grid.Len()
	r.cells = slices.Grow(r.cells, n*len(a.shards))
	for i, s := range a.shards {
		r.cells = r.cells[:len(r.cells)+n]
		r.intact = r.intact && (n == 0 || s.Rows(a.entries[r.end].ID, r.grid, a.cut.positions[i], r.cells[len(r.cells)-n:]))
	}
	r.end++
}

// mergeCell adds one shard's rows for a step to the merger.
func (a *attempt) mergeCell(r *rows, cell partial.Rows) error {
	h := a.way.Holes[r.first]
	if h.Part.Merge.Kind == summary.Ranks { // The shard may have done this already, or not yet.
		r.thinner.Reset(summary.Ranks)
		if err := r.thinner.Add(cell); err != nil {
			return err
		}
		r.thinner.Thin()
		r.thinned = r.thinner.AppendTo(r.thinned[:0])
		cell = r.thinned
	}
	if h.Apart == nil {
		return r.merger.Add(cell)
	}
	if r.picks == nil {
		r.picks, r.names = map[uint64]pick{}, map[uint64]labels.Labels{}
	}
	var unnamed error
	err := r.merger.AddAs(cell, func(group uint64) (uint64, bool) {
		p, ok := r.picks[group]
		if !ok {
			l, named := a.groupLabels(r, group)
			if !named {
				unnamed = errUnnamed
			}
			merged := h.Regroup.Group(l)
			p = pick{merged.Hash(), a.query.lists.picks(l, h.Apart)}
			r.picks[group], r.names[p.group] = p, merged
		}
		return p.group, p.listed
	})
	return errors.Join(err, unnamed)
}

// mergedLabels returns the labels of one of the merger's groups.
func (a *attempt) mergedLabels(r *rows, group uint64) (labels.Labels, bool) {
	if r.names != nil {
		return r.names[group], true
	}
	return a.groupLabels(r, group)
}

func (a *attempt) groupLabels(r *rows, group uint64) (l labels.Labels, ok bool) {
	for _, entry := range a.entries[r.first:r.end] {
		for _, s := range a.shards {
			if l, ok = s.GroupLabels(entry.ID, group); ok {
				return l, true
			}
		}
	}
	return l, false
}
