package query

import (
	"context"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/meter"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

const (
	// seriesCost is what listing a series takes, in the exact budget's unit of one sample.
	seriesCost = 30
	// smallLookup is the cost up to which a lookup is not worth queueing for again.
	smallLookup = 1_000_000
)

// Lookup returns every acknowledged sample, for listing the series and labels that the selectors
// match from start to end, once the exact budget has room for that. The context is from Metered, and keeps the turn.
func (e *Engine) Lookup(ctx context.Context, selectors [][]*labels.Matcher, start, end int64) (storage.Queryable, error) {
	return e.lookup(ctx, selectors, selectors, &batch.Span{From: start - 1, To: end})
}

// LookupNames is like Lookup, but only for listing the metrics' names. Completion asks for those
// by a pattern at each keystroke, and no rule need be evaluated for that.
func (e *Engine) LookupNames(ctx context.Context, selectors [][]*labels.Matcher, start, end int64) (storage.Queryable, error) {
	return e.lookup(ctx, selectors, slices.DeleteFunc(slices.Clone(selectors), isMerePattern), &batch.Span{From: start - 1, To: end})
}

// isMerePattern reports whether a selector asks nothing but that the name be one of several.
func isMerePattern(matchers []*labels.Matcher) bool {
	return engine.MetricName(matchers) == "" && !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel })
}

// LookupWarnings says which recorded series a lookup may lack. As in a query, a selector that takes any name does not evaluate every rule.
// The label is the one whose values are listed, if any.
func (e *Engine) LookupWarnings(selectors [][]*labels.Matcher, label string) []string {
	onlyNames := label == model.MetricNameLabel
	if e.derived == nil {
		return nil
	} else if len(selectors) == 0 && !onlyNames { // What rules merely keep is among the saved labels.
		if unseen := e.derived.Labelling(label); len(unseen) > 0 {
			return []string{unseenWarning(unseen)}
		}
	}
	for _, matchers := range selectors {
		if !engine.TakesAnyName(matchers) || onlyNames && isMerePattern(matchers) {
			continue
		}
		if _, unseen := e.derived.Shadows((&parser.VectorSelector{LabelMatchers: matchers}).String()); len(unseen) > 0 {
			return []string{unseenWarning(unseen)}
		}
	}
	return nil
}

// Stored is like Lookup, but without the series that rules derive.
func (e *Engine) Stored(ctx context.Context, selectors [][]*labels.Matcher) (storage.Queryable, error) {
	return e.lookup(ctx, selectors, nil, nil)
}

func (e *Engine) lookup(ctx context.Context, selectors, evaluated [][]*labels.Matcher, derivedIn *batch.Span) (storage.Queryable, error) {
	need := needOf(selectors, e.cfg.ProducerLabel)
	need.Timely = true // These replies have no watermark to say where they end.
	shards, err := e.shardsFor(ctx, need)
	if err != nil {
		return nil, err
	}
	var derived union
	if e.derived != nil && derivedIn != nil { // Its queries take turns of their own, so it comes before this one's.
		listed, err := e.derived.List(ctx, evaluated, derivedIn.From+1, derivedIn.To)
		if err != nil {
			return nil, err
		}
		derived = union{{Queryable: listed}}
	}
	// Counting the matches can take as long as a small lookup, so it needs a turn of its own.
	if err := meter.Of(ctx).Admit(ctx, smallLookup); err != nil {
		return nil, err
	}
	var ready []roster.Selector
	for _, matchers := range selectors {
		ready = append(ready, roster.NewSelector(matchers))
	}
	scopes := make([]*roster.Scope, len(shards))
	var cost int64
	for i, s := range shards {
		scopes[i] = roster.NewScope(ready)
		if err := scopes[i].Fill(ctx, s.Roster()); err != nil {
			return nil, err
		}
		cost += seriesCost * int64(scopes[i].Size(s.Roster()).Series)
	}
	if err := meter.Of(ctx).Admit(ctx, cost); err != nil {
		return nil, err
	}
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		var all union
		span := batch.Span{From: max(mint, batch.Never+1) - 1, To: maxt}
		for i, s := range shards {
			if len(selectors) == 0 || !s.Roster().Lacks(scopes[i], s.Position(), span) {
				all = append(all, member{s.Latest(), elsewhere(s)})
			}
		}
		return append(all, derived...).Querier(mint, maxt)
	}), nil
}
