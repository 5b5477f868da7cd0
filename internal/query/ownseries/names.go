package ownseries

import (
	"errors"
	"slices"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// The metrics that the cluster makes up itself. They have no producer, so they hold back no
// watermark. Only ALERTS is seen by a pattern for names.
const (
	Alerts             = "ALERTS"
	ProducerAbsent     = "vouch_producer_absent"
	ProducerIncomplete = "vouch_producer_incomplete"
	ProducerUp         = "vouch_producer_up"
	ServerUp           = "vouch_server_up"
)

// IsBuiltin reports whether a name is of one of the cluster's own metrics.
func IsBuiltin(name string) bool {
	return name == Alerts || name == ProducerAbsent || name == ProducerIncomplete || name == ProducerUp || name == ServerUp
}

var ErrBuiltin = errors.New("it reads the cluster's own state, which no producer has")

func RefuseBuiltins(expr parser.Expr) error {
	if Builtins(expr) > 0 {
		return ErrBuiltin
	}
	return nil
}

// Builtins counts the selectors on the cluster's own metrics.
func Builtins(expr parser.Expr) (n int) {
	for _, matchers := range parser.ExtractSelectors(expr) {
		if SelectsBuiltin(matchers) {
			n++
		}
	}
	return n
}

const (
	// AlsoSent is a label that no series has. Its matcher is `|` and then a pattern for the names of the sent alerts to be seen.
	AlsoSent = "__also_sent__"
	// MaxSentAlerts bounds those names.
	MaxSentAlerts = 1000
)

// SelectsBuiltin reports whether a selector sees one of the cluster's own metrics.
func SelectsBuiltin(matchers []*labels.Matcher) bool {
	return IsBuiltin(engine.MetricName(matchers)) && !engine.SelectsSentOnly(matchers)
}

// AlertsByPattern returns the part of a selector that is on ALERTS, or nil unless it has a pattern for names that matches that one.
func AlertsByPattern(matchers []*labels.Matcher) []*labels.Matcher {
	refuses := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(Alerts) }
	if engine.MetricName(matchers) != "" || engine.SelectsSentOnly(matchers) || engine.SelectsSenders(matchers) || slices.ContainsFunc(matchers, refuses) {
		return nil
	}
	return append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, Alerts))
}

// AlertsByPatterns returns that part of each of an expression's selectors. A selector that takes any name sees ALERTS only for
// a client. In a rule such as absent({team="a"}), it would see the rule's own alert, which would then never last.
func AlertsByPatterns(expr parser.Expr, forClient bool) (all [][]*labels.Matcher) {
	for _, matchers := range parser.ExtractSelectors(expr) {
		if alerts := AlertsByPattern(matchers); alerts != nil && (forClient || !engine.TakesAnyName(matchers)) {
			all = append(all, alerts)
		}
	}
	return all
}

// SeesBuiltin reports whether a selector in a rule does, by its name or by a pattern.
func SeesBuiltin(matchers []*labels.Matcher) bool {
	return SelectsBuiltin(matchers) || AlertsByPatterns(&parser.VectorSelector{LabelMatchers: matchers}, false) != nil
}

// SavedPart returns what a selector asks of the shards, or nil if that is nothing.
func SavedPart(matchers []*labels.Matcher) []*labels.Matcher {
	if !SelectsBuiltin(matchers) {
		return matchers
	}
	for _, m := range matchers {
		if m.Name == AlsoSent {
			if named, err := labels.NewMatcher(labels.MatchRegexp, model.AlertNameLabel, strings.TrimPrefix(m.Value, "|")); err == nil {
				return append(slices.Clip(matchers), named)
			}
		}
	}
	return nil
}

// SelectsAlertsOf reports whether a selector may take the cluster's own ALERTS of the rules with a name.
func SelectsAlertsOf(matchers []*labels.Matcher, name string) bool {
	refuses := func(m *labels.Matcher) bool { return m.Name == labels.AlertName && !m.Matches(name) }
	return engine.MetricName(matchers) == Alerts && SelectsBuiltin(matchers) && !slices.ContainsFunc(matchers, refuses)
}
