package feeds

import (
	"errors"

	"vouch/internal/promql/column"
	"vouch/internal/promql/partial"
	"vouch/internal/wire/batch"
)

// These are in milliseconds, but for the first.
const (
	mostStepsFromColumns = 8
	// columnsIdle is how long columns last unused, and how old a step may be to use them.
	columnsIdle = 6 * 60_000
	// Columns start afresh after one to two columnsLife, without the series that no view reads any more.
	columnsLife = 30 * 60_000
	// columnsRest is how long a producer goes without columns, once they could not be filled.
	columnsRest = 2 * 60_000
)

// keptColumns are the recent samples of one lineage of a producer's series, as of a position.
type keptColumns struct {
	store    *column.Store // or nil
	position uint64
	renewAt  int64 // when to make another store
	bytes    int64
}

// ColumnBytes is the memory of the samples that are kept from one step to the next.
func (f *Feeds) ColumnBytes() int64 { return f.columnBytes.Load() }

func (f *Feeds) resize(c *keptColumns, bytes int) {
	f.columnBytes.Add(int64(bytes) - c.bytes)
	c.bytes = int64(bytes)
}

func (f *Feeds) dropColumns(c *keptColumns, until int64) {
	c.store, c.renewAt = nil, until
	f.resize(c, 0)
}

// sweepColumns frees those that no task has used lately: their producer or lineage has ended, or another replica computes.
func (f *Feeds) sweepColumns(clock int64) {
	for key := range f.withColumns.Range {
		l := key.(*lineage)
		if !l.mu.TryLock() {
			continue
		}
		c := &l.columns
		if c.store != nil && c.store.Through() < clock-columnsIdle {
			f.dropColumns(c, clock)
		}
		if c.store == nil {
			f.withColumns.Delete(l)
		}
		l.mu.Unlock()
	}
}

// suitsColumns is for a target of a task that Follows.
func (f *Feeds) suitsColumns(t *Target) bool {
	return t.Grid.Len() <= mostStepsFromColumns && t.Grid.Start > f.Clock()-columnsIdle && partial.SuitsColumns(t.View.Def)
}

// evaluateFromColumns computes the units that a producer's columns can serve, and returns the others.
func (e *Evaluator) evaluateFromColumns(units []unit) (left []unit) {
	first, last := batch.Forever, batch.Never
	for i := range units {
		u := &units[i]
		u.fromColumns = u.target.fromColumns && u.claim == nil
		if u.fromColumns {
			first, last = min(first, u.grid.Start), max(last, u.grid.End)
		}
	}
	if first > last || e.lineage.private {
		return units
	}
	c := &e.lineage.columns
	if !e.bringToPosition(c, first) {
		return units
	}
	names, source, err := e.samplesOf(e.producer, e.lineage, e.task.Position)
	if err != nil {
		return units
	}
	e.columns.Open(c.store, source, names.Len())
	room := int(e.task.Limits.ColumnBytes - e.ColumnBytes() + c.bytes)
	advance := func() error {
		e.frame.LoadColumns(names, &e.columns, source)
		defer e.spread(len(units))
		return e.columns.Advance(last, room)
	}
	e.startLaps()
	err = advance()
	e.preload(units)
	left = units[:0]
	for i := range units {
		done := false
		if err == nil {
			done, err = e.runFromColumns(&units[i], c.store)
		}
		if errors.Is(err, column.ErrNotKept) { // A series or a view is new, and most likely others are too.
			e.want(units[i:], c.store)
			if err = advance(); err == nil {
				done, err = e.runFromColumns(&units[i], c.store)
			}
		}
		if !done {
			left = append(left, units[i])
		}
	}
	if err != nil { // The raw store has the last word on what can be read.
		e.dropColumns(c, e.Clock()+columnsRest)
	} else {
		e.resize(c, e.columns.Trim(first))
	}
	return left
}

// bringToPosition makes the columns true of the task's position, for the steps from one on. It reports whether there are any.
func (e *Evaluator) bringToPosition(c *keptColumns, step int64) bool {
	clock := e.Clock()
	if e.task.Position < c.position {
		return false
	}
	if c.store != nil {
		late, known := e.changeLog.of([]Feeder{{Producer: e.producer.index}}, Search{After: c.position, Last: e.task.Position, Through: c.store.Through()})
		outlived := clock >= c.renewAt || c.store.Through() < clock-columnsIdle
		if !known || outlived || e.cfg.Roster.Retains(c.position) != nil {
			e.dropColumns(c, clock)
		} else if len(late) > 0 {
			c.store.Rewind(late[0].First)
		}
	}
	// A tenth of the room is left for those that exist to grow in.
	if c.store == nil && clock >= c.renewAt && e.ColumnBytes() < e.task.Limits.ColumnBytes/10*9 {
		c.store = column.NewStore(int(e.producer.index), step)
		c.renewAt = clock + columnsLife + int64(e.producer.index)*37_000%columnsLife
		e.withColumns.Store(e.lineage, nil)
	}
	c.position = e.task.Position
	return c.store != nil
}

// preload brings what the units begin with into the processor's cache. These loads wait for memory side by side.
func (e *Evaluator) preload(units []unit) {
	for i := range units {
		u := &units[i]
		e.preloaded += u.task().Preload()
	}
	e.spread(len(units))
}

func (e *Evaluator) want(units []unit, store *column.Store) {
	for _, u := range units {
		if u.fromColumns {
			task := u.task()
			task.WantIn(store)
		}
	}
}

func (e *Evaluator) runFromColumns(u *unit, store *column.Store) (done bool, _ error) {
	if !u.fromColumns || u.grid.Start < store.Earliest() {
		return false, nil
	}
	e.current = u.task()
	if store.HasHistograms(e.current.Series) {
		return false, nil
	}
	r := e.frame.Evaluate(&e.current, u.grid)
	if err := e.columns.Err(); err != nil {
		return false, err
	}
	e.take(*u, r)
	e.lap(u)
	return true, nil
}
