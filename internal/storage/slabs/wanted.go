package slabs

import (
	"cmp"
	"slices"
	"sync"
)

const (
	// mostWanted bounds the samples of one job for readers that wait, and so what one of them may ask of a shard. It is a fraction of a second.
	mostWanted = 4_000_000
	mostWants  = 1 << 14
)

// A span is some of a view's steps.
type span struct {
	view     *view
	from, to int64
}

// wants are the steps that readers are waiting for. However many ask for them, they are listed once.
type wants struct {
	mu     sync.Mutex
	list   []want
	listed map[span]bool
}

type want struct {
	span
	work int64
}

// want takes along the view's later steps if these are recent, since a hole is mostly read from its start on.
func (s *Summaries) want(v *view, needs []need) {
	wanted := span{v, needs[0].grid.Start, needs[len(needs)-1].grid.End}
	if wanted.from >= s.Clock()-newFor {
		s.mu.RLock()
		wanted.to = max(wanted.to, v.newest())
		s.mu.RUnlock()
	}
	s.addWant(want{wanted, workOf(s.Feeds, needs)})
}

func (s *Summaries) addWant(w want) {
	all := &s.wants
	all.mu.Lock()
	defer all.mu.Unlock()
	if !all.listed[w.span] && len(all.list) < mostWants {
		all.listed[w.span] = true
		all.list = append(all.list, w)
	}
	s.wake(Wanted)
}

// take returns the cheapest, for one job, and reports whether any are left.
func (all *wants) take() (taken []span, more bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	slices.SortStableFunc(all.list, func(a, b want) int { return cmp.Compare(a.work, b.work) })
	var work int64
	views := map[*view]bool{} // Two spans of one view mostly overlap.
	all.list = slices.DeleteFunc(all.list, func(w want) bool {
		if views[w.view] || taken != nil && work+w.work > mostWanted {
			return false
		}
		work += w.work
		views[w.view] = true
		taken = append(taken, w.span)
		delete(all.listed, w.span)
		return true
	})
	return taken, len(all.list) > 0
}

// Wanted returns steps that readers are waiting for, and that no other work is about to bring.
func (s *Summaries) Wanted() *Work {
	spans, more := s.wants.take()
	if more {
		s.wake(Wanted)
	}
	return s.newWork(Wanted, func(w *Work, x *validator) {
		for _, wanted := range spans {
			w.look(x, wanted, func(needs []need) []need { return slices.DeleteFunc(needs, wanted.view.hasInHand) })
		}
	})
}

// hasInHand reports whether a need is among the new steps that are being computed. The caller holds the lock.
func (v *view) hasInHand(n need) bool {
	return v.pending && n.missing() && n.grid.Start > v.newest() && n.grid.End <= v.due && len(v.extents) > 0
}
