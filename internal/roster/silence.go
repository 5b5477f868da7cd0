package roster

import (
	"slices"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

// A producer is named as soon as it is overdue, which does no harm if it was only late. A page does, so it waits
// until the silence can have no innocent cause. Nothing here changes a verdict or an answer to a client.

// excuse returns the first to run out among the producer's silent targets, or among its series if it has no `up`.
// Each is judged by the sender that had it last.
func (p *Producer) excuse() rosterview.Excuse {
	var first lane.Silent
	onlyImported := p.Active() > 0
	for s := range p.lanes {
		if s.Sender.Kind != evidence.Import && s.Progress().Open > 0 {
			onlyImported = false
		}
	}
	for _, onlyUps := range []bool{true, false} { // A silent up settles it, without a pass over the others.
		if first.Target {
			break
		}
		first = lane.Silent{Until: batch.Forever}
		for s := range p.lanes {
			s.Silences(onlyUps, func(silent lane.Silent) {
				sooner := silent.Target == first.Target && silent.Until < first.Until
				if (sooner || silent.Target && !first.Target) && p.hadLast(s, silent.Column) {
					first = silent
				}
			})
		}
	}
	switch {
	case onlyImported, p.hasFinished():
		return rosterview.EverExcused
	case first.Until == 0 || first.Until == batch.Forever:
		return rosterview.Excuse{}
	}
	return rosterview.Excuse{Until: uint32(max(1, (first.Until+999)/1000)), Fresh: first.Fresh}
}

// owesGoodbye reports whether the collector that began last, of those that have some series, has yet to stop in order, as far as we could hear.
func (p *Producer) owesGoodbye() (owes bool) {
	began := batch.Never
	for _, l := range p.Lanes {
		if l.Sender.Kind == evidence.Collector && l.Progress().Open > 0 && l.Opened() >= began {
			began, owes = l.Opened(), l.OwesGoodbye() && !l.FellSilentInOutage()
		}
	}
	return owes
}

// hadLast reports whether no sender that still has a series has a newer sample of it than one.
func (p *Producer) hadLast(s *sender, column int32) bool {
	for other := range p.lanes {
		if other == s {
			continue
		}
		if theirs := other.Standing(column); theirs.Open && theirs.Last > s.Standing(column).Last {
			return false
		}
	}
	return true
}

// Attend takes a tick's word on whether its writer can hear senders. They try every server, so their silence counts while any owner can.
func (r *Roster) Attend(hears bool) {
	if hears {
		r.attended = r.clock
	} else if r.clock > r.attended+outageGap {
		r.pauseAbsence()
	}
}

// pauseAbsence restarts every producer's timers.
func (r *Roster) pauseAbsence() {
	r.pauseSince(r.clock - outageGap)
	r.tellLanes()
}

// pauseSince ends a time in which some senders could not get through.
func (r *Roster) pauseSince(from int64) {
	if closedFor := r.closedFor(); closedFor > 0 {
		for _, p := range r.producers {
			for _, l := range p.Lanes {
				l.SitOut(closedFor)
			}
		}
	}
	r.listening = r.clock
	r.noteOutage(from)
}

// closedFor is how much of the time since the last pause was an outage: for a good while, no owner could hear senders, and none got through.
func (r *Roster) closedFor() int64 {
	const goodWhile = 10_000
	from := max(r.listening, r.attended+goodWhile)
	for i := 0; i < len(r.producers) && from < r.clock; i++ {
		from = max(from, r.producers[i].heard+goodWhile)
	}
	return r.clock - from
}

// noteOutage records that the shard has taken no samples from a time until now.
func (r *Roster) noteOutage(from int64) {
	earlier := r.outages
	if last := len(earlier) - 1; last >= 0 && earlier[last].To >= from {
		from = min(from, earlier[last].From)
		earlier = earlier[:last]
	}
	r.outages = append(slices.Clone(earlier[max(0, len(earlier)-rosterview.MaxOutages+1):]), batch.Span{From: from, To: r.clock})
}
