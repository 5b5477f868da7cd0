package query

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
	"vouch/internal/query/coverage"
	"vouch/internal/query/cut"
	"vouch/internal/query/results"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/storage/slabs/block"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

const (
	// briefList is how many absent producers and withheld groups a brief certificate lists.
	briefList = 20
	// cutWait is how long this node may take to reach a cut that another one gave out.
	cutWait = 2 * time.Second
)

// A cutState is the shards at a cut, as far as one query is concerned.
type cutState struct {
	*question
	grid         engine.Grid // the request's, up to the watermark
	evidence     certificate.Evidence
	shards       []shard.Reader
	cut          cut.Cut
	completeness *rosterview.Completeness
	scratch      *scratch
	own          OwnSeries // see fixOwn
	carriedFrom  int64     // see holdForRules; 0 unless the query reads the cluster's own state
	narrowed     bool      // the completeness report is for the attempt's grid
	topOnes      coverage.TopOnes
	movedState
	foreseen *foresight // or nil
}

// scratch is the memory that an attempt borrows.
type scratch struct {
	completeness rosterview.Completeness
	matched      []bool // by shard: some producer there may have samples for the query
	requests     []slabs.ReadRequest
	responses    []slabs.ReadResponse // by placeholder
	merger       block.Merger
}

var scratches = sync.Pool{New: func() any { return new(scratch) }}

func (s *scratch) responsesFor(placeholders int) []slabs.ReadResponse {
	s.responses = slices.Grow(s.responses[:0], placeholders)[:placeholders]
	return s.responses
}

func (v *cutState) release() {
	if s := v.scratch; s != nil {
		s.completeness.Reset()
		for i := range s.responses {
			s.responses[i].Reset()
		}
		s.merger.Reset(summary.Sum, engine.Grid{})
		scratches.Put(s)
	}
}

// look fixes the cut, reads the roster there, and clips the request to the watermark.
func (a *attempt) look(ctx context.Context, source certificate.Source) error {
	if err := a.fixCut(ctx); err != nil {
		return err
	}
	a.fixServed(source)
	if err := a.fixOwn(); err != nil {
		return err
	}
	if a.scratch == nil {
		a.scratch = scratches.Get().(*scratch)
		a.completeness = &a.scratch.completeness
	}
	a.foreseen = nil
	reads := a.reads(a.req.Grid)
	if a.req.Grid.Step == 0 && a.req.Grid.End > a.cut.Taken {
		reads.From = min(reads.From, a.reads(engine.Grid{Start: a.cut.Taken, End: a.cut.Taken}).From)
	}
	reads.From -= a.req.MaxStaleness.Milliseconds() // An instant may yet move back to the watermark.
	demand := rosterview.Demand{Reads: reads, Time: min(a.req.Grid.End, a.cut.Taken), Staleness: a.req.MaxStaleness.Milliseconds(), Taken: a.cut.Taken}
	if a.req.Grid.End <= a.cut.Taken+clockSkew { // By the client's clock, that time may have come.
		demand.Time = a.req.Grid.End
	}
	if err := a.readRosters(ctx, demand, nil); err != nil {
		return err
	}
	if err := a.readmitDeparted(ctx, demand, source); err != nil {
		return err
	}
	a.evidence = certificate.Evidence{
		Source: source, Rosters: certificate.ShardCount{Needed: len(a.shards), Consulted: len(a.scratch.matched)},
		Asked: demand.Time, MaxStaleness: a.req.MaxStaleness, Pinned: a.req.Cut != "",
		Bound:    certificate.NoError,
		Accepted: a.req.accepted(),
	}
	if a.query.onlyAlerts { // It is not in the shards, whose clocks are up to a tick behind.
		a.completeness.Watermark = max(a.completeness.Watermark, a.cut.Taken)
	}
	a.holdForRules(demand.Time)
	if err := a.awaitRules(ctx, demand); err != nil {
		return err
	}
	a.setWatermark(a.keptUpTo(min(a.completeness.Watermark, a.cut.Ceiling)))
	if a.leavesEarlyCut() {
		return a.look(ctx, source)
	}
	return a.checkMovedBack()
}

// readRosters makes the completeness report anew. own has the rosters, by shard, that stand in for the real ones.
func (a *attempt) readRosters(ctx context.Context, demand rosterview.Demand, own map[int]*rosterview.View) error {
	a.completeness.Reset()
	a.completeness.Pay = a.payForCoverage
	a.scratch.matched = a.scratch.matched[:0]
	for i, scope := range a.query.Scopes(len(a.shards)) {
		roster := a.shards[i].Roster()
		if own[i] != nil {
			roster, scope = own[i], rosterview.NewScope(a.query.selectors)
		}
		if err := scope.Fill(ctx, roster); err != nil {
			return err
		}
		demand.Served = a.cut.ServedOf(i)
		matched, err := roster.Read(scope, a.cut.Positions[i], demand, a.completeness)
		if err != nil {
			return a.expired(err)
		}
		a.scratch.matched = append(a.scratch.matched, matched)
	}
	return nil
}

// reads returns the times of the samples that the query reads on g.
func (a *question) reads(g engine.Grid) batch.Span {
	if a.query.Split != nil && a.usualLookback() {
		return batch.Span{From: g.Start - a.query.Reach, To: g.End - a.query.Lag}
	}
	from, to := engine.Span(a.query.Expr, g, a.req.Lookback)
	return a.query.rules.Reads(batch.Span{From: from - 1, To: to})
}

// windows returns the times at which a missing sample bears on g's steps, and the first at which a selector is evaluated.
func (a *question) windows(rule *coverage.Rule, g engine.Grid) (_ batch.Span, first int64) {
	return a.query.rules.Windows(rule.Windows(g))
}

// clockSkew is how far a client's clock may be ahead of ours, in milliseconds, and still find max_staleness kept.
const clockSkew = 250

func (a *cutState) positions() []uint64 { return PositionsOf(a.shards) }

// PositionsOf returns how far each shard is now.
func PositionsOf(shards []shard.Reader) []uint64 {
	positions := make([]uint64, len(shards))
	for i, s := range shards {
		positions[i] = s.Position()
	}
	return positions
}

func (a *attempt) fixCut(ctx context.Context) (err error) {
	if a.nested {
		a.cut = a.source.cut
		return nil
	}
	if a.req.Cut == "" {
		a.cut = cut.Cut{History: a.history, Positions: a.newCut(), Rules: a.logged, Taken: a.now, Ceiling: batch.Forever}
		if a.wait.stopBefore != 0 {
			a.cut.Ceiling = a.wait.stopBefore - 1
		}
		return nil
	}
	if a.cut, err = cut.ParseAny(a.req.Cut); errors.Is(err, cut.ErrOlder) {
		return refusal.New(refusal.CutExpired, "%v", err).ForGood()
	} else if err != nil {
		return Invalid{err}
	}
	if a.cut.History != a.history || len(a.cut.Positions) != len(a.shards) {
		return refusal.New(refusal.CutExpired, "that cut is from another cluster, or from before this one was restored or recovered; ask again without cut").ForGood()
	}
	if a.now-a.cut.Taken > rosterview.CutLife.Milliseconds() {
		return a.expired(rosterview.ErrExpired)
	}
	if err := a.omitAlike(); err != nil {
		return err
	}
	for i, waited := 0, time.Duration(0); i < len(a.shards); {
		const pause = 5 * time.Millisecond
		if a.shards[i].Position() >= a.cut.Positions[i] {
			i++
		} else if waited += pause; waited > cutWait || ctx.Err() != nil {
			return refusal.New(refusal.Unavailable, "this server has not reached that cut; retry, or ask another")
		} else {
			time.Sleep(pause)
		}
	}
	for i, position := range a.cut.Positions {
		if a.cfg.Former != nil && !a.shards[i].Roster().Keeps(cmp.Or(a.cut.ServedOf(i), position)) {
			if former := a.cfg.Former(shard.Place{Shard: i, Position: position}); former != nil {
				a.shards = slices.Clone(a.shards)
				a.shards[i] = former
			}
		}
		a.lacksCut = a.lacksCut || a.shards[i] != shard.Omitted && !a.shards[i].Roster().Keeps(cmp.Or(a.cut.ServedOf(i), position))
	}
	return nil
}

// expired turns the roster's word that a position is gone into a refusal.
func (a *question) expired(err error) error {
	switch {
	case !errors.Is(err, rosterview.ErrExpired):
		return err
	case a.req.Cut == "":
		return refusal.New(refusal.Unavailable, "this server is catching up; retry, or ask another")
	}
	refused := refusal.New(refusal.CutExpired, "this server no longer keeps that cut: cuts last %s, and not through a restart or a deletion of samples that the query reads; ask again without cut", rosterview.CutLife).ForGood()
	refused.Lagging = a.lacksCut
	return refused
}

// setWatermark leaves off the steps after t, or moves an instant back to it.
func (a *cutState) setWatermark(t int64) {
	g := a.req.Grid
	switch {
	case g.End <= t:
	case g.Step == 0:
		g.Start, g.End = t, t
	case t < g.Start:
		g.End = g.Start - g.Step
	default:
		g.End = t
	}
	if g.Step != 0 && g.End > g.Start {
		g.End -= (g.End - g.Start) % g.Step
	}
	a.forgetForesight()
	a.grid = g
	a.evidence.Watermark = t
	a.narrowed = false
}

// narrow leaves in the completeness report only what the answer's own steps touch, and counts that.
func (a *attempt) narrow() {
	if a.narrowed {
		return
	}
	if a.grid.Len() > 0 && a.completeness.Partial() {
		if rule := a.coverageRule(); rule != nil {
			windows, first := a.windows(rule, a.grid)
			windows.From -= max(0, a.req.Lookback-engine.Lookback).Milliseconds() // It sees samples that the usual one would have lost.
			a.completeness.Narrow(windows, first)
		}
	}
	a.narrowed, a.evidence.Missing = true, a.completeness.Count()
	if a.evidence.Missing > 0 && a.completeness.Forgotten > 0 {
		a.completeness.Recall = a.recaller()
	}
}

// certify fills in the certificate from the evidence, and returns the first check that failed.
func (a *attempt) certify() *refusal.Error {
	c := &a.answer.Certificate
	r := a.completeness
	source := a.evidence.Source
	a.narrow()
	watermark := min(a.evidence.Watermark, a.spareLater())
	given := a.cut
	given.Ceiling = a.evidence.Watermark
	given.Held = given.Held || (a.held != nil && a.req.Cut == "")
	c.Source, c.Cut, c.Watermark, c.Error = source, given.String(), certificate.Seconds(watermark), a.evidence.Bound
	c.Producers = certificate.Producers{Required: r.Required, AbsentCount: a.evidence.Missing}
	c.Producers.Evidence = certificate.Grades{Attested: r.Graded[evidence.Attested], Scraped: r.Graded[evidence.Scraped], Inferred: r.Graded[evidence.Inferred]}
	if grade, found := r.Grade(); found {
		c.Evidence = grade.String()
	}
	if source == certificate.Summary {
		c.Producers.Repaired = r.Repaired
	}
	c.Producers.Absent = a.listAbsent()
	if r.Err != nil {
		c.Producers.Absent = nil
		return a.expired(r.Err).(*refusal.Error)
	}
	withheld := results.Withholding(coverage.ForPeople(a.withheld, a.grid.Step))
	c.WithheldCount, c.Withheld = len(withheld), withheld[:a.listed(len(withheld))].ForCertificate()
	withheld.NoteListed(&a.evidence.Delivery)
	if a.evidence.HiddenSteps > 0 && a.foreseen != nil && len(withheld) > 0 {
		a.evidence.Delivery.Wholly = append(a.evidence.Delivery.Wholly, a.foreseen.hidden)
	}
	checks, failure := a.evidence.Verify(make([]certificate.Check, 0, certificate.Checks))
	c.Checks = checks
	a.describeMissing(failure)
	return failure
}

// spareLater takes off the certificate the producers that went only after the times that the request is about. It returns how far
// they are complete. The watermark must then be no later, since it vouches for everybody who is not named.
func (a *attempt) spareLater() int64 {
	isRule := a.inReading() || a.nested || a.req.Rule != nil // Those go on from the watermark to their next steps.
	isAboutPresent := a.evidence.Watermark < a.req.Grid.End  // Even a host whose clock has run ahead is missing from that.
	if a.evidence.Missing == 0 || isRule || isAboutPresent {
		return batch.Forever
	}
	whole := a.completeness.EndAt(max(1, a.req.Grid.End, a.reads(a.req.Grid).To))
	if whole != batch.Forever {
		a.evidence.Missing = a.completeness.Count()
	}
	return whole
}

func (a *cutState) listAbsent() []certificate.Absent {
	if a.evidence.Missing == 0 {
		return nil
	}
	list := make([]certificate.Absent, 0, a.listed(a.evidence.Missing))
	for p := range a.completeness.Absent {
		list = append(list, a.entryFor(p))
		if len(list) == cap(list) {
			break
		}
	}
	return list
}

func (a *question) listed(n int) int {
	if a.req.Full {
		return n
	}
	return min(n, briefList)
}

// rulesOfCut returns the position of the rules in the request's cut, or 0 if it has none that is of use.
func (a *question) rulesOfCut() uint64 {
	if a.req.Cut == "" {
		return 0
	}
	c, err := cut.ParseAny(a.req.Cut)
	if err != nil || c.History != a.history {
		return 0
	}
	return c.Rules
}
