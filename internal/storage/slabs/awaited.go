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
	open [kinds]*Order
}

// Order asks for some views' recent steps to be repaired, as of the published position or a later one.
// Those of rules are kept apart, so that no page waits for the dashboards.
func (s *Summaries) Order(ids []plan.ID) *Order {
	views, kind := s.toRepair(ids)
	s.orders.mu.Lock()
	defer s.orders.mu.Unlock()
	if s.orders.open[kind] == nil {
		s.orders.open[kind] = &Order{views: map[*view]bool{}, done: make(chan struct{})}
	}
	for _, v := range views {
		s.orders.open[kind].views[v] = true
	}
	s.wake(kind)
	return s.orders.open[kind]
}

func (s *Summaries) toRepair(ids []plan.ID) (views []*view, kind Kind) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	kind = Awaited
	for _, id := range ids {
		if v := s.views.byID[id]; v != nil && !v.closed {
			views = append(views, v)
			if v.class == forRule {
				kind = AwaitedByRules
			}
		}
	}
	return views, kind
}

// DeclineOrders ends those that are Awaited without a repair, and so with a Position of 0.
func (s *Summaries) DeclineOrders() {
	if order := s.orders.take(Awaited); order != nil {
		close(order.done)
	}
}

func (all *orders) take(kind Kind) *Order {
	all.mu.Lock()
	defer all.mu.Unlock()
	taken := all.open[kind]
	all.open[kind] = nil
	return taken
}

// Awaited returns the repairs that have been ordered. The caller must finish the work.
func (s *Summaries) Awaited() *Work { return s.ordered(Awaited) }

// AwaitedByRules is the same for the orders that have a rule's view.
func (s *Summaries) AwaitedByRules() *Work { return s.ordered(AwaitedByRules) }

func (s *Summaries) ordered(kind Kind) *Work {
	order := s.orders.take(kind)
	var views []*view
	if order != nil {
		views = slices.SortedFunc(maps.Keys(order.views), inPriority)
	}
	work := s.newWork(kind, func(w *Work, x *validator) {
		for _, v := range views {
			recent := span{v, w.now.Clock - repairedFor, w.now.Clock}
			w.look(x, recent, func(needs []need) []need { return slices.DeleteFunc(needs, need.missing) })
		}
	})
	work.order = order
	return work
}
