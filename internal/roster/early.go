package roster

import (
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"
	"github.com/prometheus/prometheus/schema"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
)

// A day's pods can be many times those that are alive. So series that have ended and never lacked a sample are forgotten early. No
// answer names them, and where they count for a group's coverage at an old step, the reader looks them up in the raw store.

const (
	// earlyAge is about how long a Prometheus keeps what it could not send. Until then, a late up may show that a series had not ended.
	earlyAge = 2 * 3600_000
	// Forgetting takes a pass over the producer, here and in every mirror. So it waits for leastEarly series, and for one in earlyShare.
	leastEarly, earlyShare = 16, 8
)

// hasJustAged reports whether this is the minute in which all of a retired producer's series have become old enough.
func (r *Roster) hasJustAged(p *Producer) bool {
	aged := max(p.Through+earlyAge, p.heard+rosterview.CutLife.Milliseconds())
	return (r.clock-aged)/tidyEvery == 1
}

// forgetEarly is for a producer that has nothing else to forget.
func (r *Roster) forgetEarly(p *Producer, witnesses absence.Set) {
	isEnough := func(series int) bool { return series >= leastEarly && earlyShare*series >= p.columns.size }
	if !isEnough(p.columns.size - p.Active()) {
		return
	}
	lacking := p.lackingSeries()
	if p.state == Retired && lacking != nil { // Answers name it, by the labels that all its series share.
		return
	}
	isNeeded := func(i int32) bool {
		showsMember := p.state == Retired && p.Labels.Get(int(i), model.MetricNameLabel) == "up"
		return showsMember || lacking.Has(i) || witnesses.Has(i)
	}
	var old absence.Set
	for i := range int32(p.columns.size) {
		s := p.lifeOf(int(i))
		isOld := s.last < r.clock-earlyAge && s.heard < r.clock-rosterview.CutLife.Milliseconds()
		if s.ended && isOld && !isNeeded(i) {
			old.Add(i)
		}
	}
	if !isEnough(old.Len()) {
		return
	}
	for _, i := range p.tellingSeries(old) {
		old.Remove(i)
	}
	if isEnough(old.Len()) {
		r.forgetColumns(p, old)
	}
}

// lackingSeries returns those that any absence is about.
func (p *Producer) lackingSeries() (lacking absence.Set) {
	for _, a := range slices.Concat(p.absences, p.verdict, p.closedInLanes()) {
		lacking = lacking.Union(a.Series)
	}
	return lacking
}

// tellingSeries picks the few among some old series that say what the producer is: enough that each job of each
// member keeps its common labels. Pods are paired with their successors by those, for as long as a silent one is named.
func (p *Producer) tellingSeries(old absence.Set) (telling []int32) {
	type target struct {
		job    string
		member uint64
	}
	common := map[target]labels.Labels{}
	narrows := func(series labels.Labels) bool {
		t := target{series.Get(model.JobLabel), p.Members.Key(series)}
		before, known := common[t]
		if known {
			series = absence.Intersect(before, series)
		} else {
			series = series.DropReserved(schema.IsMetadataLabel)
		}
		common[t] = series
		return !known || !labels.Equal(before, series)
	}
	shapes := p.Labels.Shapes()
	for i, series := range shapes {
		if !old.Has(int32(i)) {
			narrows(series)
		}
	}
	for i := range old.All {
		if narrows(shapes[i]) {
			telling = append(telling, i)
		}
	}
	return telling
}
