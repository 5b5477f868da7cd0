package shard

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/wire/batch"
)

const (
	// looseFor is how long after its step a cell is expected to keep growing.
	looseFor    = 8000
	looseAtOnce = 1024
	// A cell is merged down at this many times its merged size. A step's partials come in a burst,
	// in which every copy would merge what few queries read. Backfill has many cells open, and no hurry.
	livePile, backfillPile = 6, 2
	maxKeptMap             = 4096 // clearing a map costs its largest size ever
	maxNotes               = 16
	cellBytes              = 32
	nameBytes              = 64 // besides the labels themselves
)

// A table is one view's summaries in this shard, a cell for each step.
type table struct {
	view    *plan.View
	planned uint64 // Shard.plans, when it was last in one
	history int64
	urgent  bool  // a rule reads it
	job     *job  // that is filling it
	filling int64 // the first step of that job
	queued  bool  // it is waiting for history, or in the job
	bytes   int64
	renamed uint32           // counts the times that names was pruned
	program *partial.Program // the last producer's, which the next one mostly shares
	feeders []int32          // the workers that have ever had a task for it, in order
	pruneAt int              // the size of names that calls for pruning

	// Published. Cells before from are never read, so they are written without the lock.
	from     int64      // every producer is in the cells from this step on
	changes  changes    // but for those of revisions
	revised  changes    // those of revisions that have left the undo log
	undone   uint64     // the position of its last entry there
	failed   batch.Span // around the steps at which some producer's evaluation failed
	first    int64      // the step of cells[0]; steps with no cell are empty
	cells    []cell
	cold     []partial.Packed // the steps just before first
	names    map[uint64]labels.Labels
	notes    map[partial.Annotation]batch.Span
	closed   bool
	closedAt int64
	weighed  int64  // bytes, when steps last expired
	why      string // it is over budget
}

type cell struct {
	// rows is only ever appended to or replaced, so a reader's copy of the slice stays as it was.
	rows     partial.Rows
	merged   uint32 // the length of rows when each group last had one row
	changed  bool   // a draft says something new, and is not just merged down
	loose    bool   // it is in Shard.loose
	unseen   bool   // it is being backfilled, so no reader has its rows and they may be overwritten
	thinning thinning
}

// fail marks steps as ones that only the exact path can answer.
func (s *Shard) fail(t *table, from, to int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t.failed = widen(t.failed, from, to)
}

// widen returns the least span that holds both a span and the times from one to another.
func widen(span batch.Span, from, to int64) batch.Span {
	return batch.Span{From: min(span.From, from-1), To: max(span.To, to)}
}

type cellKey struct {
	table *table
	step  int64
}

func (t *table) at(step int64) *cell {
	if i := (step - t.first) / t.view.Def.Step; step >= t.first && i < int64(len(t.cells)) {
		return &t.cells[i]
	}
	return nil
}

// reserve makes a cell for a step. The caller holds the lock.
func (s *Shard) reserve(t *table, step int64) *cell {
	had, every := len(t.cells), t.view.Def.Step
	switch {
	case had == 0:
		t.first, t.cells = step, make([]cell, 1)
	case step < t.first:
		t.first, t.cells = step, append(make([]cell, (t.first-step)/every), t.cells...)
	case t.at(step) == nil:
		n := int((step-t.first)/every) + 1
		if n > cap(t.cells) { // Doubling would waste as much as the cells take: they slide, and do not grow.
			t.cells = append(make([]cell, 0, n+n/8+4), t.cells...)
		}
		t.cells = t.cells[:n]
	}
	s.charge(t, (len(t.cells)-had)*cellBytes)
	return t.at(step)
}

// edit returns a cell to change. If readers can see that step, it is a copy until commit.
func (s *Shard) edit(t *table, step int64) *cell {
	s.thaw(t, step)
	c := t.at(step)
	if step < t.from {
		if c == nil {
			s.mu.Lock()
			defer s.mu.Unlock()
			c = s.reserve(t, step)
		}
		c.unseen = true
		return c
	}
	key := cellKey{t, step}
	draft := s.staged[key]
	if draft == nil {
		draft = new(cell)
		if c != nil {
			*draft = *c
		}
		s.staged[key] = draft
	}
	draft.changed = true
	return draft
}

// commit shows the edited cells to readers.
func (s *Shard) commit() {
	revising := s.revising
	s.revising = false
	if len(s.staged) == 0 && len(s.undo.entries) == 0 {
		return
	}
	position, clock := s.roster.Position(), s.roster.Clock()
	s.mu.Lock()
	defer s.mu.Unlock()
	for key, draft := range s.staged {
		if key.table.closed {
			continue
		}
		c := s.reserve(key.table, key.step)
		if draft.changed && revising {
			s.undo.add(undo{key, position, clock, c.rows})
		} else if draft.changed {
			key.table.changes.add(position, key.step)
		}
		*c = *draft
	}
	s.undo.expire(clock)
	if len(s.staged) > maxKeptMap {
		s.staged = map[cellKey]*cell{}
	}
	clear(s.staged)
}

func (s *Shard) charge(t *table, bytes int) {
	if !t.closed {
		t.bytes += int64(bytes)
		s.bytes += int64(bytes)
	}
}

// set gives a cell rows in which no group is repeated.
func (s *Shard) set(t *table, c *cell, rows partial.Rows) {
	s.charge(t, len(rows)-len(c.rows))
	c.rows, c.merged, c.thinning = append(t.room(c, 0, len(rows)), rows...), uint32(len(rows)), whole
}

// room returns the first kept bytes of a cell's rows, in memory that can take more.
func (t *table) room(c *cell, kept, more int) partial.Rows {
	switch {
	case c.unseen && kept+more > cap(c.rows):
		return append(t.job.take(kept+more), c.rows[:kept]...)
	case !c.unseen && kept == 0:
		return nil
	}
	return c.rows[:kept]
}

// add merges a partial into a cell. It only piles it on, and merges the pile down whenever that
// has grown severalfold, so that a cell with a row for each producer is not rewritten for each.
func (s *Shard) add(t *table, step int64, rows partial.Rows) {
	if len(rows) == 0 || t.closed {
		return
	}
	c, pile := s.edit(t, step), livePile
	if c.unseen {
		pile = backfillPile
	}
	switch {
	case c.thinning == thinned:
		s.markRebuild(t, step)
	case len(c.rows) == 0:
		s.set(t, c, rows)
	case len(c.rows)+len(rows) >= pile*int(c.merged):
		s.merge(t, c, rows)
	default:
		s.charge(t, len(rows))
		full := min(pile*int(c.merged), len(t.feeders)*len(rows))
		if !c.unseen && cap(c.rows) < len(c.rows)+len(rows) {
			c.rows = append(make(partial.Rows, 0, max(full+full/8, 2*len(c.rows))), c.rows...)
		}
		c.rows, c.thinning = append(t.room(c, len(c.rows), len(rows)), rows...), whole
		if !c.loose && step >= t.from {
			c.loose, s.loose = true, append(s.loose, cellKey{t, step})
		}
	}
	s.enforceBudget(t)
}

func (s *Shard) merge(t *table, c *cell, more partial.Rows) {
	s.merger.Reset(t.view.Def.Merge.Kind)
	if s.merger.Add(c.rows) != nil || s.merger.Add(more) != nil {
		s.fail(t, batch.Never, unwanted)
	}
	s.scratch = s.merger.AppendTo(s.scratch[:0])
	s.set(t, c, s.scratch)
}

// replace swaps one producer's partial in a cell for another.
func (s *Shard) replace(t *table, step int64, old, rows partial.Rows) {
	if len(old) == 0 {
		s.add(t, step, rows)
		return
	}
	c, m := s.edit(t, step), &s.merger
	start := func() bool {
		m.Reset(t.view.Def.Merge.Kind)
		return c.thinning != thinned && m.Add(c.rows) == nil
	}
	// A maximum can be taken back once a larger one is in, and a lone value only before another is.
	if start() && m.Retract(old) && m.Add(rows) == nil || start() && m.Add(rows) == nil && m.Retract(old) {
		s.scratch = m.AppendTo(s.scratch[:0])
		s.set(t, c, s.scratch)
	} else {
		s.markRebuild(t, step)
	}
}

// mergeDown leaves one row for each group in up to n cells whose step is over.
func (s *Shard) mergeDown(n int) {
	for ; n > 0 && len(s.loose) > 0 && s.loose[0].step+looseFor < s.roster.Clock(); n-- {
		key := s.loose[0]
		s.loose = s.loose[1:]
		if t := key.table; !t.closed && key.step >= t.from {
			draft := s.staged[key]
			changed := draft != nil && draft.changed
			c := s.edit(t, key.step)
			c.loose, c.changed = false, changed
			if c.thinning == whole {
				s.merge(t, c, nil)
			}
		}
	}
}

// note records the engine's annotations, with the steps that they were seen over.
func (s *Shard) note(t *table, notes []partial.Annotation, g engine.Grid) {
	for _, n := range notes {
		span, ok := t.notes[n]
		if !ok {
			span = nowhere
		}
		wider := widen(span, g.Start, g.End)
		if wider != span && (ok || len(t.notes) < maxNotes || n == partial.Unusual) {
			s.mu.Lock()
			if t.notes == nil {
				t.notes = map[partial.Annotation]batch.Span{}
			}
			t.notes[n] = wider
			s.mu.Unlock()
		}
	}
}

// expire drops the steps before from. The caller holds the lock.
func (s *Shard) expire(t *table, from int64) {
	t.from, t.weighed = max(t.from, from), t.bytes
	for len(t.cold) > 0 && t.coldFirst()+blockSteps*t.view.Def.Step <= t.from {
		s.charge(t, -len(t.cold[0]))
		t.cold = t.cold[1:]
	}
	n := int(min(max(0, (t.from-t.first)/t.view.Def.Step), int64(len(t.cells))))
	for _, c := range t.cells[:n] {
		s.charge(t, -cellBytes-len(c.rows))
	}
	if n > 0 {
		t.first, t.cells = t.first+int64(n)*t.view.Def.Step, slices.Delete(t.cells, 0, n)
	}
}

// close frees a table that has left the plan or, with a reason, gone over budget.
func (s *Shard) close(t *table, why string) {
	s.charge(t, -int(t.bytes))
	s.mu.Lock()
	defer s.mu.Unlock()
	t.closed, t.closedAt, t.why, t.cells, t.cold, t.names = true, s.roster.Clock(), why, nil, nil, nil
}
