package tile

import (
	"slices"

	"vouch/internal/promql/window"
	"vouch/internal/query/coverage"
)

// A month's window reads the points of two tiles, and the totals of the hundreds between them. So each run of
// those has one total too. And when memory is short, those tiles are thinned: they keep only their totals, which take a fifth of the room.
// Whoever needs their points has them evaluated again.

// wholeTiles is how many of a row's last tiles are never thinned, since graphs of the last hours read them.
const wholeTiles = 16

// Thinned returns the row with only the totals of its older tiles.
func (r Row) Thinned() Row {
	r = slices.Clone(r)
	for i, whole := range r[:max(0, len(r)-wholeTiles)] {
		if whole.Thin || whole.Known.Len() < Steps {
			continue
		}
		t := &Tile{Start: whole.Start, Interval: whole.Interval, Known: whole.Known, Series: slices.Clone(whole.Series), Notes: whole.Notes, basis: whole.basis, bytes: whole.bytes}
		for j := range t.Series {
			if s := &t.Series[j]; s.Total != nil {
				t.bytes -= 8 * int64(cap(s.Floats))
				s.Floats = nil
				t.Thin = true
			}
		}
		r[i] = t
	}
	return r
}

// stackTiles is the length of such a run. A month at 15 s then has 21 of them, and at most 62 other tiles.
const stackTiles = 32

// A stack is a thin tile that stands for a run of whole ones. Its steps are so many times as far apart.
type stack struct {
	*Tile // nil if they have more than totals
	of    [stackTiles]*Tile
}

// stack returns the tile for the run with which the row begins, or nil.
func (r Row) stack() *Tile {
	width := Steps * r[0].Interval
	if len(r) < stackTiles || r[0].Start%(stackTiles*width) != 0 || r[stackTiles-1].Start != r[0].Start+(stackTiles-1)*width {
		return nil
	}
	s := r[0].stack.Load()
	if s == nil || s.of != [stackTiles]*Tile(r) {
		s = &stack{stackOf(r[:stackTiles]), [stackTiles]*Tile(r)}
		r[0].stack.Store(s)
	}
	return s.Tile
}

func stackOf(run Row) *Tile {
	all := &Tile{Start: run[0].Start, Interval: stackTiles * run[0].Interval, Known: stepsBetween(0, Steps), Thin: true}
	totals := map[SeriesID]*Total{}
	for _, t := range run {
		if t.Known != all.Known || t.Notes != nil || slices.ContainsFunc(t.Series, func(s Series) bool { return s.Total == nil }) {
			return nil
		}
		for _, s := range t.Series {
			if totals[s.ID] == nil {
				totals[s.ID] = &Total{Aggregate: s.Total.Aggregate}
				all.Series = append(all.Series, Series{ID: s.ID, Steps: all.Known, Total: totals[s.ID]})
			} else {
				totals[s.ID].Append(&s.Total.Aggregate)
			}
			totals[s.ID].Sum.Include(&s.Total.Sum)
		}
	}
	return all
}

// TakesTotalOf reports whether each window has either all of a tile's steps, or none.
func (w Wanted) TakesTotalOf(t *Tile) bool {
	steps := Span{t.Start, t.Time(Steps) - w.Interval}
	cuts := func(edgeBeforeEnd int64) bool {
		end := w.At.Start
		if w.At.Step > 0 {
			end = w.firstEnd(steps.From + edgeBeforeEnd)
		}
		return end <= w.At.End && steps.From <= end-edgeBeforeEnd && end-edgeBeforeEnd < steps.To
	}
	hasGap := slices.ContainsFunc(w.Gaps, func(gap coverage.Withheld) bool { return gap.From <= steps.To && gap.To >= steps.From })
	return w.Totals && steps.Within(w.Span) == steps && !hasGap && !cuts(0) && !cuts(w.Width)
}

// Serves reports whether the total can stand for its points in some windows.
func (t *Total) Serves(into *window.Series) bool {
	if into.Needs&window.Squares != 0 || into.Needs&window.Rising != 0 && t.Resets > 0 {
		return false
	}
	pane, ok := into.Pane(t.First.T)
	return ok && pane.First <= t.First.T && t.Last.T <= pane.Last
}
