package slabs

import (
	"cmp"
	"fmt"
	"slices"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
	"vouch/internal/storage/feeds"
)

// A Budget keeps one query from hurting the fleet or the server. A view that goes over it is
// dropped from this shard, and its queries are answered from exact data.
type Budget struct {
	ProducerSeries  int   // that one view may read from one producer, which also bounds its rows
	ProducerSamples int64 // likewise at each step, taking them to be 15 s apart
	CollectorSeries int   // that a collector evaluates for all its views; the shard repairs the rest
	ViewBytes       int64 // of one view's summaries in this shard
	ShardBytes      int64 // of all of them
	WorkBytes       int64 // for making them, in all of a server's shards together; 0 is the default
	Teams           Teams // or nil
}

// DefaultBudget suits a shard with 4 GiB of memory to itself.
func DefaultBudget() Budget {
	return Budget{ProducerSeries: 100_000, ProducerSamples: 4_000_000, CollectorSeries: 100_000,
		ViewBytes: 64 << 20, ShardBytes: 1 << 30}
}

// SetBudget must come before SetPlan.
func (s *Summaries) SetBudget(b Budget) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.views.budget = b
	s.outbox.resize(b.forOutbox())
}

// Budget returns the shard's budget.
func (s *Summaries) Budget() Budget {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return s.views.budget
}

// CheckProducer says how a producer that feeds a definition so many series is over budget, if it is.
func (b Budget) CheckProducer(id string, def *plan.Definition, series int) string {
	return b.limits().CheckProducer(id, def, series)
}

func (b Budget) workBytes() int64 { return cmp.Or(b.WorkBytes, 4<<30) }

// jobBytes is what one core of a job is meant to hold. The most is enough for a whole step of a large shard.
func (b Budget) jobBytes() int64 {
	const most, atOnce = 64 << 20, 4
	return min(most, b.workBytes()/workroomParts/atOnce)
}

func (b Budget) limits() feeds.Limits {
	const leastForEvaluation = 64 << 20
	return feeds.Limits{ProducerSeries: b.ProducerSeries, ProducerSamples: b.ProducerSamples,
		EvaluationBytes: max(leastForEvaluation, 2*b.ShardBytes), ColumnBytes: b.ShardBytes / 2}
}

func (b Budget) cellLimits(room cells.Room) cells.Limits {
	return cells.Limits{Room: room, StepBytes: b.workBytes(), PatchBytes: b.ViewBytes, SheetBytes: 2 * b.ShardBytes}
}

// CheckView says how a view of this size in one shard is over budget, if it is.
func (b Budget) CheckView(bytes int64) string {
	if bytes > b.ViewBytes {
		return fmt.Sprintf("its summaries need more than the budget of %d KiB in one shard; aggregate further, or shorten the range", b.ViewBytes>>10)
	}
	return ""
}

// enforceBudget follows the growth of a view. A rule that finds the shard full takes the room of
// the largest other views, whether or not those are growing. A small view likewise takes that of larger ones,
// unless they go before it, so that nobody can close others' views by filling the shard.
func (all *views) enforceBudget(v *view) {
	if v.held != nil {
		all.makeRoom(v)
		return
	}
	if v.bytes > all.budget.ViewBytes {
		all.shorten(v)
	}
	if v.class < learned && all.bytes > all.budget.limitFor(v) {
		for _, other := range all.inOrder() {
			all.shorten(other)
		}
	}
	var teams shares
	if all.bytes > all.budget.limitFor(v) && v.bytes <= all.budget.ViewBytes {
		teams = all.shares()
		all.reclaimFor(v, teams)
	}
	if all.bytes > all.budget.limitFor(v) && (v.class == forRule && v.bytes <= all.budget.ViewBytes || v.bytes <= all.budget.ViewBytes/16) {
		others := slices.DeleteFunc(slices.Clone(all.inOrder()), func(o *view) bool {
			isNoLarger := v.class != forRule && o.bytes <= v.bytes
			return o.class == forRule || o.class < v.class || o.bytes == 0 || isNoLarger
		})
		slices.SortStableFunc(others, func(a, b *view) int { return cmp.Compare(b.bytes, a.bytes) })
		for ; len(others) > 0 && all.bytes > all.budget.ShardBytes; others = others[1:] {
			if !all.isSpared(others[0], v, teams) {
				all.closeOf(teams, others[0])
			}
		}
	}
	if all.bytes > all.budget.limitFor(v) {
		all.close(v, all.budget.full())
	} else if why := all.budget.CheckView(v.bytes); why != "" {
		all.close(v, why)
	}
}

// limitFor is the size of the shard at which a view may grow no more. It spares the small ones at
// first, so that the query which filled the shard is the one to go.
func (b Budget) limitFor(v *view) int64 {
	switch {
	case v.class == forRule:
		return b.ShardBytes + b.ShardBytes/4
	case v.bytes <= b.ViewBytes/16:
		return b.ShardBytes + b.ShardBytes/8
	}
	return b.ShardBytes
}

func (b Budget) full() string {
	return fmt.Sprintf("the plan's summaries have filled a shard's budget of %d KiB; drop other queries, or raise it", b.ShardBytes>>10)
}
