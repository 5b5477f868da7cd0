package slabs

import (
	"sync/atomic"

	"vouch/internal/promql/plan"
	"vouch/internal/wire/apiv1"
)

// Counts say how a shard has come by its summaries since it was opened.
type Counts = apiv1.SummaryCounts

type counts struct{ repairs, rebuilds, onDemand, copied, loaded atomic.Uint64 }

// Counts only grow.
func (s *Summaries) Counts() Counts {
	c := &s.counts
	accepted, rejected, evaluated := s.Evaluations()
	tried, fed := s.Searches()
	return Counts{Accepted: accepted, Rejected: rejected, Evaluated: evaluated, Tried: tried, Fed: fed, Repairs: c.repairs.Load(),
		Rebuilds: c.rebuilds.Load(), Mended: s.Mended(), OnDemand: c.onDemand.Load(), Copied: c.copied.Load(), Loaded: c.loaded.Load()}
}

// Status is how far the views have come with the plan.
type Status struct {
	Plan        uint64
	Backfilling bool
	// Warming is Backfilling without the views that were learned after the first plan. Clients can bring those without end,
	// and no other replica has them any sooner. So a replica that has started does not wait for them.
	Warming    bool
	Bytes      int64
	Shed       int   // views that there is no time to keep up to date
	Summarized int64 // the steps up to this time are done, but for those that wait for late producers
}

// Status does no work.
func (s *Summaries) Status() Status {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return Status{s.Version(), s.views.plan == nil || s.views.unfilled > 0, s.views.plan == nil || s.views.warming > 0,
		s.views.bytes + s.views.feedersInOwnRoom, s.schedule.shed, s.Stepped().Through}
}

// Weigh returns the size of a view's summaries, or why they are over budget.
func (s *Summaries) Weigh(id plan.ID) (bytes int64, overBudget string) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if v := s.views.byID[id]; v != nil {
		return v.bytes, v.why
	}
	return 0, ""
}
