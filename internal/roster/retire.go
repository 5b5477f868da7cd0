package roster

import (
	"slices"

	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// retire ends the series of a producer that are silent now; see the lane's retire.go.
func (r *Roster) retire(p *Producer) {
	if p.Through == batch.Never {
		r.hearUnsaved(p)
	}
	for s := range p.lanes {
		s.RetireSilent()
		s.witnesses, s.contested = nil, false
	}
	r.change.reviewed = true
	if slices.ContainsFunc(p.Lanes, func(l *lane.Lane) bool { return l.State() != lane.Retired }) {
		p.Changed = true
		return
	}
	p.complete = r.clock
	r.setState(p, Retired)
}

// retractRetirement deletes the stale markers of a retirement where anybody's backlog shows that their series had values.
func (in *intake) retractRetirement() {
	p := in.producer
	for _, l := range p.Lanes {
		if !l.HasRetirementMarkers() {
			continue
		}
		var doomed retraction
		seen := map[lane.Ending]bool{}
		for i := range in.samples {
			s := &in.samples[i]
			near, found := l.RetirementNear(s)
			if !found {
				continue
			}
			stored := spliceSource{in.roster, p}.Read(s.Series, "", near)
			for n, old := range stored {
				marker := lane.Ending{Column: s.Series, T: old.T}
				if old.IsMarker() && l.WasRetiredAt(old.T) && hidesValue(stored, n, s.T) && !seen[marker] {
					seen[marker] = true
					doomed.add(p.name(s.Series), old.T)
				}
			}
		}
		in.roster.retract(p, doomed)
	}
}

// hidesValue takes the stored samples within a step of a new value. The marker among them hides either that value,
// or the one before, which lasted until the new one.
func hidesValue(stored []publish.Sample, marker int, t int64) bool {
	return t < stored[marker].T || marker > 0 && !stored[marker-1].IsMarker()
}
