package program

import (
	"fmt"
	"math"
	"slices"
	"time"
	"unique"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/cells"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/plan"
	"vouch/internal/promql/shape"
	"vouch/internal/promql/summary"
	"vouch/internal/promql/window"
)

// These leave large expressions, and long lists of labels, to the engine. That can be interrupted, and compiling cannot.
const mostNodes, mostNames = 32, 64

// A compiler turns the common forms of expression into instructions. Each of its steps returns the labels of its outputs.
// Wherever the engine might fail or hesitate, such as on two series with the same labels, it gives up.
type compiler struct {
	routine
	series []labels.Labels
	nodes  int
}

// compile returns a routine whose groups leave out some common labels.
func compile(def *plan.Definition, names shape.List, series []int32, common []labels.Label) (r *routine) {
	r = &routine{inputs: int32(len(series)), values: int32(len(series)), kind: def.Merge.Kind}
	// The view would meet the same series after a restart, so a bug must not end the process. The engine can do without code.
	defer func() {
		if recover() != nil {
			Panics.Add(1)
		}
	}()
	c := compiler{routine: *r}
	for _, i := range series {
		c.series = append(c.series, names.At(int(i)))
	}
	if slices.ContainsFunc(c.series, isDescribed) {
		return r
	}
	outputs, ok := c.compile(def.Expr)
	if !ok {
		return r
	}
	groups := partitionBy(outputs, def.Merge.Group)
	c.members = groups.members
	c.ends = groups.ends
	for _, l := range groups.labels {
		c.groups = append(c.groups, groupOf(l, common))
	}
	for i := 0; c.kind == summary.Distinct && i < len(outputs); i++ {
		c.items = append(c.items, def.Merge.Item(outputs[i]))
	}
	return new(c.routine)
}

// isDescribed reports whether a series has labels that are dropped with its name, and that functions look at.
func isDescribed(l labels.Labels) bool {
	return l.Has(model.MetricTypeLabel) || l.Has(model.MetricUnitLabel)
}

func (c *compiler) compile(e parser.Expr) (outputs []labels.Labels, ok bool) {
	c.nodes++
	if c.nodes > mostNodes {
		return nil, false
	}
	switch n := engine.Unwrap(e).(type) {
	case *parser.VectorSelector:
		outputs, ok = c.load(n, newCall("", nil, nil, engine.Lookback, n.OriginalOffset))
	case *parser.Call:
		outputs, ok = c.call(n)
	case *parser.BinaryExpr:
		outputs, ok = c.binary(n)
	case *parser.AggregateExpr:
		outputs, ok = c.aggregate(n)
	}
	c.values += int32(len(outputs))
	return outputs, ok && areDistinct(outputs)
}

func (c *compiler) emit(in instruction) { c.code = append(c.code, in) }

func (c *compiler) addCall(call call) int {
	c.calls = append(c.calls, call)
	return len(c.calls) - 1
}

func (c *compiler) load(s *parser.VectorSelector, call call) (selected []labels.Labels, ok bool) {
	in := &load{call: c.addCall(call)}
	for i, l := range c.series {
		if engine.Matches(s.LabelMatchers, l) {
			in.inputs = append(in.inputs, int32(i))
			selected = append(selected, l)
		}
	}
	c.emit(in)
	return selected, !s.Anchored && !s.Smoothed
}

func (c *compiler) call(n *parser.Call) ([]labels.Labels, bool) {
	var operand parser.Expr
	var numbers []float64
	for _, arg := range n.Args {
		if v, ok := number(arg); ok {
			numbers = append(numbers, v)
		} else if operand == nil {
			operand = arg
		} else {
			return nil, false
		}
	}
	name := n.Func.Name
	matrix, isRange := operand.(*parser.MatrixSelector)
	switch {
	case name == "histogram_quantile" && len(numbers) == 1:
		return c.buckets(numbers[0], operand)
	case function.Pointwise.In(n):
		outputs, ok := c.compile(operand)
		c.emit(&pointwise{c.addCall(newCall(name, n.Args, numbers, 0, 0))})
		return mapped(outputs, engine.DropName), ok
	case !isRange || matrix.Range < time.Millisecond || promql.FunctionCalls[name] == nil:
		return nil, false
	}
	selector := matrix.VectorSelector.(*parser.VectorSelector)
	outputs, ok := c.load(selector, newCall(name, n.Args, numbers, matrix.Range, selector.OriginalOffset))
	if window.KindOf(name).OfCounter() {
		c.noteNonCounters(outputs)
	}
	if function.KeepsName.In(n) {
		return outputs, ok
	}
	return mapped(outputs, engine.DropName), ok
}

func (c *compiler) noteNonCounters(series []labels.Labels) {
	last := ""
	for i, l := range series {
		name := l.Get(model.MetricNameLabel)
		if i > 0 && name == last || !engine.DoubtfulCounter(name) {
			continue
		}
		last = name
		note := cells.Annotation(annotations.NewPossibleNonCounterInfo(name, posrange.PositionRange{}).Error())
		if !slices.Contains(c.notes, note) {
			c.notes = append(c.notes, note)
		}
	}
}

// A call is a function with all its arguments but the series. An instant selector is one with no name.
type call struct {
	signature  unique.Handle[string] // the same for calls that give the same
	use        window.Use
	function   promql.FunctionCall
	aggregated *window.Function // nil unless aggregates are enough for it
	numbers    []promql.Vector
	args       parser.Expressions
}

func newCall(name string, args parser.Expressions, numbers []float64, span, offset time.Duration) call {
	c := call{function: engine.Function(name), aggregated: window.Functions[name], args: args}
	c.use = window.Use{Kind: window.KindOf(name), Span: span.Milliseconds(), Offset: offset.Milliseconds()}
	c.signature = unique.Make(fmt.Sprint(name, numbers, c.use))
	for _, v := range numbers {
		c.numbers = append(c.numbers, promql.Vector{{F: v}})
	}
	return c
}

// number folds arithmetic on literals.
func number(e parser.Expr) (float64, bool) {
	switch n := engine.Unwrap(e).(type) {
	case *parser.NumberLiteral:
		return n.Val, true
	case *parser.BinaryExpr:
		l, left := number(n.LHS)
		r, right := number(n.RHS)
		if op := operatorOf(n); left && right && op.isArithmetic() {
			return op.apply(l, r, l), true
		}
	}
	return math.NaN(), false
}
