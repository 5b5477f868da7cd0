package rulebook

import (
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/function"
	"vouch/internal/team"
)

// An index finds the rules whose results a selector can match. A thousand SLOs record the same names, and each reads only its own.
type index struct {
	names  []string
	byName map[string]*namesakes
}

type namesakes struct {
	all     []*node
	byLabel map[labels.Label][]*node
	having  map[string]int // how many of them set each label
}

func newIndex(nodes []*node) index {
	x := index{byName: map[string]*namesakes{}}
	for _, n := range nodes {
		same := x.byName[n.Name]
		if same == nil {
			same = &namesakes{byLabel: map[labels.Label][]*node{}, having: map[string]int{}}
			x.byName[n.Name] = same
		}
		same.all = append(same.all, n)
		n.Labels.Range(func(l labels.Label) {
			same.byLabel[l] = append(same.byLabel[l], n)
			same.having[l.Name]++
		})
		if n.Labels.IsEmpty() {
			same.byLabel[labels.Label{}] = append(same.byLabel[labels.Label{}], n)
		}
	}
	x.names = slices.Sorted(maps.Keys(x.byName))
	return x
}

func (x index) match(matchers []*labels.Matcher) (found []*node) {
	if engine.SelectsSentOnly(matchers) || engine.SelectsSenders(matchers) {
		return nil
	}
	names := x.names
	if name := engine.MetricName(matchers); name != "" {
		names = []string{name}
	}
	for _, name := range names {
		refuses := func(m *labels.Matcher) bool { return onName(m) && !m.Matches(name) }
		if x.byName[name] == nil || slices.ContainsFunc(matchers, refuses) {
			continue
		}
		for _, n := range x.byName[name].candidates(matchers) {
			if !slices.ContainsFunc(matchers, n.fails) {
				found = append(found, n)
			}
		}
	}
	return found
}

func (same *namesakes) candidates(matchers []*labels.Matcher) []*node {
	fewest := same.all
	bare := same.byLabel[labels.Label{}]
	for _, m := range matchers {
		if m.Type == labels.MatchEqual && same.having[m.Name]+len(bare) == len(same.all) {
			if some := same.byLabel[labels.Label{Name: m.Name, Value: m.Value}]; len(bare)+len(some) < len(fewest) {
				fewest = slices.Concat(bare, some)
			}
		}
	}
	return fewest
}

// fails reports whether it is certain that none of the rule's results has a label as a matcher wants it.
func (n *node) fails(m *labels.Matcher) bool {
	switch {
	case onName(m):
		return false
	case n.Labels.Has(m.Name):
		return !m.Matches(n.Labels.Get(m.Name))
	case n.parsed == nil:
		return n.Within != "" && team.Apart(team.Within(n.Within).Matchers, []*labels.Matcher{m})
	}
	lacksIt := !m.Matches("") && !mayHave(n.expr, m.Name)
	return lacksIt || team.Excludes(n.expr, n.selectors, m)
}

// mayHave reports whether some result of an expression can have a label.
func mayHave(e parser.Expr, label string) (may bool) {
	switch n := e.(type) {
	case *parser.VectorSelector:
		return true
	case *parser.StringLiteral: // It may name the label that a function sets.
		return n.Val == label
	case *parser.AggregateExpr:
		chooses := slices.Contains([]parser.ItemType{parser.TOPK, parser.BOTTOMK, parser.LIMITK, parser.LIMIT_RATIO}, n.Op)
		if !chooses && slices.Contains(n.Grouping, label) == n.Without {
			return function.Names(n.Param, label)
		}
	case *parser.Call:
		if function.Selects.In(n) {
			return true
		}
	}
	if e.Type() != parser.ValueTypeScalar {
		engine.EachChild(e, func(child *parser.Expr) { may = may || mayHave(*child, label) })
	}
	return may
}

// MakesLabel reports whether the rule's expression gives a label values that its series do not have, or any label if that is empty.
func (r *Rule) MakesLabel(label string) (makes bool) {
	is := func(e parser.Expr) bool { return label == "" || function.Names(e, label) }
	parser.Inspect(r.Query.Expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.AggregateExpr:
			makes = makes || n.Op == parser.COUNT_VALUES && is(n.Param)
		case *parser.Call:
			makes = makes || function.Negates.In(n) || function.WritesLabel.In(n) && is(n.Args[1])
		}
		return nil
	})
	return makes
}

func onName(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel }

// Equal returns the matcher for one value of a label.
func Equal(name, value string) *labels.Matcher {
	return labels.MustNewMatcher(labels.MatchEqual, name, value)
}

// Exactly returns the matchers for each of a series' labels.
func Exactly(series labels.Labels) (matchers []*labels.Matcher) {
	series.Range(func(l labels.Label) { matchers = append(matchers, Equal(l.Name, l.Value)) })
	return matchers
}

// SentOnly narrows a selector to what was sent.
func SentOnly(matchers []*labels.Matcher) []*labels.Matcher {
	return append(slices.Clip(matchers), Equal(engine.SentOnly, ""))
}
