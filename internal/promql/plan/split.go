package plan

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strconv"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/summary"
)

// A Split is a query with a placeholder in place of each part.
type Split struct {
	Expr         parser.Expr
	Placeholders []*Placeholder
	// Sketchable is the aggregation that a sketch answers in some variant: QUANTILE, COUNT or none.
	Sketchable parser.ItemType
	Boolean    bool // a sketch's value may meet a comparison with bool
}

// A Placeholder says how to turn a part's merged summaries into the vector that the query needs there.
type Placeholder struct {
	Name string
	Part *Part
	Op   parser.ItemType // the aggregation to finish, or 0 for unaggregated series
	Rank float64         // of a quantile
	// Best, unless it is 0, says that only so many values count at each step: the highest, or the Lowest.
	Best   int
	Lowest bool
	// StatsOnly means that the part is a bare selector under a function such as histogram_count. The
	// engine then looks for resets, and warns of adding histograms that have one to those that do not.
	StatsOnly bool
	// Sibling means that it has the name of the placeholder before, and that their summaries merge.
	Sibling bool
	// Apart are labels by which the part's groups are to be picked, and then merged as Regroup says.
	Apart   []string
	Regroup Merge

	subqueries []*parser.SubqueryExpr // around the placeholder, outermost first
}

// Grid returns where the placeholder is evaluated when the query is evaluated on g.
func (h *Placeholder) Grid(g engine.Grid) engine.Grid {
	for _, sq := range h.subqueries {
		g = engine.SubqueryGrid(g, sq)
	}
	return g
}

// Nested reports whether the placeholder is on a subquery's grid rather than the request's.
func (h *Placeholder) Nested() bool { return len(h.subqueries) > 0 }

// SplitVariant finds the largest parts of expr that producers can evaluate alone. Its error says
// why the query must always be answered from exact data.
func SplitVariant(expr parser.Expr, producerLabel string, v Variant) (_ *Split, err error) {
	// A declared query is split again at every start, so a bug that it provokes must not end the process.
	defer func() {
		if bug := recover(); bug != nil {
			err = fmt.Errorf("the planner failed on it (%v); please report that", bug)
		}
	}()
	if !engine.DependsOnGrid(expr) {
		if expr, err = engine.Resolve(expr, engine.Grid{}); err != nil {
			return nil, err
		}
	}
	if err := cmp.Or(summarizable(expr), affordable(expr, queryLimit)); err != nil {
		return nil, err
	}
	s := splitter{locality: locality(producerLabel), variant: v}
	expr = s.split(expr, anyBound)
	if s.err != nil {
		return nil, s.err
	}
	for _, h := range s.placeholders {
		if h.StatsOnly && (h.Op == parser.SUM || h.Op == parser.AVG) {
			return nil, errors.New("it adds up histograms under histogram_count, _sum or _avg, where the engine looks at each one's resets; apply the function before the sum")
		}
		if slices.ContainsFunc(h.subqueries, func(sq *parser.SubqueryExpr) bool { return sq.Step > 0 && sq.Step < MinStep }) {
			return nil, errors.New("it has a subquery whose step is under a second")
		}
		if err := checkShape(h.Part); err != nil {
			return nil, err
		}
	}
	return &Split{Expr: expr, Placeholders: s.placeholders, Sketchable: s.sketchable, Boolean: s.boolean}, nil
}

// tolerance says what the rest of the query would do to a sketch's interval.
type tolerance int

const (
	noBound       tolerance = iota // it would be lost
	monotoneBound                  // its ends map to the ends of the result's
	anyBound                       // likewise, and a threshold may still be applied: nothing above merges values
)

type splitter struct {
	locality
	variant      Variant
	placeholders []*Placeholder
	subqueries   []*parser.SubqueryExpr

	statsOnly  bool
	sketchable parser.ItemType
	boolean    bool
	err        error
}

// split rewrites e in place.
func (s *splitter) split(e parser.Expr, t tolerance) parser.Expr {
	if constant(e) {
		return e
	}
	if e.Type() == parser.ValueTypeVector && s.local(e) {
		return s.rows(e)
	}
	switch n := e.(type) {
	case *parser.ParenExpr:
		n.Expr = s.split(n.Expr, t)
	case *parser.UnaryExpr:
		n.Expr = s.split(n.Expr, t)
	case *parser.SubqueryExpr:
		s.subqueries = append(s.subqueries, n)
		n.Expr = s.split(n.Expr, noBound)
		s.subqueries = s.subqueries[:len(s.subqueries)-1]
	case *parser.BinaryExpr:
		t = through(n, t)
		s.boolean = s.boolean || n.ReturnBool
		n.LHS, n.RHS = s.split(n.LHS, t), s.split(n.RHS, t)
	case *parser.Call:
		return s.call(n, t)
	case *parser.AggregateExpr:
		return s.aggregate(n, t)
	case *parser.MatrixSelector:
		s.err = errors.New("a function over a range takes an argument that depends on other producers")
	}
	return e
}

// through returns the tolerance of a binary operator's operands.
func through(b *parser.BinaryExpr, t tolerance) tolerance {
	fixed := func(e parser.Expr) bool { return e.Type() == parser.ValueTypeScalar && constant(e) }
	left := fixed(b.LHS)
	right := fixed(b.RHS)
	switch b.Op {
	case parser.ADD, parser.SUB, parser.MUL:
		if left || right {
			return t
		}
	case parser.DIV:
		if right {
			return t
		}
	case parser.GTR, parser.GTE, parser.LSS, parser.LTE:
		if (left || right) && t == anyBound {
			return monotoneBound
		}
	}
	return noBound
}

func (s *splitter) call(c *parser.Call, t tolerance) parser.Expr {
	switch {
	case function.Negates.In(c):
		if arg := engine.Unwrap(c.Args[0]); s.local(arg) {
			return s.absent(arg)
		}
		t = noBound
	case function.StatsOnly.In(c):
		defer func(was bool) { s.statsOnly = was }(s.statsOnly)
		s.statsOnly = true
		t = noBound
	case function.SortsByValue.In(c):
	default:
		t = noBound
	}
	for i, arg := range c.Args {
		c.Args[i] = s.split(arg, t)
	}
	return c
}

// absent needs only a count, but takes its labels from the selector's matchers.
func (s *splitter) absent(arg parser.Expr) parser.Expr {
	var matchers []*labels.Matcher
	switch arg.(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		matchers = slices.Clone(selectorsOf(arg)[0].LabelMatchers)
	}
	if arg.Type() == parser.ValueTypeMatrix {
		arg = call("present_over_time", arg)
	}
	return call("absent", s.placeholder(arg, Merge{Kind: summary.Count}, Filter{}, parser.COUNT, 0, matchers...))
}

func call(name string, arg parser.Expr) *parser.Call {
	return &parser.Call{Func: parser.Functions[name], Args: parser.Expressions{arg}}
}

var kinds = map[parser.ItemType]summary.Kind{
	parser.SUM: summary.Sum, parser.AVG: summary.Sum, parser.COUNT: summary.Count, parser.GROUP: summary.Count,
	parser.MIN: summary.Min, parser.MAX: summary.Max, parser.STDDEV: summary.Moments, parser.STDVAR: summary.Moments,
}

func (s *splitter) aggregate(a *parser.AggregateExpr, t tolerance) parser.Expr {
	if s.local(a.Expr) {
		if kind, ok := kinds[a.Op]; ok {
			return s.merged(a, kind, 0)
		}
		if rank, ok := engine.Unwrap(a.Param).(*parser.NumberLiteral); ok && a.Op == parser.QUANTILE && t != noBound {
			s.sketchable = a.Op
			if s.variant.Ranks {
				return s.merged(a, summary.Ranks, rank.Val)
			} else if !s.variant.Exact {
				return s.merged(a, summary.Quantile, rank.Val)
			}
		}
		if l, ok := engine.Unwrap(a.Param).(*parser.StringLiteral); ok && !a.Without && !s.is(l) {
			// count_values is a sum of each producer's own.
			sum := &parser.AggregateExpr{Op: parser.SUM, Expr: a, Grouping: append(slices.Clone(a.Grouping), l.Val)}
			a.Grouping = append(slices.Clip(a.Grouping), string(s.locality))
			return s.merged(sum, summary.Sum, 0)
		}
	}
	if inner := s.distinct(a); inner != nil && t != noBound {
		s.sketchable = a.Op
		if s.variant.Estimates {
			merge := Merge{Kind: summary.Distinct, Grouping: sortedSet(a.Grouping), Items: sortedSet(inner.Grouping)}
			return s.placeholder(engine.Unwrap(inner.Expr), merge, Filter{}, a.Op, 0)
		}
	}
	switch a.Op {
	case parser.SUM, parser.AVG, parser.MIN, parser.MAX:
		t = min(t, monotoneBound)
	default:
		t = noBound
	}
	a.Expr = s.split(a.Expr, t)
	s.shortlist(a)
	if a.Param != nil {
		a.Param = s.split(a.Param, noBound)
	}
	return a
}

// shortlist tells a placeholder that has just been made if it is all that an ungrouped topk or bottomk reads.
func (s *splitter) shortlist(a *parser.AggregateExpr) {
	k, fixed := engine.Unwrap(a.Param).(*parser.NumberLiteral)
	placeholder, direct := engine.Unwrap(a.Expr).(*parser.VectorSelector)
	if !fixed || !direct || a.Without || len(a.Grouping) > 0 || !(k.Val >= 1 && k.Val <= maxShortlist) {
		return
	}
	if h := s.placeholders[len(s.placeholders)-1]; h.Name == placeholder.Name && h.Op == 0 && (a.Op == parser.TOPK || a.Op == parser.BOTTOMK) {
		h.Best = int(k.Val)
		h.Lowest = a.Op == parser.BOTTOMK
	}
}

const maxShortlist = 100

func (s *splitter) merged(a *parser.AggregateExpr, kind summary.Kind, rank float64) parser.Expr {
	merge := Merge{Kind: kind, Grouping: sortedSet(a.Grouping), Without: a.Without}
	return s.placeholder(engine.Unwrap(a.Expr), merge, Filter{}, a.Op, rank)
}

// rows makes a part of unaggregated series. A threshold on top becomes the view's filter, so
// that rules which differ in it share a definition. It also stays in the query, for histograms.
func (s *splitter) rows(e parser.Expr) parser.Expr {
	e = engine.Unwrap(e)
	if b, ok := e.(*parser.BinaryExpr); ok && b.Op.IsComparisonOperator() && !b.ReturnBool {
		if limit, ok := engine.Unwrap(b.RHS).(*parser.NumberLiteral); ok {
			b.LHS = s.placeholder(engine.Unwrap(b.LHS), Merge{Kind: summary.Value}, Filter{b.Op, limit.Val}, 0, 0)
			return b
		}
	}
	return inOrderOf(e, s.placeholder(e, Merge{Kind: summary.Value}, Filter{}, 0, 0))
}

// inOrderOf keeps the order by value of a topk or bottomk whose results a placeholder has, by labels. Choosing twice changes nothing else.
func inOrderOf(e, placeholder parser.Expr) parser.Expr {
	a, ok := engine.Unwrap(e).(*parser.AggregateExpr)
	if !ok || a.Op != parser.TOPK && a.Op != parser.BOTTOMK {
		return placeholder
	}
	return &parser.AggregateExpr{Op: a.Op, Expr: placeholder, Param: engine.Clone(a.Param), Grouping: slices.Clone(a.Grouping), Without: a.Without, PosRange: a.PosRange}
}

func (s *splitter) placeholder(e parser.Expr, merge Merge, filter Filter, op parser.ItemType, rank float64, keep ...*labels.Matcher) parser.Expr {
	_, bare := e.(*parser.VectorSelector)
	h := Placeholder{Name: strconv.Itoa(len(s.placeholders)), Op: op, Regroup: merge, Rank: rank, StatsOnly: s.statsOnly && bare, subqueries: slices.Clone(s.subqueries)}
	merge, h.Apart = s.keepApart(e, merge)
	all := []parser.Expr{e}
	if s.variant.Each {
		all = pieces(e)
	}
	for i, piece := range all {
		h.Part = newPart(piece, merge, filter)
		h.Sibling = i > 0
		s.placeholders = append(s.placeholders, new(h))
	}
	return engine.Placeholder(h.Name, keep...)
}
