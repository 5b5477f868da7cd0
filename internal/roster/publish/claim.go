package publish

import (
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// A Claim is what one lane says that it has, and lacks.
type Claim struct {
	Absences []*absence.Absence
	Life     func(column int32) batch.Span
	Away     map[int32][]batch.Span      // the steps within its life for which a series had ended
	Failures func(up int32) []batch.Span // from each up of 0 until the next that is not

	covers  map[int32]Spans // those that were costly to work out
	numbers []int32         // see absencesOf
}

// Lives returns the steps for which a series had not ended for the lane.
func (c *Claim) Lives(column int32) Spans {
	if life := c.Life(column); life.From < life.To {
		return Spans{life}.WithoutAll(c.Away[column])
	}
	return nil
}

// Lacks returns those that the lane names.
func (c *Claim) Lacks(column int32) (lacks Spans) {
	for _, a := range c.Absences {
		if a.Cause != absence.Delayed && a.Series.Has(column) {
			lacks = lacks.With(a.Span)
		}
	}
	return lacks
}

// Cover returns those for which the lane has the series.
func (c *Claim) Cover(column int32) Spans {
	cover, known := c.covers[column]
	if known {
		return cover
	}
	cover = c.Lives(column).WithoutAll(c.Lacks(column))
	if len(cover) > 1 {
		if c.covers == nil {
			c.covers = map[int32]Spans{}
		}
		c.covers[column] = cover
	}
	return cover
}

// absencesOf returns a number that two series share only if they are in the same absences.
func (c *Claim) absencesOf(column int32) int32 {
	if c.numbers == nil {
		c.numbers = numberByAbsences(c.Absences)
	}
	if int(column) >= len(c.numbers) {
		return 0
	}
	return c.numbers[column]
}

func numberByAbsences(all []*absence.Absence) []int32 {
	words := 0
	for _, a := range all {
		words = max(words, len(a.Series))
	}
	numbers := make([]int32, 64*words)
	next := []int32{0} // for each number, that of those of its series which are in the absence in hand
	for _, a := range all {
		first := int32(len(next))
		for i := range a.Series.All {
			if old := numbers[i]; next[old] < first {
				next = append(next, 0)
				next[old] = int32(len(next) - 1)
			}
			numbers[i] = next[numbers[i]]
		}
	}
	return numbers
}

// claims are those of a producer's lanes, each worked out when it is first needed.
type claims struct {
	source Source
	known  []*Claim
	views  map[viewKey]*view
}

func (all *claims) of(lane Lane) *Claim {
	for len(all.known) <= int(lane) {
		all.known = append(all.known, nil)
	}
	if all.known[lane] == nil {
		all.known[lane] = all.source.Claim(lane)
	}
	return all.known[lane]
}

type viewKey struct {
	target *target
	lane   Lane
}
