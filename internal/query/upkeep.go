package query

import (
	"context"
	"runtime"
	"slices"
	"sync"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/partial"
	"vouch/internal/promql/plan"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/spare"
)

const (
	upkeepEvery = 250 * time.Millisecond
	sweepEvery  = 20 * time.Second
	// longestWarming is short, since nobody is there to cancel it, and it comes again at every start.
	longestWarming = time.Second
)

// Run keeps the cache small, and warm for newly planned queries, until ctx ends.
func (e *Engine) Run(ctx context.Context, cores *spare.Cores) {
	upkeep := time.NewTicker(upkeepEvery)
	sweep := time.NewTicker(sweepEvery)
	defer upkeep.Stop()
	defer sweep.Stop()
	var prefetching sync.WaitGroup
	defer prefetching.Wait()
	prefetching.Go(func() {
		for pause.For(ctx, prefetchEvery) {
			e.Prefetch(ctx)
		}
	})
	prefetching.Go(func() { e.tendTiles(ctx) })
	var warmed *plan.Plan
	for {
		select {
		case <-ctx.Done():
			return
		case <-sweep.C:
			e.cache.sweep(e.Now())
		case <-upkeep.C:
			if p := e.cfg.Plan(); p != warmed {
				if r, err := e.Rollout(ctx); err == nil && !r.Backfilling {
					e.warm(ctx, cores, p.QueriesSince(warmed))
					warmed = p
				}
			}
		}
	}
}

// warm asks each query once, so that its first client finds its producers and its points ready.
func (e *Engine) warm(ctx context.Context, cores *spare.Cores, queries []plan.Query) {
	isHome := func(expr string) bool { return e.cfg.IsHome == nil || e.cfg.IsHome(expr) }
	work := make(chan plan.Query)
	var workers sync.WaitGroup
	for range max(1, runtime.GOMAXPROCS(0)/4) {
		workers.Go(func() {
			for q := range work {
				req := Request{Expr: q.Expr, Options: Defaults(), Encode: []byte{}, Quiet: true}
				req.Class = exact.Spare // A costly one is not worth a turn that somebody waits for.
				b := q.Variant.Accepted()
				req.Source = certificate.Summary
				req.ErrorKind = b.Kind
				req.MaxError = b.Bound
				req.MinConfidence = b.Confidence
				step := max(q.Step, plan.MinStep).Milliseconds()
				end := partial.Floor(e.cfg.Now().UnixMilli(), step)
				req.Grid = (engine.Grid{Start: end, End: end})
				if q.Range > 0 && isHome(q.Expr) { // Another server's panel may never come here, and its points take the most memory.
					req.Grid = engine.Grid{Start: partial.Floor(end-q.Range.Milliseconds(), step), End: end, Step: step}
				}
				cores.Do(ctx, func() {
					ctx, cancel := context.WithTimeout(ctx, longestWarming)
					defer cancel()
					_ = e.newAttempt(req).run(ctx) // Its first client will hear of any refusal.
				})
			}
		})
	}
	// Only a server that holds every shard can afford every query. The others take those that gateways will send them.
	shards, _ := e.cfg.Shards(ctx)
	all := !slices.ContainsFunc(shards, elsewhere)
	for _, q := range queries {
		if ctx.Err() == nil && !q.Urgent && (all || isHome(q.Expr)) { // A rule has its watch instead.
			work <- q
		}
	}
	close(work)
	workers.Wait()
}
