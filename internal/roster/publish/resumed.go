package publish

import (
	"cmp"

	"vouch/internal/roster/absence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// Rejoin begins a target's first term with the newest scrape of which anything is published. Pieces of that one, and of the rivals' before it,
// may still be waiting or on their way. Series by series each would find room, and tear its scrape or double a turn. So they go by the whole
// target if one lane has led all of it, and otherwise by their metric.

// nameTornMetrics names the series that are behind their metric, if another lane than the owner has led them. No seal waits for that one's pieces.
func (s *Splice) nameTornMetrics(t *target) {
	r, m := pushReader{reader: reader{Splice: s}}, t.lastTerm()
	interval := cmp.Or(t.intervalOf(m.lane), guessedInterval)
	for _, i := range t.columns {
		leader, newest := s.columns[i].tail, r.leadersOf(t)[s.source.Metric(i)]
		isBehind := s.source.Stored(i).To < newest.t && newest.t > m.first-interval
		isLedByOther := leader != m.lane && leader != nobody
		isOwed := isLedByOther && s.standingOf(leader, i).isAwaited() && !s.columns[i].dated
		if isBehind && isOwed && newest.t > t.sealed { // What has been answered stays as it was.
			s.source.Name(i, batch.Span{From: newest.t - 1, To: m.first + interval}, absence.Plain)
		}
	}
}

// resumesBeside reports whether a lane's value is of that scrape, and another lane has led its series until then.
func (s *Splice) resumesBeside(t *target, lane Lane, at int64, leader Lane) bool {
	place := t.placeOf(at)
	m := t.term(place)
	beginsTerm := m.unproven && m.lane == lane && m.first == at
	isLedByOther := leader != lane && leader != nobody
	isBeside := beginsTerm && isLedByOther && t.term(place-1).lane == nobody
	return isBeside && s.goesBy(format.WholeResumedScrapes)
}

// isBesideResumed reports whether a value is of a turn around that scrape which another lane has begun to supply.
func (r *pushReader) isBesideResumed(p push, near []Sample, interval int64) bool {
	t := r.targetOf(p.column)
	if t == nil || !r.goesBy(format.WholeResumedScrapes) {
		return false
	}
	place := t.placeOf(p.t)
	if t.term(place).lane != nobody && !p.fills {
		return false
	}
	for place < len(t.terms) && t.term(place).lane == nobody { // Settled time may be several terms, and none of them is a rival's.
		place++
	}
	resumed := t.term(place)
	if r.fillsIn(resumed.lane) { // Its term does not say which series it has; see givesWay.
		return false
	}
	isRivalsTurn := func(w turn) bool {
		return w.lane != p.lane && w.lane != nobody && max(w.t-p.t, p.t-w.t) < leastGapBefore(interval)
	}
	if isLedByOther := resumed.unproven && r.columns[p.column].tail != resumed.lane; isLedByOther && resumed.first-p.t < widestGap(interval) {
		newest := r.leadersOf(t)[r.source.Metric(p.column)]
		comesTooLate := p.lane != resumed.lane && newest.t < p.t && !r.isFreeAt(p.column, p.t) // The owner's scrape stands for it.
		return comesTooLate || isRivalsTurn(newest)
	}
	before, _ := neighbours(near, p.t)
	isInStep := before.isValue() && resumed.lane != p.lane && resumed.first-before.T <= widestGap(interval)
	return resumed.first != batch.Forever && (isInStep || isRivalsTurn(turn{t: resumed.first, lane: resumed.lane}))
}

// leadersOf returns the newest published scrape of each of a target's metrics.
func (r *pushReader) leadersOf(t *target) map[string]turn {
	if r.leaders == nil {
		r.leaders = map[*target]map[string]turn{}
	}
	if r.leaders[t] == nil {
		r.leaders[t] = map[string]turn{}
		for _, i := range t.columns {
			r.noteLeader(push{t: r.source.Stored(i).To, column: i, lane: r.columns[i].tail})
		}
	}
	return r.leaders[t]
}

// noteLeader follows a value that is published.
func (r *pushReader) noteLeader(p push) {
	if leaders, metric := r.leaders[r.targetOf(p.column)], r.source.Metric(p.column); leaders != nil && p.t > leaders[metric].t {
		leaders[metric] = turn{t: p.t, lane: p.lane}
	}
}
