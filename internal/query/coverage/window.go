package coverage

import (
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/batch"
)

// Windows returns the times at which a missing sample bears on the query's steps, and the first at which
// it evaluates a selector. The lookback is no part of them: once a series has its next sample, an instant
// selector is as right as if none had been missed.
func (r *Rule) Windows(g engine.Grid) (windows batch.Span, first int64) {
	windows, first = batch.Span{From: batch.Forever, To: batch.Never}, batch.Forever
	var walk func(e parser.Node, start, end, width int64)
	walk = func(e parser.Node, start, end, width int64) {
		shift := func(at *int64, offset int64) {
			if at != nil {
				start, end = *at, *at
			}
			start, end = start-offset, end-offset
		}
		switch n := e.(type) {
		case *parser.SubqueryExpr:
			shift(n.Timestamp, n.OriginalOffset.Milliseconds())
			start -= n.Range.Milliseconds()
		case *parser.MatrixSelector:
			width = n.Range.Milliseconds()
		case *parser.VectorSelector:
			shift(n.Timestamp, n.OriginalOffset.Milliseconds())
			windows, first = batch.Span{From: min(windows.From, start-width), To: max(windows.To, end)}, min(first, start)
		}
		for child := range parser.ChildrenIter(e) {
			walk(child, start, end, width)
		}
	}
	walk(r.expr, g.Start, g.End, 1)
	return windows, first
}
