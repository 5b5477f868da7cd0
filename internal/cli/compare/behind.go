package compare

import (
	"context"
	"slices"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// A point may agree on what Prometheus has recorded, and still differ for a good reason: Vouch computes that name from other samples.
// So it is excused only if the rules agree at every step that it reads.

// A loadedRule is one of Vouch's recording rules.
type loadedRule struct {
	file, expr string
	interval   time.Duration
}

// differsBehind compares the rules of the recorded names in a query, at the steps that some of its points read. It returns a test for
// whether a point reads one that differs. within has the names whose rules are being compared already.
func (c *Comparison) differsBehind(ctx context.Context, query string, g grid, points []point, within []string) (func(point) bool, error) {
	expr, err := engine.Parse(query)
	if err != nil {
		return nil, err
	}
	g.start, g.end = points[0].Time, points[0].Time
	for _, p := range points {
		g.start, g.end = min(g.start, p.Time), max(g.end, p.Time)
	}
	var names []string
	for _, selector := range parser.ExtractSelectors(expr) {
		if name := engine.MetricName(selector); c.recordedByBoth[name] && !slices.Contains(within, name) {
			names = append(names, name)
		}
	}
	reads := map[model.Time]bool{}
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		for _, r := range c.loaded[name] {
			differing, err := c.differingSteps(ctx, r, r.stepsFor(expr, g), append(slices.Clip(within), name))
			if err != nil {
				return nil, err
			}
			for t := g.start; t <= g.end && differing != nil; t = t.Add(max(g.step, time.Millisecond)) {
				steps := r.stepsFor(expr, grid{start: t, end: t})
				first, _ := slices.BinarySearch(differing, steps.start)
				reads[t] = reads[t] || first < len(differing) && differing[first] <= steps.end
			}
		}
	}
	return func(p point) bool { return reads[p.Time] }, nil
}

// stepsFor returns the steps of a rule that a query may read on a grid.
func (r loadedRule) stepsFor(expr parser.Expr, g grid) grid {
	from, to := engine.Span(expr, engine.Grid{Start: int64(g.start), End: int64(g.end), Step: g.step.Milliseconds()}, r.interval)
	interval := r.interval.Milliseconds()
	steps := grid{model.Time((from + interval - 1) / interval * interval), model.Time(to / interval * interval), r.interval}
	if readsOneStep := to-from < int64(g.end-g.start)+interval; readsOneStep && g.step > 0 && g.step%r.interval == 0 {
		steps.step = g.step
	}
	return steps
}

// differingSteps returns them in order.
func (c *Comparison) differingSteps(ctx context.Context, r loadedRule, g grid, within []string) (all []model.Time, _ error) {
	for piece := range g.pieces {
		o, err := c.measure(ctx, r.expr, piece, func(point) bool { return true }, within...)
		if err != nil {
			return nil, err
		}
		for _, p := range o.differing {
			all = append(all, p.Time)
		}
	}
	slices.Sort(all)
	return slices.Compact(all), nil
}
