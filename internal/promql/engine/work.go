package engine

import (
	"cmp"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/function"
	"vouch/internal/promql/window"
)

const (
	// LongWindow is where aggregates become cheaper than samples, in milliseconds.
	LongWindow = 20 * 60_000
	// LongStep is where they do so whatever the window.
	LongStep = LongWindow / 4
	// An edge of a window has up to edgeSamples decoded, and each of those takes a share of the time
	// of a sample that Prometheus's engine reads.
	edgeSamples, decodedShare = 1024, 16
)

// aggregatedBy returns the function by which aggregates should answer a call, or nil. The call is nil for a bare selector.
func aggregatedBy(call *parser.Call, width, step int64) *window.Function {
	switch {
	case call != nil && (width >= LongWindow || step >= LongStep):
		return window.Functions[call.Func.Name]
	case step >= LongStep:
		return window.Functions[""]
	}
	return nil
}

// A SeriesCounter counts the series that match a selector, and adds up for how many of the milliseconds
// from one time to another each was alive.
type SeriesCounter func(selector []*labels.Matcher, from, to int64) (series, alive int64)

// Work estimates how many samples a resolved expression reads, if they are an interval apart, and how
// many points its selectors give.
func Work(expr parser.Expr, g Grid, in Input, countSeries SeriesCounter, interval int64) (samples, points int64) {
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		v, ok := node.(*parser.VectorSelector)
		if !ok || isPlaceholder(v.LabelMatchers) {
			return nil
		}
		at, width, call := g, cmp.Or(in.Lookback, Lookback).Milliseconds(), (*parser.Call)(nil)
		for i, outer := range path {
			if sq, ok := outer.(*parser.SubqueryExpr); ok {
				at = SubqueryGrid(at, sq)
			} else if m, ok := outer.(*parser.MatrixSelector); ok {
				width = m.Range.Milliseconds()
				call, _ = path[max(0, i-1)].(*parser.Call)
			}
		}
		if v.Timestamp != nil {
			at = Grid{Start: *v.Timestamp, End: *v.Timestamp}
		}
		from, to := at.Start-v.OriginalOffset.Milliseconds()-width, at.End-v.OriginalOffset.Milliseconds()
		series, alive := countSeries(v.LabelMatchers, from+1, to)
		read, steps := series+alive/interval, min(series*int64(at.Len()), series+(alive+series*width)/max(1, at.Step))
		bare := !slices.ContainsFunc(path, func(n parser.Node) bool { _, ok := n.(*parser.MatrixSelector); return ok })
		if !in.EverySample && v.Timestamp == nil && at.Len() <= maxScanSteps && (bare || call != nil) && aggregatedBy(call, width, at.Step) != nil {
			read = series + min(read, 2*steps*edgeSamples+read/edgeSamples)/decodedShare
		}
		samples, points = samples+read, points+steps+series*int64(g.Len())*subqueryWork(path)
		return nil
	})
	return samples, points
}

// subqueryWork estimates what one series of the selector at the end of a path costs at each step, in
// functions that go through a subquery's window. After an aggregation, there are too few series to matter.
func subqueryWork(path []parser.Node) (work int64) {
	for _, node := range slices.Backward(path) {
		if _, ok := node.(*parser.AggregateExpr); ok {
			break
		} else if sq, ok := node.(*parser.SubqueryExpr); ok {
			work += int64(sq.Range/max(cmp.Or(sq.Step, SubqueryStep), time.Millisecond)) / 4
		}
	}
	return min(work, 1<<24)
}

// StepWork estimates what one series costs at each step of an expression, beyond reading its samples.
func StepWork(expr parser.Expr) (work int64) {
	const passTime = 80 * time.Second // a function goes through so much of a window in the time of one sample
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		if _, ok := node.(*parser.VectorSelector); ok {
			work = max(work, subqueryWork(path))
		} else if m, ok := node.(*parser.MatrixSelector); ok && len(path) > 0 && m.Range.Milliseconds() < LongWindow {
			if c, ok := path[len(path)-1].(*parser.Call); ok && !function.Extrapolates.In(c) {
				work = max(work, int64(m.Range/passTime))
			}
		}
		return nil
	})
	return 1 + work
}

// HoldsAllPoints reports whether an expression has one selector, whose results at all steps are sure to be in memory at once, as those of
// a quantile are. Those of a sum are not.
func HoldsAllPoints(expr parser.Expr) bool {
	selectors, mayStream := 0, false
	parser.Inspect(expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			selectors++
		case *parser.AggregateExpr:
			mayStream = mayStream || !dependsOnOrder(n.Op)
		case *parser.SubqueryExpr:
			mayStream = true
		}
		mayStream = mayStream || function.Collapses.In(node)
		return nil
	})
	return selectors == 1 && !mayStream
}
