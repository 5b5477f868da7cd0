package slabs

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
	"vouch/internal/storage/feeds"
)

// A need is steps that a view cannot show at some position, and that a job can supply.
type need struct {
	view    *view
	feeders []feeds.Feeder
	grid    engine.Grid

	// If the view has the steps as of another position, stale has them, and the rest is about the producers that tell the two apart.
	stale         []extent
	base          uint64          // the earliest, if it has been joined from several
	joined        feeds.Stretches // those, or nil
	changed       int
	changedSeries int64
	underPartials bool // as in feeds.Change
}

func (n need) missing() bool { return n.stale == nil }

// after reports whether the view has the steps as of a later position than one.
func (n *need) after(position uint64) bool { return !n.missing() && n.base > position }

// repairable reports whether it is worth while to evaluate only the producers that have changed.
func (n *need) repairable() bool { return !n.missing() && 2*n.changed < len(n.feeders) }

// retractable reports whether evaluating the changed producers at the base gives the very values that went
// into the stale steps. A collector on another kind of processor may have rounded differently.
func (n *need) retractable(f *feeds.Feeds, position uint64) bool {
	clean := n.view.Def.Merge.Kind != summary.Ranks && !n.underPartials
	for _, r := range n.stale {
		r.Block = r.Within(n.grid.Start, n.grid.End)
		clean = clean && !r.isDisqualified()
	}
	return clean && !(n.after(position) && n.mayHavePartials(f))
}

func (n *need) stretches() feeds.Stretches {
	if n.joined != nil {
		return n.joined
	}
	return feeds.Stretches{{First: n.grid.Start, Last: n.grid.End, Base: n.base}}
}

// joinRepairs makes one need of a view's stale steps that follow one another, so that its late producers are read once.
func joinRepairs(f *feeds.Feeds, needs []need) []need {
	joined := needs[:0]
	for _, n := range needs {
		if last := len(joined) - 1; last >= 0 && joined[last].mayJoin(f, &n) {
			joined[last].join(&n)
		} else {
			joined = append(joined, n)
		}
	}
	return joined
}

// mayJoin rules out steps that may have a collector's partials. A producer is taken out of all the joined steps, even those that already have its change.
func (n *need) mayJoin(f *feeds.Feeds, next *need) bool {
	follows := n.grid.End+n.grid.Step == next.grid.Start
	if !follows || n.missing() || next.missing() || n.stretches().Has(next.base) {
		return false
	}
	return n.repairable() == next.repairable() && !n.mayHavePartials(f)
}

func (n *need) mayHavePartials(f *feeds.Feeds) bool {
	return slices.ContainsFunc(n.feeders, func(one feeds.Feeder) bool { return f.LastOffered(one.Producer) >= n.grid.Start })
}

func (n *need) join(next *need) {
	n.joined = append(n.stretches(), next.stretches()...)
	n.grid.End = next.grid.End
	n.stale = append(n.stale, next.stale...)
	n.base = min(n.base, next.base)
	n.changed = max(n.changed, next.changed)
	n.changedSeries = max(n.changedSeries, next.changedSeries)
	n.underPartials = n.underPartials || next.underPartials
}

// work estimates the samples that meeting the need reads and the values that it computes.
func (n *need) work(f *feeds.Feeds) int64 {
	const assumedInterval, longestRead = 10_000, 3600_000
	series := 2 * n.changedSeries
	if !n.repairable() {
		series = 0
		for _, feeder := range n.feeders {
			series += int64(feeder.Series)
		}
	}
	def := n.view.Def
	if def.Long() && n.grid.Len() > 8 {
		series = max(1, int64(float64(series)*f.ShareAlive(n.view.input, n.grid)))
		always := func(_ []*labels.Matcher, from, to int64) (int64, int64) { return series, series * (to - from) }
		samples, points := engine.Work(def.Expr, n.grid, engine.Input{}, always, assumedInterval)
		return (samples + points) / int64(len(def.Selectors))
	}
	return series * (int64(n.grid.Len())*def.StepWork + (n.grid.End-n.grid.Start+min(def.Reach-def.Lag, longestRead))/assumedInterval)
}

func workOf(f *feeds.Feeds, needs []need) (work int64) {
	for i := range needs {
		work += needs[i].work(f)
	}
	return work
}
