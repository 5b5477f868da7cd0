package query

import (
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/partial"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/ration"
	"vouch/internal/storage/shard"
)

// Where other servers hold some of the shards, a new step has to be fetched from them, and a dashboard waits for the
// slowest of sixty such calls. So a server fetches it ahead of time for the queries that it keeps being asked, many
// to a request. Their clients then find it in the results cache, and wait for no other server.
//
// Prefetching only asks the query as its last client did. It fills the same cache, under the same checks.
const (
	prefetchEvery = 100 * time.Millisecond
	// prefetchers is how many queries are on their way at once, and so how many share a request.
	prefetchers = 64

	// These are in milliseconds. A query is prefetched while its clients come at most recursWithin apart.
	recursWithin = 35_000
	// summariesWait is how long a step waits for all shards to say that they have summarized it.
	summariesWait = 8000
	prefetchRetry = 400
	// prefetchWait bounds how long clients leave a step to the prefetcher.
	prefetchWait = 20_000
	// With fewer views than manyViews, clients do not wait for it at all.
	manyViews = 1000
)

var errSuperseded = errors.New("a client has changed the results cache meanwhile")

// A recurring query is one that is being prefetched.
type recurring struct {
	watch Watch
	req   Request // as a client once asked it
	every int64

	askedAt atomic.Int64
	next    atomic.Int64 // the first step that prefetching has yet to try
	retryAt int64        // belongs to the prefetcher
}

type prefetcher struct {
	running atomic.Bool
	fetched atomic.Uint64 // how often it has added steps to a results cache
	mu      sync.Mutex
	queries []*recurring
}

// noteRecurrence follows a client's answer from a results cache, whose lock is held.
func (a *attempt) noteRecurrence(m *resultsCache) {
	if a.req.Quiet || a.req.Grid.End < a.now-recursWithin || a.grid.Len() == 0 || !a.prefetcher.running.Load() || !a.anyElsewhere() {
		return
	}
	last := m.askedAt
	m.askedAt = a.now
	if r := m.recurring; r != nil && a.now-r.askedAt.Load() <= recursWithin {
		r.askedAt.Store(a.now)
		return
	} else if a.now-last > recursWithin || a.every < finest.Milliseconds() {
		return
	}
	r := &recurring{watch: Watch{MaxStaleness: a.req.MaxStaleness, written: a.query}, every: a.every,
		req: Request{Expr: a.req.Expr, Grid: a.req.Grid, Options: a.req.Options, Quiet: true, prefetch: true}}
	r.req.Source = certificate.Summary
	r.req.Class = exact.Spare
	r.req.Full = false
	r.askedAt.Store(a.now)
	r.next.Store(a.grid.End + a.every)
	m.recurring = r
	a.prefetcher.mu.Lock()
	defer a.prefetcher.mu.Unlock()
	a.prefetcher.queries = append(a.prefetcher.queries, r)
}

// leavesToPrefetcher reports whether a client had better do without the fresh steps for a moment.
func (a *attempt) leavesToPrefetcher(m *resultsCache, mayDefer int64) bool {
	if m == nil || m.recurring == nil || a.req.Quiet || m.Grid().Len() == 0 || len(a.plan.Entries) < manyViews {
		return false
	} else if a.Rations().Bounds(ration.People) { // Nothing is prefetched then.
		return false
	}
	r := m.recurring
	return a.now-r.askedAt.Load() <= recursWithin && a.fresh.Start >= max(r.next.Load(), mayDefer, a.now-prefetchWait)
}

// isBeingRevised reports whether a backlog is coming in for the query's producers. It would put prefetched steps out of date before a client came.
func (a *attempt) isBeingRevised(ctx context.Context) bool {
	for i, scope := range a.query.awaitedScopes(len(a.shards)) {
		r, served := a.shards[i].Roster(), a.shards[i].Served()
		if r.LastRevision() > served && (scope.Fill(ctx, r) != nil || r.FirstAdded(scope, served) < a.now-prefetchWait) {
			return true
		}
	}
	return false
}

// aside lets clients use a results cache while its next steps are being prefetched.
func (a *attempt) aside(m *resultsCache, read func() error) error {
	if m == nil || !a.req.prefetch {
		return read()
	}
	edits := m.Edits()
	err := func() error {
		m.unlock(false)
		defer func() { m.turn <- struct{}{} }()
		return read()
	}()
	if m.Edits() != edits {
		return errSuperseded
	}
	m.positions, m.taken = a.cut.Positions, a.cut.Taken // The new steps hold only as of this cut.
	return err
}

// Prefetch brings the recurring queries' results caches up to the newest step that is ready. One goroutine at a time may call it.
func (e *Engine) Prefetch(ctx context.Context) {
	p, now := &e.prefetcher, e.Now()
	p.running.Store(true)
	p.mu.Lock()
	p.queries = slices.DeleteFunc(p.queries, func(r *recurring) bool { return now-r.askedAt.Load() > recursWithin })
	queries := p.queries // Others only append to it.
	p.mu.Unlock()
	if len(queries) == 0 || e.Rations().Bounds(ration.People) {
		return
	}
	shards, err := e.cfg.Shards(ctx)
	if err != nil {
		return
	}
	ready := max(summarized(shards, now), now-summariesWait)
	due := make(chan *recurring, len(queries))
	for _, r := range queries {
		if next := r.next.Load(); next <= ready && r.retryAt <= now {
			r.retryAt = now + prefetchRetry
			if r.watch.Complete(shards, next) {
				due <- r
			}
		}
	}
	close(due)
	var workers sync.WaitGroup
	for range min(len(due), prefetchers) {
		workers.Go(func() {
			for r := range due {
				e.prefetchOne(ctx, r, ready)
			}
		})
	}
	workers.Wait()
}

// Prefetched counts the times that a query's new steps were fetched before a client asked for them. No answer shows that.
func (e *Engine) Prefetched() uint64 { return e.prefetcher.fetched.Load() }

func summarized(shards []shard.Reader, limit int64) int64 {
	for _, s := range shards {
		limit = min(limit, s.Status().Summarized)
	}
	return limit
}

func (e *Engine) prefetchOne(ctx context.Context, r *recurring, ready int64) {
	req, next := r.req, r.next.Load()
	step := next + partial.Floor(ready-next, r.every)
	shift := step - req.Grid.At(req.Grid.Len()-1)
	req.Grid.Start += shift
	req.Grid.End += shift
	req.Encode = []byte{}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	a := e.newAttempt(req)
	if a.run(ctx) == nil { // After a failure, clients do their own reading, and hear of any refusal.
		step = a.grid.End
		if a.fresh.Len() > 0 {
			e.prefetcher.fetched.Add(1)
		}
	}
	r.next.Store(max(next, step+r.every))
}
