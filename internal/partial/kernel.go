package partial

import (
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/model/value"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/engine"
	"vouch/internal/summary"
)

// A kernel evaluates an expression over floats whose label matching is already done. It has a
// fixed list of outputs, each of which may have a value at a step.
type kernel interface {
	width() int
	labels(output int, series []labels.Labels) labels.Labels
	eval(f *Frame, t int64) []cell
}

type cell struct {
	v  float64
	ok bool
}

// take returns n empty cells that last until the next step.
func (f *Frame) take(n int) []cell {
	f.cells = append(f.cells, make([]cell, n)...)
	return f.cells[len(f.cells)-n:]
}

// through counts the points at or before t.
func through(points []promql.FPoint, t int64) int {
	lo, hi := 0, len(points)
	for lo < hi {
		if mid := int(uint(lo+hi) >> 1); points[mid].T <= t {
			lo = mid + 1
		} else {
			hi = mid
		}
	}
	return lo
}

// instantKernel is an instant selector.
type instantKernel struct {
	series []int32
	offset int64
}

func (k *instantKernel) width() int { return len(k.series) }

func (k *instantKernel) labels(i int, series []labels.Labels) labels.Labels {
	return series[k.series[i]]
}

func (k *instantKernel) eval(f *Frame, t int64) []cell {
	out, t := f.take(len(k.series)), t-k.offset
	for i, s := range k.series {
		points := f.series[s].Floats
		if n := through(points, t); n > 0 {
			p := points[n-1]
			out[i] = cell{p.F, p.T > t-engine.Lookback.Milliseconds() && !value.IsStaleNaN(p.F)}
		}
	}
	return out
}

// rangeKernel hands each series' window to Prometheus's own function, such as rate.
type rangeKernel struct {
	series       []int32
	call         *parser.Call
	scalars      []promql.Vector
	span, offset int64
}

// rangeCall is the memory that such calls share.
type rangeCall struct {
	helper   promql.EvalNodeHelper
	window   [1]promql.Series
	out      [1]promql.Sample
	remarked bool
}

func (k *rangeKernel) width() int { return len(k.series) }

func (k *rangeKernel) labels(i int, series []labels.Labels) labels.Labels {
	if name := k.call.Func.Name; name == "last_over_time" || name == "first_over_time" {
		return series[k.series[i]]
	}
	return engine.DropName(series[k.series[i]])
}

func (k *rangeKernel) eval(f *Frame, t int64) []cell {
	out, c := f.take(len(k.series)), &f.call
	function := promql.FunctionCalls[k.call.Func.Name]
	c.helper.Ts, c.helper.LookbackDelta = t, engine.Lookback
	for i, s := range k.series {
		points := f.withoutMarkers(s)
		points = points[:through(points, t-k.offset)]
		if points = points[through(points, t-k.offset-k.span):]; len(points) == 0 {
			continue
		}
		c.window[0].Metric, c.window[0].Floats, c.helper.Out = f.names[s], points, c.out[:0]
		result, notes := function(k.scalars, c.window[:], k.call.Args, &c.helper)
		if len(result) > 0 {
			out[i] = cell{result[0].F, true}
		}
		c.remarked = c.remarked || len(notes) > 0
	}
	return out
}

func (f *Frame) withoutMarkers(series int32) []promql.FPoint {
	if f.live[series] == nil {
		points, marker := f.series[series].Floats, func(p promql.FPoint) bool { return value.IsStaleNaN(p.F) }
		if slices.ContainsFunc(points, marker) {
			points = slices.DeleteFunc(slices.Clone(points), marker)
		}
		f.live[series] = points
	}
	return f.live[series]
}

// pointKernel hands each value to one of Prometheus's functions of a number, such as abs.
type pointKernel struct {
	in      kernel
	call    *parser.Call
	scalars []promql.Vector // the arguments after the first
}

var pointFunctions = []string{"abs", "ceil", "floor", "round", "sqrt", "exp", "ln", "log2", "log10", "sgn", "clamp", "clamp_min", "clamp_max"}

func (k *pointKernel) width() int { return k.in.width() }

func (k *pointKernel) labels(i int, series []labels.Labels) labels.Labels {
	return engine.DropName(k.in.labels(i, series))
}

func (k *pointKernel) eval(f *Frame, t int64) []cell {
	cells, c := k.in.eval(f, t), &f.call
	function, args := promql.FunctionCalls[k.call.Func.Name], append([]promql.Vector{{{}}}, k.scalars...)
	for i := range cells {
		if args[0][0].F, c.helper.Out = cells[i].v, c.out[:0]; cells[i].ok {
			result, _ := function(args, nil, k.call.Args, &c.helper)
			if cells[i].ok = len(result) > 0; cells[i].ok {
				cells[i].v = result[0].F
			}
		}
	}
	return cells
}

// bucketKernel is histogram_quantile over classic histograms.
type bucketKernel struct {
	in      kernel
	rank    float64
	bounds  []float64 // of each input
	members [][]int32
}

func (k *bucketKernel) width() int { return len(k.members) }

func (k *bucketKernel) labels(i int, series []labels.Labels) labels.Labels {
	return k.in.labels(int(k.members[i][0]), series).MatchLabels(false, labels.BucketLabel)
}

func (k *bucketKernel) eval(f *Frame, t int64) []cell {
	in := k.in.eval(f, t)
	out := f.take(len(k.members))
	for i, members := range k.members {
		f.buckets = f.buckets[:0]
		for _, m := range members {
			if in[m].ok {
				f.buckets = append(f.buckets, promql.Bucket{UpperBound: k.bounds[m], Count: in[m].v})
			}
		}
		if len(f.buckets) > 0 {
			v, forcedMonotonic, _, _, _, _ := promql.BucketQuantile(k.rank, f.buckets)
			out[i], f.call.remarked = cell{v, true}, f.call.remarked || forcedMonotonic
		}
	}
	return out
}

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

// groupKernel is an aggregation within the producer.
type groupKernel struct {
	in      kernel
	op      *parser.AggregateExpr
	kind    summary.Kind
	members [][]int32
}

var groupKinds = map[parser.ItemType]summary.Kind{
	parser.SUM: summary.Sum, parser.AVG: summary.Sum, parser.COUNT: summary.Count, parser.MIN: summary.Min, parser.MAX: summary.Max,
}

func (k *groupKernel) width() int { return len(k.members) }

func (k *groupKernel) group(l labels.Labels) labels.Labels {
	return l.MatchLabels(!k.op.Without, k.op.Grouping...)
}

func (k *groupKernel) labels(i int, series []labels.Labels) labels.Labels {
	return k.group(k.in.labels(int(k.members[i][0]), series))
}

func (k *groupKernel) eval(f *Frame, t int64) []cell {
	in := k.in.eval(f, t)
	out := f.take(len(k.members))
	var state summary.State
	for i, members := range k.members {
		state.Reset(k.kind)
		for _, m := range members {
			if in[m].ok {
				state.Add(in[m].v)
			}
		}
		if !state.Empty() {
			out[i] = cell{Finish(k.op.Op, &state), true}
		}
	}
	return out
}

// Finish returns the value that sum, avg, count, group, min or max takes over a group of floats.
func Finish(op parser.ItemType, s *summary.State) float64 {
	switch op {
	case parser.SUM:
		return s.Sum()
	case parser.AVG:
		return s.Avg()
	case parser.COUNT:
		return float64(s.Count())
	case parser.GROUP:
		return 1
	}
	return s.Extreme()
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
