package query

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording"
)

// findTopOnes evaluates the computed k of each topk and bottomk, if coverage may turn on one. Like judgeValues, it comes before
// the attempt takes a slot of the exact path. A query that reads rules must have its view.
func (a *attempt) findTopOnes(ctx context.Context) (err error) {
	a.topOnes = nil
	mayLack := a.evidence.Missing > 0 || (a.view != nil && a.view.HasEvidence())
	mayWithhold := mayLack && a.req.MinCoverage > 0 && !a.req.prefetch
	if !mayWithhold || !coverage.HasComputedK(a.query.Expr) {
		return nil
	}
	expr, err := engine.Resolve(a.query.Expr, a.req.Grid)
	if err != nil {
		return err
	}
	a.topOnes, err = coverage.FindTopOnes(expr, a.grid, func(k parser.Expr, g engine.Grid) (promql.Matrix, error) { return a.evaluateK(ctx, k, g) })
	return err
}

// evaluateK returns the values of a part of the query, with nothing withheld.
func (a *attempt) evaluateK(ctx context.Context, k parser.Expr, g engine.Grid) (promql.Matrix, error) {
	if a.query.rules == nil {
		return a.askAtCut(ctx, k, g)
	}
	part := a.query.rules.Part(k)
	if slices.ContainsFunc(slices.Collect(part.Rules), a.reader.InCycleWith) { // Such steps can be read only while the cycle is evaluated.
		return coverage.AlwaysOne(g), nil
	} else if !part.ReadsRules() {
		return a.askAtCut(ctx, k, g)
	}
	q, err := a.bindRules(new(atomic.Pointer[Prepared]), part, a.purse())
	if err != nil {
		return nil, err
	}
	nested := a.source.nest(q, a.req.Expr, g, recording.Lens{})
	nested.reader = a.reader
	if err := a.source.finish(ctx, nested, func(ctx context.Context, n *attempt) error { return n.evaluateQuery(ctx) }); err != nil {
		return nil, err
	}
	return engine.ToMatrix(nested.answer.Value), nil
}
