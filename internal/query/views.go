package query

import (
	"cmp"
	"context"
	"math"
	"slices"

	"vouch/internal/certificate"
	"vouch/internal/promql/cells"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

// cellBytes is what reading one step of one shard takes.
const cellBytes = 48

// readViews fills a read response for each placeholder, from the first of its candidates that has the fresh
// steps. If the shards are about to have what they lack, the error is a lateError.
func (a *attempt) readViews(ctx context.Context, candidates [][]plan.Entry, mayDefer int64) (annos []cells.Annotation, deferred int64, err error) {
	s := a.scratch
	s.requests, s.responses = s.requests[:0], s.responsesFor(len(candidates))
	spared := a.spared()
	for i, h := range a.variant.Placeholders {
		g := h.Grid(a.fresh)
		cells := int64(min(g.Len(), math.MaxInt32)) * int64(len(a.shards))
		if err := a.charge(meter.Cost{Bytes: cells * cellBytes, Work: cells}); err != nil {
			return nil, 0, err
		}
		s.requests = append(s.requests, slabs.ReadRequest{View: candidates[i][0].ID, Grid: g, MayDefer: mayDefer})
		if !h.Nested() { // Otherwise its steps are not the answer's.
			s.requests[i].Withheld = spared
		}
	}
	if err := a.askUntilFound(ctx, candidates); err != nil {
		return nil, 0, err
	}
	deferred = batch.Forever
	for i := range s.responses {
		deferred = min(deferred, s.responses[i].Deferred)
	}
	if deferred == batch.Forever {
		err = a.checkDelay()
	}
	if err != nil {
		return nil, 0, err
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

func (a *attempt) checkDelay() error {
	delay, first := slabs.Ready, batch.Forever
	for i := range a.scratch.responses {
		x := &a.scratch.responses[i]
		delay = max(delay, x.Delay)
		first = min(first, x.Lacking, x.Stale)
	}
	if !a.worthWaiting(delay) {
		return nil
	}
	return lateError{step: first, delay: delay}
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
			if x := &s.responses[i]; (x.Delay == slabs.Distant || x.Delay == slabs.Coming && a.wait.left <= 0) && len(candidates[i]) > 1 {
				candidates[i], again = candidates[i][1:], true
				s.requests[i].View = candidates[i][0].ID
			}
		}
	}
	return nil
}

func (a *cutState) matchedShards() (n int) {
	for _, matched := range a.scratch.matched {
		if matched {
			n++
		}
	}
	return n
}

// ask puts the requests to every shard in which a producer can match.
func (a *attempt) ask(ctx context.Context, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	asker := slabs.Person
	if a.req.Class == exact.Alert {
		asker = slabs.Rule
	}
	for i := range responses {
		responses[i].Reset()
		requests[i].Asker = asker
		requests[i].Unhurried = a.req.prefetch || a.req.isWatched()
	}
	if a.held != nil {
		return a.askWriters(ctx, requests, responses)
	}
	var distant []shard.Place
	for i, reader := range a.shards {
		if _, local := reader.(*shard.Shard); a.scratch.matched[i] && !local {
			distant = append(distant, shard.Place{Shard: i, Position: a.cut.Positions[i]})
		}
	}
	if err := a.askOwnShards(ctx, requests, responses); err != nil || len(distant) == 0 {
		return err
	}
	return a.pass.Aside(func() error { return a.cfg.Distant(ctx, distant, requests, responses) })
}

// askOwnShards gives up the attempt's pass for as long as a mend waits for its turns.
func (a *attempt) askOwnShards(ctx context.Context, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	for i, reader := range a.shards {
		s, local := reader.(*shard.Shard)
		for j := 0; a.scratch.matched[i] && local && j < len(requests); j++ {
			responses[j].Waiter, responses[j].Context = &a.pass, ctx
			if err := s.Summaries().Read(&requests[j], a.cut.Positions[i], &responses[j]); err != nil {
				return err
			}
			if err := cmp.Or(a.chargeLoaded(&responses[j]), a.checkStillLate(&requests[j], &responses[j])); err != nil {
				return err
			}
		}
	}
	return nil
}

// checkStillLate ends a retry at the first shard that owes a step which the answer cannot do without. Otherwise the queries that wait would
// take the cores from the writer. Now and then one goes on, since a read also tells its shard what is wanted.
func (a *attempt) checkStillLate(req *slabs.ReadRequest, x *slabs.ReadResponse) error {
	const thoroughEvery = 8
	if x.Delay != slabs.Late || a.wait.retries%thoroughEvery == 0 || a.wait.fixed || min(x.Lacking, x.Stale) >= req.MayDefer {
		return nil
	}
	return a.checkDelay()
}

func (a *attempt) chargeLoaded(x *slabs.ReadResponse) error {
	bytes := x.Loaded
	if bytes == 0 {
		return nil
	}
	x.Loaded = 0
	return a.charge(meter.Cost{Bytes: bytes})
}

// anyElsewhere reports whether the query needs a shard that this server has no copy of.
func (a *cutState) anyElsewhere() bool {
	for i, s := range a.shards {
		if a.scratch.matched[i] && elsewhere(s) {
			return true
		}
	}
	return false
}
