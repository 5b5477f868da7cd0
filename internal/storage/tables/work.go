package tables

import (
	"context"
	"slices"

	"vouch/internal/sched/pause"
	"vouch/internal/sched/turns"
)

// A Kind is one of the writer's kinds of work. Each has a goroutine of its own, so none queues behind another.
type Kind byte

// The kinds, from the most urgent on.
const (
	NewSteps Kind = iota
	Repairs
	Wanted
	History
	kinds
	forReader // see Supply
)

// Woken returns a channel that gets a value when there is reason to look for a kind of work.
func (t *Tables) Woken(kind Kind) <-chan struct{} { return t.woken[kind] }

func (t *Tables) wake(kind Kind) { pause.Nudge(t.woken[kind]) }

// Help is what a server lends to its tables.
type Help struct {
	// Turns is shared by all the server's shards.
	Turns *turns.Queue
	// Delegate gives the writer a message for Compute, followed by the work's Request, and has the work Adopt the reply.
	Delegate func(_ context.Context, _ *Work, message []byte)
}

// SetHelp may be called at any time.
func (t *Tables) SetHelp(h Help) { t.help.Store(&h) }

// taskFor takes no turns for history, which goes by the cores that are spare, nor for a reader, which is in the exact budget.
func (t *Tables) taskFor(kind Kind) *turns.Task {
	var queue *turns.Queue
	if help := t.help.Load(); help != nil && kind < History {
		queue = help.Turns
	}
	switch kind {
	case NewSteps:
		return queue.Task(turns.NewSteps)
	case Repairs:
		return queue.Task(turns.Repairs)
	}
	return queue.Task(turns.NewViews)
}

// Work is what some tables need, as of one position. It is for one goroutine.
type Work struct {
	t       *Tables
	now     *publication
	kind    Kind
	task    *turns.Task
	find    func(*Work, *validator) // appends to needs
	needs   []need
	started bool
	answers map[*table]tableState // of the replica that was last asked
}

func (t *Tables) newWork(kind Kind, find func(*Work, *validator)) *Work {
	w := &Work{t: t, kind: kind, find: find, task: t.taskFor(kind)}
	w.refresh()
	return w
}

// refresh works out the needs as of the published position.
func (w *Work) refresh() {
	defer w.task.Stop()
	w.now = w.t.now.Load()
	w.needs = nil
	w.find(w, &validator{Tables: w.t, position: w.now.position, asked: map[question][]change{}, turns: w.task})
}

// look adds what a span needs, as far as narrow keeps it. That is called with the lock held.
func (w *Work) look(s *validator, at span, narrow func([]need) []need) {
	tb := at.table
	w.t.mu.RLock()
	extents, oldest, closed := tb.extents, tb.oldest(w.now.clock), tb.closed
	w.t.mu.RUnlock()
	if closed {
		return
	}
	sound, needs, err := s.sort(tb, extents, max(at.from, oldest), min(at.to, w.now.clock), s.sound[:0], nil)
	s.sound = sound
	w.t.mu.Lock()
	defer w.t.mu.Unlock()
	if err != nil {
		tb.restUntil = w.now.clock + restAfterError
		return
	}
	tb.confirm(extents, sound)
	needs = slices.DeleteFunc(needs, func(n need) bool { return n.after(s.position) })
	w.needs = append(w.needs, narrow(needs)...)
}

// Empty reports whether there is nothing to do.
func (w *Work) Empty() bool { return len(w.needs) == 0 }

// Split takes the work's needs away, in parts that may be started side by side.
func (w *Work) Split(most int) (parts []*Work) {
	for needs := range slices.Chunk(w.needs, len(w.needs)/most+1) {
		parts = append(parts, &Work{t: w.t, now: w.now, kind: w.kind, task: w.t.taskFor(w.kind), needs: needs})
	}
	w.needs = nil
	return parts
}

// Start returns a job for as much of the work as one should take. The rest stays in the work.
func (w *Work) Start() *Job {
	unasked := w.kind == NewSteps || w.kind == History
	w.t.mu.RLock()
	some, rest := takeNeeds(slices.DeleteFunc(w.needs, func(n need) bool { return unasked && n.table.shed && n.table.costly() })) // A probe may just have found that.
	w.t.mu.RUnlock()
	w.needs = rest
	w.started = true
	j := w.newJob(some)
	w.t.mu.RLock()
	defer w.t.mu.RUnlock()
	for _, p := range j.pieces {
		if w.kind < kinds && w.t.schedule.cores > 0 && p.table.class != forRule && p.table.cost.Load() == 0 && !p.repairing {
			p.probe.left = probed
		}
	}
	return j
}

// Done follows the last job of a round, or comes at once if it needs none. It serves the round's position.
func (w *Work) Done() {
	if w.kind != Repairs {
		return
	}
	t := w.t
	awaited := w.started || t.cfg.Roster.LastRevision() > t.Served()
	t.mu.Lock()
	defer t.mu.Unlock()
	t.serve(w.now.position)
	if awaited {
		t.announce()
	}
}

// Do does all of the work, here and now.
func (w *Work) Do() (err error) {
	for !w.Empty() && err == nil {
		j := w.Start()
		for j.Step() {
		}
		err = j.Err()
	}
	w.Done()
	return err
}

// CatchUp does all the work that is due. It is for tests, like the next.
func (t *Tables) CatchUp() error { return t.doAll(t.NewSteps, t.Round, t.Wanted, t.History) }

// ServeReaders does the work that queries wait for.
func (t *Tables) ServeReaders() error { return t.doAll(t.Round, t.Wanted) }

func (t *Tables) doAll(kinds ...func() *Work) error {
	t.doingAll.Lock()
	defer t.doingAll.Unlock()
	for _, next := range kinds {
		for empty := false; !empty; {
			w := next()
			empty = w.Empty()
			if err := w.Do(); err != nil {
				return err
			}
		}
	}
	return nil
}

// takeNeeds splits off as much as one job should take: its states are all in memory at once, and so are
// one producer's samples. The newest steps of each need go first. The caller holds the lock.
func takeNeeds(needs []need) (some, rest []need) {
	const mostValues, mostSteps = 1 << 20, 256
	// A long view reads aggregates, but may have to fall back on samples: about ten million in seriesTime.
	const usualTime, seriesTime = 6 * 3600_000, 1000 * 24 * 3600_000
	states := 0
	for i, n := range needs {
		if states >= mostStates {
			return some, append(rest, needs[i:]...)
		}
		groups, series := max(n.table.groups, 4), 1
		if n.grid.Len() > 1 {
			for _, f := range n.feeders {
				series = max(series, int(f.count))
			}
			if n.table.groups == 0 { // It has yet to show how many it has.
				groups = max(groups, series*len(n.feeders)/8)
			}
		}
		longest := int64(usualTime)
		if n.table.view.Def.Long() && n.grid.Len() > 1 { // Each piece looks up all the series, even those that have ended.
			alive := float64(series) * max(n.table.input.shareAlive(n.grid), 1.0/8)
			longest = max(longest, int64(seriesTime/alive))
		}
		steps := int64(max(1, min(mostSteps, mostStates/groups, mostValues/series, int(longest/n.grid.Step))))
		if first := n.grid.End - (steps-1)*n.grid.Step; first > n.grid.Start {
			earlier := n
			earlier.grid.End, n.grid.Start = first-n.grid.Step, first
			rest = append(rest, earlier)
		}
		some, states = append(some, n), states+groups*n.grid.Len()
	}
	return some, rest
}
