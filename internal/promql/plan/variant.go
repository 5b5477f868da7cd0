package plan

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/promql/summary"
)

// maxPieces bounds the views that Variant.Each makes of one part.
const maxPieces = 32

// A Variant chooses among the ways to split one query. The zero value suits a client that takes
// the defaults: quantiles come from bins, and all else is exact.
type Variant struct {
	Exact     bool `json:",omitempty"` // quantiles come from the series themselves
	Ranks     bool `json:",omitempty"` // quantiles come from a sketch that bounds their rank
	Estimates bool `json:",omitempty"` // distinct counts come from a HyperLogLog

	// Each gives every value in a short list, such as depot=~"(d1|d7)", its own view, which all
	// other choices that have the value share.
	Each bool `json:",omitempty"`
	// Apart names labels, between commas. Where the query has `label=~".+"`, results are kept apart
	// by that label, so that any list of its values can be picked out of them.
	Apart string `json:",omitempty"`
}

// VariantFor returns the cheapest variant whose error a client can be expected to accept.
func VariantFor(accepted certificate.Bound) Variant {
	ranks := accepted.Kind == certificate.Rank
	return Variant{
		Exact:     accepted.Bound < summary.RankError || !ranks && accepted.Bound < summary.BinError,
		Ranks:     ranks && accepted.Bound >= summary.RankError,
		Estimates: !ranks && accepted.Bound >= summary.DistinctError && accepted.Confidence < 1,
	}
}

// Accepted returns the demands of a typical client of the variant.
func (v Variant) Accepted() certificate.Bound {
	b := certificate.Bound{Kind: certificate.Relative, Bound: 0.01, Confidence: 1}
	switch {
	case v.Exact:
		b.Bound = 0
	case v.Ranks:
		b.Kind = certificate.Rank
	case v.Estimates:
		b.Confidence = 0.99
	}
	return b
}

// Compare orders queries.
func (q Query) Compare(o Query) int {
	if c := cmp.Or(strings.Compare(q.Expr, o.Expr), cmp.Compare(q.Step, o.Step), cmp.Compare(q.Range, o.Range)); c != 0 {
		return c
	}
	return strings.Compare(fmt.Sprint(q.Variant), fmt.Sprint(o.Variant))
}

// distinct returns the inner aggregation of `count by (a) (count by (a, l) (x))`, if a is like that
// and producers can evaluate x.
func (s *splitter) distinct(a *parser.AggregateExpr) *parser.AggregateExpr {
	inner, ok := engine.Unwrap(a.Expr).(*parser.AggregateExpr)
	if !ok || a.Op != parser.COUNT || kinds[inner.Op] != summary.Count || a.Without || inner.Without || !s.local(inner.Expr) {
		return nil
	}
	lost := func(name string) bool { return !slices.Contains(inner.Grouping, name) }
	if slices.ContainsFunc(a.Grouping, lost) || slices.ContainsFunc(inner.Grouping, schema.IsMetadataLabel) {
		return nil
	}
	return inner
}

// separable reports whether e over some values of a label is the disjoint union of e over each.
// That is locality, with the label in the producer's role.
func separable(e parser.Expr, name string) bool {
	return name != labels.BucketLabel && !schema.IsMetadataLabel(name) && locality(name).local(e)
}

// having counts the selectors in e that have a matcher, and those that do not.
func having(e parser.Expr, m *labels.Matcher) (with, without int) {
	for _, s := range selectorsOf(e) {
		if slices.ContainsFunc(s.LabelMatchers, sameAs(m)) {
			with++
		} else {
			without++
		}
	}
	return with, without
}

func sameAs(m *labels.Matcher) func(*labels.Matcher) bool {
	return func(o *labels.Matcher) bool { return o.Type == m.Type && o.Name == m.Name && o.Value == m.Value }
}

// pieces returns e once for each combination of the values in its short lists.
func pieces(e parser.Expr) []parser.Expr {
	all := []parser.Expr{e}
	for _, m := range slices.Clone(selectorsOf(e)[0].LabelMatchers) {
		if m.Type != labels.MatchRegexp || !strings.HasPrefix(m.Value, "(") {
			continue
		}
		values := slices.Compact(slices.Sorted(slices.Values(m.SetMatches())))
		if _, without := having(all[0], m); without > 0 || len(values) < 2 || len(values)*len(all) > maxPieces || !separable(e, m.Name) {
			continue
		}
		var more []parser.Expr
		for _, whole := range all {
			for _, value := range values {
				piece := engine.Clone(whole)
				for _, s := range selectorsOf(piece) {
					s.LabelMatchers = append(slices.DeleteFunc(s.LabelMatchers, sameAs(m)), labels.MustNewMatcher(labels.MatchEqual, m.Name, value))
				}
				more = append(more, piece)
			}
		}
		all = more
	}
	return all
}

// keepApart returns the merge that keeps e's results apart by the variant's labels, and which of
// those e selects on.
func (s *splitter) keepApart(e parser.Expr, merge Merge) (_ Merge, apart []string) {
	for name := range strings.FieldsFuncSeq(s.variant.Apart, func(r rune) bool { return r == ',' }) {
		with, without := having(e, &labels.Matcher{Type: labels.MatchRegexp, Name: name, Value: AnyValue})
		if with == 0 {
			continue
		}
		if without > 0 || !separable(e, name) {
			s.err = fmt.Errorf("series with different values of %s meet before they are aggregated", name)
		}
		apart = append(apart, name)
		if merge.Without {
			merge.Grouping = slices.DeleteFunc(slices.Clone(merge.Grouping), func(o string) bool { return o == name })
		} else if merge.Kind != summary.Value {
			merge.Grouping = sortedSet(append(slices.Clone(merge.Grouping), name))
		}
	}
	return merge, apart
}

func sortedSet(names []string) []string { return slices.Compact(slices.Sorted(slices.Values(names))) }
