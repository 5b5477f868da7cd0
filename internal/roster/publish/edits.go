package publish

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// An edit of a rule reaches one replica before the other. If it adds or removes a label that targets go by, such as job, the results
// under the old and the new labels are two targets, and both are published. A sum of them would count everything twice.

// A oneSided is a metric of which one lane records results that a rival does not.
type oneSided struct {
	metric     string
	has, lacks Lane
}

// A oneSidedPart is a target of that metric, with the times for which that holds.
type oneSidedPart struct {
	*target
	lane  Lane
	times Spans
}

// nameEditedResults names the times after one at which each of two rivals alone has results of a metric, and those differ only by added labels.
func (v *Verdict) nameEditedResults(after int64, found *absence.Builder) {
	if !v.goesBy(format.EditedRulesCountOnce) {
		return
	}
	parts, rivals := map[oneSided][]oneSidedPart{}, map[Lane][]Lane{}
	for _, t := range v.targets {
		if !v.isOfRules(t) {
			continue
		}
		for side, times := range v.sidesOf(t, after, rivals) {
			own := oneSidedPart{t, side.has, times}
			for _, other := range parts[oneSided{side.metric, side.lacks, side.has}] {
				v.nameIfEdited(own, other, found)
			}
			parts[side] = append(parts[side], own)
		}
	}
}

// sidesOf yields the times after one at which a contender has a target's results, and a rival of it has none. It keeps each lane's rivals for the next call.
func (v *Verdict) sidesOf(t *target, after int64, rivals map[Lane][]Lane) func(func(oneSided, Spans) bool) {
	return func(yield func(oneSided, Spans) bool) {
		for _, c := range t.contenders {
			if _, known := rivals[c.lane]; !known {
				isNoRival := func(other Lane) bool { return other == c.lane || !v.rivals.has(v.name(c.lane), v.name(other)) }
				rivals[c.lane] = slices.DeleteFunc(slices.Clone(v.source.Lanes()), isNoRival)
			}
			for _, rival := range rivals[c.lane] {
				times := v.claims.viewOf(v.Splice, t, c.lane).shown.Within(batch.Span{From: after, To: absence.Unbounded})
				times = times.WithoutAll(slices.Clone(v.claims.viewOf(v.Splice, t, rival).shown))
				if times != nil && !yield(oneSided{v.source.Metric(t.columns[0]), c.lane, rival}, times) {
					return
				}
			}
		}
	}
}

func (v *Verdict) nameIfEdited(one, two oneSidedPart, found *absence.Builder) {
	if one.target == two.target || (!v.addsLabels(one.target, two.target) && !v.addsLabels(two.target, one.target)) {
		return
	}
	both := one.times.WithoutAll(one.times.WithoutAll(two.times))
	if both == nil || !v.isEdit(one, two) {
		return
	}
	for _, t := range []*target{one.target, two.target} {
		for _, series := range v.classesOf(t) {
			var lives Spans
			for _, c := range t.contenders {
				lives = lives.WithAll(v.claims.of(c.lane).Lives(series[0]))
			}
			series.name(found, both.WithoutAll(both.WithoutAll(lives)), absence.Plain)
		}
	}
}

// isEdit reports whether one of two parts stands in place of the other. Two rules may record both, and begin in another order on each lane.
func (v *Verdict) isEdit(one, two oneSidedPart) bool {
	hasBoth := func(lane Lane) bool {
		first, second := v.claims.viewOf(v.Splice, one.target, lane).shown, v.claims.viewOf(v.Splice, two.target, lane).shown
		longest := widestGap(max(v.longestInterval(one.target), v.longestInterval(two.target)))
		return slices.ContainsFunc(first.WithoutAll(first.WithoutAll(slices.Clone(second))), func(span batch.Span) bool { return span.To > span.From+longest })
	}
	goesOn := func(p oneSidedPart) bool { return v.witnessOf(p.contender(p.lane)).Gaps[0] != 0 }
	hasHadBoth := one.contender(two.lane) != nil || two.contender(one.lane) != nil
	isSettled := hasHadBoth || (goesOn(one) && goesOn(two))
	return isSettled && !hasBoth(one.lane) && !hasBoth(two.lane)
}

// addsLabels reports whether a target's newest series has all the labels of one of another's.
func (v *Verdict) addsLabels(t, other *target) bool {
	whole := v.source.Labels(t.columns[len(t.columns)-1])
	return slices.ContainsFunc(other.columns, func(i int32) bool { return includes(whole, v.source.Labels(i)) })
}
