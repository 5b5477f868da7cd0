package tile

import (
	"slices"
	"sort"

	"vouch/internal/promql/partial"
)

// A Row is tiles of one rule, in the order of their steps. It is replaced, never changed.
//
// A new step is a tile of its own, which is joined with the one before once that is no larger, as in counting in binary.
// So a rule with a series for each host copies a point eight times, and not once for each later step of its tile.
type Row []*Tile

// from returns the place of the first tile that starts at or after a time.
func (r Row) from(start int64) int {
	return sort.Search(len(r), func(i int) bool { return r[i].Start >= start })
}

// With returns the row with some more tiles, whose steps take the place of those that it has.
func (r Row) With(more Row) Row {
	r = append(make(Row, 0, len(r)+len(more)), r...)
	for _, t := range more {
		first := r.from(t.Start)
		end := r.from(t.Start + 1)
		isLast := first == end || r[end-1].Known.Last() < t.Known.First()
		if isLast && !t.Known.Has(Steps-1) {
			kept := end
			for steps := t.Known.Len(); kept > first && r[kept-1].Known.Len() <= steps; kept-- {
				steps += r[kept-1].Known.Len()
			}
			first = kept
		}
		if first < end && !r[first].Thin {
			var pieces []Piece
			for _, old := range r[first:end] {
				pieces = append(pieces, Piece{old, old.Known.Without(t.Known)})
			}
			t = join(append(pieces, Piece{t, t.Known})...)
		}
		r = slices.Replace(r, first, end, t)
	}
	return r
}

// Before returns the row without its steps from a time on.
func (r Row) Before(time int64) Row { return r.Without(Span{time, 4 * Forever}) }

// Without returns it without those in a span.
func (r Row) Without(s Span) Row {
	first := sort.Search(len(r), func(i int) bool { return r[i].Time(r[i].Known.Last()) >= s.From })
	end := first + sort.Search(len(r)-first, func(i int) bool { return r[first+i].Time(r[first+i].Known.First()) > s.To })
	if first == end {
		return r
	}
	kept := slices.Clone(r[:first])
	for _, t := range slices.Compact(Row{r[first], r[end-1]}) {
		if steps := t.Known.Without(t.Between(s.From, s.To)); !steps.Empty() && !t.Thin {
			kept = append(kept, join(Piece{t, steps}))
		}
	}
	return append(kept, r[end:]...)
}

// Bytes is the memory that its tiles take.
func (r Row) Bytes() (n int64) {
	for _, t := range r {
		n += t.bytes
	}
	return n
}

// Same reports whether two rows are one.
func (r Row) Same(o Row) bool { return len(r) == len(o) && (len(r) == 0 || &r[0] == &o[0]) }

// Collect appends the pieces that have some wanted steps on a basis, and returns the times of the steps that none has.
func (r Row) Collect(pieces []Piece, w Wanted, basis Basis) (_ []Piece, lacking []int64) {
	width := Steps * w.Interval
	for start := partial.Floor(w.From, width); start <= w.To; start = partial.Floor(w.next(start+width), width) {
		if len(r) > 0 && r[0].Start < start {
			r = r[r.from(start):]
		}
		if w.Totals && w.dense() && basis == nil && len(r) > 0 && r[0].Start == start {
			if all := r.stack(); all != nil && w.TakesTotalOf(all) {
				pieces = append(pieces, Piece{all, all.Known})
				r = r[stackTiles:]
				start += (stackTiles - 1) * width
				continue
			}
		}
		steps := w.stepsOf(start)
		for ; len(r) > 0 && r[0].Start == start; r = r[1:] {
			if found := r[0].holding(steps, basis); !found.Empty() && (!r[0].Thin || w.TakesTotalOf(r[0]) && found == r[0].Known) {
				pieces = append(pieces, Piece{r[0], found})
				steps = steps.Without(found)
			}
		}
		for step := range steps.All {
			lacking = append(lacking, start+step*w.Interval)
		}
	}
	return pieces, lacking
}

// holding returns those of some steps that the tile has on a basis.
func (t *Tile) holding(steps StepSet, basis Basis) StepSet {
	steps = steps.And(t.Known)
	if basis != nil {
		for step := range steps.All {
			if t.basis[step] != basis.at(t.Time(step)) {
				steps.remove(step)
			}
		}
	}
	return steps
}
