package query

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/recording"
)

// findChoices evaluates what the aggregations that choose among their members do, if coverage may turn on that. Like judgeValues, it comes before
// the attempt takes a slot of the exact path. A query that reads rules must have its view.
func (a *attempt) findChoices(ctx context.Context) error {
	a.topOnes, a.picks = nil, picks{}
	mayLack := a.evidence.Missing > 0 || (a.view != nil && a.view.HasEvidence())
	mayWithhold := mayLack && a.req.MinCoverage > 0 && !a.req.prefetch
	if !mayWithhold {
		return nil
	} else if err := a.findTopOnes(ctx); err != nil {
		return err
	}
	return a.findPicks(ctx)
}

// findTopOnes evaluates the computed k of each topk and bottomk.
func (a *attempt) findTopOnes(ctx context.Context) error {
	if !coverage.HasComputedK(a.query.Expr) {
		return nil
	}
	expr, err := engine.Resolve(a.query.Expr, a.req.Grid)
	if err != nil {
		return err
	}
	a.topOnes, err = coverage.FindTopOnes(expr, a.grid, func(k parser.Expr, g engine.Grid) (promql.Matrix, error) {
		m, err := a.evaluatePart(ctx, k, g, 0)
		if err == errInCycle {
			return coverage.AlwaysOne(g), nil
		}
		return m, err
	})
	return err
}

var errInCycle = errors.New("its steps can be read only while their cycle is evaluated")

// evaluatePart returns the values of a part of the query, with no result withheld. Its windows lack the same steps of rules as the answer's.
func (a *attempt) evaluatePart(ctx context.Context, e parser.Expr, g engine.Grid, maxError float64) (promql.Matrix, error) {
	if a.query.rules == nil {
		return a.askAtCut(ctx, e, g, maxError)
	}
	part := a.query.rules.Part(e)
	if slices.ContainsFunc(slices.Collect(part.Rules), a.reader.InCycleWith) {
		return nil, errInCycle
	} else if !part.ReadsRules() {
		return a.askAtCut(ctx, e, g, maxError)
	}
	q, err := a.bindRules(new(atomic.Pointer[Prepared]), part, a.purse())
	if err != nil {
		return nil, err
	}
	var lens recording.Lens
	if own := a.lens(); own.Gaps {
		lens = recording.Lens{MinCoverage: own.MinCoverage, Gaps: true}
	}
	nested := a.source.nest(q, a.req.Expr, g, lens)
	nested.req.MinCoverage = 0
	nested.reader = a.reader
	if err := a.source.finish(ctx, nested, func(ctx context.Context, n *attempt) error { return n.evaluateQuery(ctx) }); err != nil {
		return nil, err
	}
	return engine.ToMatrix(nested.answer.Value), nil
}
