package query

import (
	"context"
	"errors"
	"sync/atomic"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/refusal"
)

// A held graph is loaded into its results cache by an attempt that has no client. Its viewers wait for that one load, without a lock or
// a pass, and then answer from the cache. If they give up, as they must in a crowd without a chair, it goes on, and their retry finds it done.
// If they have all hung up, it ends, and so do its requests to the writers and the builds that those wait for.

// mostLoads are under way at once. Each is a goroutine that mostly waits.
const mostLoads = 4096

// abandonLoadAfter is how long one outlasts its last viewer, who may only be reloading.
const abandonLoadAfter = 2 * time.Second

// A load is the error that ends an attempt which has to wait for it.
type load struct {
	query *Prepared
	held  *heldPlan
	done  chan struct{}
	err   error // once that is closed; nil if the viewers are to see for themselves

	cancel func()
	// viewers counts those that wait, those that have only just hung up, and for good those that were told that it will be ready.
	viewers atomic.Int64
}

func (l *load) hangUp() {
	time.AfterFunc(abandonLoadAfter, func() {
		if l.viewers.Add(-1) == 0 {
			l.cancel()
		}
	})
}

func (*load) Error() string { return "the graph is being loaded" }

// loadToAwait returns the load of a results cache, which may be nil, if the attempt is to wait for that. Each request waits for one at most.
func (a *attempt) loadToAwait(m *resultsCache) *load {
	if m == nil || !a.req.isClients() || a.req.loaded != nil {
		return nil
	}
	return m.load.Load()
}

// mayLeaveToLoad reports whether the attempt's fresh steps are the whole of a graph that will be cached.
func (a *attempt) mayLeaveToLoad() bool {
	isCached := a.locked != nil && !a.completeness.Unsummarized && a.query.cached
	return isCached && a.evidence.Cached.Steps == 0 && a.req.isClients() && a.req.loaded == nil
}

// startLoad returns the load of the results cache whose lock the attempt has, or a refusal.
func (a *attempt) startLoad() error {
	e, m := a.Engine, a.locked
	if e.loads.Add(1) > mostLoads {
		e.loads.Add(-1)
		return refusal.New(refusal.Overloaded, "this server is loading too many new panels; retry shortly")
	}
	ctx, cancel := context.WithTimeout(lease.AskedAt(context.Background(), time.Now()), slabs.LongestBuild)
	l := &load{query: a.query, held: a.held, done: make(chan struct{}), cancel: cancel}
	m.load.Store(l)
	req := Request{Expr: a.req.Expr, Grid: a.req.Grid, Options: a.req.Options, Encode: []byte{}, Quiet: true, loaded: l, isLoad: true, team: a.req.team}
	req.Source = certificate.Summary
	go func() {
		defer e.loads.Add(-1)
		defer cancel()
		_, err := e.attemptUntilServed(ctx, req)
		if refused, ok := errors.AsType[*refusal.Error](err); ok && refused.Reason == refusal.Overloaded {
			l.err = err
		}
		m.load.Store(nil)
		close(l.done)
	}()
	return l
}

// awaitLoad leaves the attempt's wait at the cut on its arrival, so that the next attempt takes the load's, and need not read again.
func (a *attempt) awaitLoad(ctx context.Context, l *load) error {
	if a.wait.arrived == nil {
		a.wait.arrived = a.positions()
	}
	a.wait.sameCut = true
	l.viewers.Add(1)
	if !a.wait.chair.IsTaken() && a.cfg.Gate.CheckRoom() != nil {
		return errStillLoading
	}
	waiting, done := a.limitWait(ctx)
	defer done()
	select {
	case <-l.done:
		if errors.Is(l.err, meter.ErrLimit) { // The next attempt goes on to raw samples.
			return nil
		}
		return l.err
	case <-waiting.Done():
		if ctx.Err() != nil {
			l.hangUp()
			return ctx.Err()
		}
		return errStillLoading
	}
}

var errStillLoading = refusal.New(refusal.Overloaded, "this new panel is still being summarized, and too many others are waiting; retry shortly, and it will be ready")
