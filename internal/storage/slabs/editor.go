package slabs

import (
	"slices"
	"sync"

	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
)

// The editor alone adds extents, pins them or joins them. Its lock keeps a sweep from passing over an extent that is
// on its way in. Its holder never waits for a turn.
type editor struct {
	s *Summaries

	sync.Mutex // guards the rest
	sweptAt    int64
	scratch    []extent
	joiner     block.Joiner
}

// install stores a slab's blocks, of a position that has been published, and returns how many steps were new to this replica.
// The slab of a new step must never change.
func (e *editor) install(from slab) (steps int) {
	e.Lock()
	defer e.Unlock()
	x := e.s.validatorForMany(e.s.checked.Load())
	for one := range from.all {
		if one.mark <= tooCostly {
			steps += e.installEntry(from, one, x)
		}
	}
	return steps
}

func (e *editor) installEntry(from slab, one entry, x *validator) (steps int) {
	s := e.s
	v := s.views.find(one.view)
	if v == nil {
		return 0
	}
	var parts []extent
	if b, err := block.Parse(one.body); err == nil && v.onGrid(b.Grid) {
		r := extent{Block: b, since: from.position, inSlab: true}
		if !from.newStep {
			r.leaveSlab()
		}
		x.begin(v, from.position)
		x.extents = append(x.extents[:0], r)
		parts, _ = x.bringForward()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.Copying() {
		s.schedule.setShed(v, one.mark != kept)
		v.tooCostly = one.mark == tooCostly
	}
	for _, r := range parts {
		if e.store(v, r) {
			steps += r.Grid.Len()
		}
	}
	return steps
}

// store reports whether the extent has anything new. The caller holds both locks.
func (e *editor) store(v *view, r extent) bool {
	s, clock := e.s, e.s.Clock()
	if v.cutOff(r.Grid.Start, clock) {
		r.Block = r.Within(v.oldest(clock), batch.Forever)
	}
	switch {
	case v.closed || r.Grid.Start > r.Grid.End:
		return false
	case v.newest() < r.Grid.Start:
		v.mu.Lock()
		v.extents = append(v.extents, r)
		v.mu.Unlock()
		s.views.grow(v, sizeOf([]extent{r}))
	case e.has(v, r):
		return false
	default:
		e.overwrite(v, r)
	}
	s.views.newestRead = max(s.views.newestRead, r.Grid.End-v.Def.Lag)
	v.unsaved.From = min(v.unsaved.From, r.Grid.Start-1)
	v.unsaved.To = max(v.unsaved.To, r.Grid.End)
	if r.pinned && v.held == nil {
		s.markStale(v)
		s.wake(Repairs)
	}
	s.views.enforceBudget(v)
	return true
}

// has reports whether a view has all of an extent's steps, at all of its positions.
func (e *editor) has(v *view, r extent) bool {
	steps := 0
	for _, old := range overlapping(v.extents, r.Grid.Start, r.Grid.End) {
		if old.since <= r.since && old.last(e.s.checked.Load()) >= r.last(e.s.checked.Load()) {
			steps += old.Within(r.Grid.Start, r.Grid.End).Grid.Len()
		}
	}
	return steps == r.Grid.Len()
}

// overwrite stores an extent among others. At each step the later position wins, and the other becomes a version.
func (e *editor) overwrite(v *view, r extent) {
	s := e.s
	lost := version{appendWithin(nil, v.extents, r.Grid.Start, r.Grid.End), r.last(s.checked.Load())}
	extents := replace(append(e.scratch[:0], v.extents...), r)
	for i := range lost.extents {
		loser := &lost.extents[i]
		if old := *loser; old.last(s.checked.Load()) > r.last(s.checked.Load()) {
			extents = replace(extents, old)
			lost.until = max(lost.until, old.last(s.checked.Load()))
			*loser = r
			loser.Block = r.Within(old.Grid.Start, old.Grid.End)
		}
		loser.pin(s.checked.Load())
		loser.leaveSlab()
	}
	s.versions.add(v, lost, s.Clock(), s.views.budget) // First, so that a reader always finds those steps in one place or the other.
	s.views.setExtents(v, extents)
	e.scratch = slices.Delete(extents, 0, len(extents))
}
