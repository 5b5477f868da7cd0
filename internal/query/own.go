package query

import (
	"context"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
)

// Samples may be sent under one of the cluster's own names, as a Prometheus does with its ALERTS. A selector on that name has
// the alerts of which the cluster has no rule. The others may be copies of its own, and under any other name they could only
// be forged. So those are left out, with a warning, and engine.SentOnly selects them.

const (
	// alsoSent is a label that no series has. Its matcher is `|` and then a pattern for the names of the sent alerts to be seen.
	alsoSent = "__also_sent__"
	// maxSentAlerts bounds those names.
	maxSentAlerts = 1000
)

// SelectsBuiltin reports whether a selector sees one of the cluster's own metrics.
func SelectsBuiltin(matchers []*labels.Matcher) bool {
	return IsBuiltin(engine.MetricName(matchers)) && !engine.SelectsSentOnly(matchers)
}

// AlertsByPattern returns the part of a selector that is on ALERTS, or nil unless it has a pattern for names that matches that one.
// As with recorded names, a pattern that takes any name is for counting what is saved.
func AlertsByPattern(matchers []*labels.Matcher) []*labels.Matcher {
	refuses := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(Alerts) }
	if engine.MetricName(matchers) != "" || engine.TakesAnyName(matchers) || engine.SelectsSentOnly(matchers) || slices.ContainsFunc(matchers, refuses) {
		return nil
	}
	return append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, Alerts))
}

// selectsOwn reports whether it sees one of those, or an archive.
func selectsOwn(matchers []*labels.Matcher) bool {
	return SelectsBuiltin(matchers) || strings.HasPrefix(engine.MetricName(matchers), aliasPrefix) && !engine.SelectsSentOnly(matchers)
}

// savedPart returns what a selector asks of the shards, or nil if that is nothing.
func savedPart(matchers []*labels.Matcher) []*labels.Matcher {
	if !selectsOwn(matchers) {
		return matchers
	}
	for _, m := range matchers {
		if m.Name == alsoSent {
			if named, err := labels.NewMatcher(labels.MatchRegexp, model.AlertNameLabel, strings.TrimPrefix(m.Value, "|")); err == nil {
				return append(slices.Clip(matchers), named)
			}
		}
	}
	return nil
}

// admitSent looks at what was sent under the cluster's own names, and makes the attempt's query one that has its share of it.
func (a *attempt) admitSent(ctx context.Context) (err error) {
	if a.query.builtins == 0 {
		return nil
	}
	sent, expr, admitted := a.newSent(ctx), engine.Clone(a.query.expr), false
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		s, ok := n.(*parser.VectorSelector)
		if !ok || savedPart(s.LabelMatchers) != nil || a.past != nil && a.past.selectors[s.Name] != nil {
			return nil
		}
		if names := a.sentAlerts(sent, s.LabelMatchers); len(names) > 0 {
			s.LabelMatchers, admitted = append(slices.Clip(s.LabelMatchers), labels.MustNewMatcher(labels.MatchRegexp, alsoSent, "|"+strings.Join(names, "|"))), true
		}
		return nil
	})
	a.unseenOwn = sent.leftOut
	if sent.err != nil || !admitted {
		return sent.err
	}
	a.req.Expr = expr.String()
	a.query, err = a.cache.get(ctx, a.req.Expr, a.cfg.ProducerLabel, a.now, nil)
	return err
}

// sentAlerts returns the quoted names of the sent alerts that a selector is to see, and tells sent if it leaves anything out.
func (a *attempt) sentAlerts(sent *sentSeries, matchers []*labels.Matcher) []string {
	isAlerts := engine.MetricName(matchers) == Alerts
	if !isAlerts && a.alerting != nil { // It would not read the warning.
		return nil
	}
	ours := sync.OnceValue(func() map[string]bool {
		if a.derived == nil {
			return nil
		}
		return a.derived.AlertNames()
	})
	names, leftOut := map[string]bool{}, false
	sent.Series(append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, engine.SentOnly, "")), func(l labels.Labels) bool {
		if name := l.Get(model.AlertNameLabel); isAlerts && name != "" && !ours()[name] && len(names) < maxSentAlerts {
			names[regexp.QuoteMeta(name)] = true
		} else {
			leftOut = true
		}
		return isAlerts
	})
	if leftOut {
		sent.LeftOut((&parser.VectorSelector{LabelMatchers: matchers}).String())
	}
	return slices.Sorted(maps.Keys(names))
}

func (a *attempt) warnOfUnseenOwn() {
	for _, selector := range a.unseenOwn {
		a.answer.Warnings = append(a.answer.Warnings, fmt.Sprintf(
			`Vouch: samples that were sent as %s are left out, since the cluster makes such series itself. Select them with __sent__="".`, selector))
	}
}
