package query

import (
	"context"
	"time"

	"vouch/internal/sched/admission"
	"vouch/internal/storage/lease"
)

// The viewers of a panel wait in the gate's chairs, so that neither a rush of new panels nor a server's death refuses them.
// See journal/decisions/summaries/the-opening.md.

// isPanel is false for a query that may never come again. m is its results cache, or nil.
func (a *attempt) isPanel(m *resultsCache) bool {
	return m != nil && (!a.firstTime() || a.isKnownPanel() || a.seemsPanel())
}

// claimOf goes by what a panel's last viewer found. Its first may pass for planned, if only its grid is not.
func (a *attempt) claimOf(m *resultsCache) admission.Claim {
	const newFor = 20_000 // Its next steps stand in the same lines as its graph.
	isHeld, isNew := m.isHeld.Load(), a.now-m.open.since.Load() < newFor
	switch {
	case isHeld && !isNew && m.load.Load() == nil:
		return admission.HeldRefresh
	case isHeld || !a.plan.Has(a.req.Expr):
		return admission.NewPanel
	}
	return admission.Planned
}

// takeChair does nothing if there is none left.
func (a *attempt) takeChair(ctx context.Context, claim admission.Claim) {
	if a.req.isClients() && !a.wait.chair.IsTaken() {
		a.wait.chair = a.cfg.Gate.TakeChair(lease.Asked(ctx), claim)
	}
}

// limitWait returns the context for one wait, which must not hold a client's connection while others need it.
func (a *attempt) limitWait(ctx context.Context) (_ context.Context, done func()) {
	if !a.req.isClients() {
		return ctx, func() {}
	} else if a.wait.chair.IsTaken() {
		return a.wait.chair.LimitWait(ctx)
	}
	return a.cfg.Gate.LimitWait(ctx, lease.Asked(ctx))
}

// limitHeldWait is limitWait for a panel that nobody has declared. If the server has few connections left, those are for the others.
func (a *attempt) limitHeldWait(ctx context.Context) (_ context.Context, done func()) {
	const prompt = 50 * time.Millisecond
	if noRoom := a.cfg.Gate.CheckRoom(); noRoom != nil && a.req.isClients() && !a.wait.chair.IsTaken() {
		return context.WithTimeoutCause(ctx, prompt, noRoom)
	}
	return a.limitWait(ctx)
}

// mayWaitOn is for a request whose servedWait is over. A slow panel is better than a failed one.
func (a *attempt) mayWaitOn(ctx context.Context) bool {
	if !a.req.isClients() || a.cfg.Summarize != nil {
		return false
	} else if a.wait.chair.IsTaken() {
		return a.wait.chair.MayWait()
	}
	return a.cfg.Gate.MayWait(lease.Asked(ctx))
}
