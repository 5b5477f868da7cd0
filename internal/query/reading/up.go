package reading

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
)

// A reading treats an `up` series alike however it is selected.

var (
	onlyUp = labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, "up")
	notUp  = labels.MustNewMatcher(labels.MatchNotEqual, model.MetricNameLabel, "up")
)

// IsUp reports whether a selector takes no metric but `up`.
func IsUp(matchers []*labels.Matcher) bool { return engine.MetricName(matchers) == onlyUp.Value }

// MayBeUp reports whether a selector can match an `up`.
func MayBeUp(matchers []*labels.Matcher) bool {
	return !slices.ContainsFunc(matchers, func(m *labels.Matcher) bool { return m.Name == onlyUp.Name && !m.Matches(onlyUp.Value) })
}

// namesUp reports whether a selector chooses some metrics, and `up` among them.
func namesUp(matchers []*labels.Matcher) bool {
	return MayBeUp(matchers) && !engine.TakesAnyName(matchers)
}

// SplitUp returns a selector for the `up` series that one takes, and another for the rest. Either is nil if there can be none.
func SplitUp(matchers []*labels.Matcher) (up, rest []*labels.Matcher) {
	switch {
	case IsUp(matchers):
		return matchers, nil
	case !MayBeUp(matchers):
		return nil, matchers
	}
	return append(slices.Clip(matchers), onlyUp), append(slices.Clip(matchers), notUp)
}
