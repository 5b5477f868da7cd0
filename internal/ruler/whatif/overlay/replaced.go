package overlay

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

// A pod that goes without stale markers leaves its last values in the lookback. Once it has a successor nobody misses
// it, and a total counts both. Nothing is in doubt about that, so every reading but Saved gives it the markers.

// addEndings ends a series at the turn that it missed, but not before its producer's successor began, so that the time
// between the two is no dip.
func (o *Overlay) addEndings(u use, f *Fleet) {
	if u.ranged || len(f.Replacements) == 0 { // A range passes over markers.
		return
	}
	for p := range f.missed(f.Completeness) {
		successor, replaced := f.Replacements[p.Key()]
		if !replaced || p.Gone == batch.Forever {
			continue
		}
		for _, m := range p.Missing {
			at := max(m.From+1, successor.By.Born)
			if isOpen(m) && o.reads.From < at && at <= o.reads.To {
				u.selector.Missing(p.Catalog, m.Of, func(l labels.Labels) {
					o.patchOf(p.ID, l).endsAt = at
					o.readsBackTo = min(o.readsBackTo, at-trendWithin)
				})
			}
		}
	}
}

// settledAfter is how long a series must have lasted to be taken for the state of a pod, and not for the report of a job.
const settledAfter = 2 * 60_000

// endAt returns a series' samples with a marker after them, unless they are a report.
func endAt(name string, saved []promql.Sample, at int64) []promql.Sample {
	recent, _ := slices.BinarySearchFunc(saved, promql.Sample{T: at - trendWithin}, byTime) // Not every query reads more.
	if recent == len(saved) || isMarker(saved[len(saved)-1]) || isReport(name, saved[recent:]) {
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
