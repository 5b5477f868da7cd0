package roster

import (
	"cmp"
	"math"

	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/rosterview"
	"vouch/internal/wire/batch"
)

func centisOf(ms int64) rosterview.Centis {
	return rosterview.Centis(min(max(ms, 0)/10, math.MaxUint16))
}

// An arrivalStats is how the series of a producer's lanes arrive.
type arrivalStats struct {
	delay     rosterview.Centis // the longest usual delay of those that hold its seal
	lateDelay rosterview.Centis // the same of those that are delayed,
	lateSeal  int64             // and how far they are complete
	untimed   bool              // it is absent, and its interval is not known yet
}

// judge runs a producer's timers.
func (r *Roster) judge(p *Producer) {
	if r.keepsGathering(p) {
		return
	}
	if r.keepsWaiting(p) {
		return
	} else if p.postponed != nil {
		r.conclude(p)
	}
	retireAfter := p.Times.Retire.Milliseconds()
	if p.state == Absent && r.clock > p.heard+retireAfter {
		r.retire(p)
	}
	for s := range p.lanes {
		switch {
		case s.ReviewIsDue():
			r.review(p, s, false)
		case r.retireFinished(s):
			r.change.reviewed = true
		case !p.Shared || s.State() != lane.Absent || s.Progress().Open == 0:
		case r.clock > s.Progress().Heard+retireAfter:
			s.RetireSilent()
			r.change.reviewed = true
		case r.isLeftBehind(p, s.Progress()):
			r.review(p, s, false)
		}
	}
	if r.change.reviewed || p.splice != nil && p.splice.Due() <= r.clock {
		r.conclude(p)
	}
}

// isLeftBehind reports whether other senders have carried on since a silent one was last reviewed, and that is a while ago.
func (r *Roster) isLeftBehind(p *Producer, g lane.Progress) bool {
	const every = 5000
	return g.Heard < p.heard && g.Reviewed <= p.heard && r.clock >= g.Reviewed+every
}

// review follows a sender's news, or one of its timers. The producer must then be concluded.
func (r *Roster) review(p *Producer, s *sender, news bool) {
	s.Review(news, p.hasLiveLane(s))
	r.change.reviewed = true
}

func (p *Producer) hasLiveLane(except *sender) bool {
	for s := range p.lanes {
		if s != except && s.State() == lane.Live {
			return true
		}
	}
	return false
}

// conclude follows whatever has changed a producer's lanes. It publishes what is due, and adds the lanes up to the producer's
// state, its absences and its seal.
func (r *Roster) conclude(p *Producer) {
	switch {
	case r.isUnmoved(p):
	case r.change.mayWait && r.putOff(p):
		r.touch(p)
	default:
		r.addUpLanes(p)
	}
	r.listChange(p)
	r.rest(p)
}

func (r *Roster) decideAndNote(p *Producer, turns bool) (settled publish.Verdict) {
	settled = r.decide(p, turns)
	r.showElsewhere(p)
	r.record(p)
	return settled
}

func (r *Roster) addUpLanes(p *Producer) {
	for s := range p.lanes {
		if p.postponed != nil && s.HasUnreviewedNews() {
			r.review(p, s, true)
		}
	}
	p.postponed = nil
	for s := range p.lanes {
		if p.Shared && p.Changed && s.YieldStrays() {
			r.review(p, s, false)
		}
	}
	// A silent lane's series are overdue one by one beside a live lane, and otherwise absent with their producer.
	live := p.hasLiveLane(nil)
	changed := live != (p.state == Live) || live && p.Changed
	for s := range p.lanes {
		if p.Shared && changed && s.State() == lane.Absent && s.Progress().Open > 0 {
			r.review(p, s, false)
		}
	}
	// A splice goes by the clock too. So it must not decide after a piece that steady.go would have spared all this.
	moves := p.splice == nil || r.change.reviewed || p.Changed || p.splice.IsUrgent() || p.hasEndings()
	settled := r.decideAndNote(p, moves)
	if live && p.state != Live {
		r.change.revises = true
		p.Arrived = min(p.Arrived, r.clock-1)
		p.Returned = r.clock
		if r.view.HasSamples(&p.trail) && !r.inTail { // It changes how pieces are gathered, and an older log must be applied as it was.
			p.catchesUpUntil = r.clock + rosterview.LongestCatchUp
		}
	}
	r.setState(p, p.stateOfLanes())
	r.addUp(p, settled)
	r.settleAway(p)
	if moves {
		p.moveSeal()
	}
	r.touch(p)
}

// listChange tells readers of new series and of a revision.
func (r *Roster) listChange(p *Producer) {
	c := &r.change
	if len(c.born) > 0 {
		r.tell(p, evidence.Effect{Kind: evidence.Born, Columns: c.born, Late: true})
	}
	if c.revises && p.state == Live { // What it sends above its seal is no revision, even where answers have been.
		r.revise(p, min(c.from, p.seal+1))
	} else if c.revises {
		r.revise(p, c.from)
	}
	*c = change{from: unrevised, born: c.born[:0], unjudged: c.unjudged[:0]}
}

// stateOfLanes is Live if any lane is, and Retired once some have retired and the rest are owed nothing.
func (p *Producer) stateOfLanes() State {
	if p.hasLiveLane(nil) {
		return Live
	}
	retired := p.state == Retired
	for s := range p.lanes {
		retired = retired || s.State() == lane.Retired
	}
	if retired && p.Active() == 0 {
		return Retired
	}
	return Absent
}

// moveSeal takes the least of the lanes that are in the producer's own state. It stays below any sample that may yet be published.
func (p *Producer) moveSeal() {
	p.arrivalStats = arrivalStats{lateSeal: batch.Forever, untimed: p.state == Absent}
	if p.state == Retired {
		p.sealRetired()
		return
	}
	complete := batch.Forever
	interval := batch.Forever
	for s := range p.lanes {
		g := s.Progress()
		awaited := g.State == lane.Live || p.state == Absent && g.Open > 0 && g.Waits && g.Complete != batch.Never
		if !awaited || s.spare {
			continue
		}
		complete = min(complete, p.awaitedOf(s))
		interval = min(interval, cmp.Or(g.Interval, batch.Forever))
		p.delay = max(p.delay, centisOf(g.Delay))
		p.lateDelay = max(p.lateDelay, centisOf(g.LateDelay))
		p.lateSeal = min(p.lateSeal, g.LateSeal)
		p.untimed = p.untimed && g.Untimed
	}
	if p.splice != nil {
		complete, p.lateSeal = p.splice.Hold(complete, p.lateSeal)
	}
	if p.former != nil {
		complete = min(complete, p.former.Hold())
	}
	if complete != batch.Forever {
		p.complete = complete
	}
	if interval != batch.Forever {
		p.interval = interval
	}
	// No answer has covered the future, so that part of a seal can be taken back when a pusher
	// turns out to be quicker than its first gap suggested.
	p.seal = max(min(p.seal, p.Clock), p.complete)
	if p.splice != nil {
		p.splice.Sealed(p.complete, p.lateSeal)
	}
}

// sealRetired has the producer retire with the last of its lanes.
func (p *Producer) sealRetired() {
	last := batch.Never
	for s := range p.lanes {
		if s.State() == lane.Retired {
			last = max(last, s.Progress().Complete)
		}
	}
	if last != batch.Never {
		// A producer whose other series are still being refused has not gone. Their interval is not known, so it may be a minute.
		for _, s := range p.refused {
			p.refusedUntil = max(p.refusedUntil, s.last+max(p.interval, lane.FirstInterval))
		}
		p.complete = max(last, p.refusedUntil)
	}
	p.seal = max(p.seal, p.Through)
}

// muchLater is by how much a standby may be later than another sender, and yet be waited for.
const muchLater = 10_000

// awaitedOf is how far a lane is complete. Once that is overdue, the targets at which it stands by do not count.
func (p *Producer) awaitedOf(s *sender) int64 {
	g := s.Progress()
	if p.splice == nil || g.State != lane.Live || p.Clock < g.Complete+min(g.Delay, muchLater)+publish.TurnWait {
		return g.Complete
	}
	own := batch.Forever
	for i := range s.Columns {
		if standing := s.Standing(i); standing.Open && !standing.Lacking && !p.splice.IsRivals(s.number, i) {
			own = min(own, s.CompleteOf(i))
		}
	}
	return max(g.Complete, own)
}

// isSpare reports whether answers need not wait for a sender, since it is a standby that is much later than another.
// To wait for such a one would make every answer older, only to spare its own samples a revision.
func (p *Producer) isSpare(s *sender) bool {
	own := s.Progress()
	for other := range p.lanes {
		theirs := other.Progress()
		isSlower := !theirs.Young && max(own.Delay, own.LateDelay) > max(theirs.Delay, theirs.LateDelay)+muchLater
		if other != s && theirs.State == lane.Live && isSlower {
			return p.splice.StandsBy(s.number)
		}
	}
	return false
}
