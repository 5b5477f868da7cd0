package rulebook

import (
	"cmp"
	"maps"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/query/recording/pinned"
	"vouch/internal/team"
)

// withSent gives a team's rules of one name the longest of their retentions, and adds the rule that pins what that team has sent under the name.
// The retention of a rule that is no team's holds for every team.
func withSent(rules []pinned.Definition, terms pinned.Terms) []pinned.Definition {
	type namesakes struct{ name, within string }
	longest := map[namesakes]int64{}
	sent := map[namesakes]pinned.Definition{}
	shared := sharedNames(terms)
	for _, d := range rules {
		if d.Retention > 0 {
			own := namesakes{d.Name, d.Within}
			longest[own] = max(longest[own], d.Retention)
			if shared[d.Name] {
				own.within = ""
			}
			s := sent[own]
			sent[own] = pinned.Definition{Retention: max(s.Retention, d.Retention), Interval: min(cmp.Or(s.Interval, d.Interval), d.Interval)}
		}
	}
	all := slices.Clone(rules)
	for i, d := range all {
		all[i].Retention = max(longest[namesakes{d.Name, d.Within}], longest[namesakes{name: d.Name}])
	}
	for _, own := range slices.SortedFunc(maps.Keys(sent), func(a, b namesakes) int {
		return cmp.Or(cmp.Compare(a.name, b.name), cmp.Compare(a.within, b.within))
	}) {
		d := sent[own]
		d.Name, d.Within = own.name, own.within
		d.Sent, d.Unshared = true, !shared[d.Name]
		matchers := []*labels.Matcher{Equal(model.MetricNameLabel, d.Name)}
		if d.Within != "" {
			matchers = team.Within(d.Within).Narrow(matchers)
		}
		d.Expr = Selector(SentOnly(matchers))
		all = append(all, d)
	}
	return all
}

// sharedNames returns those that still have one term for what all teams have sent. Its files cannot be given several retentions.
func sharedNames(terms pinned.Terms) map[string]bool {
	shared := map[string]bool{}
	for _, t := range terms {
		if _, seen := shared[t.Name]; t.Sent && t.Until == 0 && (t.Unshared || !seen) {
			shared[t.Name] = !t.Unshared
		}
	}
	return shared
}

// areApart reports whether two rules are of different teams. One whose selector has changed mostly keeps some of its series.
func areApart(a, b *pinned.Definition) bool {
	return a.Within != b.Within && a.Within != "" && b.Within != "" && team.Apart(team.Within(a.Within).Matchers, team.Within(b.Within).Matchers)
}

// haveOneOwner reports whether two rules are both the cluster's, or both one team's.
func haveOneOwner(a, b *pinned.Definition) bool {
	return (a.Within == "") == (b.Within == "") && !areApart(a, b)
}

// ownsAll reports whether it is certain that a rule's owner has all the series of an earlier one. A team that has been narrowed has not.
func ownsAll(d, earlier *pinned.Definition) bool {
	if d.Within == earlier.Within || d.Within == "" || earlier.Within == "" {
		return d.Within == earlier.Within
	}
	had := team.Within(earlier.Within).Matchers
	return !slices.ContainsFunc(team.Within(d.Within).Matchers, func(m *labels.Matcher) bool {
		isSame := func(o *labels.Matcher) bool { return o.String() == m.String() }
		outside, err := m.Inverse()
		return err != nil || !slices.ContainsFunc(had, isSame) && !team.Apart(had, []*labels.Matcher{outside})
	})
}
