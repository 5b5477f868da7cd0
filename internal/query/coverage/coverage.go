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
	// Down says that no producer counts against the group any longer, but that it has none left.
	Down bool `json:",omitempty"`

	lone       bool        // just one producer counts in the group. If all are Down, there is just one outage, and one producer may have several
	shared     bool        // several do, whatever its labels say. A pinned step has neither mark
	shortfalls []shortfall // its steps that forgotten series may make good
}

// takeIn has w stand for another run of its group's steps too.
func (w *Withheld) takeIn(other Withheld) {
	w.lone, w.shared = w.lone && other.lone, w.shared || other.shared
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
	countsValues  bool     // some operand is a count_values
	merged        sync.Map // *operand by mergedKey, for the aggregations of asone.go
	origins       sync.Map // *origin by its names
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

type mergedKey struct {
	of       parser.Expr
	grouping string
}

// operand returns nil unless coverage is judged on the results of e.
func (r *Rule) operand(e parser.Expr) *operand {
	if o := r.operands[e]; o != nil || !judged(e) {
		return o
	}
	a := e.(*parser.AggregateExpr)
	key := mergedKey{a.Expr, GroupingOf(a)}
	o, known := r.merged.Load(key)
	if !known {
		o, _ = r.merged.LoadOrStore(key, newOperand(a, r.producerLabel))
	}
	return o.(*operand)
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
func (r *Rule) Withhold(cache *Cache, completeness *rosterview.Completeness, least float64, g engine.Grid, ones TopOnes) (withheld []Withheld, blank bool) {
	return r.withhold(r.expr, cache, completeness, policy{least: least, forClients: true, ones: ones}, g)
}

// LacksAsOne reports whether all the producers behind the query, as one group, are withheld at every step of g.
func (r *Rule) LacksAsOne(cache *Cache, completeness *rosterview.Completeness, least float64, g engine.Grid) bool {
	withheld, _ := r.withhold(AsOne(r.expr), cache, completeness, policy{least: least, forClients: true}, g)
	return WithholdsAll(withheld, g)
}

// A policy says how groups are judged.
type policy struct {
	least      float64
	latest     bool // only the last step of a subquery counts
	forClients bool // what is in down.go and asone.go applies. Alerting rules have readings instead
	ones       TopOnes
	onlyTotals bool // the groups of one producer are not wanted
	unordered  bool // the groups may come in any order, and twice
}

// FallingShort returns the groups that lack too many producers at the steps of g themselves. Withhold
// also has those that are computed from earlier steps of a subquery, at which they did.
func (r *Rule) FallingShort(cache *Cache, completeness *rosterview.Completeness, least float64, g engine.Grid) []Withheld {
	short, _ := r.withhold(r.expr, cache, completeness, policy{least: least, latest: true}, g)
	return short
}

func (r *Rule) withhold(top parser.Expr, cache *Cache, completeness *rosterview.Completeness, by policy, g engine.Grid) (withheld []Withheld, blank bool) {
	if by.least == 0 {
		return nil, false
	}
	// Pairing takes a pass over all the producers, and is needed only once a group falls short.
	replacements := sync.OnceValue(func() *pairing { return cache.pairing(completeness, r.producerLabel) })
	return r.spread(top, g, by, func(o *operand, g engine.Grid) ([]Withheld, bool) {
		if completeness.Recall != nil {
			return o.withholdRecalling(cache, completeness, by, g)
		}
		return cache.producerCount(o).withhold(completeness, replacements, by, g)
	})
}

// What each operand withholds is copied at every node above it, outside the request's budget, and a reader chooses how many
// operands there are. So a client's query with more than fewOperands, which withhold over maxFollowed groups in all, is withheld whole.
const fewOperands, maxFollowed = 8, 1 << 17

// spread follows what each operand withholds up to the results of top.
func (r *Rule) spread(top parser.Expr, g engine.Grid, by policy, judge func(*operand, engine.Grid) ([]Withheld, bool)) (withheld []Withheld, blank bool) {
	operands, total := 0, 0
	tooMany := func() bool { return !by.latest && operands > fewOperands && total > maxFollowed }
	c := climber{latest: by.latest, reuses: true, leaf: func(e parser.Expr, g engine.Grid) ([]Withheld, bool) {
		o := r.operand(e)
		if o == nil || len(o.sources) == 0 || tooMany() {
			return nil, o != nil
		}
		found, none := judge(o, g)
		operands++
		total += len(found)
		blank = blank || none
		if e != engine.Unwrap(top) && slices.Contains(o.by, model.MetricNameLabel) { // The name comes and goes further up.
			for i := range found {
				found[i].Pattern = drop(model.MetricNameLabel)(found[i].Pattern)
			}
		}
		return found, true
	}}
	if by.forClients {
		c.ones = by.ones.of
		c.asOne = func(a *parser.AggregateExpr, g engine.Grid) []Withheld {
			found, _ := c.leaf(a, g)
			return found
		}
	}
	withheld = c.climb(top, g)
	if tooMany() {
		return []Withheld{{From: g.Start, To: g.At(g.Len() - 1)}}, true
	}
	blank = blank || WithholdsAll(withheld, g)
	if by.unordered {
		return withheld, blank
	}
	slices.SortFunc(withheld, func(a, b Withheld) int {
		if order := a.Pattern.compare(b.Pattern); order != 0 {
			return order
		}
		return cmp.Or(cmp.Compare(a.From, b.From), cmp.Compare(a.To, b.To), cmp.Compare(a.Coverage, b.Coverage), byGroup(a, b))
	})
	kept := withheld[:0]
	for _, w := range withheld {
		if last := len(kept) - 1; last >= 0 && isSame(&kept[last], &w) {
			kept[last].takeIn(w)
		} else {
			kept = append(kept, w)
		}
	}
	return kept, blank
}

func isSame(a, b *Withheld) bool {
	return a.From == b.From && a.To == b.To && a.Bare == b.Bare && a.Down == b.Down && a.Pattern.compare(b.Pattern) == 0
}

// WithholdsAll reports whether every result is withheld at every step of g.
func WithholdsAll(withheld []Withheld, g engine.Grid) bool {
	var all []Withheld
	for _, w := range withheld {
		if len(w.Pattern) == 0 && !w.Bare {
			all = append(all, Withheld{From: w.From, To: w.To})
		}
	}
	return slices.ContainsFunc(joinRuns(all, g.Step), func(w Withheld) bool { return w.From == g.Start && w.To == g.At(g.Len()-1) })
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
