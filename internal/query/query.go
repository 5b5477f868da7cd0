package query

import (
	"cmp"
	"context"
	"errors"
	"math"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/coverage"
	"vouch/internal/query/spread"
	"vouch/internal/query/wording"
	"vouch/internal/sched/admission"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/memory"
	"vouch/internal/sched/share"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/history"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
	"vouch/internal/team"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

// Config ties an engine to its server.
type Config struct {
	ProducerLabel string
	// Shards returns once this node has every write that was acknowledged before the call.
	Shards func(context.Context) ([]shard.Reader, error)
	// ShardsFor, if not nil, is Shards for a read that can do with less. If it gives a needed shard unconfirmed, doubt says why.
	ShardsFor func(context.Context, shard.Need) (_ []shard.Reader, doubt string, _ error)
	// Distant adds to each ask's read response the shards that Shards gave mirrors of.
	Distant func(context.Context, []shard.Place, []slabs.ReadRequest, []slabs.ReadResponse) error
	// Held, if not nil, is Distant for views that no plan has. It asks the writers of all the shards, which build what they lack.
	Held func(context.Context, []shard.Place, []slabs.ReadRequest, []slabs.ReadResponse) error
	// Former, if not nil, may have a reader for a position from before its shard moved.
	Former func(shard.Place) shard.Reader
	// Fullest, if not nil, may stand in for a replica that has dropped raw samples from a time on, which another still has.
	Fullest func(index int, _ shard.Reader, from int64) shard.Reader
	// Horizon, if not nil, covers the retention of all that has been read so far, here or from other servers.
	Horizon func() int64
	// Lost, if not nil, has the times that a shard may have lost in format 4, which its roster does not keep.
	Lost func(shard int) []batch.Span
	// Unwitnessed, if not nil, is the time before which an empty cluster cannot tell that there were no samples, or 0.
	Unwitnessed func() int64
	// Bucket has the shards' moved days. It may be nil.
	Bucket *history.Bucket
	// Retention, if not nil, says how long the cluster keeps raw samples while there is room, or 0 for ever.
	Retention func() time.Duration
	// History names the history of the log that the shards' positions are in.
	History string
	Plan    func() *plan.Plan
	// Saw hears of each query that summaries could answer. key names the views that it needs, and soon means that nothing else will do.
	Saw func(key string, q plan.Query, soon bool)
	// WhyDropped, if not nil, says why a key will not be learned now, or is "".
	WhyDropped func(key string) string
	// Answered, if not nil, sees each answer from saved samples on its way out, unless it reads recording rules. It must keep neither.
	Answered func(*Request, *Answer)
	// OnBug, if not nil, hears of each query that has panicked.
	OnBug  func(expr string, _ *Bug)
	Budget *exact.Budget
	// Gate, if not nil, bounds the work on clients' queries outside that budget.
	Gate *admission.Gate
	// Turns, if not nil, is where the finishing of held graphs takes its own. It also has the rations, by which the Gate then goes.
	Turns *turns.Queue
	// IsHome, if not nil, says whether gateways send an expression to this server.
	IsHome func(expr string) bool
	// Memory is the server's. If it is zero, requests and the cache get the most that they ever do.
	Memory memory.Size
	// MostRecalled, if not nil, lowers package recall's bound, so that a small fleet can reach it.
	MostRecalled func() int64
	// ManyReturning, if not nil, lowers that of the rosters, so that a small fleet can reach it.
	ManyReturning func() int
	// Summarize, if not nil, is called in place of waiting for the shards' writers, where time is simulated.
	Summarize func()
	// Now is time.Now, unless time is simulated.
	Now func() time.Time
}

// An Engine is a query node. It is safe for concurrent use.
type Engine struct {
	cfg       Config
	history   uint64 // as cuts give it
	cache     cache
	ruleBytes *atomic.Int64 // of the bindings that recording rules keep. Their cleanups hold it, and must not hold the engine
	tiles     tiles
	derived   Derived // nil if there are none

	fallbacks    exact.FallbackTracker
	everybody    everybody
	templates    templates
	prefetcher   prefetcher
	loads        atomic.Int64 // under way
	lookedBehind atomic.Int64 // see noteIfBehind

	coverageRoom  *coverage.Room // Cleanups hold it, and must not hold the engine
	wordingBudget wording.Budget

	scatterCost int64
	room        share.Room // for the memory of requests
}

// New returns an engine. Its cache grows to its limit unless Run is called.
func New(cfg Config) *Engine {
	if cfg.Now == nil {
		cfg.Now = time.Now
	}
	cfg.Gate.GoBy(cfg.Turns.Rations())
	size := cmp.Or(cfg.Memory, math.MaxInt64)
	e := &Engine{cfg: cfg, history: xxhash.Sum64String(cfg.History), scatterCost: scatterCost,
		ruleBytes: new(atomic.Int64), cache: cache{limit: min(maxCacheBytes, size.Results())}, room: share.Room{Bytes: min(roomBytes(), size.Requests())}}
	e.coverageRoom = &coverage.Room{Limit: size.Coverage()}
	e.tiles.init(size.Tiles())
	return e
}

// Query answers a request. The answer is never nil, and has a certificate even beside an error,
// which is a *refusal.Error, Invalid, or the engine's own.
func (e *Engine) Query(ctx context.Context, req Request) (*Answer, error) {
	ctx = lease.AskedAt(ctx, time.Now())
	req.team = team.Of(ctx)
	if !req.isClients() {
		return e.answer(ctx, req)
	}
	e.cfg.Gate.Arrive()
	defer e.cfg.Gate.Depart()
	answer, err := e.answer(ctx, req)
	e.Rations().NoteQuery(answer.Certificate.Refused == refusal.Overloaded)
	return answer, err
}

// Unanswered goes with a query that never reached the engine. Its certificate vouches for nothing.
func Unanswered(o Options) *Answer {
	return &Answer{Certificate: certificate.Certificate{MaxStaleness: o.MaxStaleness.Seconds(), Error: certificate.NoError}}
}

func (e *Engine) answer(ctx context.Context, req Request) (*Answer, error) {
	a, err := e.attemptUntilServed(ctx, req)
	c := &a.answer.Certificate
	if errors.Is(err, errLate) && !a.givesUpAtOnce() { // Repairs need the cores more than exact queries do.
		e.cfg.Gate.NoteBehind()
	}
	if refused, ok := errors.AsType[*refusal.Error](err); ok {
		c.Refused = refused.Reason
		if advice := c.Advice(); advice != "" && refused.Reason == refusal.Incomplete {
			advised := *refused
			advised.Message += advice
			err = &advised
		}
	}
	if a.doubt.Reason() != "" {
		a.disclaim()
	}
	if err != nil {
		c.Source, a.answer.Value, a.answer.Data = "", nil, nil
		return a.answer, err
	}
	if c.Source == certificate.Exact && c.Certified == nil && a.query.rules == nil {
		a.noteFallback()
	}
	a.warnOfSenders()
	a.warnOfShardJoins()
	a.warnOfLoss()
	a.warnOfForgotten()
	a.warnOfRetention()
	a.warnOfDerived()
	a.warnOfUnseenOwn()
	a.warnOfRules()
	if !a.inReading() {
		a.answer.Withheld = a.withheld
	}
	if req.Watch == nil {
		if warning := c.Warning(a.missingGroup); warning != "" {
			a.answer.Warnings = append(a.answer.Warnings, warning)
		}
		a.answer.Infos = append(a.answer.Infos, c.Info())
	}
	isOfSavedSamples := a.overlay == nil && !a.exchanged && a.query.rules == nil
	if isOfSavedSamples && a.doubt.Reason() == "" && e.cfg.Answered != nil {
		a.req.ofRule, a.req.Assumption = a.inReading(), nil // That has changed nothing, but for which series are selected.
		e.cfg.Answered(&a.req, a.answer)
	}
	return a.answer, nil
}

// within does some work on the attempt's meter, and gives back what that has borrowed.
func (a *attempt) within(ctx context.Context, work func(context.Context) error) (err error) {
	defer func() {
		if value := recover(); value != nil {
			err = spread.NewBug(value)
		}
		if bug, ok := errors.AsType[*Bug](err); ok {
			a.reportBug(bug)
		}
		if err != nil {
			a.dropReply()
		}
	}()
	a.metered.Context, a.metered.Meter.Room, a.metered.Meter.Queue = ctx, &a.room, a
	defer a.metered.Meter.Close()
	defer a.release()
	err = work(&a.metered)
	return cmp.Or(a.unpaid, err)
}

func (a *attempt) run(ctx context.Context) error { return a.within(ctx, a.answerRequest) }

func (a *attempt) answerRequest(ctx context.Context) (err error) {
	if err = a.prepare(ctx); err != nil {
		return err
	}
	if err = a.scaleForReading(ctx); err != nil {
		return err
	}
	if t := a.query.Expr.Type(); a.req.Grid.Step != 0 && t != parser.ValueTypeVector && t != parser.ValueTypeScalar {
		return Invalid{errors.New("a range query must give a scalar or an instant vector, not a " + parser.DocumentedType(t))}
	}
	if len(a.query.selectors) == 0 {
		return a.constant(ctx)
	}
	if a.shards, err = a.shardsFor(ctx, a.query.need); err != nil {
		return err
	}
	if a.doubt.Reason() != "" {
		a.forgiveStaleness()
	}
	a.plan = a.cfg.Plan() // A server that is starting may have read it during that wait.
	a.answer.Certificate.Plan = a.plan.Version
	a.showAllSent()
	a.wait.fixed = a.wait.fixed || a.doubt.Reason() != ""
	if a.req.prefetch && a.isBeingRevised(ctx) {
		return errLate
	}
	if err = a.fromBestSource(ctx); err == nil && a.inReading() {
		a.req.Assumption.End()
	} else if err == nil && a.req.OnWithheld != nil && a.answer.Certificate.WithheldCount > 0 {
		a.req.OnWithheld(Snapshot{a})
	}
	return err
}

// evaluateQuery is the rest of run, for an attempt that has been given its query and its shards.
func (a *attempt) evaluateQuery(ctx context.Context) error {
	if len(a.query.selectors) == 0 {
		a.grid = a.req.Grid
		return a.constant(ctx)
	}
	return a.fromBestSource(ctx)
}

func (a *attempt) fromBestSource(ctx context.Context) error {
	if a.query.rules != nil {
		if err := a.waitInLine(ctx); err != nil {
			return err
		}
		return a.fromRules(ctx)
	}
	if a.isSurelyExact() && (a.firstTime() || a.cfg.Gate.Overloaded()) { // Otherwise it goes on, to be learned.
		if err := a.foreseeExact(); err != nil {
			return err
		}
	}
	defer a.countScopes()
	if a.req.Source != certificate.Exact {
		failure, err := a.fromSummaries(ctx)
		failure = a.learn(failure)
		if err != nil || failure == nil {
			return err
		}
		if a.req.Source == certificate.Summary {
			return failure
		}
	}
	a.wait.arrived = nil // Raw samples are always served.
	return a.fromRawCached(ctx)
}

// constant answers a query that reads no series, which is complete at any time.
func (a *attempt) constant(ctx context.Context) error {
	c := &a.answer.Certificate
	if c.Source = a.req.Source; c.Source == certificate.Auto {
		c.Source = certificate.Summary
	}
	c.Watermark = certificate.Seconds(max(a.now, a.req.Grid.End))
	a.evidence = certificate.Evidence{Constant: true, Bound: certificate.NoError}
	c.Checks, _ = a.evidence.Verify(nil)
	value, annos, err := engine.Eval(ctx, a.query.Expr, a.req.Grid, engine.Input{})
	if err == nil {
		err = a.chargeReply(value)
	}
	if err == nil {
		a.annotate(annos)
		a.deliver(value)
	}
	return err
}

func (a *question) usualLookback() bool {
	return a.req.Lookback == 0 || a.req.Lookback == engine.Lookback
}

func millis(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

func gcd(a, b int64) int64 {
	for b != 0 {
		a, b = b, a%b
	}
	return max(a, -a)
}

func timeText(ms int64) string { return time.UnixMilli(ms).UTC().Format(time.RFC3339) }

// reportBug names the query as the plan has it, if it was being answered from summaries.
func (a *attempt) reportBug(b *Bug) {
	expr := a.req.Expr
	if a.variant != nil {
		expr = a.variant.Query.Expr
	}
	if a.cfg.OnBug != nil {
		a.cfg.OnBug(expr, b)
	}
}
