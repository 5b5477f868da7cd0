package recording

import (
	"regexp"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/query/recording/tile"
)

// A rule is evaluated once for all its readers, and its error quotes whichever series caused it. A query is shown
// only those that fit one of its selectors. Each selector of a team has the team's matchers, so it sees no other team's.

var quotedSeries = regexp.MustCompile(`\{(?:[^{}"]|"(?:[^"\\]|\\.)*")*\}`)

// Quote returns what the query may be told of a note of failure: which rule it is, and its error.
func (v *View) Quote(failed tile.Note) (rule labels.Labels, text string) {
	rule = failed.Labels
	if !v.asksAbout(rule) {
		rule = rule.MatchLabels(true, model.MetricNameLabel)
	}
	return rule, quotedSeries.ReplaceAllStringFunc(failed.Text, func(quoted string) string {
		matchers, _ := engine.ParseSelector(quoted) // What cannot be read has no labels, and so is no team's.
		var series labels.ScratchBuilder
		for _, m := range matchers {
			series.Add(m.Name, m.Value)
		}
		series.Sort()
		if v.asksAbout(series.Labels()) {
			return quoted
		}
		return "{...}"
	})
}

// asksAbout reports whether a series fits one of the query's selectors of rules, but for its name.
func (v *View) asksAbout(series labels.Labels) bool {
	refuses := func(m *labels.Matcher) bool { return m.Name != model.MetricNameLabel && !m.Matches(series.Get(m.Name)) }
	return slices.ContainsFunc(v.reads, func(rd *read) bool { return rd != nil && !slices.ContainsFunc(rd.Use.Matchers, refuses) })
}
