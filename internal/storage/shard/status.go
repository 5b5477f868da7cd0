package shard

import (
	"sync/atomic"

	"vouch/internal/promql/plan"
	"vouch/internal/roster"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/slabs"
)

// Status is how far a shard has come with the plan, and how far back it reaches.
type Status struct {
	slabs.Status
	CollectorsBehind int    // live, and on an older plan; it may be some seconds old
	Horizon          int64  // before which retention may have dropped samples; zero if it has dropped none
	Halt             string `json:",omitempty"`
}

// Status may be called from any goroutine, like the next three.
func (s *Shard) Status() Status {
	return Status{s.summaries.Status(), int(s.collectors.behind.Load()), max(0, s.raw.store.Horizon()), s.Halt()}
}

// Budget returns that of the shard's summaries.
func (s *Shard) Budget() slabs.Budget { return s.summaries.Budget() }

// Weigh returns the size of a view's summaries, or why they are over budget.
func (s *Shard) Weigh(id plan.ID) (bytes int64, overBudget string) { return s.summaries.Weigh(id) }

// Views returns what a producer's collector should evaluate.
func (s *Shard) Views(producer string) (version uint64, sent []*plan.View) {
	if catalog := s.roster.View().Catalog(producer); catalog != nil {
		return s.summaries.ViewsFor(catalog.Names().All())
	}
	return s.summaries.Version(), nil
}

// collectors follows which plan each producer's collector is on.
type collectors struct {
	plans      map[*roster.Producer]uint64
	countedAt  int64
	countedFor uint64 // plan
	behind     atomic.Int64
}

func (c *collectors) count(version uint64, clock int64) {
	const every = 2000
	if version == c.countedFor && clock < c.countedAt+every {
		return
	}
	var behind int64
	for p, plan := range c.plans {
		if p.State() == rosterview.Retired {
			delete(c.plans, p)
		} else if plan < version && p.State() == rosterview.Live {
			behind++
		}
	}
	c.countedAt = clock
	c.countedFor = version
	c.behind.Store(behind)
}
