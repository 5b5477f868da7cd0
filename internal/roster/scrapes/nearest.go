package scrapes

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// NearestUp returns the one up that a series' labels point to. Under honor_labels they may agree with none, as when a container's
// namespace overrides its kubelet's. Then it is the up of its job with which it shares most labels.
func (j *Judge) NearestUp(c Column) (up Column, found bool) {
	place, found := j.nearest(c)
	if !found {
		return 0, false
	}
	return j.lane.targets[place].up, true
}

func (j *Judge) nearest(c Column) (place int32, found bool) {
	if own := j.labelled(c); own.n > 0 || len(j.lane.own()) == 0 {
		return own.places[0], own.n == 1
	}
	var few targetList
	m := j.index()
	name := j.src.Labels(c)
	candidates := m.ofJob(name.Get(model.JobLabel), &few)
	if len(candidates) > maxCompared {
		return 0, false
	}
	most := 0
	for _, candidate := range candidates {
		if j.lane.targets[candidate].up == elsewhere {
			continue
		}
		shared := 0
		m.names[candidate].Range(func(l labels.Label) {
			if name.Get(l.Name) == l.Value {
				shared++
			}
		})
		if shared >= most {
			place = candidate
			found = shared > most
			most = shared
		}
	}
	return place, found
}

// isOf reports whether a series' labels agree with a target's, or point to no other.
func (j *Judge) isOf(place int32, c Column) bool {
	if t := &j.lane.targets[place]; t.unsaved {
		return t.team() == j.src.Team(c)
	}
	if j.agrees(place, c) {
		return true
	}
	nearest, found := j.nearest(c)
	return found && nearest == place && j.src.Member(c) == j.src.Member(j.lane.targets[place].up)
}

// isInStepWith reports whether a series' newest sample is a whole number of its intervals after a turn.
func (l Life) isInStepWith(turn int64) bool {
	const within = 50
	return l.Heard == 0 && l.Interval > 0 && (l.Last-turn+within)%l.Interval <= 2*within
}

// MayHaveCounted reports whether a series that has no timestamp of its target may have been in that target's last scrape before a time. If the
// count was met without it, it is from elsewhere, as a recording rule's is. Later counts then say nothing of it.
func (j *Judge) MayHaveCounted(c Column, before int64) bool {
	place, found := j.nearest(c)
	if !found {
		return true
	}
	turn := j.lane.targets[place].turns.before(before)
	short, known := j.shortBy(scrape{place, turn})
	if j.src.Life(c).Heard >= turn { // It is among those that have come.
		short++
	}
	return !known || short > 0
}
