package query

import (
	"cmp"
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/spread"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// sentSeries finds the series that have been saved under a name which the cluster makes up too.
type sentSeries struct {
	*attempt
	ctx     context.Context
	span    batch.Span
	until   int64 // if not 0, no later time is looked at
	readers []shard.Reader
	leftOut []string
	err     error
}

// An emptyLook is a look at the raw stores that found no series from a time on.
type emptyLook struct{ from, at int64 }

// emptyLookLife is how long one is believed. Meanwhile the rosters have whatever is new.
const emptyLookLife = 60_000

// newSent looks as far back as the attempt's query reads.
func (a *attempt) newSent(ctx context.Context) *sentSeries {
	g := a.req.Grid
	g.Start = min(g.Start, a.now)
	from := g.Start
	if len(a.query.selectors) > 0 {
		from = min(from, a.reads(g).From)
	}
	return &sentSeries{attempt: a, ctx: ctx, span: batch.Span{From: from - a.req.MaxStaleness.Milliseconds(), To: batch.Forever}}
}

func (s *sentSeries) LeftOut(selector string) {
	if !slices.Contains(s.leftOut, selector) {
		s.leftOut = append(s.leftOut, selector)
	}
}

// Series visits those that a selector matches, until told to stop. It may visit one twice.
func (s *sentSeries) Series(matchers []*labels.Matcher, visit func(labels.Labels) bool) {
	if s.err == nil {
		s.err = s.list(rulebook.Selector(matchers), visit)
	}
}

func (s *sentSeries) lookFrom(from int64) {
	s.span = batch.Span{From: from, To: cmp.Or(s.until, batch.Forever)}
}

// settleCopies is for a view that a way out will read. It goes by what was sent in its own time.
func (a *attempt) settleCopies(ctx context.Context) error {
	s := &sentSeries{attempt: a, ctx: ctx, readers: a.shards, until: a.req.Grid.End}
	a.view.Settle(func(matchers []*labels.Matcher, from int64, visit func(labels.Labels)) {
		s.lookFrom(from)
		s.Series(matchers, func(l labels.Labels) bool { visit(l); return true })
	}, s.any, s.like)
	return s.err
}

// any is a recording.Sent. It first asks for the name alone, which the selectors of a thousand rules may share.
func (s *sentSeries) any(matchers []*labels.Matcher, from int64) bool {
	has := func(matchers []*labels.Matcher) (found bool) {
		s.Series(matchers, func(labels.Labels) bool { found = true; return false })
		return found
	}
	s.lookFrom(from)
	name := engine.MetricName(matchers)
	if name != "" && !has([]*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, name)}) {
		return false
	}
	return has(matchers)
}

// like is a recording.SentLike. Where the rosters do not know the senders, they may be the same.
func (s *sentSeries) like(series labels.Labels) recording.Sent {
	exactly := rulebook.Exactly(series)
	return func(matchers []*labels.Matcher, from int64) bool {
		if !s.any(matchers, from) {
			return false
		}
		var origins []uint32
		s.someRoster(exactly, func(r *rosterview.View, scope *rosterview.Scope) bool {
			origins = r.OriginsOf(scope, s.span, series)
			return origins != nil
		})
		return origins == nil || s.someRoster(matchers, func(r *rosterview.View, scope *rosterview.Scope) bool { return r.MayHaveFrom(scope, s.span, origins) })
	}
}

// someRoster reports whether a test is true of a selector's scope in any shard.
func (s *sentSeries) someRoster(matchers []*labels.Matcher, test func(*rosterview.View, *rosterview.Scope) bool) (found bool) {
	if s.err == nil {
		_, s.err = s.eachScope(rulebook.Selector(matchers), func(r shard.Reader, scope *rosterview.Scope) bool {
			found = test(r.Roster(), scope)
			return !found
		})
	}
	return found
}

// eachScope visits a selector's scope in each shard that may have its series, until told to stop.
func (s *sentSeries) eachScope(selector string, visit func(shard.Reader, *rosterview.Scope) bool) (*Prepared, error) {
	q, err := s.cache.get(s.ctx, selector, s.cfg.ProducerLabel, s.now, nil)
	if err == nil && (s.readers == nil || q.lacks(s.readers)) {
		s.readers, err = s.shardsFor(s.ctx, q.need)
	}
	if err != nil || q.builtins > 0 {
		return q, err
	}
	for i, scope := range q.Scopes(len(s.readers)) {
		r := s.readers[i]
		if r == shard.Omitted || !q.need.Includes(i, len(s.readers)) {
			continue
		} else if err := scope.Fill(s.ctx, r.Roster()); err != nil || !visit(r, scope) {
			return q, err
		}
	}
	return q, nil
}

// list asks the rosters, and the raw stores only for series that those may have forgotten.
func (s *sentSeries) list(selector string, visit func(labels.Labels) bool) error {
	var stores spread.Union
	stopped := false
	q, err := s.eachScope(selector, func(r shard.Reader, scope *rosterview.Scope) bool {
		stopped = !r.Roster().Series(scope, s.span, visit)
		if stopped {
			return false
		}
		if _, forgotten := r.Roster().Overlaps(scope, r.Position(), s.span); forgotten > s.span.From {
			stores = append(stores, spread.Member{Queryable: r.Latest(), Elsewhere: elsewhere(r)})
		}
		return true
	})
	if err != nil || stopped {
		return err
	}
	if l := q.emptyLook.Load(); stores == nil || l != nil && l.from <= s.span.From && s.now-l.at < emptyLookLife {
		return nil
	}
	end := min(s.span.To, s.now)
	querier, err := stores.Querier(s.span.From, end)
	if err != nil {
		return err
	}
	defer querier.Close()
	set := querier.Select(s.ctx, false, &storage.SelectHints{Start: s.span.From, End: end, Func: "series"}, parser.ExtractSelectors(q.Expr)[0]...)
	empty := true
	for more := true; more && set.Next(); empty = false {
		more = visit(set.At().Labels())
	}
	if empty && set.Err() == nil && s.until == 0 {
		q.emptyLook.Store(&emptyLook{s.span.From, s.now})
	}
	return set.Err()
}
