package slabs

import (
	"maps"
	"slices"
	"sync"

	"vouch/internal/promql/plan"
)

// While a backlog comes in, each of its producers has changed again by the end of any round. So a round takes seconds, and
// most of what it repairs is out of date before anybody has read it. A query therefore orders the repair of just its own views.

// An Order is for the repair of some views. All who ask before the writer takes it up share it, and so share the reading of the late producers.
type Order struct {
	views    map[*view]bool
	done     chan struct{}
	position uint64
}

// Done returns a channel that is closed once the views have been repaired.
func (o *Order) Done() <-chan struct{} { return o.done }

// Position is that of the repair, once it is done. Like Served, it is only advice on where to cut.
func (o *Order) Position() uint64 { return o.position }

type orders struct {
	mu   sync.Mutex
	open *Order // or nil
}

// Order asks for some views' recent steps to be repaired, as of the published position or a later one.
func (s *Summaries) Order(views []plan.ID) *Order {
	s.orders.mu.Lock()
	defer s.orders.mu.Unlock()
	if s.orders.open == nil {
		s.orders.open = &Order{views: map[*view]bool{}, done: make(chan struct{})}
	}
	for _, id := range views {
		if v := s.open(id); v != nil {
			s.orders.open.views[v] = true
		}
	}
	s.wake(Awaited)
	return s.orders.open
}

func (all *orders) take() *Order {
	all.mu.Lock()
	defer all.mu.Unlock()
	taken := all.open
	all.open = nil
	return taken
}

// Awaited returns the repairs that have been ordered. The caller must finish the work.
func (s *Summaries) Awaited() *Work {
	order := s.orders.take()
	var views []*view
	if order != nil {
		views = slices.SortedFunc(maps.Keys(order.views), inPriority)
	}
	work := s.newWork(Awaited, func(w *Work, x *validator) {
		for _, v := range views {
			recent := span{v, w.now.Clock - repairedFor, w.now.Clock}
			w.look(x, recent, func(needs []need) []need { return slices.DeleteFunc(needs, need.missing) })
		}
	})
	work.order = order
	return work
}
