package shard

import (
	"slices"

	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

const (
	// jobSpan is the most history that one job adds. Newer steps are served while older ones are
	// filled, a small new query never waits for a month of another, and reads stay small.
	jobSpan = 2 * 3600_000
	// idleVisits is how many producers with nothing to do one call of Backfill passes over.
	idleVisits = 64
	tidyEvery  = 30_000
	// retryClosed is when a table that was over budget gets another chance.
	retryClosed = 30 * 60_000
)

// A job gives some tables more history, one producer at a time. The producers that it has passed
// are in those steps, and are revised there like anywhere else.
type job struct {
	tables []*table
	index  *plan.Index
	next   int // producer
	slab   partial.Rows
}

// take returns room for a cell to grow in. A job's millions of cells are packed when it ends.
// Allocated one by one, they would leave as many holes among the things that stay.
func (j *job) take(size int) partial.Rows {
	const slabBytes = 64 << 10
	if size += size/2 + 16; size > slabBytes/8 {
		return make(partial.Rows, 0, size)
	} else if size > len(j.slab) {
		j.slab = make(partial.Rows, slabBytes)
	}
	room := j.slab[:0:size]
	j.slab = j.slab[size:]
	return room
}

// A lane runs one job at a time. Rules have their own, which goes first.
type lane struct {
	waiting []*table
	job     *job
}

func (l *lane) busy() bool { return l.job != nil || len(l.waiting) > 0 }

// busyLane returns the lane to work on, or nil.
func (s *Shard) busyLane() *lane {
	for _, l := range []*lane{&s.urgent, &s.usual} {
		if l.busy() {
			return l
		}
	}
	return nil
}

// since returns the first step at which a table holds a producer.
func (s *Shard) since(t *table, w *worker) int64 {
	if t.job != nil && w.Index < t.job.next {
		return min(t.from, t.filling)
	}
	return t.from
}

// SetPlan starts to keep the plan's views, and drops all others. Those that it already keeps are
// not disturbed. It must follow Publish.
func (s *Shard) SetPlan(p *plan.Plan) {
	s.plans++
	var added []*table
	for _, e := range p.Entries {
		t := s.tables[e.ID]
		if t == nil || t.closed && s.roster.Clock() > t.closedAt+retryClosed {
			t = &table{view: e.View, from: unwanted, failed: nowhere}
			added = append(added, t)
		}
		t.history, t.urgent, t.planned = e.History, e.Urgent, s.plans
		s.enqueue(t)
	}
	var dropped []*table
	for _, t := range s.tables {
		if t.planned != s.plans {
			s.close(t, "")
			dropped = append(dropped, t)
		}
	}
	s.mu.Lock()
	for _, t := range dropped {
		delete(s.tables, t.view.ID)
	}
	for _, t := range added {
		s.tables[t.view.ID] = t
	}
	s.plan = p
	s.mu.Unlock()
	s.report()
}

// wanted is the first step that a table should cover now.
func (s *Shard) wanted(t *table) int64 {
	return partial.Floor(s.roster.Clock()-t.history, t.view.Def.Step)
}

func (s *Shard) enqueue(t *table) {
	if !t.queued && !t.closed && s.wanted(t) < t.from {
		l := &s.usual
		if t.urgent {
			l = &s.urgent
		}
		t.queued, l.waiting = true, append(l.waiting, t)
	}
}

// horizon is the time before which no table reads a sample.
func (s *Shard) horizon() int64 { return s.roster.Clock() - s.plan.Depth - jobSpan }

// Backfill does a little of the work of giving tables their history. It must follow Publish.
func (s *Shard) Backfill() (more bool, err error) {
	l := s.busyLane()
	if s.err != nil || l == nil {
		return false, s.err
	}
	if l.job == nil {
		l.job, l.waiting = s.startJob(l.waiting), nil
	}
	producers := s.roster.Producers()
	for visits, worked := 0, false; l.job.next < len(producers) && visits < idleVisits && !worked && s.err == nil; visits++ {
		worked, s.err = s.fill(l.job, producers[l.job.next])
	}
	if s.err == nil && l.job.next == len(producers) {
		s.finishJob(l.job)
		l.job = nil
		s.report()
	}
	return s.busyLane() != nil, s.err
}

func (s *Shard) startJob(tables []*table) *job {
	// A view that left the plan and came back waits as two tables. Indexed twice, it would be added twice.
	j := &job{tables: slices.DeleteFunc(tables, func(t *table) bool { return t.closed }), index: plan.NewIndex()}
	earliest := unwanted
	for _, p := range s.roster.Producers() {
		earliest = min(earliest, p.Saved().From)
	}
	for _, t := range j.tables {
		s.thaw(t, batch.Never)
		step := t.view.Def.Step
		t.filling = max(s.wanted(t), partial.Floor(min(t.from, s.roster.Clock())-max(jobSpan, step), step))
		if t.filling <= earliest {
			t.filling = s.wanted(t)
		}
		t.job = j
		j.index.Add(t.view)
	}
	return j
}

func (s *Shard) fill(j *job, p *roster.Producer) (worked bool, err error) {
	w := s.worker(p)
	if s.horizon() < min(w.Forgotten(), w.horizon) {
		w.bound = false // The new tables may reach back to series that the old ones did not.
	}
	if err := s.bind(w); err != nil {
		return false, err
	}
	j.next++
	if !s.mayFeed(w, j.tables) {
		return false, nil
	}
	s.addTasks(w, j.index)
	err = s.evaluate(w, func(t *task) batch.Span {
		if t.table.job != j {
			return nowhere
		}
		worked = true
		return batch.Span{From: batch.Never, To: min(t.table.from-1, w.summarized)}
	}, s.addAll)
	return worked, err
}

// mayFeed spares most producers a job that is for one depot or host.
func (s *Shard) mayFeed(w *worker, tables []*table) bool {
	c := s.roster.Catalog(w.ID)
	if c == nil || len(c.Names()) != len(w.names) { // It does not speak for series that it has forgotten.
		return true
	}
	return slices.ContainsFunc(tables, func(t *table) bool { return !t.view.Excludes(c.Common) })
}

func (s *Shard) finishJob(j *job) {
	for _, t := range j.tables {
		for i := range t.cells {
			if c := &t.cells[i]; c.unseen && len(c.rows) > int(c.merged) {
				s.merge(t, c, nil)
			}
		}
		s.freeze(t)
		s.mu.Lock()
		for i := range t.cells {
			if c := &t.cells[i]; c.unseen {
				c.rows, c.unseen = slices.Clone(c.rows), false
			}
		}
		t.from = min(t.from, t.filling)
		t.changes.add(s.roster.Position(), t.from)
		s.mu.Unlock()
		t.job, t.queued = nil, false
		s.enqueue(t)
	}
}

// tidy drops what has grown older than its table's history.
func (s *Shard) tidy() {
	if s.roster.Clock() < s.tidied+tidyEvery {
		return
	}
	s.tidied = s.roster.Clock()
	for _, t := range s.tables {
		if !t.queued && !t.closed {
			s.mu.Lock()
			s.expire(t, s.wanted(t))
			s.mu.Unlock()
			s.prune(t)
			s.thin(t)
			s.freeze(t)
		}
	}
	s.report()
}
