package roster

// distrustFor is how long a collector's partials go unused once one has been found wrong, in milliseconds.
const distrustFor = 24 * 3600_000

// Disbelieve says that a producer's partials may have been wrong at any time, so that no answer from before is used again.
// It returns nil if there is no such producer.
func (r *Roster) Disbelieve(id string) *Producer {
	p := r.byID[id]
	if p != nil {
		p.Foreign = max(p.Foreign, r.clock+distrustFor)
		r.revise(p, p.earliest)
	}
	return p
}

// Distrust refuses the collectors' partials that read samples up to a time, as some of those may be deleted.
func (r *Roster) Distrust(through int64) {
	for _, p := range r.producers {
		p.Foreign = max(p.Foreign, min(through, p.Through))
		p.lists.forgetSaved()
	}
}
