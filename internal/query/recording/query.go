package recording

import (
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
)

// A Query is an expression, with the rules that each of its selectors reads. It is safe for concurrent use.
type Query struct {
	// Expr has one more matcher in each of those selectors, by which a View knows it. That matches every series.
	Expr parser.Expr

	uses        []*use
	below       map[int64]reach // of the rules that it reads, by their intervals
	hasTerms    bool            // some rule behind it has one
	volatile    bool            // some selector behind it is
	readsUp     bool            // it or a rule behind it selects `up`
	makesSeries bool            // it or a rule behind it has results without samples
	reach       reach           // of its steps, if it is a rule's
	operands    sync.Map        // see View.operand
	repeats     bool
	aggregates  bool

	apart   sync.Once
	planned []string
}

// A use is a selector that can match the results of rules.
type use struct {
	matchers []*labels.Matcher
	rules    []*Rule
	lag      lag
}

// A site is a selector in its expression.
type site struct {
	whole    parser.Expr // with its range, if it has one
	selector *parser.VectorSelector
	matchers []*labels.Matcher
	grid     engine.Grid // on which it is evaluated
	path     []parser.Node
	info     bool // it stands for what info() looks up, and is not in the expression
}

// eachSelector visits the selectors of an expression. Their grids are right only if it is resolved.
func eachSelector(expr parser.Expr, g engine.Grid, visit func(site)) {
	var descend func(e parser.Expr, g engine.Grid, path []parser.Node)
	descend = func(e parser.Expr, g engine.Grid, path []parser.Node) {
		if s := selectorOf(e); s != nil {
			visit(site{whole: e, selector: s, matchers: s.LabelMatchers, grid: g, path: path})
			return
		}
		path = append(path, e)
		switch n := e.(type) {
		case *parser.SubqueryExpr:
			descend(n.Expr, engine.SubqueryGrid(g, n), path)
			return
		case *parser.Call:
			if n.Func.Name == "info" {
				descend(n.Args[0], g, path)
				s := infoSelector(n)
				visit(site{whole: s, selector: s, matchers: s.LabelMatchers, grid: g, path: path, info: true})
				return
			}
		}
		engine.EachChild(e, func(child *parser.Expr) { descend(*child, g, path) })
	}
	descend(expr, g, make([]parser.Node, 0, 8))
}

// selectorOf returns e's selector, if e is one, with a range or without.
func selectorOf(e parser.Expr) *parser.VectorSelector {
	if m, ok := e.(*parser.MatrixSelector); ok {
		e = m.VectorSelector
	}
	s, _ := e.(*parser.VectorSelector)
	return s
}

// infoSelector returns one for all that a call of info may look up. It does so at the time of its first selector.
func infoSelector(call *parser.Call) *parser.VectorSelector {
	var s *parser.VectorSelector
	eachSelector(call.Args[0], engine.Grid{}, func(first site) {
		if s == nil {
			s = &parser.VectorSelector{OriginalOffset: first.selector.OriginalOffset, Timestamp: first.selector.Timestamp}
		}
	})
	if s == nil {
		s = new(parser.VectorSelector)
	}
	if len(call.Args) > 1 {
		for _, matchers := range parser.ExtractSelectors(call.Args[1]) {
			s.LabelMatchers = slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return !onName(m) })
		}
	}
	if len(s.LabelMatchers) == 0 {
		s.LabelMatchers = []*labels.Matcher{equal(model.MetricNameLabel, "target_info")}
	}
	return s
}

// Bind returns nil if an expression reads no rule.
func (b *Book) Bind(expr parser.Expr) *Query {
	var reads [][]*node
	found := false
	if len(b.index.names) > 0 {
		eachSelector(expr, engine.Grid{}, func(s site) {
			reads = append(reads, b.index.match(s.matchers))
			found = found || len(reads[len(reads)-1]) > 0
		})
	}
	if !found {
		return nil
	}
	q := newQuery(expr, rulesOf(reads))
	q.measure(1)
	q.repeats = !engine.DependsOnGrid(expr) && q.reach.ahead == 0 && q.reach.until == 0
	return q
}

// Repeats reports whether the query's value at a step follows from the samples up to then alone.
func (q *Query) Repeats() bool { return q.repeats }

// ReadsSame reports whether two queries of one expression read the same rules. Either may be nil.
func (q *Query) ReadsSame(o *Query) bool {
	return q != nil && o != nil && slices.EqualFunc(q.uses, o.uses, func(a, b *use) bool {
		return a == nil && b == nil || a != nil && b != nil && slices.Equal(a.rules, b.rules)
	})
}

func rulesOf(reads [][]*node) [][]*Rule {
	rules := make([][]*Rule, len(reads))
	for i, nodes := range reads {
		for _, n := range nodes {
			rules[i] = append(rules[i], n.rule)
		}
	}
	return rules
}

// Alone returns the query for the steps of one rule, without those of its namesakes.
func (r *Rule) Alone() *Query {
	return newQuery(&parser.VectorSelector{LabelMatchers: []*labels.Matcher{equal(model.MetricNameLabel, r.Name)}}, [][]*Rule{{r}})
}

func (b *Book) ruleQuery(n *node) *Query {
	expr := n.expr
	if expr.Type() == parser.ValueTypeScalar {
		expr = call("vector", expr)
	}
	q := newQuery(expr, rulesOf(n.reads))
	q.volatile = q.volatile || slices.ContainsFunc(n.selectors, b.volatile)
	q.makesSeries = q.makesSeries || makesSeries(expr)
	q.measure(n.Interval)
	return q
}

// newQuery takes the rules of each selector. It has a use for each, which is nil if there are none.
func newQuery(expr parser.Expr, reads [][]*Rule) *Query {
	q := &Query{Expr: engine.Clone(expr), below: map[int64]reach{}}
	eachSelector(q.Expr, engine.Grid{}, func(s site) {
		place := len(q.uses)
		if len(reads[place]) == 0 {
			q.uses = append(q.uses, nil)
			return
		}
		q.uses = append(q.uses, &use{matchers: s.matchers, rules: reads[place]})
		s.selector.LabelMatchers = append(slices.Clip(s.matchers), labels.MustNewMatcher(labels.MatchNotEqual, coverage.Recorded, strconv.Itoa(place)))
	})
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		a, ok := n.(*parser.AggregateExpr)
		q.aggregates = q.aggregates || ok && coverage.IsOperand(a)
		return nil
	})
	q.readsUp = len(reading.UpSelectors(expr)) > 0
	for r := range q.Rules {
		q.hasTerms = q.hasTerms || r.Term != 0
		var behind reach
		if r.Query != nil { // Or else its text is gone, or it comes later in the same cycle.
			behind = r.Query.reach
			q.hasTerms = q.hasTerms || r.Query.hasTerms
			q.volatile = q.volatile || r.Query.volatile
			q.readsUp = q.readsUp || r.Query.readsUp
			q.makesSeries = q.makesSeries || r.Query.makesSeries
		}
		if r.ReadsItself() {
			behind = behind.from(lag{far: cycleHistory})
		}
		q.below[r.Interval] = q.below[r.Interval].or(behind)
	}
	return q
}

// placeOf returns that of the use which a selector of Expr has.
func placeOf(matchers []*labels.Matcher) (_ int, isUse bool) {
	for _, m := range matchers {
		if m.Name == coverage.Recorded {
			place, err := strconv.Atoi(m.Value)
			return place, err == nil
		}
	}
	return 0, false
}

// Rules yields those that the query reads itself, perhaps several times each.
func (q *Query) Rules(yield func(*Rule) bool) {
	for _, u := range q.uses {
		for i := 0; u != nil && i < len(u.rules); i++ {
			if !yield(u.rules[i]) {
				return
			}
		}
	}
}

// Aggregates reports whether it merges series anywhere.
func (q *Query) Aggregates() bool { return q.aggregates }

// ReadsRules reports whether any selector does.
func (q *Query) ReadsRules() bool { return len(q.below) > 0 }

// Counts reports whether one of its selectors reads only rules that count series. The query may be nil.
func (q *Query) Counts(matchers []*labels.Matcher) bool {
	place, isUse := placeOf(matchers)
	if q == nil || !isUse || place < 0 || place >= len(q.uses) || q.uses[place] == nil {
		return false
	}
	return !slices.ContainsFunc(q.uses[place].rules, func(r *Rule) bool { return r.Query == nil || !reading.CountsSeries(r.Query.Expr) })
}
