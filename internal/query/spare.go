package query

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/roster/rosterview"
	"vouch/internal/storage/feeds"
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
	wide     rosterview.Completeness // as it was before it was narrowed to the grid
}

// foresee returns the series of which the answer will show nothing at some of its fresh steps.
func (a *attempt) foresee() (spared feeds.Withheld) {
	if a.req.MinCoverage == 0 || a.query.rules != nil || !a.mayBeStale() || a.completeness.Count() == 0 {
		return nil
	}
	rule := a.coverageRule()
	if rule == nil || coverage.HasComputedK(a.query.Expr) {
		return nil
	}
	f := &foresight{wide: *a.completeness}
	f.wide.Lists = slices.Clone(f.wide.Lists)
	f.withheld, f.blank = a.withholdByRoster()
	a.foreseen = f

	apart := map[string]bool{}
	isMixed := func(l labels.Label) bool {
		if _, known := apart[l.Name]; !known {
			apart[l.Name] = rule.Separates(l.Name)
		}
		return !apart[l.Name]
	}
	for _, w := range f.withheld[:min(len(f.withheld), mostSpared)] {
		isByLabels := !w.Bare && w.Shard == coverage.Shard{}
		if isByLabels && w.To >= a.fresh.Start && !slices.ContainsFunc(w.Pattern, isMixed) {
			spared.Add(w.Pattern, engine.Grid{Start: w.From, End: w.To, Step: a.grid.Step})
		}
	}
	return spared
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
