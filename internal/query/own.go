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
	"vouch/internal/query/ownseries"
	"vouch/internal/query/recording/rulebook"
)

// admitSent looks at what was sent under the cluster's own names, and makes the attempt's query one that has its share of it.
func (a *attempt) admitSent(ctx context.Context) (err error) {
	if a.query.builtins == 0 {
		return nil
	}
	if err := a.fixOwn(); err != nil {
		return err
	}
	sent := a.newSent(ctx)
	expr := engine.Clone(a.query.Expr)
	admitted := false
	parser.Inspect(expr, func(n parser.Node, _ []parser.Node) error {
		s, ok := n.(*parser.VectorSelector)
		if !ok || ownseries.SavedPart(s.LabelMatchers) != nil {
			return nil
		}
		if names := a.sentAlerts(sent, s.LabelMatchers); len(names) > 0 {
			s.LabelMatchers = append(slices.Clip(s.LabelMatchers), labels.MustNewMatcher(labels.MatchRegexp, ownseries.AlsoSent, "|"+strings.Join(names, "|")))
			admitted = true
		}
		return nil
	})
	a.unseenOwn = sent.leftOut
	if sent.err != nil || !admitted {
		return sent.err
	}
	a.req.Expr = engine.Print(expr)
	a.query, err = a.cache.get(ctx, a.req.Expr, a.cfg.ProducerLabel, a.now, nil)
	return err
}

// sentAlerts returns the quoted names of the sent alerts that a selector is to see, and tells sent if it leaves anything out.
func (a *attempt) sentAlerts(sent *sentSeries, matchers []*labels.Matcher) []string {
	isAlerts := engine.MetricName(matchers) == ownseries.Alerts
	if !isAlerts && a.inReading() { // It would not read the warning.
		return nil
	}
	ours := sync.OnceValue(func() ownseries.AlertNames {
		if a.derived == nil {
			return nil
		}
		return a.ownSource().AlertNames()
	})
	names := map[string]bool{}
	copied := map[string]bool{} // A name is seen whole or not at all, and a copy would count twice.
	leftOut := false
	sent.Series(append(slices.Clip(matchers), labels.MustNewMatcher(labels.MatchEqual, engine.SentOnly, "")), func(l labels.Labels) bool {
		if name := l.Get(model.AlertNameLabel); isAlerts && name != "" && ours().Has(l) {
			copied[regexp.QuoteMeta(name)], leftOut = true, true
		} else if isAlerts && name != "" && len(names) < ownseries.MaxSentAlerts {
			names[regexp.QuoteMeta(name)] = true
		} else {
			leftOut = true
		}
		return isAlerts
	})
	if leftOut {
		sent.LeftOut((&parser.VectorSelector{LabelMatchers: matchers}).String())
	}
	maps.DeleteFunc(names, func(name string, _ bool) bool { return copied[name] })
	return slices.Sorted(maps.Keys(names))
}

// findUnseenAlerts notes the patterns for names that have the cluster's ALERTS in the place of some that were sent.
func (a *attempt) findUnseenAlerts(ctx context.Context) error {
	if !a.query.seesAlerts || a.inReading() {
		return nil
	} else if err := a.fixOwn(); err != nil {
		return err
	}
	sent, ours := a.newSent(ctx), sync.OnceValue(a.ownSource().AlertNames)
	for _, matchers := range ownseries.AlertsByPatterns(a.query.own().Expr, a.query.anyNameHasAlerts) {
		matchers = append(slices.DeleteFunc(matchers, func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel }), rulebook.Equal(model.MetricNameLabel, ownseries.Alerts))
		sent.Series(rulebook.SentOnly(matchers), func(l labels.Labels) bool {
			if ours().Has(l) {
				sent.LeftOut(rulebook.Selector(matchers))
			}
			return !ours().Has(l)
		})
	}
	a.unseenOwn = append(a.unseenOwn, sent.leftOut...)
	return sent.err
}

func (a *attempt) warnOfUnseenOwn() {
	for _, selector := range a.unseenOwn {
		a.answer.Warnings = append(a.answer.Warnings, "Vouch: "+unseenOwnText(selector)+".")
	}
}

func unseenOwnText(selector string) string {
	return fmt.Sprintf(`samples that were sent as %s are left out, since the cluster makes such series itself. Select them with __sent__=""`, selector)
}
