package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// Sent tells the expansion of one query which series have been saved, under recorded names and others.
type Sent interface {
	// Series visits those that a selector matches, until told to stop. It may visit one twice.
	Series(matchers []*labels.Matcher, visit func(labels.Labels) (more bool))
	// LeftOut hears of a selector that does without some of them.
	LeftOut(selector string)
}

// sentSeries is the Sent of an attempt.
type sentSeries struct {
	*attempt
	ctx     context.Context
	span    batch.Span
	readers []shard.Reader
	leftOut []string
	err     error
}

// An emptyLook is a look at the raw stores that found no series from a time on.
type emptyLook struct{ from, at int64 }

// emptyLookLife is how long one is believed. Meanwhile the rosters have whatever is new.
const emptyLookLife = 60_000

// findSent returns nil if a query's plain expansion lacks nothing, as it nearly always does.
func (a *attempt) findSent(ctx context.Context, expanded string) (*sentSeries, error) {
	replaced, unseen := a.derived.Shadows(a.req.Expr)
	if len(replaced)+len(unseen) == 0 {
		return nil, nil
	}
	q, err := a.cache.get(ctx, expanded, a.cfg.ProducerLabel, a.now, a.screen())
	if err != nil {
		return nil, err
	}
	q.uses.Add(-1) // The request's own use of it is yet to come.
	g := a.req.Grid
	g.Start = min(g.Start, a.now)
	from := g.Start - engine.Lookback.Milliseconds()
	a.query = q
	if len(q.selectors) > 0 {
		from = min(from, a.reads(g).From)
	}
	s := &sentSeries{attempt: a, ctx: ctx, span: batch.Span{From: from - a.req.MaxStaleness.Milliseconds(), To: batch.Forever}}
	found := len(unseen) > 0
	for i := 0; i < len(replaced) && !found; i++ {
		s.visit(replaced[i], func(labels.Labels) bool { found = true; return false })
	}
	if !found {
		return nil, s.err
	}
	return s, s.err
}

func (s *sentSeries) LeftOut(selector string) {
	if !slices.Contains(s.leftOut, selector) {
		s.leftOut = append(s.leftOut, selector)
	}
}

func (s *sentSeries) Series(matchers []*labels.Matcher, visit func(labels.Labels) bool) {
	s.visit((&parser.VectorSelector{LabelMatchers: matchers}).String(), visit)
}

func (s *sentSeries) visit(selector string, visit func(labels.Labels) bool) {
	if s.err == nil {
		s.err = s.list(selector, visit)
	}
}

// list asks the rosters, and the raw stores only for series that those may have forgotten.
func (s *sentSeries) list(selector string, visit func(labels.Labels) bool) error {
	q, err := s.cache.get(s.ctx, selector, s.cfg.ProducerLabel, s.now, nil)
	if err == nil && (s.readers == nil || q.lacks(s.readers)) {
		s.readers, err = s.shardsFor(s.ctx, q.need)
	}
	if err != nil || q.builtins > 0 {
		return err
	}
	var stores union
	for i, scope := range q.scopesFor(len(s.readers)) {
		r := s.readers[i]
		if r == shard.Omitted || !q.need.Includes(i, len(s.readers)) {
			continue
		} else if err := scope.Fill(s.ctx, r.Roster()); err != nil || !r.Roster().Series(scope, s.span, visit) {
			return err
		}
		if _, forgotten := r.Roster().Overlaps(scope, r.Position(), s.span); forgotten > s.span.From {
			stores = append(stores, member{r.Latest(), elsewhere(r)})
		}
	}
	if l := q.emptyLook.Load(); stores == nil || l != nil && l.from <= s.span.From && s.now-l.at < emptyLookLife {
		return nil
	}
	querier, err := stores.Querier(s.span.From, s.now)
	if err != nil {
		return err
	}
	defer querier.Close()
	set, empty := querier.Select(s.ctx, false, &storage.SelectHints{Start: s.span.From, End: s.now, Func: "series"}, parser.ExtractSelectors(q.expr)[0]...), true
	for more := true; more && set.Next(); empty = false {
		more = visit(set.At().Labels())
	}
	if empty && set.Err() == nil {
		q.emptyLook.Store(&emptyLook{s.span.From, s.now})
	}
	return set.Err()
}

// expandWith runs an expansion, and fails if it could not learn what was sent. s may be nil.
func (s *sentSeries) expandWith(expand func(Sent) (string, error)) (string, error) {
	if s == nil {
		return expand(nil)
	}
	text, err := expand(s)
	return text, cmp.Or(s.err, err)
}
