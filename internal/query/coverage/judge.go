package coverage

import (
	"slices"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// covered says whether a group with so many complete and missing producers is shown.
func covered(complete, missing int, least float64) bool {
	sparesOne := missing == 1 && least < 1
	return missing == 0 || complete > 0 && (sparesOne || share(complete, missing) >= least)
}

func share(complete, missing int) float64 {
	return float64(complete) / float64(max(1, complete+missing))
}

// withhold returns the operand's groups that fall short. blank says that none is left at any step.
func (t *producerCount) withhold(r *rosterview.Completeness, replacements func() *pairing, by policy, g engine.Grid) (withheld []Withheld, blank bool) {
	for allowance := int64(firstAllowance); ; allowance *= 4 {
		e := &effort{allowance: allowance}
		withheld, blank = t.withholdWithin(e, r, replacements, by, g)
		if e.Work > 0 && r.Pay != nil && !r.Pay(e.Cost) {
			return []Withheld{{From: g.Start, To: g.At(g.Len() - 1)}}, true
		} else if !e.overrun() {
			return withheld, blank
		}
	}
}

// withholdWithin gives nothing of use if it overruns.
func (t *producerCount) withholdWithin(e *effort, r *rosterview.Completeness, replacements func() *pairing, by policy, g engine.Grid) (withheld []Withheld, blank bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.fleet = followFleet(r, t.producerLabel)
	t.fleet.effort = e
	t.desk = desks.Get().(*desk)
	defer t.leave(g)
	t.tidy(r, g.Start)
	t.lookAheadTo(g.End)
	t.follow(r)
	if r.Plain != nil {
		defer t.putBack(r, t.pairing)
	}
	doubts := t.doubts(by)
	if len(doubts) == 0 {
		return nil, false
	}
	t.excuse(replacements())
	old := t.lastStep(r.Forgotten)
	t.visit++
	dark, unbroken := t.visit, false
	withheld = make([]Withheld, 0, len(doubts))
	for group := range fetching(doubts, true) {
		before := len(withheld)
		withheld = group.judge(withheld, by, g, old)
		if runs := withheld[before:]; adjoin(runs, g.Step) {
			unbroken = true
			if runs[0].From == g.Start && runs[len(runs)-1].To == g.At(g.Len()-1) {
				group.results.dark = dark
			}
		}
	}
	if len(withheld) == 0 {
		return nil, false
	}
	return withheld, unbroken && !t.lit(r, dark, g.Start)
}

// adjoin reports whether there are runs, and no step lies between them.
func adjoin(runs []Withheld, step int64) bool {
	for i := 1; i < len(runs); i++ {
		if runs[i].From != runs[i-1].To+step {
			return false
		}
	}
	return len(runs) > 0
}

// doubts returns the groups that would fall short if all their absentees were missing at once. Their members are all counted.
func (t *producerCount) doubts(by policy) (doubts []*group) {
	safe := func(g *group) bool {
		steady, lacking, down := 0, 0, 0
		for _, c := range g.classes {
			steady = steady + c.steady() - c.young
			lacking += c.lacking
			down += c.down
		}
		mayHaveNobody := by.forClients && down > 0 && steady <= 0
		return !mayHaveNobody && covered(max(steady, 0), lacking, g.needs(by.least))
	}
	if !by.unordered {
		t.sortGroups()
	}
	for g := range fetching(t.groups, false) {
		for !(g.own && by.onlyTotals) && !safe(g) {
			if g.own || !t.countMore() {
				doubts = append(doubts, g)
				break
			}
		}
	}
	return doubts
}

// needs returns the share of its producers that the group must have.
func (group *group) needs(least float64) float64 {
	if group.blind {
		return 1
	}
	return least
}

// judge appends the runs of steps at which the group is withheld. Up to the step old, it may have had series that are forgotten.
func (group *group) judge(withheld []Withheld, by policy, g engine.Grid, old int64) []Withheld {
	running := false
	for at, next := 0, 0; at < g.Len(); at = next {
		complete := 0
		missing := 0
		replaced := 0
		down := 0
		through := batch.Forever
		for _, c := range group.classes {
			h, same := c.timeline.at(g.At(at))
			complete = complete + c.steady() + int(h.complete)
			missing += int(h.missing)
			through = min(through, same)
			replaced += int(h.replaced)
			down += int(h.down)
		}
		next, _ = stepsIn(g, max(through, g.At(at)), batch.Forever)
		if group.own { // Its one producer may not have been counted.
			complete = 0
		}
		if complete == 0 { // Nothing shows that the group has outlived them.
			missing += replaced
		}
		allDown := by.forClients && complete == 0 && missing == 0 && down > 0
		if !allDown && covered(complete, missing, group.needs(by.least)) {
			running = false
			continue
		}
		if !running || withheld[len(withheld)-1].Down != allDown {
			running, withheld = true, append(withheld, Withheld{Pattern: group.pattern, From: g.At(at), Coverage: 1, Down: allDown, lone: true})
		}
		w := &withheld[len(withheld)-1]
		w.To, w.Coverage = g.At(next-1), min(w.Coverage, share(complete, missing))
		several := complete+missing > 1 || (allDown && down > 1)
		w.takeIn(Withheld{lone: !several, shared: several && !group.own})
		if g.At(at) <= old && !group.own && !group.blind {
			steps, _ := runIn(g, batch.Span{From: g.At(at) - 1, To: min(w.To, old)})
			w.shortfalls = append(w.shortfalls, shortfall{steps, missing})
		}
	}
	return withheld
}

// lit reports whether some producer that is not gone by the first step feeds a group that was not dark at some visit.
func (t *producerCount) lit(r *rosterview.Completeness, dark uint64, start int64) bool {
	shown := func(g *group) bool { return g.results.dark != dark }
	fed := func(c *class) bool {
		h, _ := c.timeline.at(start)
		return c.steady() > 0 || h.present > 0
	}
	for a := range r.RetiredAbsent {
		if t.lastStep(a.Gone) >= start && slices.ContainsFunc(t.keepFootprint(a.Base()).own.groups, shown) {
			return true
		}
	}
	for !slices.ContainsFunc(t.groups, func(g *group) bool { return shown(g) && slices.ContainsFunc(g.classes, fed) }) {
		if !t.countMore() {
			return false
		}
	}
	return true
}
