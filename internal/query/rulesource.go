package query

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/cut"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/refusal"
)

const (
	// RuleHistory is how far back summaries are to have the steps of recording rules.
	RuleHistory = time.Hour
	// longestFill is how long a request evaluates the history of rules, before it leaves the rest to the server.
	longestFill = 20 * time.Second
	// nestedBytes is for the stack and the attempt of a rule, while those that it reads are evaluated.
	nestedBytes = 32 << 10
)

// A ruleSource is the recording.Source of one request. Each rule's query is an attempt of its own, at the request's cut.
type ruleSource struct {
	outer    *attempt
	session  *recording.Session
	cut      cut.Cut
	cutText  func() string
	earliest func() int64
	readRaw  atomic.Bool
	queries  sync.Map // *Prepared by rule, so that it pays but once for those that the engine does not keep
}

func (a *attempt) newRuleSource(ctx context.Context) *ruleSource {
	s := &ruleSource{outer: a, cut: a.cut, earliest: sync.OnceValue(a.gaps().Earliest)}
	s.cut.Ceiling = a.evidence.Watermark
	s.cutText = sync.OnceValue(s.cut.String)
	cache, shared := a.tiles.cacheFor(a.shards, a.req.Cut == "")
	longest := longestFill
	if a.req.Class == exact.Alert { // Other rules wait for its worker.
		longest = time.Second
	}
	if deadline, ok := ctx.Deadline(); ok {
		longest = min(longest, time.Until(deadline)/2)
	}
	mayLackShards := a.doubt.Reason() != "" // The steps of an unconfirmed request are for no other.
	s.session = &recording.Session{
		State: a.rules, Cache: cache, Source: s,
		Cut: a.cut.Positions, Taken: a.cut.Taken, Watermark: a.evidence.Watermark, Horizon: a.gaps().Horizon(), Recent: a.now - (RuleHistory - time.Minute).Milliseconds(),
		Private:  !shared || mayLackShards || a.req.Source == certificate.Exact,
		Urgent:   a.req.Class == exact.Alert,
		Deadline: time.Now().Add(longest),
		Charge:   func(bytes int64) error { return a.charge(meter.Cost{Bytes: bytes}) },
	}
	if a.req.Pins {
		s.session.Pinning = a.req.Rule
	}
	return s
}

func (s *ruleSource) Earliest() int64  { return s.earliest() }
func (s *ruleSource) Newest() []uint64 { return s.outer.positions() }

func (s *ruleSource) queryOf(r *rulebook.Rule) (*Prepared, error) {
	if q, known := s.queries.Load(r); known {
		return q.(*Prepared), nil
	}
	q, err := s.outer.queryOf(r, s.outer.purse())
	if err == nil && q.boundBytes > smallBinding {
		s.queries.Store(r, q)
	}
	return q, err
}

func (s *ruleSource) Revised(r *rulebook.Rule, after []uint64) (added int64, deleted batch.Span) {
	added = batch.Forever
	deleted = batch.Span{From: batch.Forever, To: batch.Never}
	q, err := s.queryOf(r)
	if meter.IsStopped(err) {
		return batch.Never, deleted // Any step may have changed.
	} else if err != nil {
		return added, deleted // It fails whatever the samples.
	}
	follow := func(q *Prepared, ahead int64) {
		shards := s.outer.shards
		for i, scope := range q.Scopes(len(shards)) {
			if q.need.Includes(i, len(shards)) && shards[i] != shard.Omitted {
				if gone := shards[i].Roster().Deleted(q.selectors, after[i]); gone.From < gone.To {
					deleted = batch.Span{From: min(deleted.From, max(gone.From, batch.Never+ahead)-ahead), To: max(deleted.To, gone.To)}
				}
				if first := shards[i].Roster().FirstEverAdded(scope, after[i]); first != rosterview.Unrevised {
					added = min(added, max(first, batch.Never+ahead)-ahead)
				}
			}
		}
	}
	follow(q, r.Query.ImportLead)
	if r.LooksBack() { // Its imported results may stand, from the step before them.
		if sent, err := s.outer.preparedOf(r).sent(); err == nil {
			follow(sent, r.ImportLead())
		}
	}
	return added, deleted
}

// nest returns an attempt at the same cut, from whose value nothing is withheld.
func (s *ruleSource) nest(q *Prepared, text string, g engine.Grid, lens recording.Lens) *attempt {
	outer := s.outer
	req := Request{Expr: text, Grid: g, Options: outer.req.Options, Quiet: true, lens: &lens}
	req.Cut = s.cutText()
	req.Assumption = outer.assume(lens, outer.req.Assumption)
	req.MinCoverage = lens.MinCoverage
	req.MaxError = 0
	req.Limit = 0
	req.Lookback = 0
	req.Full = false
	a := outer.Engine.newAttempt(req)
	a.query = q
	a.shards = outer.shards
	a.now = outer.now
	a.wait = waitState{left: outer.wait.left, fixed: outer.wait.fixed}
	a.ruleState = ruleState{rules: outer.rules, logged: outer.logged, source: s, nested: true}
	return a
}

// run has an attempt at a rule's query do some work.
func (s *ruleSource) run(ctx context.Context, r *rulebook.Rule, g engine.Grid, lens recording.Lens, work func(context.Context, *attempt) error) error {
	p := s.outer.purse()
	if err := p.pay(nestedBytes); err != nil {
		return err
	}
	defer p.refund(nestedBytes)
	q, err := s.queryOf(r)
	if err != nil {
		return err
	}
	if g.Len() == 1 && engine.DependsOnGrid(q.Expr) { // As in Prometheus, each step is an instant query.
		g.Step = 0
	}
	a := s.nest(q, r.Expr, g, lens)
	a.reader = r
	return s.finish(ctx, a, work)
}

func (s *ruleSource) finish(ctx context.Context, a *attempt, work func(context.Context, *attempt) error) error {
	err := a.within(ctx, func(ctx context.Context) error { return work(ctx, a) })
	lacksSteps := a.grid.Start != a.req.Grid.Start || a.grid.Len() != a.req.Grid.Len() // A subquery's grid may end between two.
	if refused, ok := errors.AsType[*refusal.Error](err); ok && refused.Reason == refusal.CutExpired {
		return s.outer.expired(rosterview.ErrExpired) // The client may have given no cut, and then only has to retry.
	} else if err == nil && lacksSteps {
		return refusal.New(refusal.Stale, "the samples behind a recording rule are complete only up to %s; retry", timeText(a.evidence.Watermark))
	}
	return err
}

func (s *ruleSource) Evaluate(ctx context.Context, r *rulebook.Rule, g engine.Grid, lens recording.Lens) (*recording.Result, error) {
	result := new(recording.Result)
	err := s.run(ctx, r, g, lens, func(ctx context.Context, a *attempt) error {
		a.req.MinCoverage = 0
		if a.req.Source == certificate.Summary && a.req.Class != exact.Alert {
			a.req.Source = certificate.Auto // The tiles are the client's summaries, whatever they are made of.
		}
		if err := a.scaleForReading(ctx); err != nil {
			return err
		}
		if err := a.evaluateQuery(ctx); err != nil {
			return err
		}
		result.Series = engine.ToMatrix(a.answer.Value)
		result.Unsettled = a.completeness != nil && a.completeness.Unsummarized
		if a.view != nil {
			result.Notes = a.view.Notes()
		}
		s.note(a)
		return nil
	})
	if err != nil {
		return nil, s.failure(ctx, r, g.Len() == 1, err)
	}
	return result, nil
}

// failure makes a recording.Failure of an error of work for a rule's steps, if asking again cannot mend it.
func (s *ruleSource) failure(ctx context.Context, r *rulebook.Rule, isOneStep bool, err error) error {
	switch {
	case isOverLimit(err) && isOneStep && s.session.Pinning != nil: // A larger server may have the room.
		return refusal.New(refusal.Overloaded, "a step of the recording rule %s is too large: %v", r.Name, err).ForGood()
	case isOverLimit(err):
		return recording.FailOverLimit(err)
	case isOfExpression(ctx, err):
		return recording.Fail(err)
	}
	return err
}

// isOverLimit reports whether work has failed for want of memory or time, which says nothing of a rule's results.
func isOverLimit(err error) bool {
	_, tooMany := errors.AsType[promql.ErrTooManySamples](err)
	return tooMany || errors.Is(err, meter.ErrLimit)
}

// isOfExpression reports whether an error follows from a rule and its samples. That is kept, and even pinned, so trouble in reading them must not pass for it.
func isOfExpression(ctx context.Context, err error) bool {
	_, isBug := errors.AsType[*Bug](err)
	isOfStorage := engine.IsOfStorage(err) || errors.Is(err, rawstore.ErrDamaged)
	return Failed(err) && ctx.Err() == nil && !isBug && !isOfStorage && !isOverLimit(err) && !errors.Is(err, recording.ErrFilling)
}

// note takes what the request is to know of a nested attempt.
func (s *ruleSource) note(a *attempt) {
	if a.answer.Certificate.Source == certificate.Exact && !a.onlyTiles {
		s.readRaw.Store(true)
	}
	if a.inReading() {
		a.req.Assumption.End()
	}
}

func (s *ruleSource) Judge(ctx context.Context, r *rulebook.Rule, g engine.Grid, lens recording.Lens) (*recording.Evidence, error) {
	found := &recording.Evidence{RawFrom: batch.Forever}
	err := s.run(ctx, r, g, lens, func(ctx context.Context, a *attempt) (err error) {
		a.grid = a.req.Grid
		if len(a.query.selectors) > 0 {
			found, err = a.judgeRule(ctx)
		}
		return err
	})
	if isOfExpression(ctx, err) { // Evaluating it will say so.
		return &recording.Evidence{RawFrom: batch.Forever}, nil
	}
	return found, err
}

func (a *attempt) judgeRule(ctx context.Context) (*recording.Evidence, error) {
	if err := a.look(ctx, certificate.Exact); err != nil {
		return nil, err
	}
	a.narrow()
	found, lens := &recording.Evidence{RawFrom: a.reads(a.grid).From + 1}, a.lens()
	if a.query.rules != nil {
		expr, err := engine.Resolve(a.query.Expr, a.req.Grid)
		if err != nil {
			return nil, err
		}
		if a.view, err = a.openView(ctx, expr, lens); err != nil {
			return nil, err
		}
		if _, err := a.findSent(ctx); err != nil {
			return nil, err
		}
		if err := a.findChoices(ctx); err != nil {
			return nil, err
		}
		found = a.view.Evidence()
		found.Withheld, _ = a.withheldOf(a.view, lens.MinCoverage)
		found.Withheld = coverage.With(found.Withheld, a.picks.withheld, a.grid.Step)
	} else if err := a.judgeValues(ctx); err != nil {
		return nil, err
	} else if a.inReading() {
		found.Withheld = a.fallingShort()
	} else {
		a.decideCoverage()
		found.Withheld = a.withheld
	}
	found.Picked = a.picks.withheld
	if a.inReading() {
		for p := range a.completeness.Absent {
			for _, m := range p.Missing {
				found.NoteAbsence(a.reader, p.ID, LackOf(m), m.Span)
			}
		}
	}
	return found, a.expired(a.completeness.Err)
}

// LackOf returns the times at which samples are missing.
func LackOf(m rosterview.Missing) batch.Span {
	if m.Of != nil && m.Of.From != batch.Never {
		return m.Of.Span
	}
	return batch.Span{From: m.From, To: batch.Forever}
}
