package publish

import (
	"slices"

	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// A turn that might fake a reset is not hidden for good. Once its lane has gone on for as long as two clocks can differ, its later readings
// show the order. The turn is then offered again, like a backlog for the time that has been named meanwhile.

// settledAt is how far a lane must have come for that.
func (r *round) settledAt(c turn) int64 {
	witness := reader{Splice: r.Splice, column: r.contender(c.lane).witness}
	return c.t + witness.doubt(r.paceOf(r.term(r.placeOf(c.t)).lane, c.lane))
}

func (r *round) shelve(c turn) {
	if r.goesBy(format.RestartsHideNoTurns) && r.contender(c.lane).newest < r.settledAt(c) {
		r.shelved = append(r.shelved, c)
	}
}

// unshelve offers all of a lane's turns once the first is settled, since the others follow from that one.
func (r *round) unshelve() {
	var settled laneSet
	r.shelved = slices.DeleteFunc(r.shelved, func(c turn) bool {
		from := r.contender(c.lane)
		if from == nil || r.now() > c.arrived+apart {
			return true
		} else if !settled.has(c.lane) && from.newest < r.settledAt(c) {
			return false
		}
		settled.add(c.lane)
		r.await(c)
		r.changed = true
		return true
	})
}

// hadNoResetAhead reports whether a lane has gone on from a reading, for all of the doubt, without a fall.
func (r *reader) hadNoResetAhead(of reading, doubt, interval int64) bool {
	if !r.goesBy(format.RestartsHideNoTurns) {
		return false
	}
	later := valuesOf(r.sentBy(of.sender, batch.Span{From: of.T - 1, To: of.T + doubt + widestGap(interval)}))
	n := slices.IndexFunc(later, func(s Sample) bool { return s.T >= of.T+doubt })
	return n >= 0 && Falls(later[:n+1]) == nil
}
