package roster

import (
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/holdup"
)

// The cluster's own trouble is never held against a host. A producer that was live when the trouble reached it is excused from
// paging while that lasts, and then for as long as its backlog keeps coming. No excuse begins later, so none takes back a page.

// noteHoldUps excuses the producers whose senders the cluster is keeping waiting.
func (r *Roster) noteHoldUps(list holdup.List) {
	if list == "" {
		return
	}
	byOrigin := map[uint32][]holdup.Sender{}
	byProducer := map[uint32][]holdup.Sender{}
	for sender := range list.All {
		if sender.Producer != 0 {
			byProducer[sender.Producer] = withStuck(byProducer[sender.Producer], sender)
		} else {
			byOrigin[sender.Origin] = withStuck(byOrigin[sender.Origin], sender)
		}
	}
	for _, p := range r.producers {
		if isDraining := p.state == Absent && r.clock < p.heard+rosterview.SilentAfter/3; isDraining { // noteBacklog renews its excuse.
			for _, l := range p.Lanes {
				l.HoldBack(byOrigin[l.Origin()])
			}
			continue
		} else if p.state != Live && !r.isExcused(p) {
			continue
		}
		for s := range p.lanes {
			heard := s.Progress().Heard
			r.holdUp(p, s, heard, byProducer[holdup.HashOf(p.ID)])
			r.holdUp(p, s, heard, byProducer[holdup.Any])
			if pushes := s.Origin() != 0; pushes {
				r.holdUp(p, s, heard, byOrigin[s.Origin()])
				r.holdUp(p, s, heard, byOrigin[holdup.Any])
				for _, o := range p.origins.all { // Pushers without a replica label share the lane.
					if o.heard > r.clock-originIdle || r.isExcused(p) {
						r.holdUp(p, s, o.heard, byOrigin[o.id])
					}
				}
			}
		}
	}
}

// withStuck keeps the earliest of those that are awaited, and of those that are not. A later one holds up no other lane.
func withStuck(all []holdup.Sender, stuck holdup.Sender) []holdup.Sender {
	for i := range all {
		if all[i].Awaited == stuck.Awaited && !all[i].Stranded && !stuck.Stranded {
			all[i].StuckAt = min(all[i].StuckAt, stuck.StuckAt)
			return all
		}
	}
	return append(all, stuck)
}

func (r *Roster) holdUp(p *Producer, s *sender, heard int64, behind []holdup.Sender) {
	for _, stuck := range behind {
		if stuck.Stranded && r.hasFoundAnotherWay(p, s, heard, int64(stuck.StuckAt)*1000) {
			continue
		} else if stuck.Stranded && r.wasWaiting(p, heard, int64(stuck.StuckAt)*1000) {
			stuck.StuckAt = 0
		}
		stuck.Awaited = stuck.Awaited && !s.IsTooFarBehind()
		if s.HoldUp(stuck) {
			r.excuse(p)
		}
	}
}

// wasWaiting reports whether an excused producer was still sending, or still kept waiting, when its gateway went.
// What is left of an earlier excuse does not count, or a gateway that comes and goes would renew it for ever.
func (r *Roster) wasWaiting(p *Producer, heard, went int64) bool {
	if r.clock >= p.excusedUntil {
		return false
	}
	if renewed := p.excusedUntil - rosterview.SilentAfter; renewed > went+outageGap {
		return went < heard+originIdle // Servers that miss it in turns look like one long wait.
	}
	return went < heard+rosterview.SilentAfter
}

// noteBacklog follows news from a sender.
func (in *intake) noteBacklog() {
	r := in.roster
	p := in.producer
	justAfterOutage := r.clock < r.listening+rosterview.SilentAfter && p.state == Live
	if in.sender.IsBehind() && !in.batch.Imported && (justAfterOutage || r.isExcused(p)) {
		r.excuse(p)
	}
}

// isExcused also holds for a producer that has become absent only because it is slow to try again after an outage.
func (r *Roster) isExcused(p *Producer) bool {
	if r.clock < p.excusedUntil {
		return true
	}
	if neverLive := p.Arrived == p.heard; neverLive {
		return false
	}
	silentFrom := p.seal + rosterview.SilentAfter
	cleared := rosterview.CountsFrom(silentFrom, r.outages, p.hold())
	return cleared > silentFrom && r.clock < cleared
}

func (p *Producer) hold() rosterview.Hold {
	return rosterview.Hold{From: uint32(p.excusedFrom / 1000), Until: uint32(p.excusedUntil / 1000)}
}

func (r *Roster) excuse(p *Producer) {
	if !r.isExcused(p) {
		p.excusedFrom = r.clock
	}
	shown := p.excusedUntil / 1000
	p.excusedUntil = r.clock + rosterview.SilentAfter
	if isShown := p.state == Absent || p.partly; isShown && shown != p.excusedUntil/1000 {
		r.touch(p)
	}
}

// noteOversized names whatever series a producer had in a push that a gateway has refused unread.
func (in *intake) noteOversized() {
	r := in.roster
	known := []*labels.Matcher{labels.MustNewMatcher(labels.MatchEqual, r.label, in.batch.Producer)}
	sent := r.clock - in.producer.Times.Overdue.Milliseconds() // or a little later
	episode := r.noteEpisode(sent, r.clock+rosterview.Lookback)
	episode.Unlisted = absence.MatchingWithin(known, in.batch.Team).Union(episode.Unlisted)
	in.producer.recatalog = true
	r.touch(in.producer)
	r.view.NoteRefusal(r.clock, in.batch.Producer, "a push was too large; send fewer samples at a time")
}
