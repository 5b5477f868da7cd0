package slabs

import (
	"cmp"
	"maps"
	"slices"
	"sync/atomic"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/memory"
	"vouch/internal/wire/batch"
)

// A held view is one that no plan has. The replica that readers ask for it, which is the writer, keeps it for as long as it is read.
// It is never copied or saved, and has no history but what was asked for, since its readers keep their finished points. If the
// replica dies, the next one computes only the steps that they lack. See journal/decisions/summaries/held-views.md.
//
// It shares nothing but its input with a planned view of the same definition. So nothing that readers do can shorten, close or delay that.

// followedFor is how long a held view gets its new steps unasked, in milliseconds, after a read that asks for that.
const followedFor = 40_000

// A Hold asks a replica to hold the view of a read.
type Hold struct {
	Definition []byte // as from plan.Encode
	History    int64
	// Follow has its new steps computed unasked for a while, if the read is of the present. It is for a query that will come again.
	Follow bool
	// IsNew tells the sender that the view has most likely yet to be built.
	IsNew bool
	// IsRefresh tells it that the view has most likely been built, even if the read is of a graph.
	IsRefresh bool
	// HasFewHosts tells it that no more than FewHosts feed it.
	HasFewHosts bool
}

// HoldOf returns the ID under which an entry's view is held, and what asks for that.
func HoldOf(e plan.Entry) (plan.ID, *Hold) {
	return heldID(e.ID), &Hold{Definition: plan.Encode(0, []*plan.View{e.View}), History: e.History}
}

func heldID(id plan.ID) plan.ID {
	id[len(id)-1] ^= 0xff
	return id
}

// A holding is what only a held view has.
type holding struct {
	isCostly   atomic.Bool  // it is computed only for its readers
	followedAt atomic.Int64 // when a read last asked for that

	fixedBytes int64 // the part of overhead that it has without any producer

	building bool // guarded by builds.mu

	// These are guarded by Summaries.mu.
	overhead int64 // the bytes that it takes beside its steps
	tidiedAt int64
}

// noteRead follows each read of a held view.
func (v *view) noteRead(req *ReadRequest, clock int64) {
	if req.Hold != nil && req.Hold.Follow && req.Grid.End >= clock-idleAfter-v.step {
		v.held.followedAt.Store(clock)
	}
}

// followed reports whether a held view's new steps are computed before anybody asks. The caller holds its lock, or the shard's.
func (v *view) followed(clock int64) bool {
	return !v.closed && !v.held.isCostly.Load() && v.restUntil <= clock && v.held.followedAt.Load() >= clock-max(followedFor, 3*v.step)
}

// hold returns the view of a read that has a Hold, or nil if its definition cannot be used here.
func (s *Summaries) hold(req *ReadRequest) *view {
	v := s.views.find(req.View)
	if v != nil && (v.held == nil || v.keeps(req.Hold.History)) {
		return v
	}
	var defined *plan.View
	if v != nil {
		defined = v.View
	} else if defined = definitionOf(req); defined == nil {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if v = s.views.byID[req.View]; v == nil {
		v = s.views.create(defined, &holding{tidiedAt: s.Clock(), fixedBytes: defined.BytesInShard()})
		v.held.followedAt.Store(batch.Never)
		s.views.heldCount.Count(defined, 1)
		s.views.weighHeld(v, 0)
		s.wake(HeldSteps)
	}
	v.keep(max(v.history, min(req.Hold.History, plan.MaxSpan.Milliseconds())), unplanned)
	s.ReachBack(v.input, v.reach())
	return v
}

// All of a server's shards share a held view's definition, as do the views that differ only in their values.
var (
	heldViews       memory.Interner[plan.ID, plan.View]
	heldDefinitions memory.Interner[plan.ID, plan.Definition]
)

// definitionOf returns nil if a read's cannot be used here.
func definitionOf(req *ReadRequest) *plan.View {
	if known, _ := heldViews.Find(req.View); known != nil {
		return known
	}
	_, all, _ := plan.Decode(req.Hold.Definition)
	if len(all) != 1 || heldID(all[0].ID) != req.View {
		return nil
	}
	v := all[0]
	v.ID, v.Def = req.View, heldDefinitions.Add(v.Def.ID, v.Def, v.Def.Bytes())
	return heldViews.Add(v.ID, v, v.Bytes())
}

func (v *view) keeps(history int64) bool {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.history >= history
}

// weighHeld counts what a held view takes in the index and the programs of so many producers.
func (all *views) weighHeld(v *view, feeders int) {
	const viewBytes, feederBytes = 512, 160
	bytes := viewBytes + v.held.fixedBytes + feederBytes*int64(feeders)
	all.heldBytes += bytes - v.held.overhead
	v.held.overhead = bytes
	all.makeRoom(v)
}

// heldWeight includes their definitions, which other shards may have too, since this one may be the last.
func (all *views) heldWeight() int64 { return all.heldBytes + all.heldCount.On(0) }

// makeRoom follows the growth of a held view. Together they may take half of what the plan leaves of the shard's budget, and an eighth
// in any case. Those that were read longest ago go first.
func (all *views) makeRoom(grown *view) {
	if why := all.budget.CheckView(grown.bytes); why != "" {
		all.close(grown, why)
	}
	room := max(all.budget.ShardBytes/8, (all.budget.ShardBytes-all.bytes)/2)
	if all.heldWeight() <= room {
		return
	}
	for _, v := range slices.SortedFunc(maps.Keys(all.held), func(a, b *view) int { return cmp.Compare(a.used.Load(), b.used.Load()) }) {
		if v != grown && all.heldWeight() > room-room/8 {
			all.remove(v)
		}
	}
}

// inherit gives a view that has just been planned the steps of its held twin, if it has one. The caller holds the editor's lock too.
func (all *views) inherit(v *view) {
	if twin := all.byID[heldID(v.ID)]; twin != nil && len(v.extents) == 0 {
		all.setExtents(v, slices.DeleteFunc(slices.Clone(twin.extents), isPinned))
		v.weight = twin.weight
	}
}

// HeldSteps returns the steps that have become due in the held views that are followed, and drops the views that are idle.
// One goroutine at a time may call it. Holds reports whether that is worth while.
func (s *Summaries) HeldSteps() *Work { return s.newWork(HeldSteps, (*Work).findHeldSteps) }

// Holds reports whether this replica holds any view.
func (s *Summaries) Holds() bool {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return len(s.views.held) > 0
}

// A heldLook is the last look for new steps of held views. It belongs to the caller of HeldSteps.
type heldLook struct {
	clock, limit int64
	grids        map[int64]bool // the steps of those that were followed
}

// isHeldLookDue spares most calls a look at every held view. That comes when a step falls due, and now and then for those that were left.
func (w *Work) isHeldLookDue(limit int64) bool {
	const lookAgain = 1000
	s, clock := w.s, w.now.Clock
	due := clock >= s.heldLook.clock+lookAgain || !s.tended.Load()
	for step := range s.heldLook.grids {
		due = due || cells.Floor(limit, step) > s.heldLook.limit
	}
	if due {
		s.heldLook.clock, s.heldLook.limit = clock, limit
	}
	return due
}

func (w *Work) findHeldSteps(*validator) {
	s, clock := w.s, w.now.Clock
	seals := gather(s.Feeds, clock)
	if !w.isHeldLookDue(seals.limit) {
		return
	}
	var due, untidy []*view
	grids := map[int64]bool{}
	s.mu.RLock()
	for v := range s.views.held {
		if v.followed(clock) {
			grids[v.step] = true
			if len(v.extents) > 0 && max(v.newest(), v.unfedAt)+v.step <= seals.limit {
				due = append(due, v)
			}
		}
		if v.held.tidiedAt <= clock-tidyEvery {
			untidy = append(untidy, v)
		}
	}
	s.mu.RUnlock()
	s.heldLook.grids = grids
	slices.SortFunc(due, inPriority)
	for views := range slices.Chunk(due, slabViews) {
		w.task.Yield()
		w.findSteps(views, &seals)
	}
	x := &validator{s: s, unpins: true}
	for _, v := range untidy {
		w.task.Yield()
		s.editor.tidy(v, clock, x)
	}
}

// HeldRound is Round for the held views that are followed. Each Round wakes it, and nothing waits for it: their readers mend them meanwhile.
func (s *Summaries) HeldRound() *Work {
	if s.isTakingBacklog() {
		return s.newWork(heldBacklog, (*Work).findHeldRepairs)
	}
	return s.newWork(HeldRepairs, (*Work).findHeldRepairs)
}

func (w *Work) findHeldRepairs(x *validator) {
	s, clock := w.s, w.now.Clock
	s.editor.sweep(w.now.Position, w.task)
	var spans []span
	s.mu.RLock()
	for v := range s.views.held {
		if first := slices.IndexFunc(v.extents, isPinned); first >= 0 && v.followed(clock) {
			spans = append(spans, span{v, v.extents[first].Grid.Start, v.newest()})
		}
	}
	s.mu.RUnlock()
	w.lookForRepairs(x, spans)
}

// tidyHeld ends the tidying of a held view.
func (all *views) tidyHeld(v *view, clock int64) {
	v.held.tidiedAt = clock
	if v.idle(clock) && all.held[v] {
		all.remove(v)
	}
}
