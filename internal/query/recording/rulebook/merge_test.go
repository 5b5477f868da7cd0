package rulebook

import (
	"fmt"
	"slices"
	"testing"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
)

func TestMergedSelectorsMatchTheSameSeries(t *testing.T) {
	selectors := [][]*labels.Matcher{{Equal("__name__", "y"), Equal("job", "")}}
	for i := range 600 {
		selectors = append(selectors, []*labels.Matcher{Equal("__name__", "x"), Equal("code", fmt.Sprint(i%2)), Equal("job", fmt.Sprint("a.b|", i))})
	}
	merged := merge(selectors)
	if len(merged) != 7 {
		t.Errorf("%d selectors are left, want three for each code and one for y", len(merged))
	}
	for i := range 610 {
		for _, job := range []string{fmt.Sprint("a.b|", i), fmt.Sprint("axb|", i), fmt.Sprint(i), ""} {
			for kind := range 4 {
				series := labels.FromStrings("__name__", []string{"x", "y"}[kind/2], "code", fmt.Sprint(kind%2), "job", job)
				matches := func(matchers []*labels.Matcher) bool { return engine.Matches(matchers, series) }
				if got := slices.ContainsFunc(merged, matches); got != slices.ContainsFunc(selectors, matches) {
					t.Fatalf("%s is matched: %t", series, got)
				}
			}
		}
	}
}
