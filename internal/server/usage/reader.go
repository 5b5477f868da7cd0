package usage

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/wire/apiv1"
)

// A Reader is a rule or a query.
type Reader struct {
	apiv1.Reader
	Labels    labels.Labels // that a rule gives its results
	Work      apiv1.Work    // of a query
	selectors [][]*labels.Matcher
}

// Readers are distinct and parsed, and have the weightiest first.
type Readers []*Reader

// NewReaders leaves out what is not PromQL, and adds up the work of those that are given twice.
func NewReaders(given []Reader) (all Readers) {
	known := map[apiv1.Reader]*Reader{}
	for _, r := range given {
		if first := known[r.Reader]; first != nil && labels.Equal(first.Labels, r.Labels) {
			first.Work.Add(r.Work)
			continue
		}
		if expr, err := engine.Parse(r.Expr); err == nil {
			r.selectors = parser.ExtractSelectors(expr)
			if strings.Contains(r.Expr, "info(") {
				r.selectors = append(r.selectors, []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "target_info")})
			}
			known[r.Reader] = &r
			all = append(all, &r)
		}
	}
	slices.SortFunc(all, func(a, b *Reader) int {
		byKind := slices.Index(apiv1.ReaderKinds, a.Kind) - slices.Index(apiv1.ReaderKinds, b.Kind)
		return cmp.Or(byKind, strings.Compare(a.File, b.File), strings.Compare(a.Name, b.Name), strings.Compare(a.Expr, b.Expr))
	})
	return all
}

// A readerIndex finds the readers of a metric, as places among the Readers.
type readerIndex struct {
	all       Readers
	byName    map[string][]int
	byPattern []int
}

func (all Readers) index() readerIndex {
	index := readerIndex{all: all, byName: map[string][]int{}}
	for i, r := range all {
		for _, matchers := range r.selectors {
			if name := engine.MetricName(matchers); name != "" {
				index.byName[name] = append(index.byName[name], i)
			} else if r.Kind != apiv1.QueryReader || !engine.TakesAnyName(matchers) { // Whoever counts all series needs no one of them.
				index.byPattern = append(index.byPattern, i)
			}
		}
	}
	return index
}

// of returns the places of those that may read a metric, or any metric if that is "".
func (x readerIndex) of(metric string) []int {
	if metric == "" {
		return slices.Concat(append(slices.Collect(maps.Values(x.byName)), x.byPattern)...)
	}
	places := slices.Clone(x.byName[metric])
	for _, i := range x.byPattern {
		if slices.ContainsFunc(x.all[i].selectors, func(matchers []*labels.Matcher) bool { return takesName(matchers, metric) }) {
			places = append(places, i)
		}
	}
	slices.Sort(places)
	return slices.Compact(places)
}

func takesName(matchers []*labels.Matcher, metric string) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(metric) })
}

// shown bounds the reader's text.
func (r *Reader) shown() apiv1.Reader {
	const maxExprBytes = 2000
	brief := r.Reader
	brief.Expr = strings.ToValidUTF8(r.Expr[:min(len(r.Expr), maxExprBytes)], "")
	return brief
}
