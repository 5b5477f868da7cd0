package query

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// Sent tells the expansion of one query which series have been saved, under recorded names and others.
type Sent interface {
	// Series visits those that a selector matches, until told to stop. It may visit one twice.
	Series(matchers []*labels.Matcher, visit func(labels.Labels) (more bool))
	// Results returns the labels of what another query gives at this one's steps, unless it cannot be answered now.
	Results(query string) (_ []labels.Labels, known bool)
	// LeftOut hears of a selector that does without some of them.
	LeftOut(selector string)
	// Doubt hears of the labels that mark some which may or may not be copies, and says whether they are to count.
	Doubt(mark labels.Labels) (count bool)
}

// sentSeries is the Sent of an attempt.
type sentSeries struct {
	*attempt
	ctx     context.Context
	span    batch.Span
	readers []shard.Reader
	leftOut []string
	err     error

	asked, merged string                   // the query, before and after its expansion
	results       map[string]*knownResults // by query
	doubted       []labels.Labels
}

// knownResults are the labels of a query's results.
type knownResults struct {
	labels  []labels.Labels
	refused bool
	settled bool // its watermark had passed the steps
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
	a.shadowed, a.unexpanded = replaced, a.req.Expr
	q, err := a.cache.get(ctx, expanded, a.cfg.ProducerLabel, a.now, nil)
	if err != nil {
		return nil, err
	}
	q.uses.Add(-1) // The request's own use of it is yet to come.
	a.query = q
	s := a.newSent(ctx)
	found := len(unseen) > 0
	for i := 0; i < len(replaced) && !found; i++ {
		s.visit(replaced[i], func(labels.Labels) bool { found = true; return false })
	}
	if !found {
		return nil, s.err
	}
	return s, s.err
}

// lostSent fails at a client's cut if samples under the query's recorded names have been deleted since. The expansion goes
// by the series that there are now, so it may select none of those, and no read would notice.
func (a *attempt) lostSent() error {
	if a.req.Cut == "" || a.shadowed == nil {
		return nil
	}
	asked, err := engine.Parse(a.unexpanded) // Its rules may look less far back than it does.
	if err == nil {
		asked, err = engine.Resolve(asked, a.req.Grid)
	}
	if err != nil {
		return Invalid{err}
	}
	g := a.req.Grid
	g.Start = min(g.Start, a.cut.taken) - a.req.MaxStaleness.Milliseconds() // An instant may yet move back to the watermark.
	from, to := engine.Span(asked, g, a.req.Lookback)
	for i, s := range a.shards {
		guard := s.Roster().Guard(a.cut.positions[i], batch.Span{From: from - 1, To: to})
		for _, selector := range a.shadowed {
			if expr, err := engine.Parse(selector); err == nil {
				guard.Cover(parser.ExtractSelectors(expr)[0])
			}
		}
		if err := guard.Err(); err != nil {
			return a.expired(err)
		}
	}
	return nil
}

// newSent looks as far back as the attempt's query reads.
func (a *attempt) newSent(ctx context.Context) *sentSeries {
	g := a.req.Grid
	g.Start = min(g.Start, a.now)
	from := g.Start
	if len(a.query.selectors) > 0 {
		from = min(from, a.reads(g).From)
	}
	from -= engine.Lookback.Milliseconds() // A rule's window may be shorter than that of a selector on its name.
	s := &sentSeries{attempt: a, ctx: ctx, span: batch.Span{From: from - a.req.MaxStaleness.Milliseconds(), To: batch.Forever}, asked: a.req.Expr, results: a.req.results}
	if s.results == nil {
		s.results = map[string]*knownResults{}
	}
	return s
}

// merge expands the query.
func (s *sentSeries) merge() (string, error) {
	return s.expandWith(func(sent Sent) (string, error) { return s.derived.Merge(s.asked, sent) })
}

func (s *sentSeries) Results(query string) ([]labels.Labels, bool) {
	if s.results[query] == nil {
		s.results[query] = new(knownResults)
		s.ask(query, s.req.Grid)
	}
	return s.results[query].labels, !s.results[query].refused
}

// ask adds to what is known of a query's results. One that fails has none, and the query that it is part of fails too.
func (s *sentSeries) ask(query string, g engine.Grid) {
	req, known := Request{Expr: query, Grid: g, Options: s.req.Options, Quiet: s.req.Quiet, companion: s.alerting != nil}, s.results[query]
	req.MinCoverage, req.Limit, req.Source = 0, 0, certificate.Auto
	answer, err := s.Engine.answer(s.ctx, req)
	known.refused, known.settled = known.refused || err != nil && !Failed(err), answer.Certificate.Watermark >= certificate.Seconds(g.End)
	for _, series := range engine.ToMatrix(answer.Value) {
		known.labels = append(known.labels, series.Metric)
	}
}

// misjudged reports whether the answer has a sent series that may be a copy after all. The newest steps that it has
// need not be those for which the rules' results were known, since each query ends at its own watermark.
func (s *sentSeries) misjudged(ctx context.Context) bool {
	if s == nil || s.grid.Len() == 0 || !strings.Contains(s.req.Expr, engine.SentOnly) {
		return false
	}
	s.ctx = ctx
	unsettled := false
	for query, known := range s.results {
		if !known.settled || s.grid.Start != s.req.Grid.Start {
			s.ask(query, s.grid)
			unsettled = true
		}
	}
	if !unsettled {
		return false
	}
	text, err := s.merge()
	return err == nil && text != s.merged
}

func (s *sentSeries) Doubt(mark labels.Labels) bool {
	s.doubted = append(s.doubted, mark)
	return s.req.countsDoubted
}

func (s *sentSeries) LeftOut(selector string) {
	if !slices.Contains(s.leftOut, selector) {
		s.leftOut = append(s.leftOut, selector)
	}
}

func (s *sentSeries) warnings() (all []string) {
	for _, selector := range s.leftOut {
		all = append(all, fmt.Sprintf(`Vouch: samples that were sent as %s are left out, since a recording rule has that name, and they may be copies of its results. Select them with __sent__="".`, selector))
	}
	return all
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
