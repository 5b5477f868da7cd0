package plan

import (
	"iter"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
)

// A Sieve finds the few items whose selectors may select a series, without running a regular expression. It files each
// under its metric, and under the values of one label that it demands: the label whose values have the fewest items so far.
// The zero value is empty.
type Sieve[T comparable] struct {
	byMetric map[string][]shelf[T] // "" has the selectors that name no one metric
}

// A shelf has the items that demand some value of one label. Those that demand nothing have the label and value "".
type shelf[T comparable] struct {
	label   string
	byValue map[string][]T
}

// Demands yields the labels of which a selector takes only certain values, with those values.
func Demands(selector []*labels.Matcher) iter.Seq2[string, []string] {
	return func(yield func(string, []string) bool) {
		for _, m := range selector {
			if values := Demanded(m); values != nil && !yield(m.Name, values) {
				return
			}
		}
	}
}

// Demanded returns the only values that a matcher takes, or nil if they cannot be listed.
func Demanded(m *labels.Matcher) []string {
	if m.Type == labels.MatchEqual {
		return []string{m.Value}
	}
	if values := m.SetMatches(); m.Type == labels.MatchRegexp && len(values) > 0 {
		return values
	}
	return nil
}

// Add files an item under a selector.
func (s *Sieve[T]) Add(selector []*labels.Matcher, item T) {
	metric := engine.MetricName(selector)
	label := ""
	values := []string{""}
	fewest := math.MaxInt
	for name, demanded := range Demands(selector) {
		byValue := s.shelf(metric, name)
		items := len(demanded)
		for _, v := range demanded {
			items += len(byValue[v])
		}
		narrows := metric == "" || name != model.MetricNameLabel
		if narrows && items < fewest {
			label = name
			values = demanded
			fewest = items
		}
	}
	byValue := s.shelf(metric, label)
	if byValue == nil {
		if s.byMetric == nil {
			s.byMetric = map[string][]shelf[T]{}
		}
		byValue = map[string][]T{}
		s.byMetric[metric] = append(s.byMetric[metric], shelf[T]{label, byValue})
	}
	for _, v := range values {
		byValue[v] = append(byValue[v], item)
	}
}

// Remove undoes an Add. An item with several selectors must be removed for all of them together.
func (s *Sieve[T]) Remove(selector []*labels.Matcher, item T) {
	metric := engine.MetricName(selector)
	remove := func(label string, values ...string) {
		byValue := s.shelf(metric, label)
		for _, v := range values {
			if left := slices.DeleteFunc(byValue[v], func(other T) bool { return other == item }); len(left) > 0 {
				byValue[v] = left
			} else {
				delete(byValue, v)
			}
		}
	}
	remove("", "")
	for label, values := range Demands(selector) {
		remove(label, values...)
	}
	if left := slices.DeleteFunc(s.byMetric[metric], func(f shelf[T]) bool { return len(f.byValue) == 0 }); len(left) > 0 {
		s.byMetric[metric] = left
	} else {
		delete(s.byMetric, metric)
	}
}

func (s *Sieve[T]) shelf(metric, label string) map[string][]T {
	for _, f := range s.byMetric[metric] {
		if f.label == label {
			return f.byValue
		}
	}
	return nil
}

// Empty reports whether it has no items.
func (s *Sieve[T]) Empty() bool { return len(s.byMetric) == 0 }

// Candidates yields at least the items that select a series, some of them more than once. valueOf gives the series' labels.
func (s *Sieve[T]) Candidates(valueOf func(label string) string) iter.Seq[T] {
	return func(yield func(T) bool) {
		metrics := []string{"", valueOf(model.MetricNameLabel)}
		for _, metric := range slices.Compact(metrics) {
			for _, f := range s.byMetric[metric] {
				for _, item := range f.byValue[valueOf(f.label)] {
					if !yield(item) {
						return
					}
				}
			}
		}
	}
}
