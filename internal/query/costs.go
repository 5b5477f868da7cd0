package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/exact"
	"vouch/internal/wire/apiv1"
)

// A Cost is what one definition's summaries take on this server. It may be half a minute old.
type Cost struct {
	Name       string   `json:"name"`
	Expr       string   `json:"expr"`
	Merge      string   `json:"merge"`
	Lifted     []string `json:"lifted,omitempty"` // the labels whose values tell its views apart
	Views      int      `json:"views"`
	Step       float64  `json:"step"`
	History    float64  `json:"history"` // the longest that any view keeps
	Bytes      int64    `json:"bytes"`
	OverBudget string   `json:"over_budget,omitempty"` // why some view has been dropped
}

// Costliest returns up to limit definitions: those over budget, and then the largest.
func (e *Engine) Costliest(ctx context.Context, limit int) ([]Cost, error) {
	shards, err := e.cfg.Shards(ctx)
	if err != nil {
		return nil, err
	}
	costs := map[*plan.Definition]Cost{}
	for _, entry := range e.cfg.Plan().Entries {
		c := costs[entry.Def]
		c.Views, c.History = c.Views+1, max(c.History, certificate.Seconds(entry.History))
		for _, s := range shards {
			bytes, overBudget := s.Weigh(entry.ID)
			c.Bytes, c.OverBudget = c.Bytes+bytes, cmp.Or(c.OverBudget, overBudget)
		}
		costs[entry.Def] = c
	}
	defs := slices.SortedFunc(maps.Keys(costs), func(a, b *plan.Definition) int {
		return cmp.Or(cmp.Compare(costs[b].OverBudget, costs[a].OverBudget), cmp.Compare(costs[b].Bytes, costs[a].Bytes), slices.Compare(a.ID[:], b.ID[:]))
	})
	top := make([]Cost, min(limit, len(defs)))
	for i, d := range defs[:len(top)] {
		c := costs[d]
		c.Name, c.Expr, c.Merge, c.Lifted, c.Step = d.Name(), d.Expr.String(), d.Merge.String(), d.Lifted, certificate.Seconds(d.Step)
		top[i] = c
	}
	return top, nil
}

// Fallbacks returns, in no order, the recurring queries that this server answers from raw samples.
func (e *Engine) Fallbacks() []exact.Fallback { return e.fallbacks.Recurring(e.cfg.Now()) }

// ExactUsage says how much of this server's budget for exact queries is taken.
func (e *Engine) ExactUsage() apiv1.ExactUsage { return e.cfg.Budget.Usage() }

// RecurringWait reports whether rules or recurring queries wait for the exact path.
func (e *Engine) RecurringWait() bool { return e.cfg.Budget.RecurringWait() }

// noteFallback counts an exact answer, unless the client asked for one, it read no samples, or it is neither a client's nor a rule's.
func (a *attempt) noteFallback() {
	if a.req.Source == certificate.Exact || a.req.Cut != "" || a.query.onlyBuiltin() || a.req.Own {
		return
	}
	checks := a.answer.Certificate.Checks
	if i := slices.IndexFunc(checks, func(c certificate.Check) bool { return !c.OK }); i >= 0 {
		a.fallbacks.Note(a.req.Expr, checks[i].Detail, time.UnixMilli(a.now), a.cfg.Now())
	}
}

// OverBudget returns a function that says why some shard has given a view up, or "".
func (e *Engine) OverBudget(ctx context.Context) (func(view plan.ID) string, error) {
	shards, err := e.cfg.Shards(ctx)
	return func(view plan.ID) (why string) {
		for i := 0; i < len(shards) && why == ""; i++ {
			_, why = shards[i].Weigh(view)
		}
		return why
	}, err
}
