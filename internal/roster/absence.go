package roster

import "vouch/internal/roster/absence"

// record adds to a producer's closed absences those that have been noted.
func (r *Roster) record(p *Producer) {
	if len(r.noted) > 0 {
		r.setAbsences(p, r.noted.AddedTo(p.absences, r.clock))
		r.noted = nil
	}
}

func (r *Roster) setAbsences(p *Producer, all []*Absence) {
	p.absences, p.missingUntil, p.recatalog = all, absence.LastEnd(all), true
	r.touch(p)
}
