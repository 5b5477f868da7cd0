package block

import (
	"slices"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/summary"
)

// An Encoder makes blocks of patches. Each block lasts until the next call. The zero value is ready.
type Encoder struct {
	writer
	notes  []cells.Note
	groups []int32 // of the block that is being repaired: the view's numbers for them
	doneAt []int   // by that number: the last step at which it has been written, plus one
	sum    summary.State
}

// Encode thins ranks, so each shard's are thinned once, and alike on every replica.
func (e *Encoder) Encode(p *cells.Patch) Block {
	ranks := p.View.Def.Merge.Kind == summary.Ranks
	for step := range p.Grid.Len() {
		for group, states := range p.Rows() {
			if states == nil {
				continue
			}
			if ranks {
				states[step].Thin()
			}
			e.stateRow(int32(group), &states[step])
		}
		e.endCell()
	}
	return e.lend(p.Grid, p.Notes, p.View.Keys())
}

// Repair returns the stale blocks with what some producers had added taken out, and what they add now put in. The blocks follow
// one another, and have just the patches' steps. Cells that those producers do not feed are copied as bytes.
// It reports false if a value cannot be taken out, as from a maximum that only they had.
func (e *Encoder) Repair(stale []Block, old, fresh *cells.Patch) (_ Block, ok bool) {
	r := repair{Encoder: e, kind: fresh.View.Def.Merge.Kind, old: old.Rows(), fresh: fresh.Rows()}
	e.notes = append(e.notes[:0], fresh.Notes...)
	e.doneAt = append(e.doneAt[:0], make([]int, max(len(r.old), len(r.fresh)))...)
	damaged := slices.ContainsFunc(stale, func(b Block) bool { return r.block(b, fresh.View) != nil })
	return e.lend(fresh.Grid, e.notes, fresh.View.Keys()), !damaged && !r.impossible && r.step == fresh.Grid.Len()
}

type repair struct {
	*Encoder
	kind       summary.Kind
	old, fresh [][]summary.State
	step       int
	impossible bool
}

func (r *repair) block(b Block, view *cells.View) error {
	in := open(b.Data)
	r.groups = r.groups[:0]
	in.annos(b.Grid.Start, b.Grid.End, func(n cells.Note) { r.notes = cells.AddNote(r.notes, n) })
	in.groups(func(key string) { r.groups = append(r.groups, view.Group(key)) })
	in.cells(b.Grid.Start, b.Grid.End, func(_ int64, rows []byte) {
		in.Require(eachRow(rows, r.groups, r.rewrite) == nil)
		for group, step := range r.doneAt {
			if step <= r.step {
				in.Require(r.rewrite(int32(group), nil) == nil)
			}
		}
		r.endCell()
		r.step++
	})
	return in.Err()
}

// rewrite takes what a cell has had, which is nil if it was empty.
func (r *repair) rewrite(group int32, had []byte) error {
	old := r.stateOf(r.old, group)
	fresh := r.stateOf(r.fresh, group)
	if old == nil && fresh == nil {
		if had != nil {
			r.row(group, had)
		}
		return nil
	}
	r.doneAt[group] = r.step + 1
	r.sum.Reset(r.kind)
	if had != nil {
		if err := r.sum.Merge(had); err != nil {
			return err
		}
	}
	// A maximum can be taken back once a larger one is in, and a lone value only before another is.
	if r.kind == summary.Min || r.kind == summary.Max {
		r.putIn(fresh)
		r.takeOut(old)
	} else {
		r.takeOut(old)
		r.putIn(fresh)
	}
	r.stateRow(group, &r.sum)
	return nil
}

// stateOf returns nil for one that is empty.
func (r *repair) stateOf(rows [][]summary.State, group int32) *summary.State {
	if int(group) >= len(rows) || rows[group] == nil || rows[group][r.step].Empty() {
		return nil
	}
	return &rows[group][r.step]
}

func (r *repair) putIn(s *summary.State) {
	if s != nil {
		r.sum.Include(s)
	}
}

func (r *repair) takeOut(s *summary.State) {
	if s != nil {
		r.impossible = r.impossible || !r.sum.Withdraw(s)
	}
}
