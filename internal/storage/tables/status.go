package tables

import (
	"sync/atomic"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/plan"
	"vouch/internal/wire/apiv1"
)

// Counts say how a shard has come by its summaries since it was opened.
type Counts = apiv1.SummaryCounts

type counts struct{ accepted, rejected, evaluated, repairs, rebuilds, onDemand, copied, loaded atomic.Uint64 }

// Counts only grow.
func (t *Tables) Counts() Counts {
	c := &t.counts
	return Counts{Accepted: c.accepted.Load(), Rejected: c.rejected.Load(), Evaluated: c.evaluated.Load(), Repairs: c.repairs.Load(),
		Rebuilds: c.rebuilds.Load(), OnDemand: c.onDemand.Load(), Copied: c.copied.Load(), Loaded: c.loaded.Load()}
}

// Status is how far the tables have come with the plan.
type Status struct {
	Plan        uint64
	Backfilling bool
	Bytes       int64
	Shed        int   // views that there is no time to keep up to date
	Summarized  int64 // the steps up to this time are done, but for those that wait for late producers
}

// Status does no work.
func (t *Tables) Status() Status {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return Status{t.Version(), t.plan == nil || t.schedule.unfilled > 0, t.bytes, t.schedule.shed, t.summarized.Load()}
}

// Weigh returns the size of a view's summaries, or why they are over budget.
func (t *Tables) Weigh(id plan.ID) (bytes int64, overBudget string) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	if tb := t.tables[id]; tb != nil {
		return tb.bytes, tb.why
	}
	return 0, ""
}

// collectorReach is the most history that a collector is asked to hold.
const collectorReach = 3600_000

// ViewsFor returns what the collector of some series should evaluate.
func (t *Tables) ViewsFor(series []labels.Labels) (version uint64, sent []*plan.View) {
	t.mu.RLock()
	p, left := t.plan, t.budget.CollectorSeries
	t.mu.RUnlock()
	if p == nil {
		return 0, nil
	}
	matches := p.Index().Match(series)
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, m := range matches {
		if tb := t.tables[m.View.ID]; tb != nil && !tb.closed && len(m.Series) <= left && m.View.Def.Reach <= collectorReach {
			sent, left = append(sent, m.View), left-len(m.Series)
		}
	}
	return p.Version, sent
}
