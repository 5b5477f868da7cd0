package check

import (
	"fmt"
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/tools/scale/api"
	"vouch/tools/scale/record"
	"vouch/tools/scale/world"
)

// An absent host is complete up to its last seal, which lies within these of its newest sample.
var sealBefore, sealAfter = world.Lead.Milliseconds() + world.Interval, int64(world.Interval)

// withholds reports whether the certificate says that a result's group is withheld at t.
func (a *answer) withholds(result labels.Labels, t int64) bool {
	return slices.ContainsFunc(a.Certificate.Withheld, func(w api.Withheld) bool {
		agrees := int64(w.From) <= t && t <= int64(w.To)
		result.Range(func(l labels.Label) {
			v, has := w.Labels[l.Name]
			agrees = agrees && (!has || v == l.Value)
		})
		return agrees
	})
}

// withheldRightly requires that a group is withheld only while it is under min_coverage.
func (a *answer) withheldRightly() error {
	for _, w := range a.Certificate.Withheld {
		for _, t := range []api.Millis{w.From, w.To} {
			if !a.underCovered(labels.FromMap(w.Labels), int64(t), a.mayLack) {
				return fmt.Errorf("withheld: %v is withheld at %d, with only %d absent", w.Labels, t, len(a.through))
			}
		}
	}
	return nil
}

// underCovered applies min_coverage to a group, at each time that the query reads. Every host has every metric, so a group's
// producers are the feeders that agree with its labels.
func (a *answer) underCovered(group labels.Labels, t int64, lacks func(p *producer, through, t int64) bool) bool {
	if len(a.through) == 0 || a.aboutPresence() {
		return false
	}
	var matchers []*labels.Matcher
	group.Range(func(l labels.Label) {
		matchers = append(matchers, labels.MustNewMatcher(labels.MatchEqual, l.Name, l.Value))
	})
	offsets, matchesAcross := []int64{}, false
	parser.Inspect(a.expr, func(node parser.Node, _ []parser.Node) error {
		switch n := node.(type) {
		case *parser.VectorSelector:
			offsets = append(offsets, n.OriginalOffset.Milliseconds())
		case *parser.BinaryExpr:
			matchesAcross = matchesAcross || n.Op.IsSetOperator() && n.VectorMatching.On && !slices.Contains(n.VectorMatching.MatchingLabels, "instance") && !aggregates(n)
		}
		return nil
	})
	return slices.ContainsFunc(offsets, func(offset int64) bool {
		var lacking, all int
		for _, p := range a.feeders {
			if !p.matches(matchers) {
				continue
			}
			all++
			if through, absent := a.through[p.Name]; absent && lacks(p, through, t-offset) {
				lacking++
			}
		}
		// Without an aggregation each series is a group, and whatever is matched with a withheld one is withheld too.
		return world.UnderCovered(lacking, all) || matchesAcross && lacking > 0
	})
}

func (a *answer) surelyLacks(_ *producer, through, t int64) bool {
	return through+sealAfter < t && t < through+downAfter-sealBefore
}

// mayLack allows for a host that is sending its spool, and is complete only to where it stopped, and for the gap
// around a scrape that is missing, or that a collector skipped as it was restarted.
func (a *answer) mayLack(p *producer, through, t int64) bool {
	for scrape := p.ScrapeAt(t); scrape <= p.ScrapeAt(t+sealBefore); scrape++ {
		if p.ledger.Late[scrape] != 0 || !p.ledger.Has(scrape) {
			return true
		}
	}
	return t > through-sealBefore || slices.ContainsFunc(p.ledger.Unscraped, func(u record.Pause) bool { return u.From < t && t <= u.To })
}
