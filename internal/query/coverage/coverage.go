package coverage

import (
	"cmp"
	"slices"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/roster/rosterview"
)

// Withheld says that the results that fit Pattern are left out at the steps from From to To.
type Withheld struct {
	Pattern  Pattern
	From, To int64
	Coverage float64
	// Bare narrows the pattern to the result that has no labels: the zero of `or on() vector(0)`.
	Bare bool
	// Shard narrows it to the results of that shard's producers.
	Shard Shard

	shortfalls []shortfall // its steps that forgotten series may make good
}

// Covers reports whether a series is withheld at the steps of w.
func (w Withheld) Covers(l labels.Labels) bool {
	if w.Bare {
		return l.IsEmpty()
	}
	return w.Shard.has(l) && !slices.ContainsFunc(w.Pattern, func(p labels.Label) bool { return l.Get(p.Name) != p.Value })
}

// A Rule is the part of the decision that depends only on the query. It is safe for concurrent use.
type Rule struct {
	expr          parser.Expr
	producerLabel string
	operands      map[parser.Expr]*operand
	countsValues  bool // some operand is a count_values
}

// NewRule analyses an expression in which durations and @ are resolved.
func NewRule(expr parser.Expr, producerLabel string) *Rule {
	r := &Rule{expr: expr, producerLabel: producerLabel, operands: map[parser.Expr]*operand{}}
	var find func(parser.Expr)
	find = func(e parser.Expr) {
		if judged(e) {
			r.operands[e] = newOperand(e, producerLabel)
			r.countsValues = r.countsValues || isCountValues(e)
			return
		}
		for _, child := range children(e) {
			find(child)
		}
	}
	find(expr)
	return r
}

// judged reports whether coverage is judged on the results of e, when nothing above it is.
func judged(e parser.Expr) bool {
	switch n := e.(type) {
	case *parser.VectorSelector, *parser.MatrixSelector:
		return true
	case *parser.AggregateExpr:
		return merges(n)
	}
	return false
}

func merges(a *parser.AggregateExpr) bool {
	return a.Op != parser.TOPK && a.Op != parser.BOTTOMK && a.Op != parser.LIMITK && a.Op != parser.LIMIT_RATIO
}

// children leaves out what is only asked whether it is there, since a dead host must be able to page.
func children(e parser.Expr) (all []parser.Expr) {
	if function.AsksPresence.In(e) {
		return nil
	} else if c, ok := e.(*parser.Call); ok && function.Selects.In(c) {
		return c.Args[:1]
	}
	for child := range parser.ChildrenIter(e) {
		all = append(all, child.(parser.Expr))
	}
	return all
}

// Withhold returns what is withheld on g if groups need the share least of their producers. blank
// says that some operand has no group left at any step.
func (r *Rule) Withhold(cache *Cache, completeness *rosterview.Completeness, least float64, g engine.Grid) (withheld []Withheld, blank bool) {
	return r.withhold(cache, completeness, least, g, false)
}

// FallingShort returns the groups that lack too many producers at the steps of g themselves. Withhold
// also has those that are computed from earlier steps of a subquery, at which they did.
func (r *Rule) FallingShort(cache *Cache, completeness *rosterview.Completeness, least float64, g engine.Grid) []Withheld {
	short, _ := r.withhold(cache, completeness, least, g, true)
	return short
}

func (r *Rule) withhold(cache *Cache, completeness *rosterview.Completeness, least float64, g engine.Grid, latest bool) (withheld []Withheld, blank bool) {
	if least == 0 {
		return nil, false
	}
	// Pairing takes a pass over all the producers, and is needed only once a group falls short.
	replacements := sync.OnceValue(func() *pairing { return cache.pairing(completeness, r.producerLabel) })
	return r.spread(g, latest, func(o *operand, g engine.Grid) ([]Withheld, bool) {
		if completeness.Recall != nil {
			return o.withholdRecalling(cache, completeness, least, g)
		}
		return cache.producerCount(o).withhold(completeness, replacements, least, g)
	})
}

// What each operand withholds is copied at every node above it, outside the request's budget, and a reader chooses how many
// operands there are. So a client's query with more than fewOperands, which withhold over maxFollowed groups in all, is withheld whole.
const fewOperands, maxFollowed = 8, 1 << 17

// spread follows what each operand withholds up to the query's results.
func (r *Rule) spread(g engine.Grid, latest bool, judge func(*operand, engine.Grid) ([]Withheld, bool)) (withheld []Withheld, blank bool) {
	operands, total := 0, 0
	tooMany := func() bool { return !latest && operands > fewOperands && total > maxFollowed }
	withheld = climber{latest: latest, leaf: func(e parser.Expr, g engine.Grid) ([]Withheld, bool) {
		o := r.operands[e]
		if o == nil || len(o.sources) == 0 || tooMany() {
			return nil, o != nil
		}
		found, none := judge(o, g)
		operands++
		total += len(found)
		blank = blank || none
		if e != engine.Unwrap(r.expr) && slices.Contains(o.by, model.MetricNameLabel) { // The name comes and goes further up.
			for i := range found {
				found[i].Pattern = drop(model.MetricNameLabel)(found[i].Pattern)
			}
		}
		return found, true
	}}.climb(r.expr, g)
	if tooMany() {
		return []Withheld{{From: g.Start, To: g.At(g.Len() - 1)}}, true
	}
	blank = blank || slices.ContainsFunc(withheld, func(w Withheld) bool {
		return len(w.Pattern) == 0 && !w.Bare && w.From == g.Start && w.To == g.At(g.Len()-1)
	})
	slices.SortFunc(withheld, func(a, b Withheld) int {
		return cmp.Or(a.Pattern.compare(b.Pattern), cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Coverage, b.Coverage))
	})
	return slices.CompactFunc(withheld, func(a, b Withheld) bool {
		return a.Pattern.compare(b.Pattern) == 0 && a.From == b.From && a.To == b.To && a.Bare == b.Bare
	}), blank
}

// A climber follows up through an expression what is withheld from the results of the nodes that leaf takes.
type climber struct {
	leaf   func(parser.Expr, engine.Grid) (_ []Withheld, taken bool)
	latest bool // only the last step of a subquery counts
}

// climb returns what is withheld from e's results.
func (c climber) climb(e parser.Expr, g engine.Grid) (found []Withheld) {
	if g.End < g.Start {
		return nil
	}
	if found, taken := c.leaf(e, g); taken {
		return found
	}
	if sq, ok := e.(*parser.SubqueryExpr); ok {
		if c.latest {
			sq = new(*sq)
			sq.Range = min(sq.Range, cmp.Or(sq.Step, engine.SubqueryStep))
		}
		return outOfSubquery(c.climb(sq.Expr, engine.SubqueryGrid(g, sq)), sq, g)
	}
	for _, child := range children(e) {
		below := c.climb(child, g)
		if len(below) == 0 {
			continue
		}
		up, _ := upward(e, child)
		for _, w := range below {
			if zeroFills(e, child) {
				found = append(found, w, Withheld{From: w.From, To: w.To, Coverage: w.Coverage, Bare: true})
				continue
			}
			w.Pattern, w.Bare, w.Shard = up(w.Pattern), w.Bare && keepsBare(e), w.Shard.upward(e, child)
			found = append(found, w)
		}
	}
	return found
}

// zeroFills reports whether e is `child or on() vector(...)`, whose other groups must not go
// down with a withheld one, as they would by the general rule for operators.
func zeroFills(e, child parser.Expr) bool {
	b, ok := e.(*parser.BinaryExpr)
	if !ok || b.Op != parser.LOR || b.LHS != child || !b.VectorMatching.On {
		return false
	}
	c, ok := engine.Unwrap(b.RHS).(*parser.Call)
	return ok && c.Func.Name == "vector"
}

// keepsBare reports whether what e computes from a result with no labels has none either.
func keepsBare(e parser.Expr) bool {
	switch n := e.(type) {
	case *parser.Call:
		return !(function.Collapses | function.WritesLabel).In(n)
	case *parser.BinaryExpr:
		return n.VectorMatching == nil || n.VectorMatching.Card == parser.CardOneToOne
	}
	return true
}

// outOfSubquery widens each span to the outer steps whose range includes it.
func outOfSubquery(inner []Withheld, sq *parser.SubqueryExpr, g engine.Grid) (outer []Withheld) {
	offset := sq.OriginalOffset.Milliseconds()
	for _, w := range inner {
		first := 0
		last := g.Len() - 1
		if sq.Timestamp == nil {
			first, last = stepsIn(g, w.From+offset-1, w.To+offset+sq.Range.Milliseconds()-1)
		}
		if first <= last {
			w.From, w.To = g.At(first), g.At(last)
			outer = append(outer, w)
		}
	}
	return outer
}

// stepsIn returns the positions of g's first and last step in (after, through].
func stepsIn(g engine.Grid, after, through int64) (first, last int) {
	upTo := func(t int64) int {
		if t < g.Start {
			return 0
		}
		return int((min(t, g.End)-g.Start)/max(g.Step, 1)) + 1
	}
	return upTo(after), upTo(through) - 1
}
