package format7

import (
	"maps"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
)

// A Producer is what the naming goes by, besides the Splice.
type Producer struct {
	Lanes    []*lane.Lane // by number, and nil where one has been released
	Interval int64
	// ShownUntil is the time up to which what is unshown has been settled.
	ShownUntil int64
	// First is the time of a published series' oldest sample.
	First func(column int32) int64
	// MayBeOf reports whether a series may be of an up's target.
	MayBeOf func(column, up int32) bool
}

type producer struct {
	Producer
	splice *Splice
}

// A Verdict is what answers must name.
type Verdict struct {
	Lacked  []*absence.Absence   // the lanes' absences, less what other lanes cover
	Closed  [][]*absence.Absence // by lane, those of them that are over
	Unshown []*absence.Absence   // what some lane has, and the published series lack
}

// Judge holds the lanes against each other, and against what is published.
func (s *Splice) Judge(of Producer) Verdict {
	p := &producer{of, s}
	claims := p.claims()
	v := Verdict{Closed: make([][]*absence.Absence, len(of.Lanes))}
	for _, c := range claims {
		v.Closed[c.number] = c.uncovered(c.Absences())
		v.Lacked = slices.Concat(v.Lacked, v.Closed[c.number], c.uncovered(c.OpenAbsences()))
	}
	var unsealed absence.Builder
	for i := range int32(len(s.columns)) {
		unsealed.Add(absence.Extent{Cause: absence.Gap, Span: batch.Span{From: s.Unsealed(i) - 1, To: unbounded}, Reason: absence.Unpublished}, i)
	}
	v.Unshown = slices.Concat(p.unshown(claims, v.Lacked), unsealed.Done(), p.moves(claims))
	return v
}

// A claim is what one lane says that it lacks.
type claim struct {
	*lane.Lane
	number   Lane
	splice   *Splice
	all      []claim // the producer's
	absences []*absence.Absence
	away     map[int32][]batch.Span // the steps, by column
	covers   map[int32]spans        // those that were costly to work out
}

func (p *producer) claims() (all []claim) {
	for number, l := range p.Lanes {
		if l == nil {
			continue
		}
		c := claim{Lane: l, number: Lane(number), splice: p.splice, absences: slices.Concat(l.Absences(), l.OpenAbsences()),
			away: map[int32][]batch.Span{}, covers: map[int32]spans{}}
		for i, between := range l.Away {
			c.away[i] = append(c.away[i], batch.Span{From: between.From - 1, To: between.To - 1})
		}
		all = append(all, c)
	}
	for n := range all {
		all[n].all = all
	}
	return all
}

// Life is the lane's, but for a series that was ended between two turns, as by a drop. The lane takes that to last until the second.
func (c claim) Life(column int32) batch.Span {
	life := c.Lane.Life(column)
	if life.From < life.To && life.To != batch.Forever {
		life.To = min(life.To, c.splice.EndedAt(c.number, column)-1)
	}
	return life
}

// lives returns the steps for which a series had not ended for the lane.
func (c claim) lives(column int32) spans {
	if life := c.Life(column); life.From < life.To {
		return spans{life}.WithoutAll(c.away[column])
	}
	return nil
}

// cover returns those of them for which the lane has it.
func (c claim) cover(column int32) spans {
	cover, known := c.covers[column]
	if known {
		return cover
	}
	var lacks []batch.Span
	for _, a := range c.absences {
		if a.Cause != absence.Delayed && a.Series.Has(column) {
			lacks = append(lacks, a.Span)
		}
	}
	cover = c.lives(column).WithoutAll(lacks)
	if len(cover) > 1 {
		c.covers[column] = cover
	}
	return cover
}

// withinAll returns the parts that are in any of some other spans.
func withinAll(all, others spans) (parts spans) {
	for _, s := range others {
		parts = append(parts, all.Within(s)...)
	}
	return parts
}

// outnumber returns the times that are in more of some spans than of others. The spans may overlap, and be in any order.
func outnumber(some, others []batch.Span) (times spans) {
	steps := map[int64]int{}
	for _, s := range some {
		steps[s.From]++
		steps[s.To]--
	}
	for _, s := range others {
		steps[s.From]--
		steps[s.To]++
	}
	lead := 0
	edges := slices.Sorted(maps.Keys(steps))
	for n, t := range edges {
		lead += steps[t]
		if lead > 0 {
			times = times.With(batch.Span{From: t, To: edges[n+1]})
		}
	}
	return times
}
