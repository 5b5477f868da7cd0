package publish

import (
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/wire/format"
)

// Two tenants may each scrape a target of one job and member, and record one metric of it with the same rule at the same times.
// Each result fails and changes hands with its own up. So the labels that part those ups part the results too.

// followUps gives a target of results the dividers of its job and member's ups, and reports whether any is new.
func (s *Splice) followUps(t *target) bool {
	if len(s.dividers) == 0 || !s.isOfRules(t) || !s.goesBy(format.ResultsFollowTheirTargets) {
		return false
	}
	names := s.dividers[s.source.Member(t.columns[0])]
	return len(names) > 0 && !slices.Contains(names, model.MetricNameLabel) && s.addDividers(t.member, names...)
}
