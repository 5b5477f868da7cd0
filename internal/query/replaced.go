package query

import (
	"maps"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// A pod that goes without stale markers leaves its last values in the lookback. Once it has a successor nobody misses it, so nothing
// holds those back, and a total counts both. What is here makes up its markers, for the check that comes before an alert changes.

// endings are the stale markers that replaced producers have left out.
type endings struct {
	at        map[string]int64 // by the labels' bytes
	producers map[string]bool
	selectors [][]*labels.Matcher
}

// endings returns those that the query could see. A series ends at the turn that it missed, but not before its
// producer's successor began, so that the time between the two is no dip.
func (a *attempt) endings() endings {
	e, replacements := endings{at: map[string]int64{}, producers: map[string]bool{}}, a.freshReplacements()
	if len(replacements) == 0 {
		return e
	}
	reads := a.reads(a.grid)
	parser.Inspect(a.query.expr, func(n parser.Node, path []parser.Node) error {
		s, ok := n.(*parser.VectorSelector)
		if !ok || selectsOwn(s.LabelMatchers) || slices.ContainsFunc(path, isRange) { // A range passes over markers.
			return nil
		}
		e.selectors = append(e.selectors, s.LabelMatchers)
		selector := roster.NewSelector(s.LabelMatchers)
		for p := range a.completeness.Absent {
			by, replaced := replacements[p.ID]
			if !replaced || p.Gone == batch.Forever {
				continue
			}
			for _, m := range p.Missing {
				if at := max(m.From+1, by.By.Born); (m.Of == nil || m.Of.Open()) && reads.From < at && at <= reads.To {
					selector.Missing(p.Catalog, m.Of, func(l labels.Labels) { e.at[string(l.Bytes(nil))], e.producers[p.ID] = at, true })
				}
			}
		}
		return nil
	})
	return e
}

func isRange(n parser.Node) bool {
	_, ok := n.(*parser.MatrixSelector)
	return ok
}

// addTo has a filling make up the markers too.
func (e endings) addTo(f *filling) *filling {
	f.ends = e.at
	maps.Copy(f.producers, e.producers)
	if len(f.selectors) == 0 {
		f.selectors = e.selectors
	}
	for _, at := range e.at {
		f.reads.From = min(f.reads.From, at-trendWithin)
	}
	return f
}

// settledAfter is how long a series must have lasted to be taken for the state of a pod, and not for the report of a job.
const settledAfter = 2 * 60_000

// endAt returns a series' samples with a marker after them, unless they are a report.
func endAt(name string, saved []promql.Sample, at int64) []promql.Sample {
	if len(saved) == 0 || isMarker(saved[len(saved)-1]) || isReport(name, saved) {
		return saved
	}
	return append(saved, marker(max(at, saved[len(saved)-1].T+1)))
}

// isReport reports whether a series was brief, or had its only change just before its end. Each run of a job
// replaces the last, and rules count on the lookback to keep what it had to say. A late change of `up` says only that a pod
// stopped before whoever scraped it.
func isReport(name string, saved []promql.Sample) bool {
	last := saved[len(saved)-1]
	if last.T-saved[0].T < settledAfter {
		return true
	}
	changed := slices.IndexFunc(saved, func(s promql.Sample) bool { return s.F != saved[0].F })
	return name != "up" && changed > 0 && last.T-saved[changed].T < settledAfter && !slices.ContainsFunc(saved[changed:], func(s promql.Sample) bool { return s.F != last.F })
}
