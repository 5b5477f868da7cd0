package query

import (
	"context"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
	"vouch/internal/query/coverage"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/feeds"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

// While a backlog comes in, most of what it makes stale is withheld anyway. So coverage is judged before the summaries are read,
// and the shards are told which series they need not mend. The same verdict then withholds them, and no results cache keeps their points.

// mostSpared bounds the groups that each shard is told of.
const mostSpared = 1024

// A foresight is the verdict on coverage, where that was needed before the values.
type foresight struct {
	withheld []coverage.Withheld
	blank    bool
	hidden   certificate.Run         // the last steps, of which nothing is shown, and which are therefore not read
	wide     rosterview.Completeness // as it was before it was narrowed to the grid
}

// foresee returns nil if nothing can be withheld, or if that takes the values.
func (a *attempt) foresee() *foresight {
	goesByRoster := a.req.MinCoverage > 0 && a.query.rules == nil
	if a.foreseen != nil || !goesByRoster || a.completeness.Count() == 0 {
		return a.foreseen
	} else if a.coverageRule() == nil || coverage.HasComputedK(a.query.Expr) {
		return nil
	}
	f := &foresight{wide: *a.completeness, hidden: certificate.NoSteps}
	f.wide.Lists = slices.Clone(f.wide.Lists)
	f.withheld, f.blank = a.withholdByRoster()
	a.foreseen = f
	return f
}

// leaveHidden takes off the fresh steps those last ones at which a panel shows nothing, and returns how many they are.
// No results cache has them then, so a backlog does not put it out of date.
func (a *attempt) leaveHidden() (steps int) {
	isForViewer := a.req.isClients() || a.req.prefetch || a.req.isLoad
	isPanel := isForViewer && !a.nested && a.req.Take == nil
	if a.foreseen != nil {
		a.foreseen.hidden = certificate.NoSteps
	}
	if !isPanel || !a.query.stepwise || a.fresh.Len() == 0 {
		return 0
	}
	// A refusal quotes the values, and a held view should have no hole. Only many backlogs make either dear.
	if (a.evidence.Cached.Steps == 0 && a.cut.Served == nil) || a.foresee() == nil {
		return 0
	}
	f := a.foreseen
	first := max(a.fresh.Start, a.coverageRule().FirstHidden(a.coverageCache(), a.completeness, f.withheld, a.grid))
	if first > a.fresh.End {
		return 0
	} else if a.completeness.Forgotten > a.reads(engine.Grid{Start: first, End: first}).From { // Those series are in no catalog.
		return 0
	}
	f.hidden = certificate.Run{First: first, Last: a.fresh.End}
	steps = a.fresh.Len()
	a.fresh.End = first - max(a.fresh.Step, 1)
	return steps - a.fresh.Len()
}

// keepInUse asks now and then for no steps of the views that are kept up only while they are read. They are needed once the hosts are back.
// The results cache may be nil.
func (a *attempt) keepInUse(ctx context.Context, m *resultsCache, candidates [][]plan.Entry) {
	const every = 20_000
	if m != nil {
		if a.now < m.usedAt+every {
			return
		}
		m.usedAt = a.now
	}
	var requests []slabs.ReadRequest
	for _, entries := range candidates {
		if e := entries[0]; a.held != nil || e.Learned {
			none := engine.Grid{Start: a.grid.End + e.Def.Step, End: a.grid.End, Step: e.Def.Step}
			requests = append(requests, slabs.ReadRequest{View: e.ID, Grid: none, MayDefer: batch.Forever})
		}
	}
	if len(requests) > 0 {
		_ = a.ask(ctx, requests, make([]slabs.ReadResponse, len(requests))) // The answer needs nothing of them.
	}
}

// valued returns the steps before those that leaveHidden has left.
func (a *cutState) valued() engine.Grid {
	g := a.grid
	if a.foreseen != nil {
		g.End = min(g.End, a.foreseen.hidden.First-max(g.Step, 1))
	}
	return g
}

// spared returns the series of which the answer will show nothing at some of its fresh steps.
func (a *attempt) spared() (spared feeds.Withheld) {
	if !a.mayBeStale() || a.foresee() == nil {
		return nil
	}
	for w := range a.sparable {
		if a.isFresh(w) {
			spared.Add(w.Pattern, engine.Grid{Start: w.From, End: w.To, Step: a.grid.Step})
		}
	}
	return spared
}

func (a *attempt) isFresh(w coverage.Withheld) bool {
	return w.To >= a.fresh.Start && w.From <= a.fresh.End
}

// sparable yields the foreseen groups whose values bear on no other.
func (a *attempt) sparable(yield func(coverage.Withheld) bool) {
	rule, withheld := a.coverageRule(), a.foreseen.withheld
	apart := map[string]bool{}
	isMixed := func(l labels.Label) bool {
		if _, known := apart[l.Name]; !known {
			apart[l.Name] = rule.Separates(l.Name)
		}
		return !apart[l.Name]
	}
	for _, w := range withheld[:min(len(withheld), mostSpared)] {
		isByLabels := !w.Bare && w.Shard == coverage.Shard{}
		if isByLabels && !slices.ContainsFunc(w.Pattern, isMixed) && !yield(w) {
			return
		}
	}
}

// mayBeStale reports whether some shard has a revision that no round has repaired.
func (a *cutState) mayBeStale() bool {
	for i, s := range a.shards {
		if a.scratch.matched[i] && s.Roster().LastRevision() > s.Served() {
			return true
		}
	}
	return false
}

// forgetForesight comes before the grid changes.
func (a *cutState) forgetForesight() {
	if a.foreseen != nil {
		*a.completeness = a.foreseen.wide
		a.foreseen = nil
	}
}

// firstSpared returns the first fresh step at which the summaries that were read are out of date for a withheld group, or batch.Forever.
func (a *cutState) firstSpared() int64 {
	first := batch.Forever
	for i := 0; a.foreseen != nil && i < len(a.scratch.responses); i++ {
		first = min(first, a.scratch.responses[i].Spared)
	}
	return first
}
