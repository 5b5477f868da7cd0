// Package engine is Prometheus's PromQL parser and engine, with three additions.
//
// A placeholder is a node that stands for a vector computed elsewhere, which lets the stock engine finish
// a query whose lower parts came from summaries.
//
// A merge is a sum, avg, min, max, stddev or stdvar. Each is computed from a summary of its operand, so
// its result does not depend on the order of series, and agrees bit for bit with one merged from producers'
// summaries. The stock engine evaluates the operand, and the result goes back in as a placeholder.
//
// A scan evaluates a query's leaves over floats, with Prometheus's functions but less copying.
//
// As in a default Prometheus, metric names are dropped at once, not at the end of the query, and
// start timestamps are not used.
package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/storage"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/function"
	"vouch/internal/sched/meter"
)

// Prometheus's defaults.
const (
	// Lookback is how far back a selector looks for a series' latest sample.
	Lookback = 5 * time.Minute

	// SubqueryStep is the step of a subquery that names none.
	SubqueryStep = time.Minute

	defaultMaxSamples = 50_000_000
)

// Input is what an expression is evaluated over. Every field is optional.
type Input struct {
	Raw storage.Queryable

	// Placeholders has an entry, even if nil, for each placeholder in the expression, with points on the steps of
	// the grid where that placeholder is evaluated. A placeholder has no value between or after its points.
	Placeholders map[string]promql.Matrix

	Lookback   time.Duration // for raw samples
	MaxSamples int           // in memory at once
	// EverySample has each window computed from all its samples, and not from aggregates, to check those.
	EverySample bool
	// Apart means that Raw has only some of the producers. See IsDuplicateMatch.
	Apart bool
	// Yield, if not nil, is called between series, and may wait for a core.
	Yield func()
}

// Eval evaluates expr on g. It modifies neither expr nor the placeholders, and the caller owns the result,
// which is a promql.Matrix sorted by labels unless g is an instant. All of it is charged to the
// context's meter, on which the result stays.
func Eval(ctx context.Context, expr parser.Expr, g Grid, in Input) (parser.Value, annotations.Annotations, error) {
	if t := expr.Type(); g.Step != 0 && t != parser.ValueTypeVector && t != parser.ValueTypeScalar {
		return nil, nil, fmt.Errorf("invalid expression type %q for range query, must be Scalar or instant Vector", parser.DocumentedType(t))
	}
	ev := newEvaluation(ctx, in)
	defer ev.close()
	v, err := ev.value(expr, g)
	if err == nil {
		err = ev.handOver(v)
	}
	return v, ev.annotations, err
}

// An evaluation is one call of Eval.
type evaluation struct {
	ctx         context.Context
	in          Input
	annotations annotations.Annotations
	meter       *meter.Meter
	kept        int64                         // bytes on the meter
	groups      map[*parser.AggregateExpr]int // for the estimate of their cost
	held        int                           // samples in merges that wait for the expression around them
	infoDepth   int                           // how many calls of info() enclose the current node
	borrowed    []func()                      // give back the memory of the placeholders that it has filled

	aggregating *parser.AggregateExpr  // the last whose operand was begun
	unscannable *parser.VectorSelector // the last that a scan has given up on
}

func newEvaluation(ctx context.Context, in Input) evaluation {
	in.MaxSamples = cmp.Or(in.MaxSamples, defaultMaxSamples)
	return evaluation{ctx: ctx, in: in, meter: meter.Of(ctx)}
}

// keep charges bytes until the evaluation ends or drops them.
func (ev *evaluation) keep(bytes int64) error {
	err := ev.meter.Charge(ev.ctx, meter.Cost{Bytes: bytes})
	if err == nil {
		ev.kept += bytes
	}
	return err
}

// yield offers the core to others, and then says whether to go on.
func (ev *evaluation) yield() error {
	if ev.in.Yield != nil {
		ev.in.Yield()
	}
	return ev.ctx.Err()
}

// dropTo refunds all that was kept since kept was mark.
func (ev *evaluation) dropTo(mark int64) {
	ev.meter.Refund(ev.kept - mark)
	ev.kept = mark
}

// handOver leaves only the result on the meter.
func (ev *evaluation) handOver(result parser.Value) error {
	ev.dropTo(0)
	return ev.meter.Charge(ev.ctx, meter.Cost{Bytes: Size(result)})
}

func (ev *evaluation) close() {
	ev.dropTo(0)
	for _, recycle := range ev.borrowed {
		recycle()
	}
}

func (ev *evaluation) value(expr parser.Expr, g Grid) (parser.Value, error) {
	if placeholder := asPlaceholder(expr); placeholder != nil {
		m, err := ev.placeholder(placeholder, g)
		if err != nil {
			return nil, err
		}
		return result(copyPoints(m), g), nil
	}
	expr, err := prepare(expr, g)
	if err != nil {
		return nil, err
	}
	if agg := asMerge(expr); agg != nil {
		m, err := ev.merge(agg, g)
		if err != nil {
			return nil, err
		}
		return result(m, g), nil
	}
	if m, recycle, err := ev.scan(expr, g); err != nil {
		return nil, err
	} else if m != nil {
		defer recycle()
		return result(copyPoints(m), g), nil
	}
	if err := ev.substituteWithin(expr, g); err != nil {
		return nil, err
	}
	v, _, err := ev.run(expr, g)
	return v, err
}

// matrix evaluates a prepared vector expression. The result is only to be read, and only until
// recycle is called.
func (ev *evaluation) matrix(expr parser.Expr, g Grid) (m promql.Matrix, recycle func(), err error) {
	if placeholder := asPlaceholder(expr); placeholder != nil {
		m, err = ev.placeholder(placeholder, g)
		return m, func() {}, err
	}
	if agg := asMerge(expr); agg != nil {
		m, err = ev.merge(agg, g)
		return m, func() {}, err
	}
	if m, recycle, err = ev.scan(expr, g); m != nil || err != nil {
		return m, recycle, err
	}
	if err := ev.substituteWithin(expr, g); err != nil {
		return nil, nil, err
	}
	v, recycle, err := ev.run(expr, g)
	return ToMatrix(v), recycle, err
}

// substitute makes a prepared expression ready for the stock engine: it fills the placeholders, and turns
// each merge and scan into one.
func (ev *evaluation) substitute(expr *parser.Expr, g Grid) error {
	if placeholder := asPlaceholder(*expr); placeholder != nil && placeholder.Series != nil {
		return nil
	} else if placeholder != nil {
		m, err := ev.placeholder(placeholder, g)
		fill(placeholder, m, g)
		return err
	}
	if agg := asMerge(*expr); agg != nil {
		var ref reference
		if ev.infoDepth > 0 {
			ref, _ = referenceOf(agg)
		}
		position := (*expr).PositionRange()
		m, err := ev.merge(agg, g)
		*expr = standIn(ref.placeholder(m, g), position)
		return cmp.Or(err, ev.hold(m))
	}
	if ev.infoDepth == 0 {
		if m, recycle, err := ev.scan(*expr, g); err != nil {
			return err
		} else if m != nil {
			ev.borrowed = append(ev.borrowed, recycle)
			*expr = standIn(filled(m, g), (*expr).PositionRange())
			return ev.hold(m)
		}
	}
	return ev.substituteWithin(*expr, g)
}

func (ev *evaluation) hold(m promql.Matrix) error {
	if ev.held += m.TotalSamples(); ev.held > ev.in.MaxSamples {
		return promql.ErrTooManySamples("query execution")
	}
	return nil
}

// substituteWithin is substitute for the operands of an expression that the stock engine evaluates.
func (ev *evaluation) substituteWithin(expr parser.Expr, g Grid) (err error) {
	switch n := Unwrap(expr).(type) {
	case *parser.MatrixSelector:
		return nil
	case *parser.AggregateExpr:
		if dependsOnOrder(n.Op) && ev.infoDepth == 0 {
			return ev.evaluateOperand(n, g)
		}
		ev.aggregating = n
		onlyCounts := n.Op == parser.COUNT || n.Op == parser.GROUP
		if ev.infoDepth == 0 && (n.Op == parser.COUNT_VALUES || g.Len() > manySteps && onlyCounts) {
			return ev.evaluateOperand(n, g)
		}
	case *parser.Call:
		if isInfo(n) {
			ev.infoDepth++
			defer func() { ev.infoDepth-- }()
		} else if readsItsSelector(n) {
			return nil
		}
	case *parser.SubqueryExpr:
		if g = SubqueryGrid(g, n); g.Len() > maxSteps {
			return meter.Exceeded("a subquery has %d steps, and the limit is %d; coarsen its step, or shorten its range or the query's", g.Len(), maxSteps)
		}
	case *parser.StepInvariantExpr:
		g.End = min(g.End, g.Start) // The engine evaluates the first step and copies it to the rest.
	}
	EachChild(Unwrap(expr), func(child *parser.Expr) {
		if err == nil {
			err = ev.substitute(child, g)
		}
	})
	if b, ok := Unwrap(expr).(*parser.BinaryExpr); ok && ev.in.Apart {
		exposeDuplicates(b, g)
	}
	return err
}

// readsItsSelector reports whether a call takes more from a selector of raw samples than its values.
func readsItsSelector(call *parser.Call) bool {
	if !function.ReadsSelector.In(call) {
		return false
	}
	selector, ok := Unwrap(call.Args[0]).(*parser.VectorSelector)
	return ok && !isPlaceholder(selector.LabelMatchers)
}

// dependsOnOrder is true of the aggregations that choose, and take the first of equals, such as 0 and -0.
func dependsOnOrder(op parser.ItemType) bool {
	return op == parser.TOPK || op == parser.BOTTOMK || op == parser.LIMITK || op == parser.QUANTILE
}

// manySteps is where it starts to matter for an aggregation's cost that its groups are fewer than its members.
const manySteps = 100

// evaluateOperand makes a placeholder of an aggregation's operand, and counts its groups.
// Where order matters, Prometheus leaves it to its storage, but ours must come out alike on every
// server. Shorter labels come first, so that host-9 precedes host-10.
func (ev *evaluation) evaluateOperand(agg *parser.AggregateExpr, g Grid) error {
	position := agg.Expr.PositionRange()
	m, recycle, err := ev.matrix(agg.Expr, g)
	if err != nil {
		return err
	}
	ev.borrowed = append(ev.borrowed, recycle)
	if results := quantiles(agg, m, g); results != nil { // What is left for the stock engine is to pass them on.
		agg.Op = parser.MAX
		agg.Param = nil
		m = results
	}
	if dependsOnOrder(agg.Op) {
		m = narrowOperand(agg, m, g)
		slices.SortFunc(m, func(a, b promql.Series) int {
			return cmp.Or(cmp.Compare(a.Metric.ByteSize(), b.Metric.ByteSize()), labels.Compare(a.Metric, b.Metric))
		})
	}
	if agg.Op == parser.COUNT_VALUES || g.Len() > manySteps {
		ev.noteGroups(agg, countGroups(agg, m))
	}
	agg.Expr = standIn(filled(m, g), position)
	if agg.Param == nil {
		return nil
	}
	return ev.substitute(&agg.Param, g)
}

func (ev *evaluation) noteGroups(agg *parser.AggregateExpr, n int) {
	if ev.groups == nil {
		ev.groups = map[*parser.AggregateExpr]int{}
	}
	ev.groups[agg] = n
}

// standIn puts a placeholder in parentheses. They keep the position of what it replaces, for annotations,
// and keep timestamp() and absent() from taking it for a selector.
func standIn(placeholder *parser.VectorSelector, position posrange.PositionRange) parser.Expr {
	return &parser.ParenExpr{Expr: placeholder, PosRange: position}
}

// placeholder returns the caller's points for a placeholder, as far as they lie within g.
func (ev *evaluation) placeholder(placeholder *parser.VectorSelector, g Grid) (promql.Matrix, error) {
	given, ok := ev.in.Placeholders[placeholder.Name]
	if !ok {
		return nil, fmt.Errorf("no values were given for the placeholder %q", placeholder.Name)
	}
	m := make(promql.Matrix, 0, len(given))
	for _, s := range given {
		if s = clip(s, g.Start, g.End); !isEmpty(s) {
			m = append(m, s)
		}
	}
	return m, nil
}

func asPlaceholder(expr parser.Expr) *parser.VectorSelector {
	if n, ok := Unwrap(expr).(*parser.VectorSelector); ok && isPlaceholder(n.LabelMatchers) {
		return n
	}
	return nil
}

func asMerge(expr parser.Expr) *parser.AggregateExpr {
	if n, ok := Unwrap(expr).(*parser.AggregateExpr); ok {
		if _, ok := merges[n.Op]; ok {
			return n
		}
	}
	return nil
}
