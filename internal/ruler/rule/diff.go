package rule

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/apiv1"
)

// Diff lists the rules that two sets do not have alike, by file and group. As for their alerts, a rule with other labels is another rule.
func Diff(before, after *Set) []apiv1.RuleDiff {
	diffs := []apiv1.RuleDiff{}
	earlier, stays := match(before.Rules, after.Rules), map[*Rule]bool{}
	note := func(r *Rule, change string, was, is []string) {
		diffs = append(diffs, apiv1.RuleDiff{Change: change, File: r.File, Group: r.Group.Name, Name: r.Name, Before: was, After: is})
	}
	for _, r := range after.Rules {
		if earlier[r] == nil {
			note(r, "added", nil, r.fields())
			continue
		}
		stays[earlier[r]] = true
		if was, is := earlier[r].fields(), r.fields(); !slices.Equal(was, is) {
			note(r, "changed", without(was, is), without(is, was))
		}
	}
	for _, r := range before.Rules {
		if !stays[r] {
			note(r, "removed", r.fields(), nil)
		}
	}
	slices.SortStableFunc(diffs, func(a, b apiv1.RuleDiff) int {
		return cmp.Or(strings.Compare(a.File, b.File), strings.Compare(a.Group, b.Group))
	})
	return diffs
}

func without(all, some []string) []string {
	return slices.DeleteFunc(slices.Clone(all), func(s string) bool { return slices.Contains(some, s) })
}

// shadowField is the one field that is not written in the file.
const shadowField = "shadow: true"

// fields writes all that affects a rule, its group's settings included.
func (r *Rule) fields() []string {
	fields := []string{"expr: " + strings.TrimSpace(r.Expr)}
	duration := func(name string, ms int64) {
		if ms != 0 {
			fields = append(fields, fmt.Sprint(name, ": ", model.Duration(time.Duration(ms)*time.Millisecond)))
		}
	}
	duration("interval", r.Group.Interval)
	duration("query_offset", r.Group.Offset)
	duration("for", r.For)
	duration("keep_firing_for", r.KeepFiringFor)
	duration("vouch_retention", r.Retention)
	if r.Shadow {
		fields = append(fields, shadowField)
	}
	if r.Group.Limit != 0 {
		fields = append(fields, fmt.Sprint("limit: ", r.Group.Limit))
	}
	r.Labels.Range(func(l labels.Label) { fields = append(fields, "labels."+l.Name+": "+l.Value) })
	r.Annotations.Range(func(l labels.Label) { fields = append(fields, "annotations."+l.Name+": "+l.Value) })
	return fields
}
