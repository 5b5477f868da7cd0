package tables

import (
	"cmp"
	"iter"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// A need is steps that a table cannot show at some position, and that a job can supply.
type need struct {
	table   *table
	feeders []*feeder
	grid    engine.Grid
	// If the table has the steps as of another position, stale is those extents, and changes are what
	// tells the two positions apart. Only those producers have to be evaluated.
	stale   []extent
	changes []change
}

// A validator sorts tables' extents into those that hold at one position and those that do not. It is for one goroutine.
type validator struct {
	*Tables
	position uint64
	// Most tables were computed together, and so ask the change log the same.
	asked map[question][]change
	sound []extent    // memory for its callers
	turns *turns.Task // nil unless it is for many tables
}

type question struct {
	position uint64
	through  int64
}

// changesSince returns at least the changes of the feeders. known is false if the change log does not have them all.
func (s *validator) changesSince(position uint64, through int64, feeders func() []*feeder) (changes []change, known bool) {
	const few = 4 * pageEntries                                     // are read sooner than a table's feeders are brought up to date
	if position == s.position || position > s.now.Load().position { // An extent from a file may be ahead of the change log.
		return nil, position == s.position
	}
	q := search{min(position, s.position), max(position, s.position), through}
	if changes, known = s.asked[question{position, through}]; known {
		return changes, true
	} else if s.asked == nil {
		if all, each := s.changeLog.costs(q); all > few && each*len(feeders()) < all {
			return s.changeLog.of(feeders(), q)
		}
	}
	changes, known = s.changeLog.all(q)
	if known && s.asked != nil {
		s.asked[question{position, through}] = changes
	}
	return changes, known
}

// sort appends, in order, the parts of the extents that hold between two times, and a need for each part that does
// not, or is missing. A table that no producer here feeds needs nothing.
func (s *validator) sort(tb *table, extents []extent, from, to int64, sound []extent, needs []need) ([]extent, []need, error) {
	if s.turns != nil {
		s.turns.Yield()
	}
	var feeders []*feeder
	var err error
	fedBy := func() []*feeder { // Most reads find every step sound, and never ask.
		if feeders == nil && err == nil {
			feeders, err = s.feedersOf(tb)
		}
		return feeders
	}
	fed := func() bool { return len(fedBy()) > 0 }
	keep := func(extents []extent, from, to int64) {
		first := len(sound)
		sound = appendWithin(sound, extents, from, to)
		for i := first; i < len(sound); i++ {
			sound[i].position = s.position
		}
	}
	lack := func(from, to int64) {
		if g := tb.steps(from, to); g.Start <= g.End && fed() {
			needs = append(needs, need{table: tb, feeders: feeders, grid: g})
		}
	}
	next := from
	for extents := range stretches(overlapping(extents, from, to)) {
		g := tb.steps(max(from, extents[0].Grid.Start), min(to, extents[len(extents)-1].Grid.End))
		changes, known := s.changesSince(extents[0].position, g.End-tb.view.Def.Lag, fedBy)
		if !known || g.Start > g.End || s.deleted(tb, g, min(extents[0].position, s.position)) {
			continue
		}
		lack(next, g.Start-1)
		next = g.End + 1
		var n need
		if len(changes) > 0 && fed() {
			n = touched(tb, feeders, g, changes)
		}
		if n.changes == nil {
			keep(extents, from, to)
			continue
		}
		n.stale = appendWithin(nil, extents, n.grid.Start, n.grid.End)
		keep(extents, from, n.grid.Start-1)
		keep(extents, n.grid.End+1, to)
		needs = append(needs, n)
	}
	lack(next, to)
	return sound, needs, err
}

// deleted reports whether some steps may have read samples that were deleted after a position. They cannot be
// repaired, as that would need those samples.
func (t *Tables) deleted(tb *table, g engine.Grid, after uint64) bool {
	if t.cfg.Roster.Retains(after) == nil {
		return false
	}
	var selectors []roster.Selector
	for _, matchers := range tb.view.Selectors() {
		selectors = append(selectors, roster.NewSelector(matchers))
	}
	span := t.cfg.Roster.Deleted(selectors, after)
	return span.From < span.To && stepsReading(tb, g, span.From+1, span.To).Len() > 0
}

// stretches yields the extents that follow one another and have the same position. They are repaired as one, so
// that a producer's backlog is read once, and not once for each step.
func stretches(extents []extent) iter.Seq[[]extent] {
	return func(yield func([]extent) bool) {
		for first, end := 0, 1; first < len(extents); first, end = end, end+1 {
			for end < len(extents) && extents[end].position == extents[first].position && extents[end].Grid.Start-extents[end].Grid.Step == extents[end-1].Grid.End {
				end++
			}
			if !yield(extents[first:end]) {
				return
			}
		}
	}
}

// confirm brings a table's extents that a validator has found sound to its position, unless they have been replaced
// meanwhile. That makes long stretches, and short searches of the change log. The caller holds the lock.
func (tb *table) confirm(validated, sound []extent) {
	if len(validated) == 0 || len(validated) != len(tb.extents) || &validated[0] != &tb.extents[0] {
		return
	}
	for i, r := range validated {
		for len(sound) > 0 && sound[0].Grid.Start < r.Grid.Start {
			sound = sound[1:]
		}
		if len(sound) > 0 && sound[0].Grid == r.Grid && sound[0].position > r.position {
			if &tb.extents[0] == &validated[0] {
				tb.extents = append(make([]extent, 0, len(validated)+1), validated...) // The next step is about to follow.
			}
			tb.extents[i].position = sound[0].position
		}
	}
}

// touched returns the steps of g that the changes of the table's own feeders can have altered.
func touched(tb *table, feeders []*feeder, g engine.Grid, changes []change) need {
	n := need{table: tb, feeders: feeders, grid: engine.Grid{Start: batch.Forever, End: batch.Never, Step: g.Step}}
	for c := range changesOf(feeders, changes) {
		if read := stepsReading(tb, g, c.first, c.last); read.Start <= read.End {
			n.changes, n.grid.Start, n.grid.End = append(n.changes, c), min(n.grid.Start, read.Start), max(n.grid.End, read.End)
		}
	}
	return n
}

// changesOf yields the changes that are from feeders. It goes through the shorter list, and searches the other.
func changesOf(feeders []*feeder, changes []change) iter.Seq[change] {
	return func(yield func(change) bool) {
		for i := range min(len(feeders), len(changes)) {
			found := false
			if len(feeders) < len(changes) {
				i, found = findChange(changes, feeders[i].index)
			} else {
				_, found = find(feeders, changes[i].producer)
			}
			if found && !yield(changes[i]) {
				return
			}
		}
	}
}

func findChange(changes []change, producer int32) (at int, found bool) {
	return slices.BinarySearchFunc(changes, producer, func(c change, index int32) int { return cmp.Compare(c.producer, index) })
}

// stepsReading returns the steps of g that read samples from one time to another.
func stepsReading(tb *table, g engine.Grid, first, last int64) engine.Grid {
	def := tb.view.Def
	return tb.steps(max(g.Start, first+def.Lag), min(g.End, last+def.Reach-1))
}

// after reports whether the table has the steps as of a later position than one.
func (n *need) after(position uint64) bool { return n.stale != nil && n.stale[0].position > position }

// repairable reports whether it is right, and worth while, to evaluate only the producers that have changed.
func (n *need) repairable() bool { return n.stale != nil && 2*len(n.changes) < len(n.feeders) }

// work estimates the samples that meeting the need reads and the values that it computes.
func (n *need) work() (work int64) {
	const assumedInterval, longestRead = 10_000, 3600_000
	var series int64
	if n.repairable() {
		for _, c := range n.changes {
			at, _ := find(n.feeders, c.producer)
			series += 2 * int64(n.feeders[at].count)
		}
	} else {
		for _, f := range n.feeders {
			series += int64(f.count)
		}
	}
	def := n.table.view.Def
	if def.Long() && n.grid.Len() > 8 {
		series = max(1, int64(float64(series)*n.table.input.shareAlive(n.grid)))
		always := func(_ []*labels.Matcher, from, to int64) (int64, int64) { return series, series * (to - from) }
		samples, points := engine.Work(def.Expr, n.grid, engine.Input{}, always, assumedInterval)
		return (samples + points) / int64(len(def.Selectors))
	}
	return series * (int64(n.grid.Len())*def.StepWork + (n.grid.End-n.grid.Start+min(def.Reach-def.Lag, longestRead))/assumedInterval)
}

func workOf(needs []need) (work int64) {
	for i := range needs {
		work += needs[i].work()
	}
	return work
}
