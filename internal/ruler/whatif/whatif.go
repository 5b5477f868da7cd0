package whatif

import (
	"context"
	"sync"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/whatif/overlay"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// An Engine takes readings from a server's query engine. It is safe for concurrent use.
type Engine struct {
	queries      *query.Engine
	shares       shareCache
	replacements fleetReplacements
}

// New returns an engine. What readings share grows to its limit unless Run is called.
func New(queries *query.Engine) *Engine { return &Engine{queries: queries} }

// Run drops what readings no longer share, until ctx ends.
func (e *Engine) Run(ctx context.Context) {
	const sweepEvery = 20 * time.Second
	for pause.For(ctx, sweepEvery) {
		e.shares.sweep(e.queries.Now())
	}
}

// Queries returns the engine that answers clients.
func (e *Engine) Queries() *query.Engine { return e.queries }

// A Request is a query in a reading. Its first fields are those of a [query.Request].
type Request struct {
	Expr string
	Grid engine.Grid
	query.Options
	Quiet, Own bool

	// Reading says what to assume of the missing samples. If it is zero, the answer is a client's.
	Reading reading.Reading
	// AwaitsSince, unless it is 0, has a reading hold the producers that have fallen silent since then against their groups, even if they are presumed down.
	AwaitsSince int64
	// Watch, if not nil, is that of Expr.
	Watch *Watch
	// NeedsGroups, if not nil, reports whether anybody will ask, given a value, who is missing from which group. If not, the answer may be Bare.
	NeedsGroups func(parser.Value) bool

	producers []*rosterview.ProducerList // of the answer that is read again
}

// An Answer is a query's value in a reading, with what that rests on. Its Withheld has the groups that lack too many producers, though none is left out.
type Answer struct {
	*query.Answer
	// Bare says that Withheld, Unheard, Down, Late and Missed have not been looked for.
	Bare bool
	// Undecided has the results that may or may not be there, each with all its labels and at one step.
	Undecided []coverage.Withheld
	// Unknown has the groups that are computed from what no reading can supply, such as time that was lost.
	Unknown []coverage.Withheld
	// OneWindow says that what Unknown lacks is the same share of all the query's windows.
	OneWindow bool
	// OneScrape says that a result needs nothing of what Unknown lacks, if its own producer is complete at that step.
	OneScrape bool
	// Unheard says that some of the missing senders could not have been heard.
	Unheard bool
	// Down says that some are presumed down, and so are in no group.
	Down bool
	// Immovable goes with Down. It says that the reading Resumed cannot be made for the query.
	Immovable bool
	// Settled says that no reading from Gone on can have another value.
	Settled bool
	// ReadsNoUp says that the query can select no `up`, and reads no recording rule.
	ReadsNoUp bool
	// CountsRareEvents goes with ReadsNoUp, in which the reading Paceless differs from CarriedOn only by such events. It says that it may.
	CountsRareEvents bool
	// Unscathed, if not nil, reports whether a result is computed from one producer alone, which has all its samples of that time.
	Unscathed func(result labels.Labels, step int64) bool
	// Away has the selected series that are missing at the At of the reading Unreachable.
	Away []reading.Lack
	// Reach goes with Down. It is how long before a step the samples may be that it reads.
	Reach int64
	// Late has the times that those which are merely late have reached, if there are any, and some group has nobody left.
	Late *batch.Span
	// Reached has those of the times at which a group with nobody left may have all its samples, in order, if KnowsReached.
	Reached      []int64
	KnowsReached bool
	// Missed has the absent producers that have no successor and are not yet presumed down.
	Missed Few
	// LostUntil is the end of the last time that the query reads and that a restore or a recovery has lost.
	LostUntil int64

	assumption assumption // here, to spare an allocation
	asked      Request
	producers  []*rosterview.ProducerList      // unless nobody is missing, or it is Bare
	replaced   map[string]coverage.Replacement // goes with producers
	complete   *sync.Map                       // what the complete producers gave to the readings at its cut; see evaluateComplete
}

// Query answers a request. As with [query.Engine.Query], the answer has a certificate even beside an error.
func (e *Engine) Query(ctx context.Context, req Request) (*Answer, error) {
	return e.query(ctx, req, new(sync.Map))
}

// Reread asks the query of an answer again, at the same cut, with a change to its request.
func (e *Engine) Reread(ctx context.Context, first *Answer, change func(*Request)) (*Answer, error) {
	req := first.asked
	req.Cut, req.producers = first.Certificate.Cut, first.producers
	change(&req)
	answer, err := e.query(ctx, req, first.complete)
	if answer.Certificate.Refused == refusal.CutExpired {
		err = refusal.New(refusal.Unavailable, "the cut has ended between two readings; retry")
	}
	return answer, err
}

func (e *Engine) query(ctx context.Context, req Request, complete *sync.Map) (*Answer, error) {
	ctx = lease.AskedAt(ctx, time.Now()) // One confirmation does for both evaluations.
	shifted := req.shifted()
	answer, err := e.evaluate(ctx, shifted, complete, false)
	if req.Watch != nil && req.Reading.Kind == reading.Gone && err == nil {
		req.Watch.hadResults = !isEmpty(answer.Value)
	}
	if err == nil && req.Reading.Kind != reading.None && len(answer.Doubted) > 0 {
		answer, err = e.weighDoubted(ctx, shifted, answer)
	}
	if req.isShifted() {
		answer.later(req.Watch.Shift)
	}
	answer.asked = req
	return answer, err
}

// evaluate asks the query engine. With countsDoubted, the sent series that may be copies are taken not to be.
//
// Most rules have no result on most steps. Where the saved samples can show that, those of the missing producers are not read.
func (e *Engine) evaluate(ctx context.Context, req Request, complete *sync.Map, countsDoubted bool) (*Answer, error) {
	plain := query.Request{Expr: req.Expr, Grid: req.Grid, Options: req.Options, Quiet: req.Quiet, Own: req.Own}
	if req.Watch != nil {
		plain.Watch = &req.Watch.Watch
	}
	for expectsNothing := req.Watch != nil && !req.Watch.hadResults; ; expectsNothing = false {
		answer := &Answer{complete: complete}
		if req.Reading.Kind != reading.None {
			answer.assumption = assumption{
				engine: e, reading: req.Reading, awaitsSince: req.AwaitsSince, watch: req.Watch, expectsNothing: expectsNothing,
				countsDoubted: countsDoubted, demandsCoverage: req.MinCoverage > 0, needsGroups: req.NeedsGroups, answer: answer,
			}
			if req.Reading.Kind == reading.Survivors {
				answer.assumption.turnout = overlay.NewTurnout(req.producers, req.Reading.At, e.queries.ProducerLabel())
			}
			plain.Assumption = &answer.assumption
		}
		var err error
		answer.Answer, err = e.queries.Query(ctx, plain)
		leftSaved := answer.assumption.leftSaved
		answer.assumption = assumption{} // Its overlay and its snapshot must not last as long as the answer.
		if !leftSaved || (err == nil && isEmpty(answer.Value)) {
			return answer, err
		}
	}
}

// isEmpty reports whether a value has no result at any step.
func isEmpty(value parser.Value) bool {
	switch v := value.(type) {
	case promql.Vector:
		return len(v) == 0
	case promql.Matrix:
		return len(v) == 0
	}
	return false
}
