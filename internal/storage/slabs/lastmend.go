package slabs

import "vouch/internal/sched/memory"

// The rules of one view ask at one cut, each for several readings, and the viewers of a panel come moments apart. So a view keeps the
// steps of its last mend, and the next begins from there, with only the producers that have changed since.

// largestKept bounds that memory for each view, in bytes. It is given back when the view's extents next change.
const largestKept = 64 << 10

// A lastMend has steps from which nothing was spared. It never changes.
type lastMend struct {
	extent
	origin uint64 // the position at which the view's own extents have those steps
}

// keep is for the result of a mend.
func (x *validator) keep(m *mend, mended []extent) {
	isWhole := !m.spares && len(m.shown) > 0 && m.joined == nil
	if !isWhole || len(mended[0].Data) > largestKept {
		return
	} else if last := m.view.lastMend.Load(); last != nil && last.since > x.position {
		return
	} else if x.s.views.lastMendBytes.Load() > x.s.Budget().forLastMends() {
		return
	}
	kept := &lastMend{extent{Block: mended[0].Block, since: x.position, until: x.position, pinned: true}, m.origin}
	memory.ChargeWhileAlive(kept, int64(len(kept.Data)))
	m.view.mu.Lock()
	defer m.view.mu.Unlock()
	if !m.view.closed { // Nothing would give it back.
		x.s.views.setLastMend(m.view, kept)
	}
}

// forLastMends is the room for those of all views. A mend can do without.
func (b Budget) forLastMends() int64 { return b.ShardBytes / 8 }

// setLastMend takes nil too, and needs no lock.
func (all *views) setLastMend(v *view, kept *lastMend) {
	if v.lastMend.Load() == kept {
		return
	}
	all.lastMendBytes.Add(kept.size() - v.lastMend.Swap(kept).size())
}

func (m *lastMend) size() int64 {
	if m == nil {
		return 0
	}
	return int64(len(m.Data))
}

// fromLastMend returns a need for the same steps, which has those of the last mend as its stale ones if fewer producers have changed since then.
func (x *validator) fromLastMend(n need) need {
	last := n.view.lastMend.Load()
	if last == nil || n.joined != nil || last.origin != n.base {
		return n
	} else if n.grid.Start < last.Grid.Start || last.Grid.End < n.grid.End {
		return n
	}
	changes, known := x.changesSince(last.since, n.grid.End-n.view.Def.Lag)
	if !known || x.s.deleted(n.view, n.grid, min(last.since, x.position)) {
		return n
	}
	near, _ := x.touched(n.grid, changes)
	if near.changed >= n.changed {
		return n
	}
	near.view, near.feeders, near.grid, near.base = n.view, n.feeders, n.grid, last.since
	near.stale = appendWithin(nil, []extent{last.extent}, n.grid.Start, n.grid.End)
	return near
}
