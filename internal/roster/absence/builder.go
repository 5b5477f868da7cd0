package absence

import (
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
)

// Builder gathers series into absences that nobody else has seen yet.
type Builder []*Absence

func (n *Builder) Add(e Extent, series int32) {
	if e.From >= e.To {
		return
	}
	a := n.Find(e)
	if a.Series == nil {
		const usualWords = 4
		a.Series = make(Set, 0, usualWords)
	}
	a.Series.Add(series)
}

// AddAll is Add for several series.
func (n *Builder) AddAll(e Extent, series []int32) {
	if e.From >= e.To {
		return
	}
	a := n.Find(e)
	for _, i := range series {
		a.Series.Add(i)
	}
}

// AddUnlisted can keep each job's series to themselves. Described together, one job would seem to have the other's metrics.
func (n *Builder) AddUnlisted(e Extent, abridged labels.Labels, team string) {
	job := []string{abridged.Get(model.JobLabel)}
	n.findAmong(e, func(a *Absence) bool { return a.mayJoin(job) }).Include(abridged, team)
}

func (n *Builder) Find(e Extent) *Absence {
	for _, a := range slices.Backward(*n) {
		if a.From == e.From && a.Extent == e {
			return a
		}
	}
	return n.findAmong(e, func(*Absence) bool { return true })
}

func (n *Builder) findAmong(e Extent, fits func(*Absence) bool) *Absence {
	var nearest *Absence
	for _, a := range slices.Backward(*n) {
		if len(*n) < 2*MaxNoted && !fits(a) {
			continue
		} else if a.Extent == e {
			return a
		} else if a.Cause == e.Cause && (nearest == nil || a.distance(e, 0) < nearest.distance(e, 0)) {
			nearest = a
		}
	}
	if nearest == nil || len(*n) < MaxNoted {
		*n = append(*n, &Absence{Extent: e})
		return (*n)[len(*n)-1]
	}
	nearest.several = nearest.several || max(e.From-nearest.From, nearest.From-e.From) > e.Interval/2
	nearest.Extent = nearest.Hull(e)
	return nearest
}

func mostAlike(all []*Absence, clock int64) (first, second int) {
	least := math.Inf(1)
	for i, a := range all {
		for j := i + 1; j < len(all); j++ {
			if d := a.distance(all[j].Extent, clock); d < least {
				least = d
				first = i
				second = j
			}
		}
	}
	return first, second
}

// Done returns the absences, which may then be shared. Nothing more may be added.
func (n Builder) Done() []*Absence {
	for _, a := range n {
		a.included = labels.EmptyLabels()
	}
	return n
}

// AddedTo returns a list of closed absences with these in it. It leaves the old list as it is, since readers hold that.
func (n Builder) AddedTo(closed []*Absence, clock int64) []*Absence {
	all := slices.Clone(closed)
	for _, a := range n.Done() {
		if a.several && a.Cause == Gap {
			a.Merged = true
		}
		if i := slices.IndexFunc(all, a.joins); i >= 0 {
			all[i] = all[i].Merge(a)
		} else {
			all = append(all, a)
		}
	}
	return Bounded(all, clock)
}

// Bounded merges the most alike of some closed absences until they are few enough. It changes the list.
func Bounded(all []*Absence, clock int64) []*Absence {
	for len(all) > MaxClosed {
		i, j := mostAlike(all, clock)
		respites := RespitesBetween(all[i].Extent, all[j].Extent)
		all[i] = all[i].Merge(all[j])
		all[i].Merged, all[i].Respites = true, respites
		all = slices.Delete(all, j, j+1)
	}
	return all
}

// joins reports whether a new absence and an old one lose nothing by being one.
func (a *Absence) joins(old *Absence) bool {
	if a.Episode && old.Cause == Limited && old.Overlaps(a.Span) {
		return true
	}
	if a.Reason == Conflict && old.Reason == Conflict && a.Untimed == old.Untimed && old.Overlaps(a.Span) && old.Series.Meets(a.Series) { // It goes on.
		return true
	}
	otherJob := a.Unlisted != nil && !old.mayJoin(a.Unlisted.ValuesOf(model.JobLabel))
	return old.Extent == a.Extent && !otherJob
}
