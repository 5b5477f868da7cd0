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
	"github.com/prometheus/prometheus/storage"

	"vouch/internal/promql/engine"
	"vouch/internal/query/spread"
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
func AlertsByPattern(matchers []*labels.Matcher) []*labels.Matcher {
	refuses := func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel && !m.Matches(Alerts) }
	if engine.MetricName(matchers) != "" || engine.SelectsSentOnly(matchers) || engine.SelectsSenders(matchers) || slices.ContainsFunc(matchers, refuses) {
		return nil
	}
	return append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, model.MetricNameLabel, Alerts))
}

// alertsByPatterns returns that part of each of an expression's selectors. A selector that takes any name sees ALERTS only for
// a client. In a rule such as absent({team="a"}), it would see the rule's own alert, which would then never last.
func alertsByPatterns(expr parser.Expr, forClient bool) (all [][]*labels.Matcher) {
	for _, matchers := range parser.ExtractSelectors(expr) {
		if alerts := AlertsByPattern(matchers); alerts != nil && (forClient || !engine.TakesAnyName(matchers)) {
			all = append(all, alerts)
		}
	}
	return all
}

// SeesBuiltin reports whether a selector in a rule does, by its name or by a pattern.
func SeesBuiltin(matchers []*labels.Matcher) bool {
	return SelectsBuiltin(matchers) || alertsByPatterns(&parser.VectorSelector{LabelMatchers: matchers}, false) != nil
}

// withAlerts lets the patterns for names see the cluster's own ALERTS, in place of those that were sent for the same rules.
// anyName includes those that take any name, and byName the name itself.
func (e *Engine) withAlerts(saved storage.Queryable, anyName, byName bool) storage.Queryable {
	return storage.QueryableFunc(func(mint, maxt int64) (storage.Querier, error) {
		own, err := e.derived.Builtin().Querier(mint, maxt)
		if err != nil {
			return nil, err
		}
		q, err := saved.Querier(mint, maxt)
		return alertsQuerier{q, own, e.derived.AlertNames, anyName, byName}, err
	})
}

type alertsQuerier struct {
	storage.Querier
	own             storage.Querier
	names           func() map[string]bool
	anyName, byName bool
}

func (q alertsQuerier) Select(ctx context.Context, sorted bool, hints *storage.SelectHints, matchers ...*labels.Matcher) storage.SeriesSet {
	alerts := AlertsByPattern(matchers)
	if q.byName && SelectsBuiltin(matchers) && engine.MetricName(matchers) == Alerts {
		alerts = matchers
	}
	if alerts == nil || engine.TakesAnyName(matchers) && !q.anyName {
		return q.Querier.Select(ctx, sorted, hints, matchers...)
	}
	sets := []storage.SeriesSet{q.own.Select(ctx, sorted, hints, alerts...), othersAlerts{q.Querier.Select(ctx, sorted, hints, matchers...), q.names()}}
	if sorted {
		return storage.NewMergeSeriesSet(sets, 0, storage.ChainedSeriesMerge)
	}
	return spread.Chain(sets)
}

// othersAlerts leaves out the ALERTS that have some names.
type othersAlerts struct {
	storage.SeriesSet
	ours map[string]bool
}

func (s othersAlerts) Next() bool {
	for s.SeriesSet.Next() {
		if l := s.At().Labels(); l.Get(model.MetricNameLabel) != Alerts || !s.ours[l.Get(model.AlertNameLabel)] {
			return true
		}
	}
	return false
}

// savedPart returns what a selector asks of the shards, or nil if that is nothing.
func savedPart(matchers []*labels.Matcher) []*labels.Matcher {
	if !SelectsBuiltin(matchers) {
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
	sent := a.newSent(ctx)
	expr := engine.Clone(a.query.Expr)
	admitted := false
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		s, ok := n.(*parser.VectorSelector)
		if !ok || savedPart(s.LabelMatchers) != nil {
			return nil
		}
		if names := a.sentAlerts(sent, s.LabelMatchers); len(names) > 0 {
			s.LabelMatchers = append(slices.Clip(s.LabelMatchers), labels.MustNewMatcher(labels.MatchRegexp, alsoSent, "|"+strings.Join(names, "|")))
			admitted = true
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
	if !isAlerts && a.inReading() { // It would not read the warning.
		return nil
	}
	ours := sync.OnceValue(func() map[string]bool {
		if a.derived == nil {
			return nil
		}
		return a.derived.AlertNames()
	})
	names := map[string]bool{}
	leftOut := false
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
