package roster

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// That some lane has a series is not yet to say that answers show it. The splice works out where they do not, from its terms and
// from the lanes' claims. Neither remembers its past for long, so this file keeps those gaps before they go.

const (
	// unbounded ends a gap that lasts until something is published.
	unbounded = absence.Unbounded
	// longestBacklog is about how long a Prometheus keeps what it could not send.
	longestBacklog = 2 * 3600_000
)

// unshown returns those gaps that are not settled.
func (p *Producer) unshown(w weighing) []*Absence {
	return append(w.turns.Unshown(p.shownUntil), p.misshown(w)...)
}

// misshown leaves out the time of which the lanes no longer know when series were away. Each such pause would pass for a hole.
func (p *Producer) misshown(w weighing) []*Absence {
	return w.turns.Misshown(max(p.shownUntil, p.awayForgotten))
}

// reopenUnshown has a time that was settled judged again, if a late sender has samples of it. Those also tell of the time since its
// newest before them. The lanes must still know that time.
func (p *Producer) reopenUnshown(samples []Sample, since int64) {
	known := max(p.Clock-longestBacklog, p.Forgotten, p.released)
	for i := range samples {
		if t := samples[i].T; t <= p.shownUntil && t > known {
			p.shownUntil = max(min(t-1, since), known)
			p.Changed = true
		}
	}
}

// settleUnshown keeps for good the times before one in which only a standby had a series. A backlog can still fill any other gap.
func (r *Roster) settleUnshown(p *Producer, before int64) {
	for s := range p.lanes {
		g := s.Progress()
		isBehind := g.State == lane.Absent || g.Newest < before
		if isBehind && g.Heard > r.clock-p.Times.Overdue.Milliseconds()-g.Interval { // The rest of its backlog may close a gap.
			before = min(before, max(p.shownUntil, r.clock-longestBacklog))
		}
	}
	r.settleUnshownBefore(p, before)
}

func (r *Roster) settleUnshownBefore(p *Producer, before int64) {
	stays := func(a *Absence) bool { return a.To > before || a.Reason == absence.Unpublished }
	straddles := func(a *Absence) bool { return a.From < before && before < a.To }
	r.keepGaps(p, slices.DeleteFunc(slices.Clone(p.unshownGaps), stays), before, nil)
	if p.splice != nil && p.former == nil && slices.ContainsFunc(p.unshownGaps, straddles) { // The audit reads no further back than shownUntil.
		r.keepGaps(p, p.misshown(p.weigh()), before, nil)
	}
	p.shownUntil = max(p.shownUntil, before)
}

// settleAway has the lanes forget the times away that are too many, once the verdict on them is kept. That must be up to date.
func (r *Roster) settleAway(p *Producer) {
	through := batch.Never
	for s := range p.lanes {
		through = max(through, s.SurplusAway())
	}
	if through == batch.Never {
		return
	}
	r.settleUnshownBefore(p, through)
	p.awayForgotten = max(p.awayForgotten, through)
	lane.ForgetAway(p.Lanes, through)
	r.addUp(p, publish.Verdict{})
}

// settleTerms has the splice forget the terms that no backlog can come for, or that are too many.
func (r *Roster) settleTerms(p *Producer) {
	if p.splice == nil {
		return
	}
	if p.splice.MustRejoin() {
		r.rejoin(p)
	} else if through := p.splice.Surplus(r.clock - r.limits.Late.Milliseconds()); through != batch.Never {
		r.keepUnshown(p, through, nil)
		p.settleAbsences(through + 1)
		p.splice.SettleTerms(through)
		p.Changed = true
	}
}

// rejoin has the splice sort a producer's series into targets afresh.
func (r *Roster) rejoin(p *Producer) {
	r.admitGathered(p)
	r.conclude(p)
	r.keepUnshown(p, p.Through, nil)
	p.settleAbsences(p.Through)
	p.splice.Rejoin(p.seal)
	if r.log.GoesBy(format.SettledTimeKeepsItsAnswers) {
		p.weigh().turns.Rejoined(p.verdict, p.absences)
	}
	r.conclude(p)
}

// keepUnshown keeps for good what is unshown up to a time: of some series, or of all if those are nil.
func (r *Roster) keepUnshown(p *Producer, through int64, series absence.Set) {
	if p.splice != nil {
		r.keepGaps(p, p.unshown(p.weigh()), through, series)
	}
}

func (r *Roster) keepGaps(p *Producer, gaps []*Absence, through int64, series absence.Set) {
	var kept absence.Builder
	for _, a := range gaps {
		part := a.Extent
		part.To = min(part.To, through)
		for i := range a.Series.All {
			if series == nil || series.Has(i) {
				kept.Add(part, i)
			}
		}
	}
	if len(kept) > 0 {
		r.setAbsences(p, kept.AddedTo(p.absences, r.clock))
		p.Changed = true
	}
}
