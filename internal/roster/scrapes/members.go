package scrapes

import (
	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// maxCompared bounds the ups whose labels are compared with those of one series.
const maxCompared = 8

// noJob is the job of the targets that are other producers'.
const noJob = "\xff"

// members finds the targets that a series' labels point to, at a cost that does not grow with their number.
// It is made when first needed, and again once the lane has another target. Targets are given by their places in the lane.
type members struct {
	names     []labels.Labels
	keys      []uint64             // see targetKey
	withLabel map[jobLabel][]int32 // nil for a few targets
}

// A jobLabel with no name stands for the whole job.
type jobLabel struct{ job, name, value string }

// A targetList is a few targets. It can be compared, so series that have the same share their verdicts.
type targetList struct {
	n      uint8
	places [maxCompared]int32
}

func (l *targetList) add(place int32) {
	if l.n < maxCompared {
		l.places[l.n] = place
		l.n++
	}
}

func (l *targetList) all() []int32 { return l.places[:l.n] }

// Agree reports whether a series' labels allow it to come from the target of an up.
func Agree(up, series labels.Labels) bool { return agree(up, series.Get) }

// agrees is Agree for a target and a series of the lane.
func (j *Judge) agrees(place int32, c Column) bool {
	return agree(j.index().names[place], func(name string) string { return j.src.Label(c, name) })
}

func agree(up labels.Labels, series func(name string) string) bool {
	same := up.Get(model.JobLabel) == series(model.JobLabel)
	up.Range(func(l labels.Label) {
		if same && l.Name != model.MetricNameLabel {
			value := series(l.Name)
			same = value == "" || value == l.Value
		}
	})
	return same
}

func (j *Judge) index() *members {
	m := &j.lane.members
	if len(m.names) == len(j.lane.targets) {
		return m
	}
	for _, t := range j.lane.targets {
		if t.up == elsewhere {
			m.names = append(m.names, labels.FromStrings(model.JobLabel, noJob))
		} else {
			m.names = append(m.names, j.src.Labels(t.up))
		}
		m.keys = append(m.keys, targetKey(m.names[len(m.keys)]))
	}
	if len(m.names) <= maxCompared {
		return m
	}
	m.withLabel = map[jobLabel][]int32{}
	for place, name := range m.names {
		job := name.Get(model.JobLabel)
		add := func(key jobLabel) { m.withLabel[key] = append(m.withLabel[key], int32(place)) }
		add(jobLabel{job: job})
		name.Range(func(l labels.Label) { add(jobLabel{job, l.Name, l.Value}) })
	}
	return m
}

// ofJob returns the targets of a job, using the room of a list for a few.
func (m *members) ofJob(job string, few *targetList) []int32 {
	if m.withLabel != nil {
		return m.withLabel[jobLabel{job: job}]
	}
	for place, name := range m.names {
		if name.Get(model.JobLabel) == job {
			few.add(int32(place))
		}
	}
	return few.all()
}

// labelled returns the targets that a series' labels agree with, or else the only one of its job.
func (j *Judge) labelled(c Column) (own targetList) {
	if len(j.lane.own()) == 0 {
		return own
	}
	var few targetList
	m := j.index()
	job := j.src.Label(c, model.JobLabel)
	if job == noJob {
		return own
	}
	candidates := m.ofJob(job, &few)
	if len(candidates) == 1 {
		own.add(candidates[0])
		return own
	}
	name := j.src.Labels(c)
	name.Range(func(l labels.Label) {
		if len(candidates) <= maxCompared {
			return
		}
		if fewer := m.withLabel[jobLabel{job, l.Name, l.Value}]; len(fewer) > 0 && len(fewer) < len(candidates) {
			candidates = fewer
		}
	})
	if len(candidates) > maxCompared {
		return own
	}
	for _, place := range candidates {
		if Agree(m.names[place], name) {
			own.add(place)
		}
	}
	return m.closest(own, name)
}

// closest picks, of the targets that agree with a series, the one with most labels of those whose labels it has all of.
// Without any such, relabelling has dropped some, and all remain.
func (m *members) closest(agreeing targetList, series labels.Labels) targetList {
	best := agreeing
	most := 0
	for _, place := range agreeing.all() {
		hasAll := true
		m.names[place].Range(func(l labels.Label) { hasAll = hasAll && series.Has(l.Name) })
		if n := m.names[place].Len(); hasAll && n > most {
			best = targetList{}
			most = n
			best.add(place)
		} else if hasAll && n == most {
			best.add(place)
		}
	}
	return best
}

// Ups appends the ups that a series' labels agree with, or else the only one of its job.
func (j *Judge) Ups(dst []Column, c Column) []Column {
	own := j.labelled(c)
	for _, place := range own.all() {
		dst = append(dst, j.lane.targets[place].up)
	}
	return dst
}

// UpsAt returns the first few ups that have a turn at just some time.
func (l *Lane) UpsAt(at int64) (ups []Column) {
	own := l.own()
	for _, t := range own[:min(len(own), maxStrangers)] {
		if t.turns.has(at) {
			ups = append(ups, t.up)
		}
	}
	return ups
}

// successor returns the target that began, under other labels, once one had had its last scrape before a time, and when it began.
// A target that was scraped by turns with the other is a second source, such as another cluster's, and no successor.
func (j *Judge) successor(place int32, stopped int64) (next int32, began int64, found bool) {
	if len(j.lane.targets) == 1 {
		return 0, 0, false
	}
	var few targetList
	m := j.index()
	family := m.ofJob(m.names[place].Get(model.JobLabel), &few)
	if len(family) > maxFamily {
		return 0, 0, false
	}
	last := j.lane.targets[place].turns.before(stopped)
	for _, other := range family {
		turns := j.lane.targets[other].turns
		first := turns.after(last)
		if !j.areOfOneMember(place, other) {
			continue
		}
		if was, had := turns.at(turns.before(last + 1)); other == place || had && was == OK && turns.carriesOnThrough(last) {
			continue
		}
		if is, has := turns.at(first); has && is != Removed && (!found || first < began) {
			next = other
			began = first
			found = true
		}
	}
	return next, began, found
}

func (j *Judge) areOfOneMember(a, b int32) bool {
	if x, y := &j.lane.targets[a], &j.lane.targets[b]; x.unsaved && y.unsaved {
		return x.team() == y.team()
	}
	one := j.lane.targets[a].up
	other := j.lane.targets[b].up
	return one == elsewhere || other == elsewhere || j.src.Member(one) == j.src.Member(other)
}

// maxFamily is how many targets of one job and producer are taken for one whose labels change. More are a prober's.
const maxFamily = 64
