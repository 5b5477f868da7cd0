package rulebook

import (
	"slices"

	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"
)

// GroupedBy returns labels that a rule passes on from its samples, and across whose values it never computes, as depot is for
// `topk by (depot) (1, x)`. A change to one depot's samples then leaves the others' results alone. It tries the labels that the text has, and one more.
func (r *Rule) GroupedBy(another string) (by []string) {
	tried := []string{another}
	all := append(r.Query.behind(), r)
	eachNode(all, func(node parser.Node) {
		if a, ok := node.(*parser.AggregateExpr); ok {
			tried = append(tried, a.Grouping...)
		} else if b, ok := node.(*parser.BinaryExpr); ok && b.VectorMatching != nil {
			tried = append(tried, b.VectorMatching.MatchingLabels...)
		}
	})
	slices.Sort(tried)
	for _, label := range slices.Compact(tried) {
		mixes := func(each *Rule) bool {
			from, ok := origins(each.Query.Expr, label)
			return !ok || len(from) != len(each.Query.Uses) || each.Labels.Has(label) || each.ReadsItself()
		}
		if !schema.IsMetadataLabel(label) && !slices.ContainsFunc(all, mixes) {
			by = append(by, label)
		}
	}
	return by
}

// Reads reports whether a rule reads the steps of another, itself or through others.
func (r *Rule) Reads(other *Rule) bool {
	return r.Query != nil && slices.ContainsFunc(r.Query.behind(), func(input *Rule) bool { return input.Term == other.Term })
}
