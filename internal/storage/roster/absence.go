package roster

import (
	"vouch/internal/storage/roster/absence"
)

// An Absence says that some of a producer's series lack samples for a time.
type Absence = absence.Absence

// A Cause says why samples are missing.
type Cause = absence.Cause

// The causes of an absence, for the roster's readers.
const (
	Overdue = absence.Overdue
	Delayed = absence.Delayed
	Failing = absence.Failing
	Limited = absence.Limited
	Gap     = absence.Gap
)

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
