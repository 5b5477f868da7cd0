package tables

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

// A span is some of a table's steps.
type span struct {
	table    *table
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

// want takes along the table's later steps if these are recent, since a hole is mostly read from its start on.
func (t *Tables) want(tb *table, needs []need) {
	wanted := span{tb, needs[0].grid.Start, needs[len(needs)-1].grid.End}
	if wanted.from >= t.clock()-newFor {
		t.mu.RLock()
		wanted.to = max(wanted.to, tb.newest())
		t.mu.RUnlock()
	}
	t.addWant(want{wanted, workOf(needs)})
}

func (t *Tables) addWant(w want) {
	all := &t.wants
	all.mu.Lock()
	defer all.mu.Unlock()
	if !all.listed[w.span] && len(all.list) < mostWants {
		all.listed[w.span] = true
		all.list = append(all.list, w)
	}
	t.wake(Wanted)
}

// take returns the cheapest, for one job, and reports whether any are left.
func (all *wants) take() (taken []span, more bool) {
	all.mu.Lock()
	defer all.mu.Unlock()
	slices.SortStableFunc(all.list, func(a, b want) int { return cmp.Compare(a.work, b.work) })
	var work int64
	tables := map[*table]bool{} // Two spans of one table mostly overlap.
	all.list = slices.DeleteFunc(all.list, func(w want) bool {
		if tables[w.table] || taken != nil && work+w.work > mostWanted {
			return false
		}
		work += w.work
		tables[w.table] = true
		taken = append(taken, w.span)
		delete(all.listed, w.span)
		return true
	})
	return taken, len(all.list) > 0
}

// Wanted returns steps that readers are waiting for, and that no other work is about to bring.
func (t *Tables) Wanted() *Work {
	spans, more := t.wants.take()
	if more {
		t.wake(Wanted)
	}
	return t.newWork(Wanted, func(w *Work, s *validator) {
		for _, wanted := range spans {
			w.look(s, wanted, func(needs []need) []need { return slices.DeleteFunc(needs, wanted.table.hasInHand) })
		}
	})
}

// hasInHand reports whether a need is among the new steps that are being computed. The caller holds the lock.
func (tb *table) hasInHand(n need) bool {
	return tb.waiting && n.stale == nil && n.grid.Start > tb.newest() && n.grid.End <= tb.due && len(tb.extents) > 0
}
