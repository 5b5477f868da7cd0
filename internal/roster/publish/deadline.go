package publish

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/dated"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Each reason to hold the seal should end by itself. The deadline does not rely on that, and knows none of them.

// holdAll follows a target's decisions. Each reason lowers the hold, unless its deadline has passed.
func (r *round) holdAll() {
	r.hold = batch.Forever
	for _, reason := range [...]func(*round){(*round).holdSeal, (*round).holdForPieces, (*round).holdForDated} {
		before := r.hold
		reason(r)
		if r.hold < before && r.isHoldOverdue() {
			r.nameHeld()
			r.hold = before
		}
	}
}

// isHoldOverdue is true within an interval and holdingDelay. The lanes must have gone on too, since a backlog or a pause of the log is no reason to name anybody.
func (r *round) isHoldOverdue() bool {
	if !r.goesBy(format.HoldsHaveDeadlines) {
		return false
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
		return false
	}
	seal, lateSeal := r.unheld.of(r.source)
	if r.isDelayed(r.target, Standing.goesOn) {
		seal = min(seal, lateSeal)
	}
	return seal > deadline-holdingDelay/2 // A punctual lane may be that far behind while it waits. If it is further, its news or its timer comes next.
}

// An unheld keeps the answer of Source.Unheld for the rounds of one Settle, until a target changes hands. To find it may take a pass over all series.
type unheld struct {
	seal, lateSeal int64
	known          bool
}

func (u *unheld) of(source Source) (seal, lateSeal int64) {
	if !u.known {
		u.seal, u.lateSeal = source.Unheld()
		u.known = true
	}
	return u.seal, u.lateSeal
}

// hasDatedScrapes reports whether the age of some samples is a part of their usual delay.
func (r *round) hasDatedScrapes() bool {
	return len(r.ups) > 0 && slices.ContainsFunc(r.target.columns, func(i int32) bool { return r.Splice.columns[i].dated })
}

// nameHeld names whatever the seal has waited for.
func (r *round) nameHeld() {
	m := r.lastTerm()
	held := batch.Span{From: r.hold, To: m.last}
	if isFormerOwners := r.hold < m.first-1 && !r.hasDatedScrapes(); isFormerOwners {
		held.To = m.first - 1
	} else if m.lane != nobody {
		r.setTail(min(m.until, max(r.hold, m.last)), false)
	}
	for n := 0; held.From < held.To && n < len(r.target.columns); n++ {
		r.source.Name(r.target.columns[n], held, absence.Plain)
	}
}
