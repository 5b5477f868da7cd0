package program

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/window"
)

// An operator is arithmetic or a comparison.
type operator struct {
	symbol      parser.ItemType
	returnsBool bool
}

func operatorOf(b *parser.BinaryExpr) operator { return operator{b.Op, b.ReturnBool} }

func (o operator) isArithmetic() bool {
	switch o.symbol {
	case parser.ADD, parser.SUB, parser.MUL, parser.DIV, parser.MOD, parser.POW:
		return true
	}
	return false
}

func (o operator) resultName(l labels.Labels) labels.Labels {
	if o.isArithmetic() || o.returnsBool {
		return engine.DropName(l)
	}
	return l
}

// apply works it out. A comparison gives kept if it holds, and otherwise window.None.
func (o operator) apply(l, r, kept float64) float64 {
	switch o.symbol {
	case parser.ADD:
		return l + r
	case parser.SUB:
		return l - r
	case parser.MUL:
		return l * r
	case parser.DIV:
		return l / r
	case parser.MOD:
		return math.Mod(l, r)
	case parser.POW:
		return math.Pow(l, r)
	}
	switch holds := compare(o.symbol, l, r); {
	case o.returnsBool && holds:
		return 1
	case o.returnsBool:
		return 0
	case holds:
		return kept
	}
	return window.None()
}

func compare(op parser.ItemType, l, r float64) bool {
	switch op {
	case parser.EQLC:
		return l == r
	case parser.NEQ:
		return l != r
	case parser.GTR:
		return l > r
	case parser.LSS:
		return l < r
	case parser.GTE:
		return l >= r
	}
	return l <= r
}

func (c *compiler) binary(b *parser.BinaryExpr) ([]labels.Labels, bool) {
	op := operatorOf(b)
	if !op.isArithmetic() && !b.Op.IsComparisonOperator() && !b.Op.IsSetOperator() {
		return nil, false
	}
	for i, sides := range [][2]parser.Expr{{b.LHS, b.RHS}, {b.RHS, b.LHS}} {
		call, _ := engine.Unwrap(sides[1]).(*parser.Call)
		isTime := call != nil && call.Func.Name == "time"
		if v, isNumber := number(sides[1]); isNumber || isTime {
			outputs, ok := c.compile(sides[0])
			c.emit(&withScalar{op: op, scalar: v, isTime: isTime, scalarFirst: i == 1})
			return mapped(outputs, op.resultName), ok
		}
	}
	left, ok := c.compile(b.LHS)
	if !ok {
		return nil, false
	}
	right, ok := c.compile(b.RHS)
	if !ok {
		return nil, false
	}
	m := b.VectorMatching
	if len(m.MatchingLabels)+len(m.Include) > mostNames {
		return nil, false
	}
	matched := func(l labels.Labels) labels.Labels { return l.MatchLabels(m.On, m.MatchingLabels...) }
	if b.Op.IsSetOperator() {
		return c.set(b.Op, left, right, matched), true
	}
	return c.join(op, m, left, right, matched)
}

// withScalar is an operator between a vector and a number.
type withScalar struct {
	op          operator
	scalar      float64
	isTime      bool // the number is time()
	scalarFirst bool
}

func (in *withScalar) run(m *machine) {
	operand := m.pop()
	scalar := in.scalar
	out := m.push(len(operand))
	for i, r := range operand {
		if r == nothing {
			continue
		}
		out[i] = m.allocate()
		results := m.at(out[i])
		for step, v := range m.at(r) {
			if in.isTime {
				scalar = float64(m.grid.At(step)) / 1000
			}
			switch {
			case !isValue(v):
				results[step] = v
			case in.scalarFirst:
				results[step] = in.op.apply(scalar, v, v)
			default:
				results[step] = in.op.apply(v, scalar, v)
			}
		}
	}
}
