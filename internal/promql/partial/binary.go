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
	isTime      bool // the number is time()
	scalarFirst bool
}

func (k *scalarKernel) width() int { return k.in.width() }

func (k *scalarKernel) labels(i int, series []labels.Labels) labels.Labels {
	return resultName(k.op, k.in.labels(i, series))
}

func (k *scalarKernel) eval(f *Frame, t int64) []cell {
	cells, scalar := k.in.eval(f, t), k.scalar
	if k.isTime {
		scalar = float64(t) / 1000
	}
	for i, c := range cells {
		if c.ok && k.scalarFirst {
			cells[i] = apply(k.op, scalar, c.v, c.v)
		} else if c.ok {
			cells[i] = apply(k.op, c.v, scalar, c.v)
		}
	}
	return cells
}

// setKernel is and, unless or or. Series that match each other are in one class. Its outputs are
// those of the left, and for or, then those of the right whose labels are not among them.
type setKernel struct {
	sides    [2]kernel
	op       parser.ItemType
	classes  int
	classOf  [2][]int32 // for each side's outputs
	added    []int32    // the right's outputs that follow the left's
	outputOf []int32    // for each of the right's outputs
}

func (k *setKernel) width() int { return len(k.classOf[0]) + len(k.added) }

func (k *setKernel) labels(i int, series []labels.Labels) labels.Labels {
	if beyond := i - len(k.classOf[0]); beyond >= 0 {
		return k.sides[1].labels(int(k.added[beyond]), series)
	}
	return k.sides[0].labels(i, series)
}

func (k *setKernel) eval(f *Frame, t int64) []cell {
	left, right := k.sides[0].eval(f, t), k.sides[1].eval(f, t)
	out, present := f.take(k.width()), f.take(k.classes)
	copy(out, left)
	mark := func(cells []cell, classOf []int32) {
		for i, c := range cells {
			present[classOf[i]].ok = present[classOf[i]].ok || c.ok
		}
	}
	if k.op != parser.LOR {
		mark(right, k.classOf[1])
		for i, class := range k.classOf[0] {
			out[i].ok = out[i].ok && present[class].ok == (k.op == parser.LAND)
		}
		return out
	}
	mark(left, k.classOf[0])
	for i, c := range right {
		if c.ok && !present[k.classOf[1][i]].ok {
			out[k.outputOf[i]] = c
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
