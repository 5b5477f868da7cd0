package roster

import "vouch/internal/wire/batch"

// Four times a second the timers of all producers are looked at, and nearly always none has run out. So the roster keeps, side by side,
// the log time before which none of each producer's can. Whatever may bring that forward sets it to 0.

// sweep runs the timers that may have run out.
func (r *Roster) sweep() {
	for i := range r.restsUntil {
		if r.clock >= r.restsUntil[i] || r.log.NoShortcuts {
			r.judge(r.producers[i])
			r.rest(r.producers[i])
		}
	}
}

// rest works out until when judge would do nothing.
func (r *Roster) rest(p *Producer) {
	r.wake(p)
	if p.postponed != nil {
		return
	}
	until := batch.Forever
	if p.state == Absent {
		until = p.heard + p.Times.Retire.Milliseconds()
	}
	for _, l := range p.Lanes {
		until = min(until, l.RestsUntil())
	}
	for i := range p.gatherings {
		if g := &p.gatherings[i]; len(g.samples) > 0 {
			until = min(until, g.until)
		}
	}
	if p.splice != nil {
		until = min(until, p.splice.Due())
	}
	r.restsUntil[p.Index] = until
}

func (r *Roster) wake(p *Producer) { r.restsUntil[p.Index] = 0 }
