package query

import (
	"context"
	"math"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/tables"
	"vouch/internal/wire/batch"
)

// cellBytes is what reading one step of one shard takes.
const cellBytes = 48

// readViews fills a read response for each placeholder, from the first of its candidates that has the fresh
// steps. If none has, and the client takes exact answers, the shards compute what they lack. That costs
// what the exact answer would, and leaves the summaries behind for the next refresh.
func (a *attempt) readViews(ctx context.Context, candidates [][]plan.Entry, mayDefer int64) (annos []partial.Annotation, deferred int64, err error) {
	s, mayWork := a.scratch, a.mayWork()
	s.requests, s.responses = s.requests[:0], s.responsesFor(len(candidates))
	for i, h := range a.variant.Placeholders {
		g := h.Grid(a.fresh)
		cells := int64(min(g.Len(), math.MaxInt32)) * int64(len(a.shards))
		if err := a.charge(meter.Cost{Bytes: cells * cellBytes, Work: cells}); err != nil {
			return nil, 0, err
		}
		s.requests = append(s.requests, tables.ReadRequest{View: candidates[i][0].ID, Grid: g, MayWork: mayWork, MayDefer: mayDefer})
	}
	if err := a.askUntilFound(ctx, candidates); err != nil {
		return nil, 0, err
	}
	deferred = batch.Forever
	for i := range s.responses {
		deferred = min(deferred, s.responses[i].Deferred)
	}
	if work := a.workToSupply(); work > 0 && deferred == batch.Forever && a.worthSupplying(work) {
		if err := a.supply(ctx, work); err != nil {
			return nil, 0, err
		}
	}
	needed := a.matchedShards()
	for i := range s.responses {
		x, p, g := &s.responses[i], &a.evidence.Parts[i], s.requests[i].Grid
		p.Read, p.Shards, p.First, p.Last = true, certificate.ShardCount{Needed: needed, Consulted: x.Shards}, g.Start, g.End
		p.Dropped, p.OverBudget, p.Failed, p.Shed = x.Dropped, x.OverBudget, x.Failed, x.Shed
		p.Lacking, p.Stale = min(x.Lacking, x.Deferred), x.Stale
		annos = append(annos, x.Annotations...)
	}
	slices.Sort(annos)
	return slices.Compact(annos), deferred, nil
}

// mayWork shares out, among a query's parts and shards, what it may compute without a turn in the exact budget.
func (a *attempt) mayWork() int64 {
	if !a.maySupply() {
		return tables.ShardWork / int64(max(1, len(a.variant.Placeholders)/2))
	}
	return tables.SmallWork / int64(max(1, len(a.variant.Placeholders)*a.matchedShards()))
}

// askUntilFound tries each view's candidates in turn, and stays with the last.
func (a *attempt) askUntilFound(ctx context.Context, candidates [][]plan.Entry) error {
	s := a.scratch
	for again := true; again; {
		if err := a.ask(ctx, s.requests, s.responses); err != nil {
			return err
		}
		again = false
		for i := range s.responses {
			if x := &s.responses[i]; (x.Dropped || x.Lacking != batch.Forever) && len(candidates[i]) > 1 {
				candidates[i], again = candidates[i][1:], true
				s.requests[i].View = candidates[i][0].ID
			}
		}
	}
	return nil
}

func (a *attempt) matchedShards() (n int) {
	for _, matched := range a.scratch.matched {
		if matched {
			n++
		}
	}
	return n
}

// ask puts the requests to every shard in which a producer can match.
func (a *attempt) ask(ctx context.Context, requests []tables.ReadRequest, responses []tables.ReadResponse) error {
	for i := range responses {
		responses[i].Reset()
	}
	var distant []shard.Place
	for i, reader := range a.shards {
		s, local := reader.(*shard.Shard)
		if a.scratch.matched[i] && !local {
			distant = append(distant, shard.Place{Shard: i, Position: a.cut.positions[i]})
		}
		for j := 0; a.scratch.matched[i] && local && j < len(requests); j++ {
			if err := s.Tables().Read(ctx, &requests[j], a.cut.positions[i], &responses[j]); err != nil {
				return err
			}
		}
	}
	if len(distant) == 0 {
		return nil
	}
	return a.cfg.Distant(ctx, distant, requests, responses)
}

// workToSupply returns what the shards would have to compute for the summaries to answer, or 0 if they are not to.
func (a *attempt) workToSupply() (work int64) {
	for i := range a.scratch.responses {
		x := &a.scratch.responses[i]
		work += x.Work
		if !x.Whole() && x.Work == 0 {
			return 0
		}
	}
	if work > 0 && !a.maySupply() {
		return 0
	}
	return work
}

// maySupply reports whether the query can have more computed in a turn of the exact budget.
func (a *attempt) maySupply() bool { return a.req.Source != certificate.Summary && !a.anyElsewhere() }

// anyElsewhere reports whether the query needs a shard that this server has no copy of.
func (a *attempt) anyElsewhere() bool {
	for i, s := range a.shards {
		if a.scratch.matched[i] && elsewhere(s) {
			return true
		}
	}
	return false
}

// worthSupplying is false where the exact path is far cheaper, as it is for steps that lie far apart.
func (a *attempt) worthSupplying(work int64) bool {
	if work < 20_000_000 {
		return true
	}
	expr, err := engine.Resolve(a.query.expr, a.req.Grid)
	if err != nil {
		return true
	}
	sources := a.sources(a.reads(a.grid))
	a.refine(sources, expr)
	return work < 4*sources.cost()
}

// supply asks again with no limit, on as many cores as the exact budget can spare.
func (a *attempt) supply(ctx context.Context, work int64) error {
	if err := a.metered.Meter.Admit(ctx, work); err != nil {
		return err
	}
	s := a.scratch
	for i := range s.requests {
		s.requests[i].MayWork, s.requests[i].MayDefer = math.MaxInt64, batch.Forever
		s.responses[i].Reset()
	}
	each := make([]tables.ReadResponse, len(a.shards)*len(s.requests))
	delegated := make([]bool, len(each))
	for i := range each {
		each[i].Reset()
		index := i % len(a.shards)
		delegated[i] = a.looksAtWeeks() && s.matched[index] && a.shards[index].(*shard.Shard).Tables().Copying()
	}
	// The shards that other servers compute for are read last, when those have done so.
	pass := func(first bool) error {
		return spread(ctx, len(each), func(i int) bool { return first && delegated[i] }, a.helperFor(work), func(ctx context.Context, i int) error {
			index := i % len(a.shards)
			if !s.matched[index] || !first && !delegated[i] {
				return nil
			}
			t, request, position := a.shards[index].(*shard.Shard).Tables(), &s.requests[i/len(a.shards)], a.cut.positions[index]
			if first && delegated[i] {
				t.Delegate(ctx, request, position)
				return nil
			}
			return t.Read(ctx, request, position, &each[i])
		})
	}
	err := pass(true)
	if err == nil && slices.Contains(delegated, true) {
		err = pass(false)
	}
	for i := 0; i < len(each) && err == nil; i++ {
		s.responses[i/len(a.shards)].Add(&each[i])
	}
	return err
}
