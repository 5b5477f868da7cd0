package query

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/cut"
	"vouch/internal/wire/refusal"
)

// farAhead is how far in the future an instant query must be for its time to be meant, and not to be a fast clock's "now".
const farAhead = time.Minute

const emptyWindowWarning = "A window or an offset of this query begins after the newest complete time, and so is empty. Ask for a range that ends now, such as \"Today so far\"."

// KeepingStarts is Engine.Query for a client. Grafana asks for "Today" as increase(x[1d]) at the coming midnight. That is
// answered at the watermark like any later time, but its windows must not move back with it, into yesterday.
func KeepingStarts(ctx context.Context, e *Engine, req Request) (*Answer, error) {
	if req.Grid.Step != 0 || millis(req.Grid.End-cut.Present(req.Cut, e.cfg.Now().UnixMilli())) <= farAhead {
		return e.Query(ctx, req)
	}
	metered, done := e.Metered(ctx)
	expr, err := engine.ParseFor(metered, req.Expr)
	done() // The queries below may need its turn.
	if _, refused := errors.AsType[*refusal.Error](err); refused || err != nil && ctx.Err() != nil {
		return Unanswered(req.Options), err
	} else if err != nil {
		return e.Query(ctx, req)
	}
	if expr, err = engine.Resolve(expr, req.Grid); err != nil {
		return e.Query(ctx, req)
	}
	// A query with the same selectors and no windows to speak of finds the watermark cheaply.
	probe := req
	cutting := windowCut{asked: req.Grid.End, by: math.MaxInt64 / 2}
	probe.Expr = cutting.text(expr)
	if !cutting.changed || len(parser.ExtractSelectors(expr)) == 0 {
		return e.Query(ctx, req)
	}
	probe.Source = certificate.Exact
	probe.MinCoverage = 0
	probe.Quiet = true
	probe.Encode = nil
	found, err := e.Query(ctx, probe)
	if err != nil {
		return found, err
	}
	at := min(req.Grid.End, int64(math.Round(found.Certificate.Watermark*1000)))
	cutting = windowCut{asked: req.Grid.End, by: millis(req.Grid.End - at), blank: true}
	req.Expr = cutting.text(expr)
	req.Grid = engine.Grid{Start: at, End: at}
	req.Cut = found.Certificate.Cut
	req.Quiet = true // Its text is new at every refresh.
	answer, err := e.Query(ctx, req)
	if err == nil && cutting.emptied {
		beforeLast := max(0, len(answer.Warnings)-1) // The last is about absence.
		if answer.Certificate.Certified != nil {
			beforeLast = max(1, beforeLast) // The first says that it is not certified.
		}
		answer.Warnings = slices.Insert(answer.Warnings, beforeLast, emptyWindowWarning)
	}
	return answer, err
}

// A windowCut rewrites an instant query for an earlier time, so that each selector reads what it would have, up to that time.
// Only the instant that was asked for stands for "so far". Any other that has yet to come has no samples.
type windowCut struct {
	asked int64         // the query's own time
	by    time.Duration // how much earlier
	blank bool          // a window of which nothing is left is to select no series

	changed bool // some window or offset is shorter
	emptied bool // nothing is left of some window
}

func (c *windowCut) text(expr parser.Expr) string {
	expr = engine.Clone(expr)
	c.rewrite(expr, false)
	return engine.Print(expr)
}

// rewrite changes a resolved expression in place. The steps of a subquery stay where they are, and so does what is read at them.
func (c *windowCut) rewrite(expr parser.Expr, stepped bool) {
	selector := func(s *parser.VectorSelector, window *time.Duration) {
		if c.follows(&s.Timestamp, &s.StartOrEnd, stepped) && c.shorten(&s.OriginalOffset, window) {
			s.LabelMatchers = append(s.LabelMatchers, labels.MustNewMatcher(labels.MatchNotEqual, "__future__", ""))
		}
	}
	switch n := expr.(type) {
	case *parser.VectorSelector:
		selector(n, nil)
	case *parser.MatrixSelector:
		selector(n.VectorSelector.(*parser.VectorSelector), &n.Range)
	case *parser.SubqueryExpr:
		c.rewrite(n.Expr, true)
		if c.follows(&n.Timestamp, &n.StartOrEnd, stepped) && c.shorten(&n.OriginalOffset, &n.Range) {
			n.Expr = &parser.AggregateExpr{Op: parser.TOPK, Param: &parser.NumberLiteral{}, Expr: n.Expr}
		}
	default:
		engine.EachChild(n, func(child *parser.Expr) { c.rewrite(*child, stepped) })
	}
}

// follows reports whether a node is evaluated at the query's time. If its @ names that time, it becomes `@ end()`, to move with it.
func (c *windowCut) follows(at **int64, edge *parser.ItemType, stepped bool) bool {
	if *at == nil {
		return !stepped
	}
	if **at != c.asked {
		return false
	}
	*at, *edge = nil, parser.END
	c.changed = true
	return true
}

// shorten takes the time out of an offset, and what is left of it out of a window. It reports whether the node is to be blanked.
func (c *windowCut) shorten(offset, window *time.Duration) bool {
	if *offset == 0 && window == nil {
		return false
	}
	c.changed = true
	beyond := max(0, c.by-*offset)
	*offset = max(0, *offset-c.by)
	empty := beyond > 0
	if window != nil {
		empty = *window <= beyond
		*window = max(time.Millisecond, *window-beyond)
	}
	c.emptied = c.emptied || empty
	return empty && c.blank
}
