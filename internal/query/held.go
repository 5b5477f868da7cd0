package query

import (
	"context"
	"slices"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/forms"
	"vouch/internal/sched/admission"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

// A panel that the plan lacks is answered from views that the shards' writers build, and hold for as long as they are read. That reads
// no more than the exact path would, once for all the panels of a dashboard, and each refresh then finds its step ready.
// See journal/decisions/summaries/held-views.md.

const (
	// worthHolding is the estimate, in samples, from which a query's first look is built in case it comes again.
	// Below it, the exact path takes a few milliseconds.
	worthHolding = 1_000_000
	// longestHeld bounds the range of such a query, unless it is answered from stored aggregates.
	longestHeld = 24 * time.Hour
	// recursAfter is the least time between two refreshes, in milliseconds. The panels of one may repeat a query.
	recursAfter = 2000
)

// A heldPlan is a plan for one query alone, which no other server knows.
type heldPlan struct {
	*plan.Plan
	variant *forms.Variant
	query   plan.Query
	reads   map[plan.ID]slabs.ReadRequest // by the view's ID in the plan, with the ID and the Hold for the writers
}

type heldKey struct {
	variant *forms.Variant
	step    time.Duration
}

// views returns the plan whose views the attempt reads.
func (a *attempt) views() *plan.Plan {
	if a.held != nil {
		return a.held.Plan
	}
	return a.plan
}

// mayBeHeld rules out what a held view can never answer. A rule must not queue behind people's builds.
func (a *attempt) mayBeHeld() bool {
	isRule := a.req.Class != exact.Person || a.inReading()
	return a.cfg.Held != nil && !isRule && a.query.Split != nil && a.usualLookback() && a.doubt.Reason() == ""
}

// turnToWriters follows a gathering from the plan. It reports whether that has fallen short, and the attempt is to go on with held views.
func (a *attempt) turnToWriters() bool {
	if a.held != nil || !slices.ContainsFunc(a.evidence.Parts, lacksSteps) || !a.mayBeHeld() {
		return false
	} else if a.evidence.Unlisted || a.evidence.Stale() != nil { // No view of this variant would help.
		return false
	}
	q, why := a.recurrence()
	if why != "" {
		return false
	}
	if isZoomedInstant(a.req.Grid) {
		q.Step = finest
	}
	q.Expr, q.Variant = a.variant.Query.Expr, a.variant.Query.Variant
	known := a.query.heldPlanFor(heldKey{a.variant, q.Step})
	if !a.isWorthHolding(q, known != nil) || a.whyDropped(keyOf(a.variant, q)) != "" {
		return false
	}
	if known == nil || known.query.Range < q.Range {
		known = a.newHeldPlan(q)
	}
	isShort := func(e plan.Entry) bool { return !e.Def.Long() }
	if a.looksAtWeeks() && slices.ContainsFunc(known.Entries, isShort) {
		return false
	}
	a.held = known
	return true
}

// variantToHold returns one that may do where those that were tried have failed for their lists or their sketch, or nil.
func (a *attempt) variantToHold(tried []*forms.Variant) *forms.Variant {
	wantsPlan := a.req.Source == certificate.Summary && !a.req.isLoad && !a.cut.Held
	if (!a.evidence.Unlisted && a.inaccurate == nil) || wantsPlan || !a.mayBeHeld() {
		return nil
	}
	for _, w := range a.wanted() {
		if !slices.Contains(tried, w) {
			return w
		}
	}
	return nil
}

// lacksSteps is false for a view that is over budget or fails, as a held one would too.
func lacksSteps(p certificate.Part) bool {
	isHopeless := p.OverBudget != "" || p.Failed
	return !p.OnGrid || p.Read && !isHopeless && (p.Dropped || p.Lacking != batch.Forever)
}

// isWorthHolding leaves to the exact path the queries that may never come again, if they are cheap or ruinous.
func (a *attempt) isWorthHolding(q plan.Query, wasHeld bool) bool {
	repeats := a.req.Cut != "" && !a.nested
	now := a.cfg.Now().UnixMilli() // The attempt may have waited for long behind another viewer, who read raw samples.
	recurs := !repeats && !a.nested && a.req.isClients() && now-a.query.asked.ask(now) >= recursAfter
	isRefresh := a.fresh.Len() <= slabs.FewSteps
	g := a.req.Grid
	switch {
	case repeats && !a.cut.Held:
		return false
	case a.nested && g.Len() <= slabs.FewSteps: // A cycle of rules reads its past a step at a time, and would wait for a build at each.
		return false
	case a.req.Source == certificate.Summary && !repeats: // It wants no samples read for it, and is learned at once.
		return wasHeld && a.isOffPlan()
	case wasHeld && isRefresh:
		return true
	case g.Step == 0 && g.End%finest.Milliseconds() != 0 && !recurs && !repeats: // It would be moved back to a step.
		return false
	}
	work, finer := a.workOfBuilding(), g.Step/q.Step.Milliseconds()
	switch {
	case finer > 4 && work*finer > slabs.DearBuild: // Most of the views' steps would lie between those that are asked for.
		return false
	case a.isDear(work):
		return !a.firstTime() && !a.listsSeries()
	case repeats || a.isKnownPanel():
		return true
	case !recurs && a.cfg.Budget.IsFreeFor(a.firstTime(), work): // Alone, a query is done several times sooner than its views.
		return false
	case work >= worthHolding:
		return !a.listsSeries() || (recurs && isRefresh)
	}
	return recurs || a.seemsPanel()
}

// isKnownPanel reports whether the query differs from a planned one only in its variables or its grid.
func (a *attempt) isKnownPanel() bool {
	return !slices.ContainsFunc(a.variant.Placeholders, func(h *plan.Placeholder) bool { return !a.plan.Defines(h.Part) })
}

func (a *cutState) isOffPlan() bool {
	return slices.ContainsFunc(a.evidence.Parts, func(p certificate.Part) bool { return !p.OnGrid })
}

// listsSeries reports whether some part is not aggregated, so that its summaries would be as large as its samples.
func (a *attempt) listsSeries() bool {
	return slices.ContainsFunc(a.variant.Placeholders, func(h *plan.Placeholder) bool { return h.Op == 0 })
}

// workOfBuilding estimates the samples that the fresh steps read, and the values that they compute.
func (a *attempt) workOfBuilding() (work int64) {
	a.onFresh(func(all sources) { work = all.cost() })
	return work
}

// isDear takes a second look at such an estimate, if it matters. A subquery adds to it, and stored aggregates take from it.
func (a *attempt) isDear(work int64) bool {
	dear := slabs.DearBuild * int64(len(a.shards))
	if work*engine.StepWork(a.query.Expr) <= dear {
		return false
	}
	if expr, err := engine.Resolve(a.query.Expr, a.req.Grid); err == nil {
		a.onFresh(func(all sources) {
			a.refine(all, expr)
			work = all.cost()
		})
	}
	return work > dear
}

// onFresh visits the sources of the fresh steps, if there are any, as if those were the attempt's whole grid.
func (a *attempt) onFresh(visit func(sources)) {
	whole := a.grid
	defer func() { a.grid = whole }()
	a.grid = a.fresh
	if a.grid.Len() > 0 {
		reads := a.reads(a.grid)
		visit(a.sources(batch.Span{From: reads.From, To: min(reads.To, a.now)}))
	}
}

func (q *Prepared) heldPlanFor(key heldKey) *heldPlan {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.held[key]
}

func (a *attempt) newHeldPlan(q plan.Query) *heldPlan {
	q.Range += q.Range / 8
	p := &heldPlan{plan.Build(a.plan.Version, []plan.Query{q}, a.cfg.ProducerLabel, nil), a.variant, q, map[plan.ID]slabs.ReadRequest{}}
	for _, e := range p.Entries {
		id, hold := slabs.HoldOf(e)
		p.reads[e.ID] = slabs.ReadRequest{View: id, Hold: hold}
	}
	a.query.mu.Lock()
	defer a.query.mu.Unlock()
	if a.query.held == nil || len(a.query.held) == maxResultsCaches {
		a.query.held = map[heldKey]*heldPlan{}
	}
	a.query.held[heldKey{a.variant, q.Step}] = p
	return p
}

// putOffFor is how long the viewers of a panel take one's word that its next step is not there yet, in milliseconds.
// Otherwise each in turn would ask every writer, while the others wait for its lock.
const putOffFor = 250

// A putOff is a step that some writer has lately said it is about to have.
type putOff struct{ step, until int64 }

// knownPutOff returns the first fresh step that is not worth asking for now, or batch.Forever. m may be nil.
func (a *attempt) knownPutOff(m *resultsCache, mayDefer int64) int64 {
	if m == nil || a.held == nil || a.now >= m.putOff.until {
		return batch.Forever
	} else if step := m.putOff.step; max(mayDefer, a.fresh.Start) <= step && step <= a.fresh.End {
		return step
	}
	return batch.Forever
}

// askWriters is ask for held views.
func (a *attempt) askWriters(ctx context.Context, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	var places []shard.Place
	for i, matched := range a.scratch.matched {
		if matched {
			places = append(places, shard.Place{Shard: i, Position: a.cut.Positions[i]})
		}
	}
	if a.isFirstLoad() {
		a.takeChair(ctx, admission.NewPanel)
	}
	isGraph := slices.ContainsFunc(requests, slabs.ReadRequest.IsGraph)
	if a.isRefresh(requests) {
		return a.pass.Aside(func() error { return a.readHeld(ctx, places, a.withHolds(requests), responses) })
	}
	a.pass.Leave()
	if payer := exact.PayerOf(ctx); payer != nil && a.req.loaded == nil {
		settle, err := payer.Pay(ctx, a.workOfBuilding())
		if err != nil {
			return err
		}
		defer settle(true)
	}
	if isGraph && a.mayLeaveToLoad() {
		return a.startLoad()
	}
	if err := a.readHeld(ctx, places, a.withHolds(requests), responses); err != nil || !isGraph {
		return err
	}
	a.turn = a.cfg.Turns.Task(turns.Graphs).Within(ctx) // The graphs of a dashboard all come back together.
	a.turn.Yield()
	return ctx.Err()
}

// readHeld gives up in a crowd, unless it has a chair. The writers' builds go on, so a retry finds them done.
func (a *attempt) readHeld(ctx context.Context, places []shard.Place, requests []slabs.ReadRequest, responses []slabs.ReadResponse) error {
	ctx, done := a.limitHeldWait(ctx)
	defer done()
	return a.cfg.Held(ctx, places, requests, responses)
}

// withHolds returns some requests as the writers are to get them.
func (a *attempt) withHolds(requests []slabs.ReadRequest) []slabs.ReadRequest {
	isNew, isRefresh := a.isFirstLoad(), a.isRefresh(requests)
	follow := a.req.Cut == "" && (!isNew || a.isKnownPanel())
	isSmall := max(a.completeness.Required, a.matchedShards()) <= slabs.FewHosts
	held := slices.Clone(requests)
	for i := range held {
		known := a.held.reads[held[i].View]
		held[i].View = known.View
		held[i].Hold = &slabs.Hold{Definition: known.Hold.Definition, History: known.Hold.History, Follow: follow, IsNew: isNew, IsRefresh: isRefresh, HasFewHosts: isSmall}
	}
	return held
}

// isRefresh is also true of a panel that has to read some minutes again, as it does throughout a backlog.
func (a *attempt) isRefresh(requests []slabs.ReadRequest) bool {
	most := slabs.FewSteps
	if a.evidence.Cached.Steps > 0 {
		most *= 8
	}
	return !a.isFirstLoad() && !slices.ContainsFunc(requests, func(r slabs.ReadRequest) bool { return r.Grid.Len() > most })
}

// isFirstLoad reports whether the query is being asked for the first time, by any number of viewers at once.
func (a *attempt) isFirstLoad() bool { return a.now-a.query.asked.since.Load() < recursAfter }

func (a *attempt) endTurn() {
	if a.turn != nil {
		a.turn.Stop()
		a.turn = nil
	}
}
