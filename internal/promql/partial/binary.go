package partial

import (
	"math"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// scalarKernel is an operator between a vector and a number.
type scalarKernel struct {
	in          kernel
	op          *parser.BinaryExpr
	scalar      float64
	scalarFirst bool
}

func (k *scalarKernel) width() int { return k.in.width() }

func (k *scalarKernel) labels(i int, series []labels.Labels) labels.Labels {
	return resultName(k.op, k.in.labels(i, series))
}

func (k *scalarKernel) eval(f *Frame, t int64) []cell {
	cells := k.in.eval(f, t)
	for i, c := range cells {
		if c.ok && k.scalarFirst {
			cells[i] = apply(k.op, k.scalar, c.v, c.v)
		} else if c.ok {
			cells[i] = apply(k.op, c.v, k.scalar, c.v)
		}
	}
	return cells
}

// joinKernel is an operator between vectors in which each left series has at most one partner.
type joinKernel struct {
	left, right kernel
	op          *parser.BinaryExpr
	pairs       [][2]int32
}

const noPartner = -1

func (k *joinKernel) width() int { return len(k.pairs) }

func (k *joinKernel) labels(i int, series []labels.Labels) labels.Labels {
	left, m := k.left.labels(int(k.pairs[i][0]), series), k.op.VectorMatching
	if k.op.Op.IsSetOperator() {
		return left
	}
	b := labels.NewBuilder(resultName(k.op, left))
	if m.Card == parser.CardOneToOne && m.On {
		b.Keep(m.MatchingLabels...)
	} else if m.Card == parser.CardOneToOne {
		b.Del(m.MatchingLabels...)
	}
	for _, name := range m.Include {
		b.Set(name, k.right.labels(int(k.pairs[i][1]), series).Get(name))
	}
	return b.Labels()
}

func (k *joinKernel) eval(f *Frame, t int64) []cell {
	left, right := k.left.eval(f, t), k.right.eval(f, t)
	out := f.take(len(k.pairs))
	for i, pair := range k.pairs {
		l, r := left[pair[0]], cell{}
		if pair[1] != noPartner {
			r = right[pair[1]]
		}
		switch {
		case k.op.Op.IsSetOperator():
			out[i] = cell{l.v, l.ok && r.ok == (k.op.Op == parser.LAND)}
		case l.ok && r.ok:
			out[i] = apply(k.op, l.v, r.v, l.v)
		}
	}
	return out
}

func arithmetic(op parser.ItemType) bool {
	return op == parser.ADD || op == parser.SUB || op == parser.MUL || op == parser.DIV || op == parser.MOD || op == parser.POW
}

func resultName(b *parser.BinaryExpr, l labels.Labels) labels.Labels {
	if arithmetic(b.Op) || b.ReturnBool {
		return engine.DropName(l)
	}
	return l
}

// apply works out an operator. A comparison that holds gives kept.
func apply(b *parser.BinaryExpr, l, r, kept float64) cell {
	switch b.Op {
	case parser.ADD:
		return cell{l + r, true}
	case parser.SUB:
		return cell{l - r, true}
	case parser.MUL:
		return cell{l * r, true}
	case parser.DIV:
		return cell{l / r, true}
	case parser.MOD:
		return cell{math.Mod(l, r), true}
	case parser.POW:
		return cell{math.Pow(l, r), true}
	}
	holds := compare(b.Op, l, r)
	switch {
	case !b.ReturnBool:
		return cell{kept, holds}
	case holds:
		return cell{1, true}
	}
	return cell{0, true}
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
