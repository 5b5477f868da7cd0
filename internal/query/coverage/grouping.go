package coverage

import (
	"fmt"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/promql/parser"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/roster"
)

// That two sides select the same producers does not say that each pair of their results is of the same ones. A healthy depot's
// share of the whole rises when another goes dark, while a status code's does not. Only the producers' labels tell those apart.

// fromPartner stands for the value of a label that a join takes from other series. It is not UTF-8, so no series has it.
const fromPartner = "\xfepartner"

// group returns what is known of the labels of the result that a series feeds.
func (b bias) group(p Pattern) Pattern {
	for _, t := range b.grouping {
		p = t(p)
	}
	return p
}

// regroup follows the labels through one more operator.
func (b *bias) regroup(t transform) { b.grouping = append(slices.Clip(b.grouping), t) }

// joinedGrouping is the grouping of a binary operator's results. It is that of the side which has their labels,
// unless only the other is a total of several producers.
func joinedGrouping(n *parser.BinaryExpr, l, r bias) []transform {
	m := n.VectorMatching
	if m == nil {
		m = new(parser.VectorMatching)
	}
	main, other, left := l, r, true
	if m.Card == parser.CardOneToMany {
		main, other, left = r, l, false
	}
	if len(main.uses) == 0 || !main.total && other.total && other.merged {
		return other.grouping
	}
	up, _ := upwardBinary(n, left)
	main.regroup(func(p Pattern) Pattern {
		p = up(p)
		for _, name := range m.Include {
			p = p.with(name, fromPartner)
		}
		return p
	})
	return main.grouping
}

// targets returns the labels of a producer's targets that feed some uses. They say where it is, and not what it has counted.
func targets(uses []*use, c *roster.Catalog) (all []Pattern) {
	var jobs []string
	value := make([]string, 1)
	for _, u := range uses {
		u.selector.Values(c, nil, []string{model.JobLabel}, value, func() { jobs = append(jobs, value[0]) })
	}
	if len(jobs) == 0 {
		return nil
	}
	for _, shared := range c.Jobs() {
		if slices.Contains(jobs, shared.Get(model.JobLabel)) {
			all = append(all, patternOf(shared))
		}
	}
	return all
}

// lacked returns the catalogs of those who are missing from some uses.
func lacked(uses []*use) map[*roster.Catalog]bool {
	all := map[*roster.Catalog]bool{}
	for _, u := range uses {
		for _, p := range u.lacks {
			all[p.Catalog] = true
		}
	}
	return all
}

// groupsOf returns the same text for producers whose targets feed the same results.
func (b bias) groupsOf(targets []Pattern) string {
	var groups []string
	for _, t := range targets {
		groups = append(groups, fmt.Sprint(b.group(t).hash()))
	}
	slices.Sort(groups)
	return fmt.Sprint(slices.Compact(groups))
}

// divided reports whether one side puts some producer in a group with an absentee, and the other does not.
func (a *assessor) divided(l, r bias) bool {
	uses := slices.Concat(l.uses, r.uses)
	toRight, toLeft := map[string]string{}, map[string]string{}
	contradicts := func(left, right string) bool {
		knownRight, hasLeft := toRight[left]
		knownLeft, hasRight := toLeft[right]
		return hasLeft && knownRight != right || hasRight && knownLeft != left
	}
	differ := false
	for c := range lacked(uses) {
		its := targets(uses, c)
		for _, t := range its {
			left, right := l.group(t), r.group(t)
			_, ownLeft := left.find(a.producerLabel)
			_, ownRight := right.find(a.producerLabel)
			if ownLeft && ownRight {
				continue
			} else if joined(left).compare(joined(right)) != 0 { // A team or a workload may have any of them.
				return true
			}
			differ = differ || left.compare(right) != 0
		}
		left, right := l.groupsOf(its), r.groupsOf(its)
		if contradicts(left, right) {
			return true
		}
		toRight[left], toLeft[right] = right, left
	}
	if !differ { // As is usual, which spares a pass over the fleet.
		return false
	}
	for c := range a.completeness.Complete() {
		if its := targets(uses, c); len(its) > 0 && contradicts(l.groupsOf(its), r.groupsOf(its)) {
			return true
		}
	}
	return false
}

// dividedByMetric is divided for a label that the one metric of both sides has, and its targets lack. One such as `tenant` says where a producer
// is if each has one value of it. One such as `code` does not, and that shows as soon as a producer has several.
func (a *assessor) dividedByMetric(l, r bias) (found bool) {
	uses := slices.Concat(l.uses, r.uses)
	name := engine.MetricName(uses[0].matchers)
	if name == "" || slices.ContainsFunc(uses, func(u *use) bool { return engine.MetricName(u.matchers) != name }) {
		return false
	}
	type place struct{ left, right uint64 }
	metric, several, compared := roster.NewSelector(uses[0].names()), false, 0
	placeOf := func(c *roster.Catalog) (at place, has bool) {
		if slices.ContainsFunc(uses, func(u *use) bool { return !u.selects(c, nil) }) { // It may only have had no error yet.
			return at, false
		}
		metric.Active(c, func(series labels.Labels) {
			if several {
				return
			}
			p := patternOf(series)
			its := place{l.group(p).hash(), r.group(p).hash()}
			several, at, has, compared = has && its != at, its, true, compared+1
		})
		return at, has
	}
	toRight, toLeft, differ := map[uint64]uint64{}, map[uint64]uint64{}, false
	for c := range lacked(uses) {
		at, has := placeOf(c)
		if several {
			return false
		} else if has {
			toRight[at.left], toLeft[at.right], differ = at.right, at.left, differ || at.left != at.right
		}
	}
	if !differ {
		return false
	}
	compared = 0
	for c := range a.completeness.Complete() {
		if at, has := placeOf(c); has {
			right, hasLeft := toRight[at.left]
			left, hasRight := toLeft[at.right]
			found = found || hasLeft && right != at.right || hasRight && left != at.left
		}
		if several || compared > mostCompared {
			break
		}
	}
	return found && !several
}

// joined returns the labels that are from a partner.
func joined(p Pattern) Pattern {
	return slices.DeleteFunc(slices.Clone(p), func(l labels.Label) bool { return l.Value != fromPartner })
}

// restIsWhole reports whether the results of a total lack nobody once the absentees are left out, as when just one depot is dark.
func (a *assessor) restIsWhole(b bias) bool {
	if a.leftOut != theLacking || !b.total || b.direction != low || len(b.uses) != 1 || b.uses[0].holed {
		return false
	}
	theirs := map[uint64]bool{}
	for c := range lacked(b.uses) {
		its := targets(b.uses, c)
		if len(its) == 0 { // Its series have ended, or were refused.
			return false
		}
		for _, t := range its {
			theirs[b.group(t).hash()] = true
		}
	}
	for c := range a.completeness.Complete() {
		if slices.ContainsFunc(targets(b.uses, c), func(t Pattern) bool { return theirs[b.group(t).hash()] }) {
			return false
		}
	}
	return true
}

// mostCompared bounds the series that groupsOutlast looks at. Groups that none of so many is in are small, like those of pods.
const mostCompared = 20_000

// groupsOutlast reports whether others feed some result that an absentee does. It is then still there to be counted.
func (a *assessor) groupsOutlast(b bias) (found bool) {
	theirs, compared := map[uint64]bool{}, 0
	each := func(c *roster.Catalog, visit func(group uint64)) {
		for _, u := range b.uses {
			u.selector.Active(c, func(l labels.Labels) {
				compared++
				visit(b.group(patternOf(l)).hash())
			})
		}
	}
	for c := range lacked(b.uses) {
		each(c, func(group uint64) { theirs[group] = true })
	}
	compared = 0
	for c := range a.completeness.Complete() {
		each(c, func(group uint64) { found = found || theirs[group] })
		if found || compared > mostCompared {
			break
		}
	}
	return found
}
