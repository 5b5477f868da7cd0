package coverage

import (
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/storage/roster"
	"vouch/internal/wire/batch"
)

// A doubt is a group that an absentee is missing from at some step.
type doubt struct {
	pattern   Pattern
	absentees []*absence
	complete  int  // other producers that feed it, counted until they are enough
	settled   bool // they are
}

// An absence is an absentee's spans, as positions in the grid.
type absence struct {
	of      *roster.Absentee
	missing [][2]int
	gone    int
}

func (o *operand) absence(a *roster.Absentee, g engine.Grid) absence {
	found := absence{of: a}
	found.gone, _ = o.steps(g, batch.Span{From: a.Gone, To: batch.Forever})
	for _, span := range a.Missing {
		if first, last := o.steps(g, span); first <= last {
			found.missing = append(found.missing, [2]int{first, last})
		}
	}
	return found
}

// excuse stops holding against a group the absentees whose successors can feed it.
func (o *operand) excuse(d *doubt, replacements func() map[string]Replacement, g engine.Grid) {
	if _, own := d.pattern.find(o.producerLabel); own {
		return
	}
	for i, a := range d.absentees {
		if r, ok := replacements()[a.of.ID]; ok && !d.pattern.contradicts(r.By.Common) {
			d.absentees[i] = new(o.absence(new(r.excuse(*a.of)), g))
		}
	}
}

func (o *operand) withhold(r *roster.Reading, replacements func() map[string]Replacement, least float64, g engine.Grid) (withheld []Withheld, blank bool) {
	absences, overlap := make([]absence, len(r.Absent)), false
	for i := range r.Absent {
		absences[i] = o.absence(&r.Absent[i], g)
		overlap = overlap || absences[i].missing != nil
	}
	if !overlap {
		return nil, false
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.groups == nil || len(o.groups) > 2*(len(r.Complete)+len(r.Absent))+16 { // Old catalogs pile up.
		o.groups, o.patterns = map[*roster.Catalog][]uint64{}, map[*roster.Catalog][]Pattern{}
	}
	doubts := o.doubts(r, absences)
	o.count(doubts, r.Complete, least)
	dark := map[uint64]bool{}
	for group, d := range doubts {
		if d.settled {
			continue
		}
		o.excuse(d, replacements, g)
		before := len(withheld)
		if withheld = d.judge(withheld, least, g); len(withheld) == before+1 {
			dark[group] = withheld[before].From == g.Start && withheld[before].To == g.At(g.Len()-1)
		}
	}
	lit := func(c *roster.Catalog) bool {
		return slices.ContainsFunc(o.groupsOf(c), func(group uint64) bool { return !dark[group] })
	}
	blank = len(dark) > 0 && !slices.ContainsFunc(r.Complete, lit)
	for i, a := range r.Absent {
		blank = blank && (absences[i].gone == 0 || !lit(a.Catalog))
	}
	return withheld, blank
}

func (o *operand) doubts(r *roster.Reading, absences []absence) map[uint64]*doubt {
	doubts := map[uint64]*doubt{}
	for i, a := range r.Absent {
		if absences[i].missing != nil {
			for j, p := range o.patternsOf(a.Catalog) {
				if group := o.groups[a.Catalog][j]; doubts[group] == nil {
					doubts[group] = &doubt{pattern: p}
				}
			}
		}
	}
	for i, a := range r.Absent {
		if absences[i].missing == nil && absences[i].gone == 0 {
			continue
		}
		for _, group := range o.groupsOf(a.Catalog) {
			if d := doubts[group]; d != nil {
				d.absentees = append(d.absentees, &absences[i])
			}
		}
	}
	return doubts
}

// count stops as soon as every group has enough complete producers, which is mostly at the first.
func (o *operand) count(doubts map[uint64]*doubt, complete []*roster.Catalog, least float64) {
	open := 0
	for _, d := range doubts {
		if _, own := d.pattern.find(o.producerLabel); !own { // Else nobody but the absentee feeds it.
			open++
		}
	}
	for _, c := range complete {
		if open == 0 {
			return
		}
		for _, group := range o.groupsOf(c) {
			if d := doubts[group]; d != nil && !d.settled {
				if d.complete++; covered(d.complete, len(d.absentees), least) {
					d.settled = true
					open--
				}
			}
		}
	}
}

// covered says whether a group with so many complete and missing producers is shown.
func covered(complete, missing int, least float64) bool {
	return missing == 0 || complete > 0 && (missing == 1 && least < 1 || share(complete, missing) >= least)
}

func share(complete, missing int) float64 { return float64(complete) / float64(complete+missing) }

// judge appends the runs of steps at which the group is withheld.
func (d *doubt) judge(withheld []Withheld, least float64, g engine.Grid) []Withheld {
	edges := []int{g.Len()}
	for _, a := range d.absentees {
		edges = append(edges, a.gone)
		for _, m := range a.missing {
			edges = append(edges, m[0], m[1]+1)
		}
	}
	slices.Sort(edges)
	edges = slices.Compact(edges)
	running := false
	for i, at := range edges[:len(edges)-1] {
		complete, missing := d.complete, 0
		for _, a := range d.absentees {
			if slices.ContainsFunc(a.missing, func(m [2]int) bool { return m[0] <= at && at <= m[1] }) {
				missing++
			} else if at < a.gone {
				complete++
			}
		}
		if covered(complete, missing, least) {
			running = false
			continue
		}
		if !running {
			running, withheld = true, append(withheld, Withheld{Pattern: d.pattern, From: g.At(at), Coverage: 1})
		}
		w := &withheld[len(withheld)-1]
		w.To, w.Coverage = g.At(edges[i+1]-1), min(w.Coverage, share(complete, missing))
	}
	return withheld
}
