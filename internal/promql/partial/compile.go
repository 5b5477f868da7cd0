package partial

import (
	"fmt"
	"math"
	"slices"
	"strconv"
	"time"
	"unique"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/promql/parser/posrange"
	"github.com/prometheus/prometheus/util/annotations"

	"vouch/internal/promql/column"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
)

// A compiler turns the common shapes of expression into kernels. Wherever the engine might fail
// or hesitate, such as on two series with the same labels, it gives up and returns nil.
type compiler struct {
	all   []labels.Labels
	fed   []int32
	nodes int
	annos []Annotation
	reads []read
	until time.Time // after which it gives up too
}

// maxKernels leaves large expressions to the engine, which can be interrupted. Compiling can only between two kernels, and
// takes time by the square of their depth.
const maxKernels = 32

func (c *compiler) compile(e parser.Expr) (k kernel) {
	if c.nodes++; c.nodes > maxKernels || time.Now().After(c.until) {
		return nil
	}
	switch n := engine.Unwrap(e).(type) {
	case *parser.VectorSelector:
		if series, ok := c.selected(n); ok {
			k = &instantKernel{series, n.OriginalOffset.Milliseconds()}
			c.reads = append(c.reads, read{series, column.Newest, (n.OriginalOffset + engine.Lookback).Milliseconds()})
		}
	case *parser.Call:
		k = c.call(n)
	case *parser.BinaryExpr:
		k = c.binary(n)
	case *parser.AggregateExpr:
		k = c.aggregate(n)
	}
	if k == nil || time.Now().After(c.until) || len(c.keys(k, Key)) < k.width() {
		return nil
	}
	return k
}

// keys maps the key of each of a kernel's outputs to its position.
func (c *compiler) keys(k kernel, key func(labels.Labels) string) map[string]int32 {
	positions := make(map[string]int32, k.width())
	for i := range k.width() {
		positions[key(k.labels(i, c.all))] = int32(i)
	}
	return positions
}

func (c *compiler) selected(s *parser.VectorSelector) (series []int32, ok bool) {
	for _, i := range c.fed {
		if l := c.all[i]; l.Has("__type__") || l.Has("__unit__") {
			return nil, false
		} else if engine.Matches(s.LabelMatchers, l) {
			series = append(series, i)
		}
	}
	if len(series) == len(c.fed) {
		series = c.fed
	}
	return series, !s.Anchored && !s.Smoothed
}

func (c *compiler) call(call *parser.Call) kernel {
	switch {
	case function.Pointwise.In(call):
		return c.point(call)
	case call.Func.Name == "histogram_quantile":
		return c.buckets(call)
	}
	k := &rangeKernel{call: call}
	for _, arg := range call.Args {
		if m, ok := arg.(*parser.MatrixSelector); ok {
			s := m.VectorSelector.(*parser.VectorSelector)
			if k.series, ok = c.selected(s); !ok {
				return nil
			}
			k.span, k.offset = m.Range.Milliseconds(), s.OriginalOffset.Milliseconds()
		} else if v, ok := number(arg); ok {
			k.scalars = append(k.scalars, promql.Vector{{F: v}})
		} else {
			return nil
		}
	}
	if k.span == 0 || promql.FunctionCalls[call.Func.Name] == nil {
		return nil
	}
	switch call.Func.Name {
	case "rate":
		k.per = call.Args[0].(*parser.MatrixSelector).Range.Seconds()
	case "increase":
		k.per = 1
	}
	if k.per != 0 {
		c.noteNonCounters(k.series)
	}
	k.use = k.useOfColumns()
	c.reads = append(c.reads, read{k.series, k.use, k.offset + k.span})
	k.signature = unique.Make(fmt.Sprint(call.Func.Name, k.scalars, k.span, k.offset))
	return k
}

func (c *compiler) point(call *parser.Call) kernel {
	k := &pointKernel{in: c.compile(call.Args[0]), call: call}
	for _, arg := range call.Args[1:] {
		v, ok := number(arg)
		if !ok {
			return nil
		}
		k.scalars = append(k.scalars, promql.Vector{{F: v}})
	}
	if k.in == nil {
		return nil
	}
	return k
}

func (c *compiler) buckets(call *parser.Call) kernel {
	rank, ok := number(call.Args[0])
	k := &bucketKernel{in: c.compile(call.Args[1]), rank: rank}
	if !ok || !(rank >= 0 && rank <= 1) || k.in == nil {
		return nil
	}
	for i := range k.in.width() {
		bound, err := strconv.ParseFloat(k.in.labels(i, c.all).Get(labels.BucketLabel), 64)
		if err != nil || math.IsNaN(bound) {
			return nil
		}
		k.bounds = append(k.bounds, bound)
	}
	k.members = c.partition(k.in, func(l labels.Labels) labels.Labels { return labels.NewBuilder(l).Del(labels.BucketLabel).Labels() })
	return k
}

// partition lists the outputs of a kernel that fall in each group.
func (c *compiler) partition(k kernel, group func(labels.Labels) labels.Labels) (members [][]int32) {
	positions := map[string]int{}
	for i := range k.width() {
		key := Key(group(k.labels(i, c.all)))
		if _, ok := positions[key]; !ok {
			positions[key], members = len(members), append(members, nil)
		}
		members[positions[key]] = append(members[positions[key]], int32(i))
	}
	return members
}

func (c *compiler) noteNonCounters(series []int32) {
	for _, i := range series {
		name := c.all[i].Get(model.MetricNameLabel)
		if !engine.DoubtfulCounter(name) {
			continue
		}
		if note := Annotation(annotations.NewPossibleNonCounterInfo(name, posrange.PositionRange{}).Error()); !slices.Contains(c.annos, note) {
			c.annos = append(c.annos, note)
		}
	}
}

// number folds arithmetic on literals.
func number(e parser.Expr) (float64, bool) {
	switch n := engine.Unwrap(e).(type) {
	case *parser.NumberLiteral:
		return n.Val, true
	case *parser.BinaryExpr:
		l, left := number(n.LHS)
		r, right := number(n.RHS)
		if left && right && arithmetic(n.Op) {
			return apply(n, l, r, l).v, true
		}
	}
	return 0, false
}

func (c *compiler) binary(b *parser.BinaryExpr) kernel {
	if !arithmetic(b.Op) && !b.Op.IsComparisonOperator() && !b.Op.IsSetOperator() {
		return nil
	}
	for i, sides := range [][2]parser.Expr{{b.LHS, b.RHS}, {b.RHS, b.LHS}} {
		call, _ := engine.Unwrap(sides[1]).(*parser.Call)
		isTime := call != nil && call.Func.Name == "time"
		if v, ok := number(sides[1]); ok || isTime {
			if in := c.compile(sides[0]); in != nil {
				return &scalarKernel{in: in, op: b, scalar: v, isTime: isTime, scalarFirst: i == 1}
			}
			return nil
		}
	}
	left, right := c.compile(b.LHS), c.compile(b.RHS)
	if left == nil || right == nil {
		return nil
	} else if !b.Op.IsSetOperator() {
		return c.join(b, left, right)
	}
	m := b.VectorMatching
	return c.set(b.Op, left, right, func(l labels.Labels) string { return Key(l.MatchLabels(m.On, m.MatchingLabels...)) })
}

func (c *compiler) set(op parser.ItemType, left, right kernel, signature func(labels.Labels) string) kernel {
	k, classes := &setKernel{sides: [2]kernel{left, right}, op: op}, map[string]int32{}
	for side, in := range k.sides {
		for i := range in.width() {
			key := signature(in.labels(i, c.all))
			if _, ok := classes[key]; !ok {
				classes[key] = int32(len(classes))
			}
			k.classOf[side] = append(k.classOf[side], classes[key])
		}
	}
	k.classes = len(classes)
	if op != parser.LOR {
		return k
	}
	outputs := c.keys(left, Key)
	for i := range right.width() {
		output, shared := outputs[Key(right.labels(i, c.all))]
		if !shared {
			output, k.added = int32(k.width()), append(k.added, int32(i))
		}
		k.outputOf = append(k.outputOf, output)
	}
	return k
}

func (c *compiler) aggregate(a *parser.AggregateExpr) kernel {
	kind, ok := groupKinds[a.Op]
	if !ok {
		return nil
	}
	in := c.compile(a.Expr)
	if in == nil {
		return nil
	}
	k := &groupKernel{in: in, op: a, kind: kind}
	k.members = c.partition(in, k.group)
	return k
}
