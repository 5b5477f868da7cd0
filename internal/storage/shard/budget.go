package shard

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"vouch/internal/promql/plan"
)

// A Budget keeps one query from hurting the fleet or the server. A view that goes over it is
// dropped from this shard, and its queries are answered from exact data.
type Budget struct {
	ProducerSeries  int   // that one view may read from one producer, which also bounds its rows
	ProducerSamples int64 // likewise at each step, taking them to be 15 s apart
	CollectorSeries int   // that a collector evaluates for all its views; the shard repairs the rest
	ViewBytes       int64 // of one view's summaries in this shard
	ShardBytes      int64 // of all of them
}

// DefaultBudget suits a shard with 4 GiB of memory to itself.
func DefaultBudget() Budget {
	return Budget{ProducerSeries: 100_000, ProducerSamples: 4_000_000, CollectorSeries: 20_000,
		ViewBytes: 64 << 20, ShardBytes: 1 << 30}
}

// SetBudget must come before SetPlan.
func (s *Shard) SetBudget(b Budget) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.budget = b
}

// Budget returns the shard's budget.
func (s *Shard) Budget() Budget {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.budget
}

// CheckProducer says how a producer that feeds a definition so many series is over budget, if it is.
func (b Budget) CheckProducer(id string, def *plan.Definition, series int) string {
	if series > b.ProducerSeries {
		return fmt.Sprintf("producer %s has %d series for it, and the budget is %d", id, series, b.ProducerSeries)
	}
	if samples := int64(series) * (def.Reach - def.Lag) / plan.BaseStep.Milliseconds(); samples > b.ProducerSamples {
		return fmt.Sprintf("producer %s would read about %d samples at each step, and the budget is %d", id, samples, b.ProducerSamples)
	}
	return ""
}

// CheckView says how a view of this size in one shard is over budget, if it is.
func (b Budget) CheckView(bytes int64) string {
	if bytes > b.ViewBytes {
		return fmt.Sprintf("its summaries need more than the budget of %d KiB in one shard; aggregate further, or shorten the range", b.ViewBytes>>10)
	}
	return ""
}

// enforceBudget follows the growth of a table. Rules go last: one that finds the shard full takes the
// room of the largest other tables, whether or not those are growing.
func (s *Shard) enforceBudget(t *table) {
	if t.urgent && s.bytes > s.budget.limitFor(t) && t.bytes <= s.budget.ViewBytes {
		for _, other := range slices.SortedFunc(maps.Values(s.tables), func(a, b *table) int { return cmp.Compare(b.bytes, a.bytes) }) {
			if s.bytes > s.budget.ShardBytes && !other.urgent && other.bytes > 0 {
				s.close(other, s.budget.full())
			}
		}
	}
	if s.bytes > s.budget.limitFor(t) {
		s.close(t, s.budget.full())
	} else if why := s.budget.CheckView(t.bytes); why != "" {
		s.close(t, why)
	}
}

// limitFor is the size of the shard at which a table may grow no more. It spares the small ones at
// first, so that the query which filled the shard is the one to go.
func (b Budget) limitFor(t *table) int64 {
	switch {
	case t.urgent:
		return b.ShardBytes + b.ShardBytes/4
	case t.bytes <= b.ViewBytes/16:
		return b.ShardBytes + b.ShardBytes/8
	}
	return b.ShardBytes
}

func (b Budget) full() string {
	return fmt.Sprintf("the plan's summaries have filled a shard's budget of %d KiB; drop other queries, or raise it", b.ShardBytes>>10)
}
