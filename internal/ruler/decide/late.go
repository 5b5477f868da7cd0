package decide

import (
	"slices"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/query/reading"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/rule"
)

// A host that is steadily late is missing at every step, and the present's windows have few of its samples or none.
// So a group that has only such hosts is decided at the last step that their samples have reached.

// reached returns that step for a series, if it is of such a group.
func (s *step) reached(series labels.Labels) (at int64, late bool) {
	if s.gone.Late == nil || s.Policy != rule.Auto {
		return 0, false
	}
	if share, _ := s.gone.share(series); share > 0 || s.gone.doubts(series) || s.gone.Undecided.Has(series) {
		return 0, false
	}
	through, only := s.now(reading.Unreachable).onlyLateIn(series)
	return s.stepUpTo(through), only
}

func (s *step) unreachableAt(at int64) *View {
	return s.view(reading.Reading{Kind: reading.Unreachable, At: s.Step}, at)
}

// lateResults returns what is true of such groups.
func (s *step) lateResults() (found promql.Vector) {
	late := s.gone.Late
	if late == nil || s.Policy != rule.Auto || s.gone.Settled || !s.gone.Short.HasEmptyGroup() {
		return nil
	}
	var steps []int64
	for at := s.stepUpTo(max(late.From, s.Step-alert.RecheckFor)); at <= late.To && at < s.Step; at += s.Interval {
		if !s.gone.KnowsReached || slices.ContainsFunc(s.gone.Reached, func(t int64) bool { return s.stepUpTo(t) == at }) {
			steps = append(steps, at)
		}
	}
	for _, at := range steps {
		through := late.To
		if s.gone.KnowsReached {
			through = steps[len(steps)-1]
		}
		then := s.view(reading.Reading{Kind: reading.Gone, At: through}, at)
		for _, result := range then.Results {
			series := result.Metric
			if its, ok := s.reached(series); ok && its == at && !then.Undecided.Has(series) && s.unreachableAt(at).says(series, true) {
				found = append(found, result)
			}
		}
	}
	return found
}

// lateSamplesRefute reports whether a series is of such a group, and false there. What is true without its hosts does not rest on their samples.
func (s *step) lateSamplesRefute(series labels.Labels, ifGone bool) bool {
	at, late := s.reached(series)
	return late && s.unreachableAt(at).says(series, false) && !(ifGone && s.now(reading.LeftOut).has(series))
}

// outrunsItsSamples reports whether one of those results would pass its `for` only because the step that its hosts have reached stands still.
func (s *step) outrunsItsSamples(series labels.Labels) bool {
	at, _ := s.reached(series)
	return s.isRipe(series) && s.unreachableAt(s.stepUpTo(at-s.For)).says(series, false)
}
