package tables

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
func (t *Tables) ColumnBytes() int64 { return t.columnBytes.Load() }

// columnRoom is what a shard's columns may take, besides its summaries.
func (b Budget) columnRoom() int64 { return b.ShardBytes / 2 }

func (t *Tables) resize(c *keptColumns, bytes int) {
	t.columnBytes.Add(int64(bytes) - c.bytes)
	c.bytes = int64(bytes)
}

func (t *Tables) dropColumns(c *keptColumns, until int64) {
	c.store, c.renewAt = nil, until
	t.resize(c, 0)
}

// sweepColumns frees those that no job has used lately: their producer or lineage has ended, or another replica computes.
func (t *Tables) sweepColumns(clock int64) {
	for key := range t.withColumns.Range {
		l := key.(*lineage)
		if !l.mu.TryLock() {
			continue
		}
		c := &l.columns
		if c.store != nil && c.store.Through() < clock-columnsIdle {
			t.dropColumns(c, clock)
		}
		if c.store == nil {
			t.withColumns.Delete(l)
		}
		l.mu.Unlock()
	}
}

// isNewStep reports whether a piece is of the steps that follow one another as samples arrive.
func (j *Job) isNewStep(p *piece) bool {
	isNew := !p.repairing && j.work.kind == NewSteps && p.grid.Len() <= mostStepsFromColumns && p.grid.Start > j.clock()-columnsIdle
	return isNew && partial.SuitsColumns(p.table.view.Def)
}

// evaluateFromColumns computes the units that a producer's columns can serve, and returns the others.
func (j *Job) evaluateFromColumns(units []unit) (left []unit) {
	var producer *feeder
	first, last := batch.Forever, batch.Never
	for i := range units {
		u := &units[i]
		own := u.feeder.lineage
		u.fromColumns = u.piece.fromColumns && u.claim == nil && !own.private && (producer == nil || own == producer.lineage)
		if u.fromColumns {
			producer = u.feeder
			first, last = min(first, u.grid.Start), max(last, u.grid.End)
		}
	}
	if producer == nil {
		return units
	}
	producer.lineage.mu.Lock()
	defer producer.lineage.mu.Unlock()
	c := &producer.lineage.columns
	if !j.bringToPosition(c, producer, first) {
		return units
	}
	names, source, err := j.samplesOf(producer, j.position)
	if err != nil {
		return units
	}
	j.columns.Open(c.store, source, names.Len())
	room := int(j.budget.columnRoom() - j.ColumnBytes() + c.bytes)
	advance := func() error {
		j.frame.LoadColumns(names, &j.columns, source)
		defer j.spread(len(units))
		return j.columns.Advance(last, room)
	}
	j.startLaps()
	err = advance()
	j.preload(units)
	left = units[:0]
	for i := range units {
		done := false
		if err == nil {
			done, err = j.runFromColumns(&units[i], c.store)
		}
		if errors.Is(err, column.ErrNotKept) { // A series or a view is new, and most likely others are too.
			j.want(units[i:], c.store)
			if err = advance(); err == nil {
				done, err = j.runFromColumns(&units[i], c.store)
			}
		}
		if !done {
			left = append(left, units[i])
		}
	}
	if err != nil { // The raw store has the last word on what can be read.
		j.dropColumns(c, j.clock()+columnsRest)
	} else {
		j.resize(c, j.columns.Trim(first))
	}
	return left
}

// bringToPosition makes the columns true of the job's position, for the steps from one on. It reports whether there are any.
func (j *Job) bringToPosition(c *keptColumns, f *feeder, step int64) bool {
	clock := j.clock()
	if j.position < c.position {
		return false
	}
	if c.store != nil {
		late, known := j.changeLog.of([]*feeder{f}, search{after: c.position, last: j.position, through: c.store.Through()})
		outlived := clock >= c.renewAt || c.store.Through() < clock-columnsIdle
		if !known || outlived || j.cfg.Roster.Retains(c.position) != nil {
			j.dropColumns(c, clock)
		} else if len(late) > 0 {
			c.store.Rewind(late[0].first)
		}
	}
	// A tenth of the room is left for those that exist to grow in.
	if c.store == nil && clock >= c.renewAt && j.ColumnBytes() < j.budget.columnRoom()/10*9 {
		c.store = column.NewStore(int(f.index), step)
		c.renewAt = clock + columnsLife + int64(f.index)*37_000%columnsLife
		j.withColumns.Store(f.lineage, nil)
	}
	c.position = j.position
	return c.store != nil
}

// preload brings what the units begin with into the processor's cache. These loads wait for memory side by side.
func (j *Job) preload(units []unit) {
	for i := range units {
		u := &units[i]
		if binding := u.feeder.binding.Load(); binding != nil {
			j.preloaded += partial.Task{View: u.piece.view, Binding: *binding}.Preload() + u.piece.fresh.Preload()
		}
	}
	j.spread(len(units))
}

func (j *Job) want(units []unit, store *column.Store) {
	for _, u := range units {
		if u.fromColumns {
			task := j.task(u)
			task.WantIn(store)
		}
	}
}

func (j *Job) runFromColumns(u *unit, store *column.Store) (done bool, _ error) {
	if !u.fromColumns || u.grid.Start < store.Earliest() {
		return false, nil
	}
	j.current = j.task(*u)
	if store.HasHistograms(j.current.Series) {
		return false, nil
	}
	r := j.frame.Evaluate(&j.current, u.grid)
	if err := j.columns.Err(); err != nil {
		return false, err
	}
	j.take(*u, r)
	j.lap(u)
	return true, nil
}
