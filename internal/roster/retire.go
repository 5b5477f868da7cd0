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

// retractRetirement deletes the stale markers of a retirement where a backlog shows that their series had values.
func (in *intake) retractRetirement() {
	at := in.sender.RetiredAt()
	if at == 0 {
		return
	}
	p := in.producer
	var outlived []int32
	for i := range in.samples {
		if s := &in.samples[i]; in.sender.Outlives(s) && at <= p.columns.last(s.Series) {
			outlived = append(outlived, s.Series)
		}
	}
	var doomed retraction
	for _, column := range slices.Compact(outlived) {
		if slices.ContainsFunc(spliceSource{in.roster, p}.Read(column, "", batch.Span{From: at - 1, To: at}), publish.Sample.IsMarker) {
			doomed.add(p.name(column), at)
		}
	}
	in.roster.retract(p, doomed)
}
