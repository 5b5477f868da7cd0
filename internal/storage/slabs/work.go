package slabs

import (
	"cmp"
	"context"
	"slices"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/feeds"
)

// A Kind is one of the writer's kinds of work. Each has a goroutine of its own, so none queues behind another.
type Kind byte

// The kinds.
const (
	NewSteps Kind = iota
	Repairs
	Wanted
	History
	HeldSteps
	HeldRepairs
	kinds
	heldBacklog // HeldRepairs, while the served position waits for them
	stepBuild   // see builds, like the next two
	graphBuild
	dearBuild
	forGraphsMend // of a held view, like the next
	forHeldMend
	forMend
	forRulesMend
)

// isOfHeld reports whether the work is on held views, whose slabs go to no other replica.
func (k Kind) isOfHeld() bool { return HeldSteps <= k && k <= forHeldMend }

// follows reports whether its steps are those that follow one another as samples arrive.
func (k Kind) follows() bool { return k == NewSteps || k == HeldSteps }

func (k Kind) desk() feeds.Desk {
	switch {
	case k == HeldSteps:
		return feeds.ForHeldSteps
	case k.isOfHeld():
		return feeds.ForBuilds
	}
	return feeds.ForPlan
}

// Woken returns a channel that gets a value when there is reason to look for a kind of work.
func (s *Summaries) Woken(kind Kind) <-chan struct{} { return s.woken[kind] }

func (s *Summaries) wake(kind Kind) { pause.Nudge(s.woken[kind]) }

// Help is what a server lends to a shard's summaries. Any field may be nil.
type Help struct {
	// Turns is shared by all the server's shards.
	Turns *turns.Queue
	// Room is too.
	Room *Workroom
}

// SetHelp may be called at any time.
func (s *Summaries) SetHelp(h Help) { s.help.Store(&h) }

func (h *Help) taskFor(kind Kind) *turns.Task {
	switch kind {
	case NewSteps:
		return h.Turns.Task(turns.NewSteps)
	case Repairs, heldBacklog:
		return h.Turns.Task(turns.Repairs)
	case forRulesMend:
		return h.Turns.Task(turns.Alerts)
	case forMend, forHeldMend: // An open panel must not wait behind the builds of new ones.
		return h.Turns.Task(turns.Awaited)
	case History:
		return h.Turns.Task(turns.History)
	case Wanted:
		return h.Turns.Task(turns.NewViews)
	case HeldSteps, HeldRepairs:
		return h.Turns.Task(turns.HeldSteps)
	case stepBuild, graphBuild: // They are few, and each has many readers. In a line with those they would hardly run.
		return h.Turns.Task(turns.Builds)
	case forGraphsMend: // However many they are, they do not starve the work that would spare them.
		return h.Turns.Task(turns.Graphs)
	}
	return h.Turns.Task(turns.OneOff)
}

// Work is what some views need, as of one position. It is for one goroutine.
type Work struct {
	s          *Summaries
	now        feeds.Publication
	kind       Kind
	task       *turns.Task
	find       func(*Work, *validator) // appends to needs
	needs      []need
	started    bool
	leavesLate bool             // see givesWay
	besideHeld bool             // a round of held views has begun with this one
	stepped    Stepped          // that new steps will have reached
	answers    map[plan.ID]mark // of the replica that was last asked
}

func (s *Summaries) newWork(kind Kind, find func(*Work, *validator)) *Work {
	w := &Work{s: s, kind: kind, find: find, task: s.help.Load().taskFor(kind)}
	w.refresh()
	return w
}

// refresh works out the needs as of the published position.
func (w *Work) refresh() {
	defer w.task.Stop()
	w.now = w.s.Now()
	w.needs = nil
	w.find(w, w.s.validatorForMany(w.now.Position))
}

// look adds what a span needs, as far as narrow keeps it. That is called with the lock held.
func (w *Work) look(x *validator, at span, narrow func([]need) []need) {
	w.task.Yield()
	s, v := w.s, at.view
	s.mu.RLock()
	from, to, closed := max(at.from, v.oldest(w.now.Clock)), min(at.to, w.now.Clock), v.closed
	x.take(v, from, to)
	s.mu.RUnlock()
	if closed {
		return
	}
	x.sort(x.extents, from, to)
	s.mu.Lock()
	defer s.mu.Unlock()
	if x.err != nil {
		v.rest(w.now.Clock)
		return
	}
	needs := slices.DeleteFunc(x.needs, func(n need) bool { return n.after(x.position) })
	w.needs = append(w.needs, joinRepairs(s.Feeds, narrow(needs))...)
}

// Empty reports whether there is nothing to do.
func (w *Work) Empty() bool { return len(w.needs) == 0 }

// Done follows the last job of new steps or of a round, or comes at once if that needs none. It tells readers of the position.
func (w *Work) Done() {
	if w.kind == NewSteps && w.started {
		w.noteStepped()
	}
	if w.kind == HeldRepairs || w.kind == heldBacklog {
		w.s.heldServed.Store(w.now.Position)
	}
	if w.kind != Repairs {
		return
	}
	awaited := w.started || w.s.roster.LastRevision() > w.s.Served()
	w.s.serve(w.now.Position)
	if awaited {
		w.s.announce()
	}
}

// Do does all of the work, and returns the first Err of its jobs.
func (w *Work) Do() error { return w.Run(context.Background()) }

// Run is Do, unless ctx ends first.
func (w *Work) Run(ctx context.Context) error {
	defer w.Done()
	return w.RunJobs(ctx)
}

// RunJobs is Run without Done.
func (w *Work) RunJobs(ctx context.Context) (err error) {
	for !w.Empty() && ctx.Err() == nil {
		err = cmp.Or(err, w.Start().Run(ctx))
	}
	return err
}

// CatchUp does all the work that is due. It is for tests, like the next.
func (s *Summaries) CatchUp() error {
	return s.doAll(s.NewSteps, s.Round, s.Wanted, s.History, s.HeldSteps, s.HeldRound)
}

// ServeReaders does the work that queries wait for.
func (s *Summaries) ServeReaders() error { return s.doAll(s.Round, s.Wanted) }

func (s *Summaries) doAll(kinds ...func() *Work) error {
	s.doingAll.Lock()
	defer s.doingAll.Unlock()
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
