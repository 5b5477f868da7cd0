package shard

import (
	"fmt"

	"vouch/internal/plan"
)

// A Budget keeps one query from hurting the fleet or the server. A slice that goes over it is
// dropped from this shard, and its queries are answered from exact data.
type Budget struct {
	ProducerSeries  int   // that one slice may read from one producer, which also bounds its rows
	ProducerSamples int64 // likewise at each step, taking them to be 15 s apart
	CollectorSeries int   // that a collector evaluates for all its slices; the shard repairs the rest
	SliceBytes      int64 // of one slice's summaries in this shard
	ShardBytes      int64 // of all of them
}

// DefaultBudget suits a shard with 4 GiB of memory to itself.
func DefaultBudget() Budget {
	return Budget{ProducerSeries: 100_000, ProducerSamples: 4_000_000, CollectorSeries: 20_000,
		SliceBytes: 64 << 20, ShardBytes: 1 << 30}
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

// CheckSlice says how a slice of this size in one shard is over budget, if it is.
func (b Budget) CheckSlice(bytes int64) string {
	if bytes > b.SliceBytes {
		return fmt.Sprintf("its summaries need more than the budget of %d KiB in one shard; aggregate further, or shorten the range", b.SliceBytes>>10)
	}
	return ""
}

// checkMemory spares the small slices at first when the shard is full, so that the query which
// filled it is the one to go, and spares those of rules longest.
func (b Budget) checkMemory(slice, shard int64, urgent bool) string {
	limit := b.ShardBytes
	if urgent {
		limit += b.ShardBytes / 4
	} else if slice <= b.SliceBytes/16 {
		limit += b.ShardBytes / 8
	}
	if shard > limit {
		return fmt.Sprintf("the plan's summaries have filled a shard's budget of %d KiB; drop other queries, or raise it", b.ShardBytes>>10)
	}
	return b.CheckSlice(slice)
}
