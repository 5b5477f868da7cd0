package scrapes

import "slices"

// A team may not write an up that lacks its labels, so a lane has only that target's turns. Labels cannot point to such a
// target, and several teams may have one under the same instance and job. Its series are its team's that share its timestamps.

// team is for an unsaved target; see via.TeamsTarget.
func (t *target) team() uint32 { return uint32(t.feed >> 32) }

func (l *Lane) others() []target { return l.targets[:len(l.targets)-len(l.own())] }

func (l *Lane) hasCounts() bool {
	return len(l.counts) > 0 || slices.ContainsFunc(l.others(), func(t target) bool { return len(t.stated) > 0 })
}

// teamOf is 0 unless a series' team matters.
func (j *Judge) teamOf(c Column) uint32 {
	if slices.ContainsFunc(j.lane.others(), func(t target) bool { return t.unsaved }) {
		return j.src.Team(c)
	}
	return 0
}

// MayHaveUnsavedUp reports whether a series' team has such a target.
func (j *Judge) MayHaveUnsavedUp(c Column) bool {
	team := j.teamOf(c)
	return slices.ContainsFunc(j.lane.others(), func(t target) bool {
		return t.unsaved && t.team() == team && !t.isRemoved()
	})
}

// unsavedTargets returns those of a team that have a timestamp of a break.
func (j *Judge) unsavedTargets(team uint32, p pause) (own targetList) {
	for place, t := range j.lane.others() {
		if t.unsaved && t.team() == team && t.sharesTime(p) {
			own.add(int32(place))
		}
	}
	return own
}

// strangers yields the targets to ask about a series whose labels do not point to them. Other teams' unsaved ones crowd none out.
func (d *derivation) strangers(yield func(place int32) bool) {
	for place, left := 0, maxStrangers; place < len(d.lane.targets) && left > 0; place++ {
		if t := &d.lane.targets[place]; !t.unsaved || t.team() == d.team {
			left--
		} else if place >= maxElsewhere {
			continue
		}
		if !yield(int32(place)) {
			return
		}
	}
}
