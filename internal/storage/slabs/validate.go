package slabs

import (
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/feeds"
	"vouch/internal/wire/batch"
)

// A validator sorts a view's extents into those that hold at one position and those that do not. It is for one goroutine.
type validator struct {
	s        *Summaries
	position uint64
	// Most views were computed together, and so ask the change log the same. It is nil in a validator for one view.
	asked map[feeds.Search]feeds.Changes
	// A sweep pins all the steps between two that have changed. If unpins, bringForward looks at those again.
	unpins bool
	asker  Asker
	// mayBeRule is false for most of the panels that share a rule's view.
	mayBeRule  bool
	isForGraph bool

	// These are of the view in hand.
	view    *view
	checked uint64   // when its extents were copied
	extents []extent // that copy
	feeders []feeds.Feeder
	trail   feeds.Trail
	sound   []extent
	needs   []need // for each part that does not hold, or is missing
	err     error  // its feeders cannot be listed
}

func (s *Summaries) validatorForMany(position uint64) *validator {
	return &validator{s: s, position: position, asked: map[feeds.Search]feeds.Changes{}}
}

// take copies a view's extents between two times. The caller holds its lock, or the shard's.
func (x *validator) take(v *view, from, to int64) {
	x.begin(v, x.s.checked.Load())
	x.extents = append(x.extents[:0], overlapping(v.extents, from, to)...)
}

func (x *validator) begin(v *view, checked uint64) {
	x.view = v
	x.checked = checked
	x.feeders = nil
	x.trail.Drop()
	x.sound = x.sound[:0]
	x.needs = x.needs[:0]
	x.err = nil
}

// fedBy looks the feeders up. Most reads find every step sound, and never ask.
func (x *validator) fedBy() []feeds.Feeder {
	if x.feeders == nil && x.err == nil {
		x.feeders, x.err = x.s.feedersOf(x.view)
	}
	return x.feeders
}

// sort appends to sound and to needs, in order, for the steps between two times. A view that no producer here feeds needs nothing.
func (x *validator) sort(extents []extent, from, to int64) {
	v, next := x.view, from
	for extents = overlapping(extents, from, to); len(extents) > 0; {
		stretch, base := x.firstStretch(extents)
		extents = extents[len(stretch):]
		g := v.steps(max(from, stretch[0].Grid.Start), min(to, stretch[len(stretch)-1].Grid.End))
		changes, known := x.changesSince(base, g.End-v.Def.Lag)
		if !known || g.Start > g.End || x.s.deleted(v, g, min(base, x.position)) {
			continue
		}
		x.lack(next, g.Start-1)
		next = g.End + 1
		n, touched := x.touched(g, changes)
		if !touched {
			x.sound = appendWithin(x.sound, stretch, from, to)
			continue
		}
		n.base = base
		n.stale = appendWithin(nil, stretch, n.grid.Start, n.grid.End)
		x.sound = appendWithin(x.sound, stretch, from, n.grid.Start-1)
		x.sound = appendWithin(x.sound, stretch, n.grid.End+1, to)
		x.needs = append(x.needs, n)
	}
	x.lack(next, to)
}

// firstStretch returns the extents that follow one another and hold at the same nearest position. They are repaired as one, so
// that a producer's backlog is read once, and not once for each step.
func (x *validator) firstStretch(extents []extent) (_ []extent, base uint64) {
	base = extents[0].nearest(x.position, x.checked)
	n := 1
	for n < len(extents) && extents[n].Grid.Start-x.view.step == extents[n-1].Grid.End && extents[n].nearest(x.position, x.checked) == base {
		n++
	}
	return extents[:n], base
}

func (x *validator) lack(from, to int64) {
	if from > to {
		return
	}
	if g := x.view.steps(from, to); g.Start <= g.End && len(x.fedBy()) > 0 {
		x.needs = append(x.needs, need{view: x.view, feeders: x.feeders, grid: g})
	}
}

// changesSince returns at least the changes of the view's feeders. known is false if the change log does not have them all.
func (x *validator) changesSince(base uint64, through int64) (changes feeds.Changes, known bool) {
	if base == x.position {
		return changes, true
	} else if base > x.s.Now().Position { // An extent from a file may be ahead of the change log.
		return changes, false
	}
	search := between(base, x.position, through)
	if x.asked == nil {
		return x.s.ChangesOf(search, x.fedBy, &x.trail)
	}
	changes, known = x.asked[search]
	if known {
		return changes, true
	}
	changes, known = x.s.Changes(search)
	if known {
		changes = changes.Indexed()
		x.asked[search] = changes
	}
	return changes, known
}

// findChanges gives each of the view's stretches those that bear on a grid. It reports whether the change log has them all.
func (x *validator) findChanges(stretches feeds.Stretches, g engine.Grid) (known bool) {
	for i, s := range stretches {
		if stretches[i].Changes, known = x.changesSince(s.Base, min(s.Last, g.End)-x.view.Def.Lag); !known {
			return false
		}
	}
	return true
}

func between(one, other uint64, through int64) feeds.Search {
	return feeds.Search{After: min(one, other), Last: max(one, other), Through: through}
}

// touched returns the steps of g that the changes of the view's own feeders can have altered.
func (x *validator) touched(g engine.Grid, changes feeds.Changes) (n need, _ bool) {
	if changes.Empty() {
		return n, false
	}
	n = need{view: x.view, feeders: x.fedBy(), grid: engine.Grid{Start: batch.Forever, End: batch.Never, Step: g.Step}}
	for c, feeder := range changes.Among(n.feeders) {
		read := feeds.StepsReading(x.view.Def, g, c.First, c.Last)
		if read.Start > read.End {
			continue
		}
		n.grid.Start = min(n.grid.Start, read.Start)
		n.grid.End = max(n.grid.End, read.End)
		n.changed++
		n.changedSeries += int64(feeder.Series)
		n.underPartials = n.underPartials || c.UnderPartials
	}
	return n, n.changed > 0
}

// meetFrom takes what some other extents have of the needs.
func (x *validator) meetFrom(extents []extent) {
	needs := slices.Clone(x.needs)
	x.needs = x.needs[:0]
	for _, n := range needs {
		first := len(x.needs)
		x.sort(extents, n.grid.Start, n.grid.End)
		for i := first; i < len(x.needs); i++ {
			rest := n
			rest.grid = x.needs[i].grid
			rest.stale = appendWithin(nil, n.stale, rest.grid.Start, rest.grid.End) // A mend may show them as they are.
			x.needs[i] = rest
		}
	}
}

// deleted reports whether some steps may have read samples that were deleted after a position. They cannot be
// repaired, as that would need those samples.
func (s *Summaries) deleted(v *view, g engine.Grid, after uint64) bool {
	if s.roster.Retains(after) == nil {
		return false
	}
	var selectors []rosterview.Selector
	for _, matchers := range v.Selectors() {
		selectors = append(selectors, rosterview.NewSelector(matchers))
	}
	span := s.roster.Deleted(selectors, after)
	return span.From < span.To && feeds.StepsReading(v.Def, v.steps(g.Start, g.End), span.From+1, span.To).Len() > 0
}
