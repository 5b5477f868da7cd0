package query

import (
	"context"
	"slices"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/spread"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

const (
	// worthKeeping is the estimate, in samples, from which a query's work is kept in case it comes again.
	// Below it, the exact path takes a few milliseconds.
	worthKeeping = 200_000
	// smallWork is what such a query may compute without a turn in the exact budget, as its refreshes do.
	smallWork = 500_000
	// longestUnplanned bounds the range of such a query, unless it is answered from stored aggregates.
	longestUnplanned = 24 * time.Hour
)

// An adHocPlan is a plan for one query alone, which no other server knows.
type adHocPlan struct {
	query plan.Query
	*plan.Plan
}

// fromNewSummaries answers a range query that the plan lacks, by making its summaries here and now. That
// reads no more than the exact path would, and the result stays for the dashboard's next refresh, for its
// other viewers, and for the plan once that has learned the query. It reports false if it has not answered.
func (a *attempt) fromNewSummaries(ctx context.Context, failure *refusal.Error) (answered bool, err error) {
	if failure.Reason != refusal.Unplanned || !a.worthSummarizing() {
		return false, nil
	}
	q, why := a.recurrence()
	if why != "" {
		return false, nil
	}
	q.Expr, q.Variant = a.variant.Query.Expr, a.variant.Query.Variant
	p := a.adHocPlanFor(q)
	if millis(a.req.Grid.End-a.req.Grid.Start) > longestUnplanned && slices.ContainsFunc(p.Entries, func(e plan.Entry) bool { return !e.Def.Long() }) {
		return false, nil
	}
	for i, s := range a.shards {
		for _, e := range p.Entries {
			if a.scratch.matched[i] && !s.(*shard.Shard).Summaries().Propose(e) {
				return false, nil
			}
		}
	}
	real := a.plan
	checks := a.answer.Certificate.Checks
	a.plan = p
	a.answer.Certificate.Checks = nil
	a.adHoc = true
	failure, err = a.try(ctx)
	a.plan = real
	a.adHoc = false
	if failure != nil && err == nil {
		a.answer.Certificate.Checks = checks
		return false, nil
	}
	return true, err
}

func (a *attempt) worthSummarizing() bool {
	if a.req.Grid.Step == 0 || a.variant == nil || a.query.Lists != nil || a.evidence.Unplannable != nil || a.doubt.Reason() != "" {
		return false
	}
	if !slices.ContainsFunc(a.evidence.Parts, func(p certificate.Part) bool { return !p.OnGrid }) {
		return false // The plan has it, and has its reasons not to answer.
	}
	perSeries := func(h *plan.Placeholder) bool { return h.Op == 0 } // Its summaries would be as large as its samples.
	if slices.ContainsFunc(a.variant.Placeholders, perSeries) || a.anyElsewhere() {
		return false
	}
	reads := a.reads(a.req.Grid)
	return a.sources(batch.Span{From: reads.From, To: min(reads.To, a.now)}).cost() >= worthKeeping
}

func (a *question) adHocPlanFor(q plan.Query) *plan.Plan {
	if d := a.query.adHocPlan.Load(); d != nil && d.query.Step == q.Step && d.query.Variant == q.Variant && d.query.Range >= q.Range {
		return d.Plan
	}
	q.Range += q.Range / 8
	d := &adHocPlan{q, plan.Build(a.plan.Version, []plan.Query{q}, a.cfg.ProducerLabel, nil)}
	a.query.adHocPlan.Store(d)
	return d.Plan
}

// workToSupply returns what the shards would have to compute for the summaries to answer, or 0 if they are not to.
// For a repeated cut that is taking late samples out again, if they are few.
func (a *attempt) workToSupply() (work int64) {
	repeats := a.req.Cut != "" && a.req.Source != certificate.Summary
	if !a.adHoc && !repeats || a.anyElsewhere() {
		return 0
	}
	for i := range a.scratch.responses {
		x := &a.scratch.responses[i]
		work += x.Work
		if !x.Whole() && x.Work == 0 {
			return 0
		}
		if !a.adHoc && (x.Lacking != batch.Forever || work > smallWork) {
			return 0
		}
	}
	return work
}

// worthSupplying is false where the exact path is far cheaper, as it is for steps that lie far apart.
func (a *attempt) worthSupplying(work int64) bool {
	if work < 20_000_000 {
		return true
	}
	expr, err := engine.Resolve(a.query.Expr, a.req.Grid)
	if err != nil {
		return true
	}
	sources := a.sources(a.reads(a.grid))
	a.refine(sources, expr)
	return work < 4*sources.cost()
}

// supply computes the views of the query's own plan, on as many cores as the exact budget can spare.
func (a *attempt) supply(ctx context.Context, work int64) error {
	if work > smallWork {
		if err := a.metered.Meter.Admit(ctx, work); err != nil {
			return err
		}
	}
	type piece struct {
		tables   *slabs.Summaries
		request  *slabs.ReadRequest
		position uint64
	}
	var own, delegated []piece
	for i, reader := range a.shards {
		for j := 0; a.scratch.matched[i] && j < len(a.scratch.requests); j++ {
			p := piece{reader.(*shard.Shard).Summaries(), &a.scratch.requests[j], a.cut.Positions[i]}
			if a.looksAtWeeks() && p.tables.Copying() {
				delegated = append(delegated, p)
			} else {
				own = append(own, p)
			}
		}
	}
	pass := func(pieces []piece, elsewhere int) error {
		return spread.Do(ctx, len(pieces), func(i int) bool { return i < elsewhere }, a.helperFor(work), func(ctx context.Context, i int) error {
			p := pieces[i]
			if i < elsewhere {
				p.tables.Delegate(ctx, p.request, p.position)
				return nil
			}
			return p.tables.Supply(ctx, p.request, p.position)
		})
	}
	err := pass(slices.Concat(delegated, own), len(delegated))
	if err == nil && delegated != nil { // Their writers may have failed.
		err = pass(delegated, 0)
	}
	return err
}
