package query

import (
	"cmp"
	"context"
	"slices"
	"sync/atomic"

	"vouch/internal/certificate"
	"vouch/internal/sched/admission"
	"vouch/internal/sched/exact"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
)

// These are in milliseconds.
const (
	// A server is behind if a log, which has a tick every second, or its summaries are older than this.
	logBehind, summariesBehind = 3000, 20_000
	lookBehindEvery            = 250
	// closedAfter is the pause after which a panel counts as opened anew.
	closedAfter = 6 * 60_000
	// afterAllPlanned is added to the rank of a query that summaries cannot answer. When a server dies, its open panels come
	// to the others as first loads, and must not wait behind such queries.
	afterAllPlanned = 1 << 50
)

// An openness says since when clients have kept asking for something. It is safe for concurrent use.
type openness struct{ since, last atomic.Int64 }

func (o *openness) ask(now int64) (since int64) {
	if now-o.last.Swap(now) > closedAfter {
		o.since.Store(now)
	}
	return o.since.Load()
}

// isClients is false for rules, and for the queries that the server asks itself.
func (r *Request) isClients() bool { return !r.Quiet && r.Class == exact.Person }

// enter waits for the attempt's pass. m is its results cache, or nil.
func (a *attempt) enter(ctx context.Context, m *resultsCache) error {
	if !a.req.isClients() {
		return nil
	}
	open := &a.query.own().open
	kind := admission.Refresh
	if m != nil { // Others may have opened the same expression with another range.
		open = &m.open
	}
	needsWholeGraph := (m == nil || m.Grid().Len() <= 1) && a.req.Grid.Len() > slabs.FewSteps
	if needsWholeGraph || (a.firstTime() && a.req.loaded == nil) {
		kind = admission.FirstLoad
	}
	rank := open.ask(a.now)
	if kind == admission.FirstLoad && (a.variant == nil || !a.variant.IsIn(a.plan)) {
		rank += afterAllPlanned
	}
	return a.enterAs(ctx, kind, rank)
}

// waitInLine is for a query on recording rules. It keeps no pass, since it mostly waits for steps that it shares with others.
func (a *attempt) waitInLine(ctx context.Context) error {
	if !a.req.isClients() {
		return nil
	}
	defer a.pass.Leave()
	return a.enterAs(ctx, admission.Refresh, a.query.own().open.ask(a.now))
}

// enterToEstimate waits for the pass with which the exact path finds out what to ask of its budget.
func (a *attempt) enterToEstimate(ctx context.Context) error {
	if !a.req.isClients() || a.query.rules != nil {
		return nil
	}
	if m := a.results; m != nil && m.Grid().Len() > 1 { // It may need no raw samples at all.
		return a.enterAs(ctx, admission.Refresh, m.open.ask(a.now))
	}
	if err := a.foreseeExact(); err != nil {
		return err
	}
	return a.enterAs(ctx, admission.FirstLoad, afterAllPlanned+a.query.own().open.ask(a.now))
}

func (a *attempt) enterAs(ctx context.Context, kind admission.Kind, rank int64) (err error) {
	a.noteIfBehind()
	if a.wait.chair.IsTaken() {
		a.pass, err = a.wait.chair.Enter(ctx, kind, rank)
	} else {
		a.pass, err = a.cfg.Gate.Enter(ctx, kind, rank)
	}
	return err
}

// noteIfBehind looks at the shards now and then. Queries do that, so that an idle server need not.
func (a *attempt) noteIfBehind() {
	if period := a.Now() / lookBehindEvery; a.cfg.Gate == nil || a.lookedBehind.Swap(period) == period { // The attempt may have waited for long.
		return
	}
	if slices.ContainsFunc(a.shards, a.isBehind) {
		a.cfg.Gate.NoteBehind()
	}
}

func (a *attempt) isBehind(s shard.Reader) bool {
	if s == shard.Omitted {
		return false
	}
	summarized := s.Status().Summarized
	return s.Roster().Time() < a.now-logBehind || summarized > 0 && summarized < a.now-summariesBehind
}

// foreseeExact refuses a client's query that would get no turn at the raw samples, before its producers are found or its cost is estimated.
func (a *question) foreseeExact() error {
	if !a.req.isClients() {
		return nil
	}
	noRoom := a.cfg.Gate.CheckRoom()
	if noRoom == nil && a.firstTime() {
		noRoom = a.cfg.Gate.CheckChairs()
	}
	if noRoom != nil && a.firstTime() {
		a.cfg.Budget.NoteFlood()
	}
	return cmp.Or(noRoom, a.cfg.Budget.Foresee(a.firstTime()))
}

// isSurelyExact reports whether the request, or the plan alone, rules summaries out.
func (a *attempt) isSurelyExact() bool {
	if a.req.Source != certificate.Auto || a.plan.Has(a.req.Expr) {
		return a.req.Source == certificate.Exact
	}
	return !a.mayBeHeld() && !a.query.IsIn(a.plan, a.req.accepted())
}
