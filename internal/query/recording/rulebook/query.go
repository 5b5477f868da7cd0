package rulebook

import (
	"slices"
	"strconv"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/promql/partial"
	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording/tile"
)

// A Query is an expression, with the rules that each of its selectors reads. It is safe for concurrent use.
type Query struct {
	// Expr has one more matcher in each of those selectors, by which a View knows it. That matches every series.
	Expr parser.Expr

	Uses        []*Use
	below       map[int64]Reach // of the rules that it reads, by their intervals
	HasTerms    bool            // some rule behind it has one
	volatile    bool            // some selector behind it is
	ReadsUp     bool            // it or a rule behind it selects `up`
	MakesSeries bool            // it or a rule behind it has results without samples
	Reach       Reach           // of its steps, if it is a rule's
	Operands    sync.Map        // for a view to keep how its coverage is judged
	hasCycle    bool            // some rule behind it reads itself
	bySender    bool            // some selector behind it shows senders' own samples, which need not be revisions
	delay       int64           // the longest of the rules that it reads by their names
	anyDelay    int64           // and of all that it reads
	looksBack   bool            // some selector of its own does
	ImportLead  int64           // by how much a step of a rule behind it may come before the imported result that it takes
	repeats     bool
	aggregates  bool

	apart   sync.Once
	planned []string

	listing sync.Once
	listed  []input // see ownInputs
}

// A Use is a selector that can match the results of rules.
type Use struct {
	Matchers []*labels.Matcher
	Rules    []*Rule
	Lag      Lag
}

// Bind returns nil if an expression reads no rule.
func (b *Book) Bind(expr parser.Expr) *Query {
	var reads [][]*node
	found, bySender := false, false
	if len(b.index.names) > 0 {
		EachSelector(expr, engine.Grid{}, func(s Site) {
			reads = append(reads, b.index.match(s.Matchers))
			found = found || len(reads[len(reads)-1]) > 0
			bySender = bySender || engine.SelectsSenders(s.Matchers)
		})
	}
	if !found {
		return nil
	}
	q := newQuery(expr, rulesOf(reads))
	q.bySender = q.bySender || bySender
	q.measure(1)
	q.repeats = !q.hasCycle && !engine.DependsOnGrid(expr) && q.Reach.Ahead == 0 && q.Reach.Until == 0
	return q
}

// ReadsClock reports whether a rule behind the query takes the time of a step or of a sample.
func (q *Query) ReadsClock() bool { return q != nil && anyHasNode(q.behind(), function.GivesTime.In) }

// HasConstant reports whether a rule behind the query makes a result of its own.
func (q *Query) HasConstant() bool { return q != nil && anyHasNode(q.behind(), coverage.IsConstant) }

func anyHasNode(rules []*Rule, is func(parser.Node) bool) (found bool) {
	eachNode(rules, func(n parser.Node) { found = found || is(n) })
	return found
}

func eachNode(rules []*Rule, visit func(parser.Node)) {
	for _, r := range rules {
		parser.Inspect(r.Query.Expr, func(n parser.Node, _ []parser.Node) error { visit(n); return nil })
	}
}

// BySender reports whether the query or a rule behind it selects senders' own samples.
func (q *Query) BySender() bool { return q.bySender }

// Repeats reports whether the query's value at a step follows from the samples of a bounded time before it alone.
func (q *Query) Repeats() bool { return q.repeats }

// ReadsSame reports whether two queries of one expression read the same rules. Either may be nil.
func (q *Query) ReadsSame(o *Query) bool {
	return q != nil && o != nil && slices.EqualFunc(q.Uses, o.Uses, func(a, b *Use) bool {
		return a == nil && b == nil || a != nil && b != nil && slices.Equal(a.Rules, b.Rules)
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
	return newQuery(&parser.VectorSelector{LabelMatchers: []*labels.Matcher{Equal(model.MetricNameLabel, r.Name)}}, [][]*Rule{{r}})
}

// Part returns the query for a part of the expression, which may have been resolved.
func (q *Query) Part(expr parser.Expr) *Query {
	expr = engine.Clone(expr)
	var reads [][]*Rule
	EachSelector(expr, engine.Grid{}, func(s Site) {
		var rules []*Rule
		if place, isUse := PlaceOf(s.Selector.LabelMatchers); isUse {
			rules, s.Selector.LabelMatchers = q.Uses[place].Rules, q.Uses[place].Matchers
		}
		reads = append(reads, rules)
	})
	return newQuery(expr, reads)
}

func (b *Book) ruleQuery(n *node) *Query {
	expr := n.expr
	if expr.Type() == parser.ValueTypeScalar {
		expr = call("vector", expr)
	}
	q := newQuery(expr, rulesOf(n.reads))
	q.volatile = q.volatile || slices.ContainsFunc(n.selectors, b.volatile)
	q.bySender = q.bySender || slices.ContainsFunc(n.selectors, engine.SelectsSenders)
	q.MakesSeries = q.MakesSeries || makesSeries(expr)
	q.measure(n.Interval)
	return q
}

// newQuery takes the rules of each selector. It has a use for each, which is nil if there are none.
func newQuery(expr parser.Expr, reads [][]*Rule) *Query {
	q := &Query{Expr: engine.Clone(expr), below: map[int64]Reach{}}
	EachSelector(q.Expr, engine.Grid{}, func(s Site) {
		place := len(q.Uses)
		if len(reads[place]) == 0 {
			q.Uses = append(q.Uses, nil)
			return
		}
		q.Uses = append(q.Uses, &Use{Matchers: s.Matchers, Rules: reads[place]})
		s.Selector.LabelMatchers = append(slices.Clip(s.Matchers), labels.MustNewMatcher(labels.MatchNotEqual, coverage.Recorded, strconv.Itoa(place)))
	})
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		a, ok := n.(*parser.AggregateExpr)
		q.aggregates = q.aggregates || ok && coverage.IsOperand(a)
		return nil
	})
	q.ReadsUp = slices.ContainsFunc(parser.ExtractSelectors(expr), reading.MayBeUp)
	for r := range q.Rules {
		q.HasTerms = q.HasTerms || r.Term != 0
		var behind Reach
		if r.Query != nil { // Or else its text is gone, or it comes later in the same cycle.
			behind = r.Query.Reach
			q.HasTerms = q.HasTerms || r.Query.HasTerms
			q.volatile = q.volatile || r.Query.volatile
			q.bySender = q.bySender || r.Query.bySender
			q.ReadsUp = q.ReadsUp || r.Query.ReadsUp
			q.ImportLead = max(q.ImportLead, r.Query.ImportLead)
			if r.Query.looksBack {
				q.ImportLead = max(q.ImportLead, r.ImportLead())
			}
			q.MakesSeries = q.MakesSeries || r.Query.MakesSeries
		}
		if r.ReadsItself() || r.Query != nil && r.Query.hasCycle {
			q.hasCycle = true
			behind = behind.from(Lag{Far: cycleHistory})
		}
		q.below[r.Interval] = q.below[r.Interval].Or(behind)
	}
	q.measureDelay()
	return q
}

// PlaceOf returns that of the use which a selector of Expr has.
func PlaceOf(matchers []*labels.Matcher) (_ int, isUse bool) {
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
	for _, u := range q.Uses {
		for i := 0; u != nil && i < len(u.Rules); i++ {
			if !yield(u.Rules[i]) {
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
	place, isUse := PlaceOf(matchers)
	if q == nil || !isUse || place < 0 || place >= len(q.Uses) || q.Uses[place] == nil {
		return false
	}
	return !slices.ContainsFunc(q.Uses[place].Rules, func(r *Rule) bool { return r.Query == nil || !reading.CountsSeries(r.Query.Expr) })
}

// makesSeries reports whether an expression can have results where it selects nothing, as vector(1), hour() and absent(x) do.
func makesSeries(e parser.Expr) (makes bool) {
	if c, ok := e.(*parser.Call); ok && c.Type() == parser.ValueTypeVector {
		makes = len(c.Args) == 0 || c.Func.Name == "vector" || function.Negates.In(c)
	}
	engine.EachChild(e, func(child *parser.Expr) { makes = makes || makesSeries(*child) })
	return makes
}

// StaleOf returns the time at which a rule's last step no longer stands. After an edit, that is its successor's first.
func (u *Use) StaleOf(r, reader *Rule) int64 {
	if !r.Ended() {
		return tile.Forever
	}
	next := r
	for _, other := range u.Rules {
		succeeds := other.Name == r.Name && other.Sent == r.Sent && other.Steps.From == r.Steps.To+1
		if succeeds && (next == r || labels.Equal(other.Labels, r.Labels)) {
			next = other
		}
	}
	first := partial.Floor(r.Steps.To, next.Interval) + next.Interval
	if reader.SeesEarlierStepOf(next) { // A rule that keeps a value carries on from its last version.
		return first + 1
	}
	return first
}

// MayMatch reports whether the selector can match a series of a pattern.
func (u *Use) MayMatch(p coverage.Pattern) bool {
	return !slices.ContainsFunc(p, func(l labels.Label) bool {
		return slices.ContainsFunc(u.Matchers, func(m *labels.Matcher) bool { return m.Name == l.Name && !m.Matches(l.Value) })
	})
}
