package query_test

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp/syntax"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/query/querytest"
)

// A sower makes up series for the selectors of a query, on three hosts.
type sower struct {
	rng      *rand.Rand
	from, to int64
	numbers  []float64         // the query's own, which its thresholds are among
	names    []string          // of the labels that it groups or joins on
	matchers []*labels.Matcher // of all its selectors
	shared   bool              // every series takes its labels from all of those, so that joins match
	twice    bool              // each host has two series for a selector
	ranked   bool              // it has topk or bottomk, in which any of several ties may win
	spread   bool              // hosts differ in more than the producer label
}

func seriesFor(expr parser.Expr, g engine.Grid, seed uint64) []promql.Series {
	s := &sower{rng: rand.New(rand.NewPCG(seed, 1)), numbers: []float64{0, 1, 1, 100, 1e6}, shared: seed%4 != 3, twice: seed%3 == 0, spread: seed%2 == 1}
	s.from, s.to = engine.Span(expr, g, 0)
	s.to = g.End
	parser.Inspect(expr, s.study)
	all := map[string]promql.Series{}
	parser.Inspect(expr, func(n parser.Node, path []parser.Node) error {
		if selector, ok := n.(*parser.VectorSelector); ok && (seed < 8 || s.rng.IntN(6) > 0) && (seed%2 == 0 || !under(path, "absent")) {
			for _, one := range s.sow(selector, path) {
				all[one.Metric.String()] = one
			}
		}
		return nil
	})
	return slices.SortedFunc(maps.Values(all), func(a, b promql.Series) int { return labels.Compare(a.Metric, b.Metric) })
}

func (s *sower) study(node parser.Node, _ []parser.Node) error {
	switch n := node.(type) {
	case *parser.NumberLiteral:
		s.numbers = append(s.numbers, n.Val, n.Val)
	case *parser.AggregateExpr:
		s.names, s.ranked = append(s.names, n.Grouping...), s.ranked || n.Op == parser.TOPK || n.Op == parser.BOTTOMK
	case *parser.BinaryExpr:
		if m := n.VectorMatching; m != nil {
			s.names = slices.Concat(s.names, m.MatchingLabels, m.Include)
		}
	case *parser.VectorSelector:
		s.matchers = append(s.matchers, n.LabelMatchers...)
	}
	return nil
}

func under(path []parser.Node, prefix string) bool {
	return slices.ContainsFunc(path, func(n parser.Node) bool {
		c, ok := n.(*parser.Call)
		return ok && strings.HasPrefix(c.Func.Name, prefix)
	})
}

// lendsLabels reports whether path leads to the right side of a group_left.
func lendsLabels(path []parser.Node) bool {
	for i, n := range path {
		if b, ok := n.(*parser.BinaryExpr); ok && b.VectorMatching != nil && b.VectorMatching.Card == parser.CardManyToOne && i+1 < len(path) && path[i+1] == b.RHS {
			return true
		}
	}
	return false
}

func (s *sower) sow(selector *parser.VectorSelector, path []parser.Node) (all []promql.Series) {
	copies := 1
	if s.twice {
		copies = 2
	}
	for host := range 3 {
		for copy := range copies {
			l, next := s.labels(selector.LabelMatchers, host, copy), s.values()
			name := l.Get(model.MetricNameLabel)
			switch pinned := slices.ContainsFunc(selector.LabelMatchers, func(m *labels.Matcher) bool { return m.Name == labels.BucketLabel }); {
			case !pinned && strings.Contains(name, "_bucket"):
				for i, le := range []string{"0.1", "1", "100", "1e+06", "+Inf"} {
					one := s.series(labels.NewBuilder(l).Set(labels.BucketLabel, le).Labels(), next)
					for j := range one.Floats {
						one.Floats[j].F = float64((i + 1) * (j + 1) * (host + 2))
					}
					all = append(all, one)
				}
			case !pinned && under(path, "histogram_") && !lendsLabels(path):
				all = append(all, native(s.series(l, next)))
			default:
				all = append(all, s.series(l, next))
			}
		}
	}
	return all
}

func (s *sower) labels(own []*labels.Matcher, host, copy int) labels.Labels {
	b := labels.NewBuilder(labels.EmptyLabels())
	names := append(slices.Clone(s.names), querytest.Label, model.MetricNameLabel)
	for _, m := range s.matchers {
		if s.shared || slices.Contains(own, m) {
			names = append(names, m.Name)
		}
	}
	if copy > 0 {
		b.Set("copy", "2")
	}
	for _, name := range names {
		variant := 0
		if name == querytest.Label || s.spread && name != model.MetricNameLabel {
			variant = host
		}
		on := func(matchers []*labels.Matcher) []*labels.Matcher {
			return slices.DeleteFunc(slices.Clone(matchers), func(m *labels.Matcher) bool { return m.Name != name })
		}
		if name == labels.BucketLabel && len(on(own)) == 0 {
			continue
		}
		value, ok := satisfy(on(s.matchers), variant)
		if !ok || name == model.MetricNameLabel {
			value, _ = satisfy(on(own), variant)
		}
		b.Set(name, value)
	}
	return b.Labels()
}

// satisfy looks for a value that all the matchers take.
func satisfy(matchers []*labels.Matcher, variant int) (value string, ok bool) {
	candidates := []string{fmt.Sprint("v", variant)}
	for _, m := range matchers {
		if m.Type == labels.MatchEqual {
			candidates = append(candidates, m.Value)
		} else if re, err := syntax.Parse(m.Value, syntax.Perl); err == nil && m.Type == labels.MatchRegexp {
			candidates = append(candidates, example(re, variant), example(re, variant+1))
		}
	}
	for _, value := range append(candidates, "") {
		if !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches(value) }) {
			return value, true
		}
	}
	return "unmatched", false
}

// example returns a string that a regular expression matches.
func example(re *syntax.Regexp, variant int) (text string) {
	switch re.Op {
	case syntax.OpLiteral:
		return string(re.Rune)
	case syntax.OpCharClass:
		return string(min(max(re.Rune[0], '0')+rune(variant), re.Rune[1]))
	case syntax.OpAnyChar, syntax.OpAnyCharNotNL:
		return fmt.Sprint(variant)
	case syntax.OpAlternate:
		return example(re.Sub[variant%len(re.Sub)], variant)
	}
	for _, sub := range re.Sub {
		text += strings.Repeat(example(sub, variant), max(1, re.Min))
	}
	return text
}

// values returns a constant, a counter or a wandering gauge, of a size near one of the query's numbers.
func (s *sower) values() func(seconds float64) float64 {
	size := s.numbers[s.rng.IntN(len(s.numbers))]
	if s.rng.IntN(3) == 0 && !s.ranked {
		return func(float64) float64 { return size }
	}
	size = cmp.Or(size, 1) * math.Exp(s.rng.NormFloat64())
	switch s.rng.IntN(6) {
	case 0:
		return func(float64) float64 { return size * s.rng.Float64() * 3 }
	case 1:
		return func(seconds float64) float64 { return size * (float64(s.to-s.from)/1000 + 60 - seconds) }
	}
	return func(seconds float64) float64 { return size * (seconds + s.rng.Float64()) }
}

// series is dense near its end and sparse before, so that a range of weeks stays small.
func (s *sower) series(l labels.Labels, value func(float64) float64) promql.Series {
	one := promql.Series{Metric: l}
	for t := s.from; t <= s.to; {
		one.Floats = append(one.Floats, promql.FPoint{T: t, F: value(float64(t-s.from) / 1000)})
		t += max(5*second, min((s.to-t)/20, 5*second+(t-s.from)/20))
	}
	return one
}

func native(s promql.Series) promql.Series {
	for i, p := range s.Floats {
		n := float64(i + 1)
		s.Histograms = append(s.Histograms, promql.HPoint{T: p.T, H: &histogram.FloatHistogram{
			Count: 3 * n, Sum: 20 * n, PositiveSpans: []histogram.Span{{Offset: 3, Length: 2}}, PositiveBuckets: []float64{n, 2 * n},
		}})
	}
	s.Floats = nil
	return s
}
