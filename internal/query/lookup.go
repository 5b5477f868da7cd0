package query

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/gaps"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/recall"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/spread"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// smallLookup is the cost up to which a lookup is not worth queueing for again.
const smallLookup = 1_000_000

// Lookup returns every acknowledged sample, for listing the series and labels that the selectors
// match from start to end, once the exact budget has room for that. The context is from Metered, and keeps the turn.
func (e *Engine) Lookup(ctx context.Context, selectors [][]*labels.Matcher, start, end int64) (storage.Queryable, error) {
	return e.lookup(ctx, selectors, selectors, &batch.Span{From: start - 1, To: end}, nil)
}

// LookupNames is like Lookup, but only for listing the metrics' names. Completion asks for those
// by a pattern at each keystroke, and no rule need be evaluated for that.
func (e *Engine) LookupNames(ctx context.Context, selectors [][]*labels.Matcher, start, end int64) (storage.Queryable, error) {
	return e.lookup(ctx, selectors, slices.DeleteFunc(slices.Clone(selectors), isMerePattern), &batch.Span{From: start - 1, To: end}, nil)
}

// LookupSent is like Lookup, without the series that rules and the cluster make up.
func (e *Engine) LookupSent(ctx context.Context, selectors [][]*labels.Matcher, _, _ int64) (storage.Queryable, error) {
	return e.lookup(ctx, selectors, nil, nil, nil)
}

// isMerePattern reports whether a selector asks nothing but that the name be one of several.
func isMerePattern(matchers []*labels.Matcher) bool {
	return engine.MetricName(matchers) == "" && !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
}

// LookupWarnings says which recorded series a lookup may lack. The label is the one whose values are listed, if any.
func (e *Engine) LookupWarnings(selectors [][]*labels.Matcher, label string, start, end int64) []string {
	if e.derived == nil {
		return nil
	}
	book := e.derived.KnownRecordings().Book()
	onlyNames := label == model.MetricNameLabel
	if len(selectors) == 0 && !onlyNames { // What rules merely keep is among the saved labels, and their own are listed.
		if i := slices.IndexFunc(book.Rules, func(r *rulebook.Rule) bool { return r.MakesLabel(label) }); i >= 0 {
			return []string{fmt.Sprintf("Vouch: the labels that recording rules such as %s compute are left out, since no selector is given.", book.Rules[i].Name)}
		}
	}
	for _, matchers := range selectors {
		isCutShort := e.listedFrom(matchers, start, end) > start && !(onlyNames && isMerePattern(matchers))
		if isCutShort && book.Bind(&parser.VectorSelector{LabelMatchers: matchers}) != nil {
			return []string{"Vouch: the series that recording rules had only before the last hour of the range are left out, since a selector takes any name."}
		}
	}
	return nil
}

// listedFrom returns the time from which a lookup evaluates rules. A selector that takes any name would have it evaluate the history of all.
func (e *Engine) listedFrom(matchers []*labels.Matcher, start, end int64) int64 {
	if engine.TakesAnyName(matchers) {
		return max(start, min(end, e.Now())-RuleHistory.Milliseconds())
	}
	return start
}

// recorded returns some saved samples together with the steps of rules from start to end, for one selector.
// It returns nil if that matches no rule. Without a selection, they are the newest.
func (e *Engine) recorded(ctx context.Context, matchers []*labels.Matcher, start, end int64, at *Selection) (over func(storage.Queryable) storage.Queryable, _ error) {
	options, now, logged := Defaults(), e.Now(), uint64(0)
	if at != nil {
		options.Cut, now, logged = at.token, at.fixed.cut.Taken, at.fixed.logged
	}
	rules, err := e.derived.Recordings(ctx, logged)
	if err != nil || rules.Book().Bind(&parser.VectorSelector{LabelMatchers: matchers}) == nil {
		return nil, err
	}
	shards, err := e.ShardsAtHand(ctx)
	if err != nil {
		return nil, err
	}
	end = min(end, now)
	// A rule that reads no series, as vector(1) does, has had steps for ever.
	start = max(start, min(gaps.Shards{Readers: shards}.Earliest(), rules.Terms.First(), end-RuleHistory.Milliseconds()))
	if start > end || end < 0 {
		return nil, nil
	}
	req := rangeOf(matchers, start, end, options)
	if at != nil {
		req.lens = &recording.Lens{MinCoverage: at.minCoverage, Gaps: at.minCoverage > 0}
	}
	req.Take = func(ctx context.Context, s Snapshot) error {
		if view := s.a.view; view != nil {
			over = view.Only
		}
		if at == nil {
			return nil
		}
		return s.a.settleCopies(ctx)
	}
	_, err = e.Query(ctx, req)
	return over, err
}

// rangeOf returns a request for all the samples of a selector from start to end.
func rangeOf(matchers []*labels.Matcher, start, end int64, o Options) Request {
	o.MinCoverage = 0
	return Request{Expr: fmt.Sprintf("%s[%dms]", rulebook.Selector(engine.ForQuery(matchers)), end-start+1), Grid: engine.Grid{Start: end, End: end}, Options: o, Quiet: true}
}

// listDerived returns the series that rules and the cluster make up.
func (e *Engine) listDerived(ctx context.Context, selectors [][]*labels.Matcher, start, end int64) (storage.Queryable, error) {
	var found []labels.Labels
	for _, matchers := range selectors {
		over, err := e.recorded(ctx, matchers, e.listedFrom(matchers, start, end), end, nil)
		if err != nil {
			return nil, err
		} else if over == nil {
			continue
		}
		q, _ := over(spread.Union{}).Querier(start, end) // It cannot fail, and holds nothing.
		for set := q.Select(ctx, false, nil, matchers...); set.Next(); {
			found = append(found, set.At().Labels())
		}
	}
	return e.derived.List(ctx, selectors, start, end, found)
}

// Samples is like Lookup, for reading the samples of one selector.
func (e *Engine) Samples(ctx context.Context, matchers []*labels.Matcher, start, end int64) (storage.Queryable, error) {
	return e.samples(ctx, matchers, start, end, nil)
}

func (e *Engine) samples(ctx context.Context, matchers []*labels.Matcher, start, end int64, at *Selection) (storage.Queryable, error) {
	saved, over, err := e.layers(ctx, matchers, start, end, at)
	if err != nil {
		return nil, err
	}
	return over(saved), nil
}

// layers returns a selector's saved samples, and what lays over them the series that rules and the cluster make up.
func (e *Engine) layers(ctx context.Context, matchers []*labels.Matcher, start, end int64, at *Selection) (saved storage.Queryable, over func(storage.Queryable) storage.Queryable, err error) {
	if e.derived == nil {
		saved, err = e.lookup(ctx, [][]*labels.Matcher{matchers}, nil, nil, at)
		return saved, func(saved storage.Queryable) storage.Queryable { return saved }, err
	}
	if isOnlyOwn(matchers) {
		own, err := e.alertsOf(at, matchers)
		return spread.Union{}, func(storage.Queryable) storage.Queryable { return at.upToCut(own.Builtin()) }, err
	}
	withRules, err := e.recorded(ctx, matchers, start, end, at) // Its queries take turns of their own, so it comes first.
	if err != nil {
		return nil, nil, err
	}
	if saved, err = e.lookup(ctx, [][]*labels.Matcher{matchers}, nil, nil, at); err != nil {
		return nil, nil, err
	}
	alerts, err := e.alertsOf(at, matchers)
	return saved, func(all storage.Queryable) storage.Queryable {
		all = ownseries.WithAlerts(all, alerts, true, true)
		if withRules != nil {
			return withRules(all)
		}
		return all
	}, err
}

// isOnlyOwn reports whether a selector has only what the cluster makes up. What is sent under such a name could only be forged.
func isOnlyOwn(matchers []*labels.Matcher) bool {
	return ownseries.SelectsBuiltin(matchers) && engine.MetricName(matchers) != ownseries.Alerts
}

// shardsOf returns those of a selection, or if that is nil, those that have every acknowledged sample of some selectors.
func (e *Engine) shardsOf(ctx context.Context, at *Selection, selectors [][]*labels.Matcher) ([]shard.Reader, error) {
	if at != nil {
		return at.fixed.shards, nil
	}
	need := needOf(selectors, e.cfg.ProducerLabel)
	need.Timely = true // These replies have no watermark to say where they end.
	return e.shardsFor(ctx, need)
}

func (e *Engine) lookup(ctx context.Context, selectors, evaluated [][]*labels.Matcher, derivedIn *batch.Span, at *Selection) (storage.Queryable, error) {
	shards, err := e.shardsOf(ctx, at, selectors)
	if err != nil {
		return nil, err
	}
	var derived spread.Union
	if e.derived != nil && derivedIn != nil { // Its queries take turns of their own, so it comes before this one's.
		listed, err := e.listDerived(ctx, evaluated, derivedIn.From+1, derivedIn.To)
		if err != nil {
			return nil, err
		}
		derived = spread.Union{{Queryable: listed}}
	}
	// Counting the matches can take as long as a small lookup, so it needs a turn of its own.
	if err := meter.Of(ctx).Admit(ctx, smallLookup); err != nil {
		return nil, err
	}
	scopes := e.cache.selectorStates.OfLookup(selectors).ByShard(len(shards))
	var cost atomic.Int64
	err = spread.Do(ctx, len(shards), func(int) bool { return false }, e.cfg.Budget, func(ctx context.Context, i int) error {
		if err := scopes[i].Fill(ctx, shards[i].Roster()); err != nil {
			return err
		}
		cost.Add(recall.SeriesCost * int64(scopes[i].Size(shards[i].Roster()).Series))
		return nil
	})
	if err != nil {
		return nil, err
	}
	if err := meter.Of(ctx).Admit(ctx, cost.Load()); err != nil {
		return nil, err
	}
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		var all spread.Union
		span := batch.Span{From: max(mint, batch.Never+1) - 1, To: maxt}
		for i, s := range shards {
			s = e.fullest(i, s, span)
			position := s.Position()
			if at != nil {
				position = at.fixed.cut.Positions[i]
			}
			if len(selectors) == 0 || !s.Roster().Lacks(scopes[i], position, span) {
				all = append(all, spread.Member{Queryable: at.samplesOf(s, position), Elsewhere: elsewhere(s)})
			}
		}
		return append(all, derived...).QuerierWith(e.cfg.Budget, mint, maxt)
	}), nil
}
