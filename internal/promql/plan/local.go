package plan

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
)

// maxLagSpread keeps `x / x offset 1w` from becoming one part, which would read the whole week.
const maxLagSpread = int64(time.Hour / time.Millisecond)

// locality decides what one producer can evaluate alone. It is the producer label's name.
type locality string

// local reports whether each result of e comes from one producer's series and carries that
// producer's label. Then e over the fleet is the disjoint union of e over each producer.
func (p locality) local(e parser.Expr) bool {
	switch n := e.(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		return true
	case *parser.ParenExpr:
		return p.local(n.Expr)
	case *parser.UnaryExpr:
		return p.local(n.Expr)
	case *parser.SubqueryExpr:
		return p.local(n.Expr)
	case *parser.Call:
		return p.localCall(n)
	case *parser.AggregateExpr:
		return p.local(n.Expr) && constant(n.Param) && p.named(n.Grouping) != n.Without && !p.is(n.Param)
	case *parser.BinaryExpr:
		return p.localBinary(n)
	}
	return false
}

// Local reports whether each producer's results of e follow from its own series alone.
func Local(e parser.Expr, producerLabel string) bool { return locality(producerLabel).local(e) }

func (p locality) localCall(c *parser.Call) bool {
	const needsAll = function.Collapses | function.SortsByValue | function.SortsByLabel
	if needsAll.In(c) || (function.WritesLabel.In(c) && p.is(c.Args[1])) {
		return false
	}
	inputs := 0
	for _, arg := range c.Args {
		if !constant(arg) {
			inputs++
			if !p.local(arg) {
				return false
			}
		}
	}
	return inputs == 1
}

func (p locality) localBinary(b *parser.BinaryExpr) bool {
	m := b.VectorMatching
	switch {
	case b.LHS.Type() == parser.ValueTypeScalar:
		return constant(b.LHS) && p.local(b.RHS)
	case b.RHS.Type() == parser.ValueTypeScalar:
		return constant(b.RHS) && p.local(b.LHS)
	case m.FillValues.LHS != nil || m.FillValues.RHS != nil:
		return false
	case constant(b.RHS): // A switch such as `and on() (vector(1) == 1)`.
		drivenByLeft := b.Op == parser.LAND || b.Op == parser.LUNLESS || m.Card == parser.CardManyToOne
		return drivenByLeft && !p.named(m.Include) && p.local(b.LHS)
	case p.named(m.MatchingLabels) != m.On || !p.local(b.LHS) || !p.local(b.RHS):
		return false
	}
	_, left := Window(b.LHS)
	_, right := Window(b.RHS)
	return max(left-right, right-left) <= maxLagSpread
}

func (p locality) named(names []string) bool { return slices.Contains(names, string(p)) }

// is reports whether e is the producer label's name in quotes.
func (p locality) is(e parser.Expr) bool {
	s, ok := engine.Unwrap(e).(*parser.StringLiteral)
	return ok && s.Val == string(p)
}

// constant reports whether e reads no series.
func constant(e parser.Expr) bool { return e == nil || len(selectorsOf(e)) == 0 }

// soundShapes are some that have passed checkShape. A hundred thousand rules have a few hundred.
var soundShapes [1 << 12]atomic.Pointer[ID]

// checkShape says why a part, and any other of its shape, cannot be planned.
func checkShape(p *Part) error {
	known := &soundShapes[int(binary.LittleEndian.Uint16(p.Shape[:]))%len(soundShapes)]
	if id := known.Load(); id != nil && *id == p.Shape {
		return nil
	}
	if err := affordable(p.expr, partLimit); err != nil {
		return err
	}
	if err := faultless(p.expr); err != nil {
		return err
	}
	known.Store(new(p.Shape))
	return nil
}

// faultless says what the engine finds wrong with e even where it has no series to read, such as a
// bad regular expression. No producer would evaluate it there, so nobody would say so.
func faultless(e parser.Expr) error {
	e = engine.Clone(e)
	parser.Inspect(e, func(n parser.Node, _ []parser.Node) error {
		if sq, ok := n.(*parser.SubqueryExpr); ok {
			sq.Range = cmp.Or(sq.Step, engine.SubqueryStep) // One step shows as much as a million.
		}
		return nil
	})
	_, annos, err := engine.Eval(context.Background(), e, engine.Grid{}, engine.Input{})
	if err == nil && len(annos) > 0 {
		err = annos[slices.Min(slices.Collect(maps.Keys(annos)))]
	}
	return err
}

// summarizable says why a query has no steady answer for each step, if it has none.
func summarizable(expr parser.Expr) (why error) {
	if engine.DependsOnGrid(expr) {
		return errors.New("it depends on the request's own start, end or step")
	}
	if !engine.Printable(expr) {
		return errors.New("it has a fraction of a millisecond, or a label named like a number or a keyword")
	}
	if expr.Type() == parser.ValueTypeMatrix {
		if _, raw := engine.Unwrap(expr).(*parser.MatrixSelector); raw {
			return errors.New("it asks for raw samples")
		}
	}
	parser.Inspect(expr, func(node parser.Node, path []parser.Node) error {
		var at *int64
		var ahead bool
		switch n := node.(type) {
		case *parser.VectorSelector:
			at = n.Timestamp
			ahead = n.Smoothed || n.OriginalOffset < 0
			if engine.SelectsSenders(n.LabelMatchers) {
				why = errors.New("it selects by " + engine.SenderLabel + ", and summaries have each scrape only once")
			}
		case *parser.SubqueryExpr:
			at = n.Timestamp
			ahead = n.OriginalOffset < 0
		case *parser.Call:
			if function.Selects.In(n) {
				why = errors.New("info() chooses its series while it runs")
			} else if n.Func.Name == "resets" && slices.ContainsFunc(path, skipsBuckets.In) { // Unlike rate, it does not warn of a gauge.
				why = errors.New("it counts resets under a function that has the engine read histograms without their buckets")
			}
		}
		if at != nil {
			why = errors.New("it uses the @ modifier")
		} else if ahead {
			why = errors.New("it reads samples later than the step, which are not final at the watermark")
		}
		return nil
	})
	return why
}

// A Piece is a part of an expression that any group of producers can evaluate apart from the rest.
type Piece struct {
	Expr parser.Expr
	Grid engine.Grid // the expression's, or that of the subquery which it is in
	// Condense means that Expr aggregates over producers, and is for engine.Condense.
	Condense bool
}

// mostSubquerySteps bounds the grid of a piece within a subquery. The API allows about as many.
const mostSubquerySteps = 11_000

// Scatter puts a placeholder, named by its position in the result, in place of each of the largest
// pieces of a resolved expression that is evaluated on a grid. The placeholder takes the results of all groups together.
// It stays out of absent, which reads its selector.
func Scatter(expr *parser.Expr, g engine.Grid, producerLabel string) (pieces []Piece) {
	placeholder := func(p Piece, place parser.Expr) parser.Expr {
		pieces = append(pieces, p)
		return &parser.ParenExpr{Expr: engine.Placeholder(strconv.Itoa(len(pieces) - 1)), PosRange: place.PositionRange()}
	}
	local := locality(producerLabel).local
	entersSubqueries := !calls(*expr, skipsBuckets) // Those reach the selectors beneath a subquery too.
	var visit func(*parser.Expr, engine.Grid)
	visit = func(e *parser.Expr, g engine.Grid) {
		if sq, ok := (*e).(*parser.SubqueryExpr); ok && entersSubqueries {
			if inner := engine.SubqueryGrid(g, sq); 0 < inner.Len() && inner.Len() <= mostSubquerySteps {
				visit(&sq.Expr, inner)
			}
			return
		}
		if c, ok := (*e).(*parser.Call); ok && c.Func.Name == "absent" || (*e).Type() == parser.ValueTypeMatrix {
			return
		}
		if (*e).Type() == parser.ValueTypeVector && local(*e) {
			*e = inOrderOf(*e, placeholder(Piece{Expr: *e, Grid: g}, *e))
		} else if c, ok := (*e).(*parser.Call); ok && function.StatsOnly.In(c) && !hasRange(c) {
			return // The engine finds counter resets in the selectors below, and warns if it then adds them up.
		} else if agg, ok := (*e).(*parser.AggregateExpr); ok && engine.Condensable(agg) && local(agg.Expr) {
			*e = engine.Conclude(agg, placeholder(Piece{Expr: agg, Grid: g, Condense: true}, agg.Expr))
		} else {
			engine.EachChild(*e, func(child *parser.Expr) { visit(child, g) })
		}
	}
	visit(expr, g)
	return pieces
}

// skipsBuckets has the functions beneath which the engine reads histograms without their buckets.
const skipsBuckets = function.StatsOnly | function.ReadsSelector

// MayMistakeResets reports whether the pieces of an expression, which gave these annotations, may have found other resets than
// the whole would. The engine finds a counter's by its buckets in any case. It finds a gauge's by the count alone if the
// functions above need no buckets, and a piece lacks some of those. Only text tells the annotations of other servers apart.
func MayMistakeResets(expr parser.Expr, annos annotations.Annotations) bool {
	for text := range annos {
		if strings.HasPrefix(text, annotations.NativeHistogramNotCounterWarning.Error()) {
			return calls(expr, function.StatsOnly)
		}
	}
	return false
}

func calls(e parser.Expr, wanted function.Trait) (found bool) {
	parser.Inspect(e, func(n parser.Node, _ []parser.Node) error {
		found = found || wanted.In(n)
		return nil
	})
	return found
}

func hasRange(e parser.Expr) (found bool) {
	parser.Inspect(e, func(n parser.Node, _ []parser.Node) error {
		_, is := n.(*parser.MatrixSelector)
		found = found || is
		return nil
	})
	return found
}
