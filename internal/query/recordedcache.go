package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/tile"
)

// A panel over recorded names has a results cache like any other, so that a refresh evaluates one step and copies the rest.
// Besides a revision, a change of its basis ends a cached step.

// keepsResults reports whether the request reads rules, and has the same value at a step whatever its other steps.
func (a *attempt) keepsResults() bool {
	q := a.query
	return q.rules != nil && q.rules.Repeats() && q.builtins == 0 && a.req.Source != certificate.Exact && a.usualLookback() && a.req.takeView == nil
}

// fromRulesCached is fromRaw under the lock of the request's results cache, if it has one.
func (a *attempt) fromRulesCached(ctx context.Context) (err error) {
	m := a.resultsCache()
	a.results = nil
	if m == nil || !a.lock(m) {
		return a.fromRaw(ctx)
	}
	whole := false
	defer func() {
		if !whole { // It has panicked, and may have left the points half changed.
			a.empty(m)
		}
		m.unlock(err != nil && !a.evidence.Blank)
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
	if m == nil || a.completeness.Unsummarized || slices.ContainsFunc(a.viewed.Notes, isOfPast) {
		a.results = nil
		return a.grid
	}
	basis := a.viewed.Basis()
	m.sameBefore = basis.FirstDifference(m.basis, a.grid.Start)
	if len(basis)+len(m.basis) > 0 && m.grid.Start < a.grid.Start && a.grid.Step != 0 { // The basis says nothing of other steps than the request's.
		m.keep(min(m.grid.Len(), int((a.grid.Start-m.grid.Start)/a.grid.Step)), m.grid.Len())
	}
	m.basis = basis
	return a.trim(m)
}

// finishCached is finish for the value of the fresh steps.
func (a *attempt) finishCached(value parser.Value, annos annotations.Annotations) {
	m, r := a.results, result{value: value, annos: annos}
	if a.view.LackedPoints() {
		return
	}
	// An info, such as that a name may be no counter's, may outlast its step. A warning may not.
	if warnings, _ := annos.CountWarningsAndInfo(); len(annos) > 0 && (warnings == 0 || a.fresh.Len() == 1) {
		r.annotated = []stepAnnotations{{a.fresh.End, annos}}
	}
	a.answerWith(m, r)
	if len(a.view.Notes()) > 0 { // Some are found only by evaluating a step.
		m.positions = nil
	}
}
