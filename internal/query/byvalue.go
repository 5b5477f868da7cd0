package query

import (
	"context"
	"errors"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/meter"
	"vouch/internal/wire/refusal"
)

// judgeValues finds the groups of count_values that lack too much, and the top ones. It comes once the grid is final, and before the
// attempt takes a slot of the exact path, since the queries that it asks may need one.
func (a *attempt) judgeValues(ctx context.Context) (err error) {
	a.byValue, a.topOnes, a.picks = nil, nil, picks{}
	if a.grid.Len() == 0 || a.req.prefetch || a.query.rules != nil || a.completeness.Count() == 0 {
		return nil
	}
	a.narrow()
	if err := a.findChoices(ctx); err != nil {
		return err
	}
	rule := a.coverageRule()
	least := a.req.MinCoverage
	if a.inReading() {
		least = a.shortBelow
	}
	if rule == nil || least == 0 || !rule.CountsValues() {
		return nil
	}
	completeness := a.completeness
	if a.inReading() {
		completeness = a.req.Assumption.Excused()
	}
	a.byValue, err = rule.ByValue(a.coverageCache(), completeness, least, a.grid, func(expr parser.Expr, g engine.Grid, producers []string) (promql.Matrix, error) {
		if a.req.Source != certificate.Summary { // A plan may have the members, but not for just those producers.
			expr = only(producers, expr, a.cfg.ProducerLabel)
		}
		return a.askAtCut(ctx, expr, g, 0)
	})
	if refused, ok := errors.AsType[*refusal.Error](err); ok && refused.Reason == refusal.Unplanned {
		return refusal.New(refusal.Unplanned, "producers are missing, and only raw samples show which counts of count_values they belong to; use source=auto, or min_coverage=0")
	}
	return err
}

// askAtCut evaluates another expression as of the attempt's cut, with nothing withheld.
func (a *attempt) askAtCut(ctx context.Context, expr parser.Expr, g engine.Grid, maxError float64) (promql.Matrix, error) {
	req := Request{Expr: engine.Print(expr), Grid: g, Options: a.req.Options, Quiet: true}
	at := a.cut
	at.Ceiling = a.evidence.Watermark
	req.Cut = at.String()
	req.MinCoverage = 0
	req.MaxError = maxError
	req.Limit = 0
	answer, err := a.Engine.answer(ctx, req)
	if answer.Certificate.Refused == refusal.CutExpired { // The client may have given no cut, and then only has to retry.
		err = a.expired(rosterview.ErrExpired)
	}
	if err != nil {
		return nil, err
	}
	m := engine.ToMatrix(answer.Value)
	points := int64(m.TotalSamples())
	return m, a.charge(meter.Cost{Bytes: 4*engine.Size(m) + 128*points, Work: 32 * points}) // It is yet to be sorted into groups.
}

// only narrows an expression to some producers, if that leaves their results as they are.
func only(producers []string, expr parser.Expr, producerLabel string) parser.Expr {
	const most = 1000 // A longer list would be refused as a regular expression.
	among := engine.OneOf(producerLabel, producers, most)
	if among == nil || !plan.Local(expr, producerLabel) {
		return expr
	}
	expr = engine.Clone(expr)
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		if s, ok := n.(*parser.VectorSelector); ok {
			s.LabelMatchers = append(s.LabelMatchers, among...)
		}
		return nil
	})
	return expr
}
