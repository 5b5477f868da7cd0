// Package forms has the forms in which summaries may answer one expression: with or without a sketch, and with
// its lists of label values as they are, left out, or kept apart. It says which to try, and which to plan.
package forms

import (
	"context"

	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/plan"
)

// A Query is a parsed expression.
type Query struct {
	Expr     parser.Expr
	Lists    *Lists           // nil if it has no long ones
	Bytes    int64            // about what it takes
	Patterns []engine.Pattern // which are not in that, as other queries may share them

	Split       *plan.Split // the usual one; nil if Unplannable says why
	Unplannable error
	Reach, Lag  int64 // as of a definition, if Split is not nil

	sets []*variantSet // in the order to try
}

// Parse charges the context's meter. If refuse has a reason why the expression is not for summaries, it is not split.
func (c *ListCache) Parse(ctx context.Context, text, producerLabel string, refuse func(parser.Expr) error) (Query, error) {
	expr, general, lists, compiled, err := c.parse(ctx, text)
	if err != nil {
		return Query{}, err
	}
	q := Query{Expr: expr, Lists: lists, Bytes: int64(4096+16*len(text)) + compiled, Unplannable: refuse(expr)}
	if lists != nil {
		q.Bytes = int64(4096+16*(len(general)+min(len(text), plan.MaxLiteral))) + compiled
	}
	q.Patterns = engine.Patterns(parser.ExtractSelectors(expr))
	switch {
	case q.Unplannable != nil:
	case lists != nil:
		q.sets, q.Unplannable = lists.split(text, general, expr, producerLabel)
	default:
		q.sets, q.Unplannable = variantSetsOf(text, expr, producerLabel)
	}
	if q.Unplannable != nil {
		return q, nil
	}
	q.Split = q.sets[0].usual.Split
	for _, set := range q.sets {
		for _, h := range set.usual.Placeholders { // A short text can have thousands.
			q.Bytes += int64(1024 + 4*len(h.Part.Text))
		}
	}
	resolved, err := engine.Resolve(expr, engine.Grid{})
	if err == nil {
		q.Reach, q.Lag = plan.Window(resolved)
	}
	return q, err
}
