package coverage

import (
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/wire/batch"
)

// Windows returns the times at which a missing sample bears on the query's steps, and the first at which
// it evaluates a selector. The lookback is no part of them: once a series has its next sample, an instant
// selector is as right as if none had been missed.
func (r *Rule) Windows(g engine.Grid) (windows batch.Span, first int64) {
	windows, first = batch.Span{From: batch.Forever, To: batch.Never}, batch.Forever
	r.eachWindow(g, func(start, end, width int64) {
		windows = batch.Span{From: min(windows.From, start-width), To: max(windows.To, end)}
		first = min(first, start)
	})
	return windows, first
}

// AsksPresence reports whether the query has absent, absent_over_time or present_over_time.
func (r *Rule) AsksPresence() (asks bool) {
	parser.Inspect(r.expr, func(n parser.Node, _ []parser.Node) error {
		asks = asks || n != nil && function.AsksPresence.In(n)
		return nil
	})
	return asks
}

// RestingOn withholds everything at the steps of g where a span makes up over a tenth of what some selector reads,
// and is not longer ago than a limit. Counting any overlap would silence a rule for as long as its window.
func (r *Rule) RestingOn(span batch.Span, limit int64, g engine.Grid) (withheld []Withheld) {
	for i := range g.Len() {
		step := g.At(i)
		r.eachWindow(engine.Grid{Start: step, End: step}, func(start, end, width int64) {
			if from := start - width; 10*max(0, min(end, span.To)-max(from, span.From)) > end-from && end <= span.To+limit {
				withheld = append(withheld, Withheld{From: step, To: step})
			}
		})
	}
	return joinRuns(withheld, g.Step)
}

// eachWindow visits each selector with the first and the last time at which it is evaluated on g, and its range.
func (r *Rule) eachWindow(g engine.Grid, visit func(start, end, width int64)) {
	var walk func(e parser.Node, start, end, width int64)
	walk = func(e parser.Node, start, end, width int64) {
		shift := func(at *int64, offset int64) {
			if at != nil {
				start, end = *at, *at
			}
			start -= offset
			end -= offset
		}
		switch n := e.(type) {
		case *parser.SubqueryExpr:
			shift(n.Timestamp, n.OriginalOffset.Milliseconds())
			start -= n.Range.Milliseconds()
		case *parser.MatrixSelector:
			width = n.Range.Milliseconds()
		case *parser.VectorSelector:
			shift(n.Timestamp, n.OriginalOffset.Milliseconds())
			visit(start, end, width)
		}
		for child := range parser.ChildrenIter(e) {
			walk(child, start, end, width)
		}
	}
	walk(r.expr, g.Start, g.End, 1)
}
