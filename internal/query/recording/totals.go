package recording

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/window"
	"vouch/internal/query/coverage"
)

// A month's window reads the points of two tiles, and the totals of the hundreds between them. So each run of
// those has one total too. And when memory is short,
// those tiles are thinned: they keep only their totals, which take a fifth of the room. Whoever needs their points has them evaluated again.

// wholeTiles is how many of a row's last tiles are never thinned, since graphs of the last hours read them.
const wholeTiles = 16

// thinned returns the row with only the totals of its older tiles.
func (r row) thinned() row {
	r = slices.Clone(r)
	for i, whole := range r[:max(0, len(r)-wholeTiles)] {
		if whole.thin || whole.known.len() < TileSteps {
			continue
		}
		t := &tile{start: whole.start, interval: whole.interval, known: whole.known, series: slices.Clone(whole.series), notes: whole.notes, basis: whole.basis, bytes: whole.bytes}
		for j := range t.series {
			if s := &t.series[j]; s.total != nil {
				t.bytes -= 8 * int64(cap(s.floats))
				s.floats, t.thin = nil, true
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
	*tile // nil if they have more than totals
	of    [stackTiles]*tile
}

// stack returns the tile for the run with which the row begins, or nil.
func (r row) stack() *tile {
	width := TileSteps * r[0].interval
	if len(r) < stackTiles || r[0].start%(stackTiles*width) != 0 || r[stackTiles-1].start != r[0].start+(stackTiles-1)*width {
		return nil
	}
	s := r[0].stack.Load()
	if s == nil || s.of != [stackTiles]*tile(r) {
		s = &stack{stackOf(r[:stackTiles]), [stackTiles]*tile(r)}
		r[0].stack.Store(s)
	}
	return s.tile
}

func stackOf(run row) *tile {
	all := &tile{start: run[0].start, interval: stackTiles * run[0].interval, known: stepsBetween(0, TileSteps), thin: true}
	totals := map[seriesID]*total{}
	for _, t := range run {
		if t.known != all.known || t.notes != nil || slices.ContainsFunc(t.series, func(s series) bool { return s.total == nil }) {
			return nil
		}
		for _, s := range t.series {
			if totals[s.id] == nil {
				totals[s.id] = &total{Aggregate: s.total.Aggregate}
				all.series = append(all.series, series{id: s.id, steps: all.known, total: totals[s.id]})
			} else {
				totals[s.id].Append(&s.total.Aggregate)
			}
			totals[s.id].sum.Include(&s.total.sum)
		}
	}
	return all
}

// takesTotals reports whether the engine is likely to be content with totals for a selector, wherever no window ends.
func (rd *read) takesTotals() bool {
	if len(rd.path) == 0 || rd.sent || rd.selector.Timestamp != nil {
		return false
	}
	call, isCall := rd.path[len(rd.path)-1].(*parser.Call)
	if width, _ := rd.width(); !isCall || width < engine.LongWindow {
		return false
	}
	f := window.Functions[call.Func.Name]
	return f != nil && f.Needs&(window.Rising|window.Squares) == 0
}

// takesTotalOf reports whether each window has either all of a tile's steps, or none.
func (w wanted) takesTotalOf(t *tile) bool {
	steps := span{t.start, t.time(TileSteps) - w.interval}
	cuts := func(edgeBeforeEnd int64) bool {
		end := w.at.Start
		if w.at.Step > 0 {
			end = w.firstEnd(steps.from + edgeBeforeEnd)
		}
		return end <= w.at.End && steps.from <= end-edgeBeforeEnd && end-edgeBeforeEnd < steps.to
	}
	hasGap := slices.ContainsFunc(w.gaps, func(gap coverage.Withheld) bool { return gap.From <= steps.to && gap.To >= steps.from })
	return w.totals && steps.within(w.span) == steps && !hasGap && !cuts(0) && !cuts(w.width)
}

// LackedPoints reports whether the engine has wanted the points of a thinned tile after all. Its result is then
// of no use, and the query is to be evaluated again on a view that is filled with all its points.
func (v *View) LackedPoints() bool {
	return v != nil && slices.ContainsFunc(v.reads, func(rd *read) bool { return rd != nil && rd.lackedPoints })
}
