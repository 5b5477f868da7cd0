package format7

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/wire/batch"
)

// A target that one sender removes has ended, for all that anybody knows. If another soon begins to scrape it, it has only moved,
// and answers for the time in between lack it.

// moveTurns is how many intervals a move may take, as it may for a target that fails.
const moveTurns = 3

// moves returns those times, from the producer's shownUntil on.
func (p *producer) moves(claims []claim) []*absence.Absence {
	var found absence.Builder
	for _, from := range claims {
		for _, up := range from.Ups() {
			for _, hole := range p.splice.Breaks(up) {
				takesOver := func(to claim) bool { return to.Lane != from.Lane && to.takesOver(up, hole, from) }
				if hole.To <= p.ShownUntil || !from.marksAt(up, hole.From+1) || !slices.ContainsFunc(claims, takesOver) {
					continue
				}
				for i := range int32(len(p.splice.columns)) {
					if from.marksAt(i, hole.From+1) && (i == up || p.MayBeOf(i, up)) {
						found.Add(absence.Extent{Cause: absence.Gap, Span: hole}, i)
					}
				}
			}
		}
	}
	return found.Done()
}

// takesOver reports whether a lane begins to scrape a target at the end of a short hole, and had not had it just before as well.
func (c claim) takesOver(up int32, hole batch.Span, from claim) bool {
	soon := moveTurns * cmp.Or(max(from.Standing(up).Interval, c.Standing(up).Interval), lane.FirstInterval)
	if hole.To > hole.From+soon || c.Sender.Kind == evidence.Import {
		return false
	}
	lives := c.lives(up).Within(batch.Span{From: hole.From - soon, To: hole.To + 1})
	return len(lives) == 1 && lives[0].From == hole.To
}
