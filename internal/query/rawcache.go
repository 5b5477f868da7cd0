package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/tile"
	"vouch/internal/query/results"
)

// A panel that is answered from raw samples or from recording rules has a results cache too. So its viewers share one evaluation,
// and a refresh evaluates only the new steps. Besides a revision, a change of a rule's basis ends a cached step.

// rawResultsCache returns nil unless the request has the same value at a step whatever its other steps.
func (a *attempt) rawResultsCache() *resultsCache {
	q := a.query
	switch {
	case q.builtins > 0 || a.req.Source == certificate.Exact || !a.usualLookback() || a.req.Take != nil:
		return nil
	case q.rules != nil && q.rules.BySender():
		return nil
	case q.rules != nil && q.rules.Repeats():
		return a.resultsCache(nil)
	case !q.stepwise || a.req.Grid.Step == 0:
		return nil
	case a.variant == nil || a.variant.HasSketch() || q.Lists != nil:
		return a.resultsCache(nil)
	}
	// Summaries give the same points. So once the query is held or learned, they need only have its new steps.
	return a.resultsCache(a.variant)
}

// isStepwise reports whether an expression's value at a step follows from the samples up to that step alone.
func isStepwise(expr parser.Expr) bool {
	stepwise := !engine.DependsOnGrid(expr) && !engine.CallsInfo(expr)
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			looksAhead := n.Timestamp != nil || n.OriginalOffset < 0 || n.OriginalOffsetExpr != nil || n.Smoothed
			stepwise = stepwise && !looksAhead && !engine.SelectsSenders(n.LabelMatchers)
		case *parser.SubqueryExpr:
			stepwise = stepwise && n.Timestamp == nil && n.OriginalOffset >= 0 && n.OriginalOffsetExpr == nil
		}
		return nil
	})
	return stepwise
}

// fromRawCached is fromRaw under the lock of the request's results cache, if it has one.
func (a *attempt) fromRawCached(ctx context.Context) (err error) {
	m, err := a.lock(ctx, a.rawResultsCache())
	a.results = nil
	if err != nil {
		return err
	} else if m == nil {
		return a.fromRaw(ctx)
	}
	whole := false
	defer func() {
		if !whole { // It has panicked, and may have left the points half changed.
			a.empty(m)
		}
		m.unlock(a.othersWouldFail(nil, err))
	}()
	a.results = m
	err = a.fromRaw(ctx)
	whole = true
	return err
}

// freshSteps returns those of the attempt's grid that its results cache lacks. It gives the cache up if other things than samples go into the answer.
func (a *attempt) freshSteps() engine.Grid {
	isOfPast := func(n tile.Noted) bool { return n.Kind == tile.Pinned || n.Kind == tile.Lacking }
	m := a.results
	if m == nil || a.completeness.Unsummarized || a.viewed != nil && slices.ContainsFunc(a.viewed.Notes, isOfPast) {
		a.results = nil
		return a.grid
	} else if a.viewed == nil {
		return a.trim(m, nil)
	}
	basis := a.viewed.Basis()
	m.sameBefore = basis.FirstDifference(m.basis, a.grid.Start)
	if len(basis)+len(m.basis) > 0 && m.Grid().Start < a.grid.Start && a.grid.Step != 0 { // The basis says nothing of other steps than the request's.
		m.Keep(min(m.Grid().Len(), int((a.grid.Start-m.Grid().Start)/a.grid.Step)), m.Grid().Len())
	}
	m.basis = basis
	return a.trim(m, nil)
}

// finishCached is finish for the value of the fresh steps.
func (a *attempt) finishCached(value parser.Value, annos annotations.Annotations) {
	m := a.results
	r := results.Result{Value: value, Annotations: annos}
	if a.view.LackedPoints() {
		return
	}
	// An info, such as that a name may be no counter's, may outlast its step. A warning may not.
	if warnings, _ := annos.CountWarningsAndInfo(); len(annos) > 0 && (warnings == 0 || a.fresh.Len() == 1) {
		r.ByStep = []results.StepAnnotations{{Step: a.fresh.End, Annotations: annos}}
	}
	a.answerWith(m, r)
	if a.view != nil && len(a.view.Notes()) > 0 { // Some are found only by evaluating a step.
		m.positions = nil
	}
}
