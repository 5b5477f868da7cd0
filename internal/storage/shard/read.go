package shard

import (
	"vouch/internal/promql/plan"
	"vouch/internal/storage/roster"
)

// Everything in this file may be called from any goroutine.

// Weigh returns the recent size of a view's summaries, or why they are over budget.
func (s *Shard) Weigh(id plan.ID) (bytes int64, overBudget string) {
	s.mu.RLock()
	defer s.mu.RUnlock()
	if t := s.tables[id]; t != nil {
		return t.weighed, t.why
	}
	return 0, ""
}

// Views returns what a producer's collector should evaluate.
func (s *Shard) Views(producer string) (version uint64, sent []*plan.View) {
	s.mu.RLock()
	p, left := s.plan, s.budget.CollectorSeries
	s.mu.RUnlock()
	if p == nil {
		return 0, nil
	}
	catalog := s.roster.Catalog(producer)
	if catalog == nil {
		return p.Version, nil
	}
	matches := p.Index().Match(catalog.Names())
	s.mu.RLock()
	defer s.mu.RUnlock()
	for _, m := range matches {
		if t := s.tables[m.View.ID]; t != nil && !t.closed && len(m.Series) <= left && m.View.Def.Reach <= collectorReach {
			sent, left = append(sent, m.View), left-len(m.Series)
		}
	}
	return p.Version, sent
}

// collectorReach is the most history that a collector is asked to hold.
const collectorReach = 3600_000

// Status is how far a shard has come with the plan, and how far back it reaches.
type Status struct {
	Plan             uint64
	Backfilling      bool
	Bytes            int64
	CollectorsBehind int   // live, and on an older plan
	Horizon          int64 // before which retention may have dropped samples; zero if it has dropped none
}

// Status may be half a minute old in its counts, but not in Plan, Backfilling and Horizon.
func (s *Shard) Status() Status {
	s.mu.RLock()
	defer s.mu.RUnlock()
	status := s.status
	status.Horizon = max(0, s.raw.store.Horizon())
	return status
}

func (s *Shard) report() {
	if s.plan == nil {
		return
	}
	status := Status{Plan: s.plan.Version, Backfilling: s.busyLane() != nil, Bytes: s.bytes}
	for _, w := range s.workers {
		if w.hasCollector && w.collectorPlan < status.Plan && w.State() == roster.Live {
			status.CollectorsBehind++
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.status = status
}
