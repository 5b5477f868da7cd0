package publish

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Several groups of rules may record one metric, and all have their alerts in ALERTS. Each group has a timer of its own on each sender,
// so their results have no turns in common, and are targets of their own. No label says which group a result is of, but its times do.

// partAlerts comes before a member's first target. If that is of alerts, their names tell the rules apart from the start.
func (s *Splice) partAlerts(member uint64, i int32) {
	isFirst := s.dividers[member] == nil && len(s.byKey[member]) == 0 && !s.byMetric
	if isFirst && scrapes.IsAlert(s.source.Metric(i)) && s.goesBy(format.GroupsHaveOwnTurns) {
		s.dividers[member] = []string{model.AlertNameLabel}
	}
}

// partGroups adds a divider if a target has the results of several groups, and reports whether it has.
func (s *Splice) partGroups(t *target) bool {
	if len(t.columns) < 2 || !s.isOfRules(t) || !s.goesBy(format.GroupsHaveOwnTurns) {
		return false
	}
	for _, c := range t.contenders {
		witness := s.witnessOf(&c)
		if witness.Marker || witness.Gaps[0] == 0 || witness.Gaps[0]%1000 != 0 { // A timer moves when its group is renamed.
			continue
		}
		n := slices.IndexFunc(t.columns, func(i int32) bool {
			own := s.standingOf(c.lane, i)
			return !own.Marker && own.Last > witness.Last-witness.Gaps[0] && (witness.Last-own.Last)%1000 != 0
		})
		if n < 0 {
			continue
		}
		if names := s.tellingApart(t, c, s.source.Labels(t.columns[n])); len(names) > 0 && s.addDividers(t.member, names...) {
			return true
		}
	}
	return false
}

// tellingApart returns the labels that part a contender's witness from another group's series. If one will do, that is the one with the fewest values.
func (s *Splice) tellingApart(t *target, c contender, other labels.Labels) (names []string) {
	fewest := len(t.columns) + 1
	changesWithinRule := func(name string) bool {
		return name == "alertstate" || name == model.BucketLabel || name == model.QuantileLabel
	}
	all := slices.DeleteFunc(differingLabels(s.source.Labels(c.witness), other), changesWithinRule)
	if slices.Contains(all, model.AlertNameLabel) {
		return []string{model.AlertNameLabel}
	}
	names = all
	for _, name := range all {
		if values, parts := s.partsByTimer(t, c.lane, name); parts && values < fewest {
			names, fewest = []string{name}, values
		}
	}
	return names
}

// partsByTimer counts a label's values, and reports whether a lane's series that agree in it have one timer. Intervals are whole seconds.
func (s *Splice) partsByTimer(t *target, lane Lane, name string) (values int, parts bool) {
	lastOf := map[string]int64{}
	for _, i := range t.columns {
		own := s.standingOf(lane, i)
		if own.Marker || own.Last == batch.Never {
			continue
		}
		value := s.source.Labels(i).Get(name)
		if last, met := lastOf[value]; met && (own.Last-last)%1000 != 0 {
			return 0, false
		}
		lastOf[value] = own.Last
	}
	return len(lastOf), true
}
