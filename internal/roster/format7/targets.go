package format7

import "slices"

// A group may have the series of several targets, as when the pairs of two regions have the same replica names and one instance.
// Two targets that one lane has had at the same time are not each other under new labels, so neither's series keep out the other's.

// LongSilence is after how long a lane that is silent on a target is no longer taken to be late with a piece.
const LongSilence = 60_000

// A targetTurn is a lane's scrape of one target.
type targetTurn struct {
	laneTurn
	target int32
}

// areApart reports whether two series are of different targets, of which a lane that has had both has long been silent on one.
// Until then it is taken to be late with a piece. A stale marker on either brings back the doubt, since the lanes then disagree.
func (r *round) areApart(i, j int32) bool {
	i, j = r.targetOf(i), r.targetOf(j)
	if i == j {
		return false
	}
	parted := false
	for _, one := range r.columns[i].tracks {
		other := r.columns[j].track(one.lane)
		if other == nil {
			continue
		} else if r.source.Standing(one.lane, i).Marker || r.source.Standing(one.lane, j).Marker {
			return false
		}
		parted = parted || max(one.last-other.last, other.last-one.last) > LongSilence
	}
	return parted && r.coexist(i, j)
}

// orPresumed returns a series' interval, or else its group's. It returns 0 for a new target that has begun beside
// another of the group, since that one's interval says nothing of its own.
func (s *Splice) orPresumed(interval int64, i int32) int64 {
	if interval != 0 {
		return interval
	}
	interval = s.columns[i].group.interval()
	if interval == 0 {
		return 0
	}
	target := s.source.Target(i)
	up := &s.columns[target]
	if up.group == nil || s.source.Metric(target) != "up" {
		return interval
	}
	var own int64
	beside := false
	for _, t := range up.tracks {
		own = shorter(own, s.source.Standing(t.lane, target).Interval)
		beside = beside || slices.ContainsFunc(up.group.columns, func(j int32) bool {
			return s.surelyHas(t.lane, j, t.first-1) && s.surelyHas(t.lane, j, t.first+1)
		})
	}
	if beside {
		return own
	}
	return interval
}

// targetOf returns a series' up, or else the series itself.
func (r *round) targetOf(i int32) int32 {
	target, known := r.targets[i]
	if known {
		return target
	}
	target = r.source.Target(i)
	if r.columns[target].group == nil {
		target = i
	}
	if r.targets == nil {
		r.targets = map[int32]int32{}
		r.competitors = map[targetTurn][]int32{}
	}
	r.targets[i] = target
	return target
}

// competing is doubtful, less the series that are apart from a waiting one.
func (r *round) competing(q queued, lane Lane) func(yield func(int32) bool) {
	all := r.doubtful(lane, q.t)
	isApart := func(i int32) bool { return r.areApart(q.column, i) }
	if len(all) == 0 || r.targetOf(q.column) == q.column {
		return func(yield func(int32) bool) {
			for _, i := range all {
				if !isApart(i) && !yield(i) {
					return
				}
			}
		}
	}
	turn := targetTurn{laneTurn{lane, q.t}, r.targetOf(q.column)} // Every series of its scrape asks the same.
	columns, known := r.competitors[turn]
	if !known {
		columns = slices.DeleteFunc(slices.Clone(all), isApart)
		r.competitors[turn] = columns
	}
	return slices.Values(columns)
}
