package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/sched/meter"
)

// standsAlone reports whether an aggregation in a query that reads rules has the same value as a query of its own.
func (a *attempt) standsAlone(e parser.Expr) bool {
	needsContext := func(matchers []*labels.Matcher) bool { // A reading treats these by what is around them.
		if a.overlay == nil {
			return false
		}
		own, _ := a.lens().Reading.For(matchers)
		return own.Kind == reading.None || own.At != 0 || reading.MayBeUp(matchers)
	}
	isOwn := func(matchers []*labels.Matcher) bool {
		return ownseries.SelectsBuiltin(matchers) || a.query.seesAlerts && ownseries.AlertsByPattern(matchers) != nil
	}
	selectors := parser.ExtractSelectors(e)
	return a.req.Source != certificate.Exact && a.usualLookback() && !slices.ContainsFunc(selectors, needsContext) && !slices.ContainsFunc(selectors, isOwn)
}

// evaluateAggregations gives such aggregations' placeholders their values.
func (a *attempt) evaluateAggregations(ctx context.Context, all []rulebook.Aggregation) error {
	var lens recording.Lens
	if a.overlay != nil {
		lens.Reading = a.lens().Reading
	}
	a.aggregations = make(map[string]promql.Matrix, len(all))
	for _, each := range all {
		a.aggregations[each.Placeholder] = nil
		if each.Grid.Len() == 0 {
			continue
		}
		parser.Inspect(each.Expr, func(n parser.Node, _ []parser.Node) error {
			if s, ok := n.(*parser.VectorSelector); ok {
				_, s.LabelMatchers = lens.Reading.For(s.LabelMatchers) // The plan has no marks.
			}
			return nil
		})
		text := engine.Print(each.Expr)
		q, err := a.cache.get(ctx, text, a.cfg.ProducerLabel, a.now, nil)
		if err != nil {
			return err
		}
		nested := a.source.nest(q, text, each.Grid, lens)
		nested.req.Quiet = a.req.Quiet || a.req.Cut != ""
		if err := a.source.finish(ctx, nested, func(ctx context.Context, n *attempt) error { return n.evaluateQuery(ctx) }); err != nil {
			return err
		}
		a.source.note(nested)
		a.aggregations[each.Placeholder] = engine.ToMatrix(nested.answer.Value)
		a.answer.Warnings = append(a.answer.Warnings, nested.answer.Warnings...)
		a.answer.Infos = append(a.answer.Infos, nested.answer.Infos...)
		if err := a.charge(meter.Cost{Bytes: engine.Size(nested.answer.Value)}); err != nil {
			return err
		}
	}
	return nil
}
