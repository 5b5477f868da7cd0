package rule

import (
	"fmt"
	"slices"
	"strings"

	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/team"
)

// match returns the earlier version of each rule that has one. It has the same file, group, name and labels.
// Among namesakes, the most alike go together, so that no rule is taken for another because of its place.
func match(before, after []*Rule) map[*Rule]*Rule {
	earlier, taken := make(map[*Rule]*Rule, len(after)), make(map[*Rule]bool, len(before))
	pair := func(group func(*Group) string, labelsOf func(*Rule) labels.Labels, likeness func(*Rule) string) {
		if len(taken) == min(len(before), len(after)) {
			return
		}
		keyOf := func(r *Rule) [5]string {
			return [5]string{r.File, group(r.Group), r.Name, fmt.Sprint(r.Records, labelsOf(r)), likeness(r)}
		}
		free := map[[5]string][]*Rule{}
		for _, r := range before {
			if !taken[r] {
				key := keyOf(r)
				free[key] = append(free[key], r)
			}
		}
		for _, r := range after {
			if len(taken) == len(before) || earlier[r] != nil {
				continue
			}
			if key := keyOf(r); len(free[key]) > 0 {
				earlier[r], free[key] = free[key][0], free[key][1:]
				taken[earlier[r]] = true
			}
		}
	}
	for _, labelsOf := range []func(*Rule) labels.Labels{func(r *Rule) labels.Labels { return r.Labels }, (*Rule).unstampedLabels} {
		for _, group := range []func(*Group) string{(*Group).fullName, (*Group).writtenName} {
			for _, likeness := range likenesses {
				pair(group, labelsOf, likeness)
			}
		}
	}
	return earlier
}

// unstampedLabels lack those that its team gives to all its rules, which come and go with the team's selector.
func (r *Rule) unstampedLabels() labels.Labels {
	t := team.Within(r.Within)
	if t == nil {
		return r.Labels
	}
	own := labels.NewBuilder(r.Labels)
	for _, m := range t.Matchers {
		if m.Type == labels.MatchEqual {
			own.Del(m.Name)
		}
	}
	return own.Labels()
}

// likenesses are what namesakes may have in common, from the most to the least.
var likenesses = []func(*Rule) string{
	func(r *Rule) string { return fmt.Sprintf("%q", without(r.fields(), []string{shadowField})) },
	func(r *Rule) string { return fmt.Sprint(r.For, " ", r.Expr) },
	func(r *Rule) string { return r.Expr },
	func(r *Rule) string {
		expr, err := engine.Parse(r.Expr)
		if err != nil { // An earlier release has saved it.
			return ""
		}
		return fmt.Sprint(parser.ExtractSelectors(expr))
	},
	func(*Rule) string { return "" },
}

// writtenName and fullName do not depend on whether another object has a group of the same name.
func (g *Group) writtenName() string { return strings.TrimPrefix(g.Name, g.Object) }
func (g *Group) fullName() string    { return g.Object + g.writtenName() }

// Successors returns files as they must replace those of the set for each alerting rule to keep its ID.
// The log has the outcome, so how rules are matched may change without a new format.
func (s *Set) Successors(files map[string]File) map[string]File {
	all := make(map[string]File, len(files))
	for name, file := range files {
		file.Sizes = nil
		file.Groups = slices.Clone(file.Groups)
		for i := range file.Groups {
			file.Groups[i].Rules = slices.Clone(file.Groups[i].Rules)
		}
		s.identify(name, slices.DeleteFunc(rulesOf(name, file), func(r *Rule) bool { return r.Records }))
		all[name] = file
	}
	return all
}

func (s *Set) identify(file string, rules []*Rule) {
	earlier := match(s.byFile[file], rules)
	given := map[ID]bool{}
	byOrder, unused := map[ID]ID{}, map[ID]ID{} // for each hash, how far the search has come
	for _, r := range rules {
		for given[r.hash+byOrder[r.hash]] {
			byOrder[r.hash]++
		}
		for given[r.hash+unused[r.hash]] || s.Alerting[r.hash+unused[r.hash]] != nil {
			unused[r.hash]++
		}
		r.KeptID = r.hash + unused[r.hash]
		if was := earlier[r]; was != nil {
			r.KeptID = was.ID
		}
		given[r.KeptID] = true
		if r.KeptID == r.hash+byOrder[r.hash] { // So a file of an earlier release is still the same file.
			r.KeptID = 0
		}
	}
}
