package tables

import (
	"cmp"
	"iter"
	"slices"
	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// A need is steps that a table cannot show at some position, and that a job can supply.
type need struct {
	table   *table
	feeders []*feeder
	grid    engine.Grid
	// If the table has the steps as of another position, stale is that run, and changes are what
	// tells the two apart. Only those producers have to be evaluated.
	stale   *run
	changes []change
}

// A survey sorts tables' runs into those that hold at one position and those that do not. It is for one goroutine.
type survey struct {
	*Tables
	position uint64
	// published is the newest position in the journal. A peer's run may be from a later one.
	published uint64
	// Most tables were computed together, and so ask the journal the same.
	asked map[question][]change
}

type question struct {
	position uint64
	through  int64
}

// changesSince returns at least the changes of the feeders. known is false if the journal does not have them all.
func (s *survey) changesSince(position uint64, through int64, feeders func() []*feeder) (changes []change, known bool) {
	const few = 4 * pageLines // are read sooner than a table's feeders are brought up to date
	if position == s.position || position > s.published {
		return nil, position == s.position
	}
	q := search{min(position, s.position), max(position, s.position), through}
	changes, known = s.asked[question{position, through}]
	if known && len(changes) <= few {
		return changes, true
	}
	if all, each := s.journal.costs(q); all > few && each*len(feeders()) < all {
		return s.journal.of(feeders(), q)
	} else if known {
		return changes, true
	}
	changes, known = s.journal.all(q)
	if known && s.asked != nil {
		s.asked[question{position, through}] = changes
	}
	return changes, known
}

// sort appends, in order, the parts of the runs that hold between two times, and a need for each part that does
// not, or is missing. A table that no producer here feeds needs nothing.
func (s *survey) sort(tb *table, runs []run, from, to int64, sound []run, needs []need) ([]run, []need, error) {
	var feeders []*feeder
	var err error
	fedBy := func() []*feeder { // Most reads find every step sound, and never ask.
		if feeders == nil && err == nil {
			feeders, err = s.feedersOf(tb.input)
		}
		return feeders
	}
	fed := func() bool { return len(fedBy()) > 0 }
	keep := func(r run, from, to int64) {
		r.Block, r.position = r.Within(from, to), s.position
		if r.Grid.Start <= r.Grid.End {
			sound = append(sound, r)
		}
	}
	lack := func(from, to int64) {
		if g := tb.steps(from, to); g.Start <= g.End && fed() {
			needs = append(needs, need{table: tb, feeders: feeders, grid: g})
		}
	}
	next := from
	for _, r := range overlapping(runs, from, to) {
		r.Block = r.Within(from, to)
		changes, known := s.changesSince(r.position, r.Grid.End, fedBy)
		if !known || r.Grid.Start > r.Grid.End {
			continue
		}
		lack(next, r.Grid.Start-1)
		next = r.Grid.End + 1
		if len(changes) == 0 || !fed() {
			keep(r, from, to)
			continue
		}
		n := touched(tb, feeders, r, changes)
		if n.changes == nil {
			keep(r, from, to)
			continue
		}
		keep(r, from, n.grid.Start-1)
		keep(r, n.grid.End+1, to)
		needs = append(needs, n)
	}
	lack(next, to)
	return sound, needs, err
}

// touched returns the steps of a run that the changes of the table's own feeders can have altered.
func touched(tb *table, feeders []*feeder, r run, changes []change) need {
	n := need{table: tb, feeders: feeders}
	first, last := batch.Forever, batch.Never
	for c := range changesOf(feeders, changes) {
		if g := stepsReading(tb, r.Grid, c.first, c.last); g.Start <= g.End {
			n.changes, first, last = append(n.changes, c), min(first, g.Start), max(last, g.End)
		}
	}
	if n.changes != nil {
		n.stale = &run{r.Within(first, last), r.position}
		n.grid = n.stale.Grid
	}
	return n
}

// changesOf yields the changes that are from feeders. It goes through the shorter list, and searches the other.
func changesOf(feeders []*feeder, changes []change) iter.Seq[change] {
	return func(yield func(change) bool) {
		for i := range min(len(feeders), len(changes)) {
			found := false
			if len(feeders) < len(changes) {
				i, found = slices.BinarySearchFunc(changes, feeders[i].index, func(c change, index int32) int { return cmp.Compare(c.producer, index) })
			} else {
				_, found = find(feeders, changes[i].producer)
			}
			if found && !yield(changes[i]) {
				return
			}
		}
	}
}

// stepsReading returns the steps of g that read samples from one time to another.
func stepsReading(tb *table, g engine.Grid, first, last int64) engine.Grid {
	def := tb.view.Def
	return tb.steps(max(g.Start, first+def.Lag), min(g.End, last+def.Reach-1))
}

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
	return series * (int64(n.grid.Len())*def.StepWork + (n.grid.End-n.grid.Start+min(def.Reach-def.Lag, longestRead))/assumedInterval)
}

func workOf(needs []need) (work int64) {
	for i := range needs {
		work += needs[i].work()
	}
	return work
}
