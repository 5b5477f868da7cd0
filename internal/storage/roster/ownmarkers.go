package roster

import (
	"errors"

	"vouch/internal/storage/roster/lane"
)

// findOwnMarkers looks up the samples that are new to their lane, but whose places the roster may have filled with its own stale markers.
// To take such a place for vacant would have masks hide the roster's marker, also from the cuts and summaries that had it.
func (r *Roster) findOwnMarkers(p *Producer, samples []Sample, refuse func(*Sample, error)) {
	var unsure []Sample
	var places []int
	for i := range samples {
		if s := &samples[i]; s.T <= p.columns.last(s.Series) && !s.Doubtful {
			unsure = append(unsure, *s)
			places = append(places, i)
		}
	}
	if unsure == nil {
		return
	}
	r.lookUpPublished(p, unsure)
	for n, i := range places {
		samples[i].Found = unsure[n].Found
		if samples[i].Found == lane.Conflicts && samples[i].T >= r.surelyKept() { // Replicas must agree on a refusal.
			refuse(&samples[i], errors.New(secondValue))
		}
	}
}
