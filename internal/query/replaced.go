package query

import (
	"context"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/certificate"
	"vouch/internal/promql/engine"
	"vouch/internal/query/ownseries"
	"vouch/internal/query/recording/rulebook"
	"vouch/internal/query/recording/tile"
	"vouch/internal/roster/rosterview"
)

// A Prometheus that stops leaves its copies of recorded names, and its ALERTS, with no stale markers. A read that would have left those out does not miss them.

// alertStates are the names under which a Prometheus sends the state of its alerts.
var alertStates = []string{ownseries.Alerts, "ALERTS_FOR_STATE"}

// A stoppedCopy is a series under a recorded name that is missing at some times.
type stoppedCopy struct {
	series   labels.Labels
	times    tile.Span
	producer certificate.Absent
}

// stoppedCopies are those of one name, which a read either selects itself or needs for another rule.
type stoppedCopies struct {
	selector []*labels.Matcher
	times    tile.Span // from before their last samples
	all      []stoppedCopy
}

// A replacedJudge finds out which of the missing series a read of one selector can do without.
type replacedJudge struct {
	matchers []*labels.Matcher
	stopped  map[string]*stoppedCopies // by their selector
}

// excuser returns a test of whether all that is missing at some times has the name of one of the cluster's rules. What it excuses is left for check.
func (j *replacedJudge) excuser(a *attempt) func(rosterview.Absentee, rosterview.Missing, tile.Span) bool {
	if a.derived == nil || a.rules == nil || engine.SelectsSenders(j.matchers) {
		return func(rosterview.Absentee, rosterview.Missing, tile.Span) bool { return false }
	}
	alerts, recorded := ownseries.AlertNames(nil), map[string]bool{}
	if ownseries.SelectsBuiltin(j.matchers) || ownseries.AlertsByPattern(j.matchers) != nil {
		alerts = a.ownSource().AlertNames()
	}
	for _, name := range a.rules.Book().Names() {
		recorded[name] = true
	}
	return func(p rosterview.Absentee, m rosterview.Missing, times tile.Span) bool {
		if m.Of == nil {
			return false
		}
		some, all := false, true
		visit := func(series labels.Labels) {
			some = true
			if name := series.Get(model.MetricNameLabel); !recorded[name] {
				all = all && slices.Contains(alertStates, name) && alerts.Has(series)
			} else if all {
				j.note(stoppedCopy{series, times, a.entryFor(p)}, m.Of.From-engine.Lookback.Milliseconds())
			}
		}
		for _, selector := range a.query.selectors {
			if !all || selector.SelectsRefused(m.Of) {
				return false
			}
			selector.Missing(p.Catalog, m.Of, visit)
		}
		return some && all
	}
}

func (j *replacedJudge) note(c stoppedCopy, sentAfter int64) {
	selector := []*labels.Matcher{rulebook.Equal(model.MetricNameLabel, c.series.Get(model.MetricNameLabel))}
	if engine.Matches(j.matchers, c.series) { // It may select a copy and not its result.
		selector = append(selector, slices.DeleteFunc(slices.Clone(j.matchers), func(m *labels.Matcher) bool { return m.Name == model.MetricNameLabel })...)
	}
	key := rulebook.Selector(selector)
	if j.stopped[key] == nil {
		j.stopped[key] = &stoppedCopies{selector: selector, times: c.times}
	}
	alike := j.stopped[key]
	alike.times = tile.Span{From: max(0, min(alike.times.From, sentAfter)), To: max(alike.times.To, c.times.To)}
	alike.all = append(alike.all, c)
}

// check returns a refusal unless results take the place of all the stopped copies.
func (j *replacedJudge) check(ctx context.Context, s *Selection, o Options) error {
	o.Cut = s.token
	for _, key := range slices.Sorted(maps.Keys(j.stopped)) {
		var lack error
		alike := j.stopped[key]
		req := rangeOf(alike.selector, alike.times.From, alike.times.To, o)
		req.Take = func(_ context.Context, at Snapshot) error {
			replaces := at.a.view.Replacing()
			if i := slices.IndexFunc(alike.all, func(c stoppedCopy) bool { return !replaces(c.series, c.times) }); i >= 0 {
				lack = refusalFor(certificate.Producers{AbsentCount: 1, Absent: []certificate.Absent{alike.all[i].producer}})
			}
			return nil
		}
		if _, err := s.fixed.Query(ctx, req); err != nil {
			return s.Explain(err)
		} else if lack != nil {
			return lack
		}
	}
	return nil
}
