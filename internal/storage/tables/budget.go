package tables

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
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
func (t *Tables) SetBudget(b Budget) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.budget = b
}

// Budget returns the shard's budget.
func (t *Tables) Budget() Budget {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.budget
}

// CheckProducer says how a producer that feeds a definition so many series is over budget, if it is.
func (b Budget) CheckProducer(id string, def *plan.Definition, series int) string {
	if series > b.ProducerSeries {
		return fmt.Sprintf("producer %s has %d series for it, and the budget is %d", id, series, b.ProducerSeries)
	}
	samples := int64(series) * (def.Reach - def.Lag) / plan.BaseStep.Milliseconds()
	if samples > b.ProducerSamples { // Aggregates may stand for most of them.
		countSeries := func(_ []*labels.Matcher, from, to int64) (int64, int64) {
			return int64(series), int64(series) * (to - from)
		}
		samples, _ = engine.Work(def.Expr, engine.Grid{}, engine.Input{}, countSeries, plan.BaseStep.Milliseconds())
	}
	if samples > b.ProducerSamples {
		return fmt.Sprintf("producer %s would read about %d samples at each step, and the budget is %d", id, samples, b.ProducerSamples)
	}
	return ""
}

// fewSeries is a number of series up to which CheckProducer has nothing to say.
func (b Budget) fewSeries(def *plan.Definition) int32 {
	each := (def.Reach-def.Lag)/plan.BaseStep.Milliseconds() + 1
	return int32(min(int64(b.ProducerSeries), b.ProducerSamples/each, math.MaxInt32))
}

// CheckView says how a view of this size in one shard is over budget, if it is.
func (b Budget) CheckView(bytes int64) string {
	if bytes > b.ViewBytes {
		return fmt.Sprintf("its summaries need more than the budget of %d KiB in one shard; aggregate further, or shorten the range", b.ViewBytes>>10)
	}
	return ""
}

// enforceBudget follows the growth of a table, under the lock. A rule that finds the shard full takes the room of
// the largest other tables, whether or not those are growing. A small table likewise takes that of larger ones,
// unless they go before it, so that nobody can close others' tables by filling the shard.
func (t *Tables) enforceBudget(tb *table) {
	if tb.bytes > t.budget.ViewBytes {
		t.shorten(tb)
	}
	if tb.class < learned && t.bytes > t.budget.limitFor(tb) {
		for _, other := range t.inOrder() {
			t.shorten(other)
		}
	}
	if t.bytes > t.budget.limitFor(tb) && (tb.class == forRule && tb.bytes <= t.budget.ViewBytes || tb.bytes <= t.budget.ViewBytes/16) {
		others := slices.DeleteFunc(slices.Clone(t.inOrder()), func(o *table) bool {
			return o.class == forRule || o.class < tb.class || o.bytes == 0 || tb.class != forRule && o.bytes <= tb.bytes
		})
		slices.SortStableFunc(others, func(a, b *table) int { return cmp.Compare(b.bytes, a.bytes) })
		for ; len(others) > 0 && t.bytes > t.budget.ShardBytes; others = others[1:] {
			t.close(others[0], t.budget.full())
		}
	}
	if t.bytes > t.budget.limitFor(tb) {
		t.close(tb, t.budget.full())
	} else if why := t.budget.CheckView(tb.bytes); why != "" {
		t.close(tb, why)
	}
}

// limitFor is the size of the shard at which a table may grow no more. It spares the small ones at
// first, so that the query which filled the shard is the one to go.
func (b Budget) limitFor(tb *table) int64 {
	switch {
	case tb.class == forRule:
		return b.ShardBytes + b.ShardBytes/4
	case tb.bytes <= b.ViewBytes/16:
		return b.ShardBytes + b.ShardBytes/8
	}
	return b.ShardBytes
}

func (b Budget) full() string {
	return fmt.Sprintf("the plan's summaries have filled a shard's budget of %d KiB; drop other queries, or raise it", b.ShardBytes>>10)
}

// plainCost is the most that one step of an ordinary view takes, in nanoseconds, with a wide margin. A step that is
// shorter than the usual one gets its part of that.
func plainCost(n *need) (cost int64) {
	const producerTime, seriesTime = 200_000, 10_000
	for _, f := range n.feeders {
		cost += producerTime + seriesTime*int64(f.count)
	}
	if n.table.view.Def.Long() { // Its windows are put together from what is on disk.
		cost *= 4
	}
	return cost * min(n.grid.Step, plan.BaseStep.Milliseconds()) / plan.BaseStep.Milliseconds()
}

// costly reports whether a table takes far longer than its series explain, as deep subqueries and huge labels do.
// Each evaluation is within its limits, but anybody can add such views until they fill whatever room there is.
func (tb *table) costly() bool { return tb.cost.Load() > tb.plainCost }

// A probe learns from its first producers that a table is costly, if that has never been measured. Otherwise each such table
// would be computed in full once, in the same job as the dashboards' steps. After a restart that is all of them together.
type probe struct {
	left  int     // producers; the probe is over once this is negative
	slow  int     // of those that it has had
	least float64 // of their times, as a multiple of the plain cost
}

// A pause of the process makes one producer slow, and not each of probed.
const probed, slowFactor, leastSlow = 3, 4, 2 * time.Millisecond

var errCostly = errors.New("the piece has to wait until the cores have been shared out")

func (p *probe) note(u unit, took time.Duration) {
	if p.left < 0 || u.piece.err != nil {
		return
	}
	plain := plainCost(&need{table: u.piece.table, grid: u.grid, feeders: []*feeder{u.feeder}})
	if times := float64(took) / float64(max(1, plain)*int64(u.grid.Len())); times >= slowFactor {
		p.slow, p.least = p.slow+1, min(times, cmp.Or(p.least, times))
	}
	if p.slow == probed && len(u.piece.feeders) > probed {
		u.piece.err = errCostly
	}
}

// costlyShare is what the costly tables get together, of the cores for new steps.
const costlyShare = 0.1

// review does now and then what takes a look at every table.
func (t *Tables) review(clock int64) {
	const every = 10_000
	t.mu.Lock()
	defer t.mu.Unlock()
	if clock < t.schedule.reviewAt {
		return
	}
	t.shareCores(clock)
	t.sweepColumns(clock)
	t.expireVersions(clock)
	t.outbox.expire(clock)
	t.inUse = nil
	earliest := clock
	for _, tb := range t.inOrder() {
		tb.reads.Add(-(tb.reads.Load() + 3) / 4)
		if tb.class == learned && tb.used.Load() > clock-3*every && t.Copying() {
			t.inUse = append(t.inUse, tb.view.ID)
		}
		if tb.reach() <= sharedReach {
			earliest = min(earliest, clock-tb.reach())
		}
	}
	t.schedule.reviewAt = clock + every
	if earliest-horizonMargin > t.roster.horizon {
		t.roster.reachBack(earliest - horizonMargin)
	}
}

// shareCores shares out those for new steps, by what each table has been measured to cost. Rules are
// always kept up, and so are declared views unless they are costly. Then come learned ones, those with the most reads
// for their cost first. What does not fit is computed only when it is Wanted.
// The caller holds the lock.
func (t *Tables) shareCores(clock int64) {
	t.schedule.unshared, t.schedule.shed = false, 0
	if t.copying.Load() {
		for _, tb := range t.inOrder() {
			t.schedule.shed += int(bit(tb.shed))
		}
		return
	}
	type claim struct {
		table        *table
		cores, price float64
	}
	claims, total, costly := make([]claim, 0, len(t.tables)), 0.0, 0.0
	for _, tb := range t.inOrder() {
		tb.shed = false
		cores := float64(tb.cost.Load()) / 1e6 / float64(tb.step())
		if tb.eager(clock) && !tb.closed {
			claims, total = append(claims, claim{tb, cores, cores / float64(tb.reads.Load()+1)}), total+cores
			if tb.costly() {
				costly += cores
			}
		}
	}
	if t.schedule.cores == 0 || total <= t.schedule.cores && costly <= costlyShare*t.schedule.cores {
		return
	}
	slices.SortFunc(claims, func(a, b claim) int {
		return cmp.Or(cmp.Compare(a.table.class, b.table.class), cmp.Compare(a.price, b.price))
	})
	left, leftForCostly := t.schedule.cores, costlyShare*t.schedule.cores
	for _, c := range claims {
		limited := c.table.class != forRule && c.table.costly()
		if limited && c.cores > leftForCostly {
			t.shed(c.table)
			continue
		} else if limited {
			leftForCostly -= c.cores
		}
		if left -= c.cores; left < 0 && c.table.class == learned {
			t.shed(c.table)
		}
	}
}

// shed lasts for the other replicas until the table's next extent.
func (t *Tables) shed(tb *table) {
	tb.shed = true
	t.schedule.shed++
	t.post(post{view: tb.view.ID, shed: true})
}
