package publish

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/dated"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Each reason to hold the seal should end by itself. The deadline does not rely on that, and knows none of them.

// limitHold comes after all that may hold a target's seal. A hold ends within an interval and holdingDelay, and the target is named from
// there. The lanes must have gone on too, since a backlog or a pause of the log is no reason to name anybody.
func (r *round) limitHold() {
	if r.hold == batch.Forever || !r.goesBy(format.HoldsHaveDeadlines) {
		return
	}
	deadline := r.hold + holdingDelay
	if r.intervalOf(nobody) != 0 { // The rest of the interval is for the timers.
		deadline += min(r.longestInterval(r.target), holdingInterval) * 3 / 4
	}
	if r.now() > deadline && r.hasDatedScrapes() {
		deadline += dated.Oldest
	}
	if r.now() <= deadline {
		r.due = min(r.due, deadline+1)
		return
	}
	seal, lateSeal := r.source.Unheld()
	if r.isDelayed(r.target, Standing.goesOn) {
		seal = min(seal, lateSeal)
	}
	if seal > deadline-holdingDelay/2 { // A punctual lane may be that far behind while it waits. If it is further, its news or its timer comes next.
		r.giveUpHold()
	}
}

// hasDatedScrapes reports whether the age of some samples is a part of their usual delay.
func (r *round) hasDatedScrapes() bool {
	return len(r.ups) > 0 && slices.ContainsFunc(r.target.columns, func(i int32) bool { return r.Splice.columns[i].dated })
}

// giveUpHold names whatever the seal has waited for.
func (r *round) giveUpHold() {
	m := r.lastTerm()
	for n := 0; r.hold < m.last && n < len(r.target.columns); n++ {
		r.source.Name(r.target.columns[n], batch.Span{From: r.hold, To: m.last}, absence.Plain)
	}
	if m.lane != nobody {
		r.setTail(min(m.until, max(r.hold, m.last)), false)
	}
	r.hold = batch.Forever
}
