package format7

import (
	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
)

// Answers lack nothing while they have a bucket or a quantile under another sender's spelling; see package publish.

// unlessRespelled returns some steps without those for which a series is out of answers, and they have it whole under another spelling.
func (c claim) unlessRespelled(column int32, lacked spans) spans {
	if lacked == nil {
		return nil
	}
	var respelled spans
	for _, other := range c.splice.Respellings(column) {
		lacked = lacked.WithoutAll(c.pendingStep(column, other)).WithoutAll(c.pendingStep(other, column))
		for name, owned := range c.splice.Owners(other).During(batch.Span{From: c.splice.Oldest(other) - 1, To: batch.Forever}) {
			shown := shownBy(name, owned, other, c.all)
			if owner := claimOf(name, c.all); owner != nil && len(shown) > 0 && owned.To != batch.Forever {
				step := batch.Span{From: shown[len(shown)-1].To, To: owned.To}
				if step.To-step.From <= owner.stepInto(step, other, owner.Standing(other).Interval) {
					shown[len(shown)-1].To = owned.To
				}
			}
			respelled = respelled.WithAll(shown)
		}
	}
	if respelled == nil {
		return lacked
	}
	out := spans{{From: batch.Never, To: batch.Forever}}
	if oldest := c.splice.Oldest(column); oldest != batch.Forever {
		out[0].To = oldest - 1
	}
	return lacked.WithoutAll(withinAll(respelled, out.WithAll(c.splice.Breaks(column))))
}

// pendingStep returns the step from a spelling whose sender has fallen silent to another that is taking over.
func (c claim) pendingStep(from, to int32) (steps spans) {
	for _, next := range append(c.splice.WaitingValues(to), c.splice.Oldest(to)) {
		owner := claimOf(c.splice.Owners(from).At(next-1), c.all)
		if owner == nil {
			continue
		}
		if cover := owner.cover(from); len(cover) > 0 {
			step := batch.Span{From: cover[len(cover)-1].To, To: next - 1}
			if step.From < step.To && step.To-step.From <= owner.stepInto(step, from, owner.Standing(from).Interval) {
				steps = steps.With(step)
			}
		}
	}
	return steps
}

// nameChangesOfSpelling adds the moments at which a series has given way to another spelling. A rate over one is in two parts,
// which can lack an interval between them. So it warns, but counts against no group.
func (c claim) nameChangesOfSpelling(found *absence.Builder, column int32, after int64) {
	for _, out := range c.splice.Breaks(column) {
		if change := (batch.Span{From: out.From, To: out.From + 1}); change.To > after && c.unlessRespelled(column, spans{change}) == nil {
			found.Add(absence.Extent{Cause: absence.Gap, Span: change, Untimed: true}, column)
		}
	}
}
