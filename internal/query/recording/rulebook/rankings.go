package rulebook

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// Rankings returns a function that says in which ranking one of the rule's series takes part, such as a group of `topk by`.
// A series can take the place only of another in the same one. It is "" if no label sets it apart.
func (r *Rule) Rankings() func(labels.Labels) string {
	known := rankings{}
	return func(series labels.Labels) (ranking string) {
		engine.DropName(series).Range(func(l labels.Label) {
			if !r.Labels.Has(l.Name) && known.apart(r, r.Query.Expr, l.Name) {
				ranking += l.Name + "\xff" + l.Value + "\xff"
			}
		})
		return ranking
	}
}

// rankings has the answers of apart.
type rankings map[rankedBy]bool

type rankedBy struct {
	expr  parser.Expr
	label string
}

// apart reports whether the results of a part of a rule are sure not to compete if they differ in a label.
func (known rankings) apart(r *Rule, e parser.Expr, label string) bool {
	key := rankedBy{e, label}
	if _, asked := known[key]; !asked {
		known[key] = false // For a rule that reads itself.
		from, ok := origins(e, label)
		if !ok {
			from = nil
		}
		known[key] = !known.mixes(r, e, label, from)
	}
	return known[key]
}

// mixes reports whether e has a ranking through which a label does not come from its origins.
func (known rankings) mixes(r *Rule, e parser.Expr, label string, from []*parser.VectorSelector) (found bool) {
	switch n := e.(type) {
	case *parser.VectorSelector:
		name := engine.MetricName(n.LabelMatchers)
		for input := range r.Query.Rules {
			if (name == "" || name == input.Name) && input.Query != nil && input.Ranks() {
				found = found || !slices.Contains(from, n) || !known.apart(input, input.Query.Expr, label)
			}
		}
	case *parser.AggregateExpr:
		found = ranks(n) && !hasAnyOf(n, from)
	case *parser.BinaryExpr:
		if m := n.VectorMatching; m != nil && m.On && (m.Card == parser.CardManyToOne || m.Card == parser.CardOneToMany) {
			many, one := n.LHS, n.RHS
			if m.Card == parser.CardOneToMany {
				many, one = one, many
			}
			// To choose one partner for each key of a join leaves out none of the other side's series.
			if !slices.ContainsFunc(m.MatchingLabels, func(key string) bool { return !known.apart(r, one, key) }) {
				return known.mixes(r, many, label, from)
			}
		}
	}
	engine.EachChild(e, func(child *parser.Expr) { found = found || known.mixes(r, *child, label, from) })
	return found
}

func hasAnyOf(e parser.Expr, selectors []*parser.VectorSelector) bool {
	s, is := e.(*parser.VectorSelector)
	found := is && slices.Contains(selectors, s)
	engine.EachChild(e, func(child *parser.Expr) { found = found || hasAnyOf(*child, selectors) })
	return found
}
