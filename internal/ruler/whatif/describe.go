package whatif

import (
	"slices"

	"vouch/internal/query/coverage"
	"vouch/internal/query/reading"
	"vouch/internal/query/recording"
	"vouch/internal/roster/rosterview"
	"vouch/internal/ruler/whatif/overlay"
	"vouch/internal/wire/batch"
)

// describe says what the value of a reading rests on, since nothing has been left out of it.
func (a *assumption) describe() {
	answer, q, g, completeness := a.answer, a.Query(), a.Grid(), a.Completeness()
	answer.Bare = a.needsGroups != nil && q.Rules() == nil && !a.needsGroups(a.Answer().Value) // With rules, the value may be one of two.
	someAreMissing := !answer.Bare && completeness.Count() > 0
	answer.Away = append(a.overlay.Away(), answer.Away...)
	answer.Settled = a.Answer().Certificate.Producers.AbsentCount == 0 || a.marked().onlyPresence
	answer.ReadsNoUp = q.Rules() == nil && !a.marked().uses.ReadUp()
	answer.CountsRareEvents = answer.ReadsNoUp && !answer.Settled && overlay.CountsRareEvents(q.Expr)
	var fleet *overlay.Fleet
	if someAreMissing {
		fleet = a.fleet() // It brings the replacements up to date.
	}
	if a.reading.Kind == reading.Gone && someAreMissing {
		answer.producers, answer.replaced = slices.Clone(fleet.Excused.Lists), fleet.Replacements
		answer.Unheard = fleet.HasUnheard(a.readSoFar(), g.Start)
		answer.Down = completeness.PresumesDown(g.End)
		answer.Immovable = answer.Down && (overlay.ComparesWithClock(q.Expr) || !recording.CanResume(q.Rules()))
		answer.Reach = max(0, g.Start-max(0, a.Reads(g).From))
	}
	holes := a.holes()
	if (!someAreMissing && holes == nil) || g.Len() == 0 {
		return
	}
	rule := a.CoverageRule()
	if rule == nil {
		return
	}
	if someAreMissing {
		a.Answer().Withheld = a.FallingShort()
		answer.Missed = missedIn(a.Excused(), a.Reads(g))
	}
	if a.reading.Kind == reading.Gone && someAreMissing {
		a.describeLate(fleet)
	}
	if holes != nil {
		view, _ := a.View()
		answer.Unknown = append(rule.FromHoles(holes, g), view.Clipped()...)
		a.doubtPresence(rule)
		answer.OneWindow = overlay.HasOneWindow(q.Expr)
		answer.OneScrape = q.Rules() == nil && !a.asksPresence() && overlay.IsOfOneScrape(q.Expr, a.producerLabel())
		answer.Unscathed = a.unscathed()
	}
}

// describeLate follows the groups that fall short. Who is late matters only to those that have nobody left.
func (a *assumption) describeLate(fleet *overlay.Fleet) {
	var empty []coverage.Withheld
	for _, w := range a.Answer().Withheld {
		if w.Coverage == 0 {
			empty = append(empty, w)
		}
	}
	answer, g := a.answer, a.Grid()
	if empty != nil {
		answer.Late = fleet.Late(a.readSoFar())
	}
	if answer.Late != nil && g.Step == 0 && a.Query().Rules() == nil {
		answer.Reached, answer.KnowsReached = fleet.Reached(a.marked().expr, a.readSoFar(), g.End, empty), true
	}
}

// A Few is the first of some IDs, in order, and how many there are in all.
type Few struct {
	First []string
	Count int
}

// missedIn returns the producers that count against coverage at some time in a span.
func missedIn(c *rosterview.Completeness, span batch.Span) (missed Few) {
	const kept = 5
	for _, list := range c.Lists {
		listed := 0
		for _, p := range list.Absentees {
			counts := func(m rosterview.Missing) bool {
				return max(m.From, span.From) < min(m.To, span.To) && c.Concerns(p, m)
			}
			if !slices.ContainsFunc(p.Missing, counts) {
				continue
			}
			missed.Count++
			listed++
			if listed <= kept { // A list is by ID.
				missed.First = append(missed.First, p.ID)
			}
		}
	}
	slices.Sort(missed.First)
	missed.First = missed.First[:min(kept, len(missed.First))]
	return missed
}
