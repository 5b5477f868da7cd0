package recording

import (
	"slices"
	"sort"
)

// A row is tiles of one rule, in the order of their steps. It is replaced, never changed.
//
// A new step is a tile of its own, which is joined with the one before once that is no larger, as in counting in binary.
// So a rule with a series for each host copies a point eight times, and not once for each later step of its tile.
type row []*tile

// from returns the place of the first tile that starts at or after a time.
func (r row) from(start int64) int {
	return sort.Search(len(r), func(i int) bool { return r[i].start >= start })
}

// with returns the row with some more tiles, whose steps take the place of those that it has.
func (r row) with(more row) row {
	r = append(make(row, 0, len(r)+len(more)), r...)
	for _, t := range more {
		first, end := r.from(t.start), r.from(t.start+1)
		isLast := first == end || r[end-1].known.last() < t.known.first()
		if isLast && !t.known.has(TileSteps-1) {
			kept := end
			for steps := t.known.len(); kept > first && r[kept-1].known.len() <= steps; kept-- {
				steps += r[kept-1].known.len()
			}
			first = kept
		}
		if first < end && !r[first].thin {
			var pieces []piece
			for _, old := range r[first:end] {
				pieces = append(pieces, piece{old, old.known.without(t.known)})
			}
			t = join(append(pieces, piece{t, t.known})...)
		}
		r = slices.Replace(r, first, end, t)
	}
	return r
}

// before returns the row without its steps from a time on.
func (r row) before(time int64) row { return r.without(span{time, 4 * forever}) }

// without returns it without those in a span.
func (r row) without(s span) row {
	first := sort.Search(len(r), func(i int) bool { return r[i].time(r[i].known.last()) >= s.from })
	end := first + sort.Search(len(r)-first, func(i int) bool { return r[first+i].time(r[first+i].known.first()) > s.to })
	if first == end {
		return r
	}
	kept := slices.Clone(r[:first])
	for _, t := range slices.Compact(row{r[first], r[end-1]}) {
		if steps := t.known.without(t.between(s.from, s.to)); !steps.empty() && !t.thin {
			kept = append(kept, join(piece{t, steps}))
		}
	}
	return append(kept, r[end:]...)
}

func (r row) bytes() (n int64) {
	for _, t := range r {
		n += t.bytes
	}
	return n
}

// same reports whether two rows are one.
func (r row) same(o row) bool { return len(r) == len(o) && (len(r) == 0 || &r[0] == &o[0]) }

// collect appends the pieces that have some wanted steps on a basis, and returns the times of the steps that none has.
func (r row) collect(pieces []piece, w wanted, basis Basis) (_ []piece, lacking []int64) {
	width := TileSteps * w.interval
	for start := floor(w.from, width); start <= w.to; start = floor(w.next(start+width), width) {
		if len(r) > 0 && r[0].start < start {
			r = r[r.from(start):]
		}
		if w.totals && w.dense() && basis == nil && len(r) > 0 && r[0].start == start {
			if all := r.stack(); all != nil && w.takesTotalOf(all) {
				pieces, r = append(pieces, piece{all, all.known}), r[stackTiles:]
				start += (stackTiles - 1) * width
				continue
			}
		}
		steps := w.stepsOf(start)
		for ; len(r) > 0 && r[0].start == start; r = r[1:] {
			if found := r[0].holding(steps, basis); !found.empty() && (!r[0].thin || w.takesTotalOf(r[0]) && found == r[0].known) {
				pieces = append(pieces, piece{r[0], found})
				steps = steps.without(found)
			}
		}
		for step := range steps.all {
			lacking = append(lacking, start+step*w.interval)
		}
	}
	return pieces, lacking
}

// holding returns those of some steps that the tile has on a basis.
func (t *tile) holding(steps stepSet, basis Basis) stepSet {
	steps = steps.and(t.known)
	if basis != nil {
		for step := range steps.all {
			if t.basis[step] != basis.at(t.time(step)) {
				steps.remove(step)
			}
		}
	}
	return steps
}
