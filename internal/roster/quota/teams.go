package quota

import (
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/member"
)

// teams are all of the cluster's, with a limit or without.
type teams struct {
	selectors []string
	matchers  [][]*labels.Matcher // nil for one that cannot be read
	labels    member.Labels
}

func (t *teams) set(selectors []string) {
	if slices.Equal(selectors, t.selectors) {
		return
	}
	*t = teams{selectors: selectors}
	var names []string
	for _, selector := range selectors {
		matchers, err := engine.ParseSelector(selector)
		if err != nil {
			matchers = nil
		}
		t.matchers = append(t.matchers, matchers)
		for _, m := range matchers {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	t.labels = member.Labels(strings.Join(slices.Compact(names), ","))
}

// TeamLabels are those that teams' selectors go by. There are none without teams.
func (s *Set) TeamLabels() member.Labels { return s.teams.labels }

// Teams returns their selectors. The slice is never changed.
func (s *Set) Teams() []string { return s.teams.selectors }

// TeamOf returns the selector of the team that has a series, or "" if it knows of none.
func (s *Set) TeamOf(series labels.Labels) string {
	for i, matchers := range s.teams.matchers {
		if matchers != nil && engine.Matches(matchers, series) {
			return s.teams.selectors[i]
		}
	}
	return ""
}
