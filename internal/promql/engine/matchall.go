package engine

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// MatchesAll reports whether none of a selector's matchers needs a value. PromQL has no such selector, but /federate and remote read do.
func MatchesAll(matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return !m.Matches("") })
}

// ForQuery returns a selector with the same series that PromQL takes.
func ForQuery(matchers []*labels.Matcher) []*labels.Matcher {
	if !MatchesAll(matchers) {
		return matchers
	}
	return append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, ""))
}
