package format7

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/prometheus/model/value"

	"vouch/internal/wire/batch"
)

var staleNaN = math.Float64frombits(value.StaleNaN)

// decideMarker ends a published series when no lane has it any longer, or when the answer has become the view of a lane that lacks it.
// One sender's marker alone ends nothing: it may just have failed to reach the target.
func (r *round) decideMarker(q queued) (due int64) {
	if !q.inferred {
		r.queueEndings(q.column, q.t)
	}
	reach := around(q.t, max(apart, 2*r.interval()))
	published := r.published(q.column, reach)
	before, after := neighbours(published, q.t)
	if c := &r.columns[q.column]; !c.ended && max(reach.From, before.T) < c.last && c.last < q.t {
		before = Sample{T: c.last} // It has been deleted. The series ends all the same, and its break shows what another lane has meanwhile.
	}
	if _, taken := sampleAt(published, q.t); taken {
		return decided
	} else if !isValue(before) {
		return decided // If an earlier value is yet published, queueEndings brings this up again.
	}
	// Another lane has supplied this scrape, so a marker is wanted only to keep two views apart.
	carriedOn := isValue(after) && after.T <= before.T+widestGap(r.interval()) && r.isRivals(q.lane, q.column, after.T)
	carriedOn = carriedOn || r.isTakenOver(q, before.T+widestGap(r.interval()))
	own, due := r.stateAt(q.lane, q.column, q.t)
	if own == none || own == silent { // It may be in another piece of the lane's scrape.
		due = q.arrived + turnWait
	}
	if own == none && r.mayBeInFirstScrape(q) || r.mayBeStalled(q, own) {
		due = max(due, q.t+guessedInterval)
	}
	if r.source.Sender(q.lane).Claimed {
		due = max(due, before.T+widestGap(r.interval())+turnWait)
	}
	if own == has {
		return decided
	} else if r.mayWait(q, due) {
		return due
	}
	if yield, due := r.othersYield(q, own <= ended && !carriedOn); !yield {
		due = max(due, q.arrived+turnWait) // The rest of either lane's scrape may be in another piece.
		if r.mayWait(q, due) {
			return due
		}
		return decided
	}
	r.publish(q, Sample{T: q.t, F: staleNaN}, min(after.T, reach.To+1))
	r.schedule.Assign(r.source.Labels(q.column), "", q.t, q.t+1) // If its lane has sent it, it is in the hidden series.
	for _, other := range r.columns[q.column].tracks {
		if state, _ := r.stateAt(other.lane, q.column, q.t); state != has || other.last <= q.t {
			continue
		}
		if _, next := neighbours(r.sent(other.lane, q.column, reach), q.t); isValue(next) { // The marker hides what that lane has all along.
			r.withhold(q, q.t, min(next.T, after.T))
		}
	}
	return decided
}

// mayBeInFirstScrape reports whether a replica has so far only left a series out of its first scrape, with nothing in its place.
// Some queue of it has then as likely stalled, and a marker would keep that value out for good.
func (r *round) mayBeInFirstScrape(q queued) bool {
	own := r.group.writer(q.lane)
	replaced := func(other track) bool { return other.first < q.t && r.showsMore(q, other.lane) }
	return r.source.Sender(q.lane).Replica && (own == nil || own.first >= q.t) && !slices.ContainsFunc(r.columns[q.column].tracks, replaced)
}

// mayBeStalled reports whether a series that a replica has not ended is overdue in that one, or else in all others that have had it.
// A queue has then as likely stalled as its labels changed, and a marker would keep its value out for good.
func (r *round) mayBeStalled(q queued, own state) bool {
	if !r.source.Sender(q.lane).Replica {
		return false
	}
	isHeard := func(other track) bool {
		state, _ := r.stateAt(other.lane, q.column, q.t)
		return other.lane != q.lane && (state != silent || !r.source.Sender(other.lane).Replica)
	}
	return own == silent || own == none && !slices.ContainsFunc(r.columns[q.column].tracks, isHeard)
}

// isTakenOver reports whether a rival has had its first value of a series between a marker and a time.
func (r *round) isTakenOver(q queued, by int64) bool {
	for _, other := range r.columns[q.column].tracks {
		if q.t < other.first && other.first <= by && r.areRivals(q.lane, other.lane) {
			return true
		}
	}
	return false
}

// othersYield reports whether no other lane keeps a series in answers, which one lane does not have. That may change by due.
// If the ending is not proven, as by mere silence, the lane must also have published others in its place.
func (r *round) othersYield(q queued, proven bool) (_ bool, due int64) {
	for _, other := range r.columns[q.column].tracks {
		if other.lane == q.lane {
			continue
		}
		rival := r.areRivals(q.lane, other.lane)
		switch state, due := r.stateAt(other.lane, q.column, q.t); {
		case !r.hasHad(q) && r.source.Standing(other.lane, q.column).Dated:
			return false, decided // Its own scraper would have left it in answers too.
		case rival && r.showsMore(q, other.lane):
			if replaced := r.turnOf(q.lane, q.t, r.lackedBy(other.lane, q.t)); state == has && replaced > q.t {
				r.queueEnding(q.lane, q.column, replaced) // Until then, answers would have neither.
				return false, decided
			}
			proven = true
		case !r.hasHad(q) && r.source.Sender(other.lane).Collects && (state == silent || r.hasOnlyStopped(other.lane, q.column, q.t)):
			return false, decided // This may be a part of a scrape, whose rest is in a spool.
		case !state.holds():
		case state == silent && rival && r.hasHad(q) && r.source.EndedBy(q.lane, q.column, q.t):
		case state == silent && rival && r.publishesTurn(q.lane, q.t, r.group.columns):
		case state == has && rival && other.last <= q.t: // It may have sent its last.
			interval := cmp.Or(r.source.Standing(other.lane, q.column).Interval, r.interval())
			r.queueEnding(q.lane, q.column, other.last+interval)
			return false, decided
		default:
			return false, due
		}
	}
	return proven, decided
}

// hasOnlyStopped reports whether a collector had a series' last value before a time, and has not ended it. If it was retired, its spool may have more.
func (r *round) hasOnlyStopped(lane Lane, i int32, t int64) bool {
	own, standing := r.columns[i].track(lane), r.source.Standing(lane, i)
	return own != nil && own.closed < own.last && own.last < t && !standing.Open && !standing.Marker && r.source.Sender(lane).Gone
}

// hasHad reports whether an ending's lane had the series before it.
func (r *round) hasHad(q queued) bool {
	own := r.columns[q.column].track(q.lane)
	return own != nil && own.first <= q.t && !r.source.Standing(q.lane, q.column).Stray
}

// showsMore reports whether an ending's lane has published, for that scrape, a series in its place that another lane lacks.
func (r *round) showsMore(q queued, other Lane) bool {
	lacked := r.lackedBy(other, q.t)
	replaces := func(i int32) bool { return r.publishesTurn(q.lane, q.t, []int32{i}) && !r.areApart(q.column, i) }
	return r.publishesTurn(q.lane, q.t, lacked) && slices.ContainsFunc(lacked, replaces)
}

func (r *round) lackedBy(other Lane, t int64) []int32 {
	lacking, known := r.lacked[laneTurn{other, t}]
	if known {
		return lacking
	}
	for _, i := range r.doubtful(other, t) {
		if state, _ := r.stateAt(other, i, t); !state.holds() && !r.hasOnlyStopped(other, i, t) {
			lacking = append(lacking, i)
		}
	}
	r.lacked[laneTurn{other, t}] = lacking
	return lacking
}

// publishesTurn reports whether a lane has published a value of any of some columns for its scrape at t.
func (r *round) publishesTurn(lane Lane, t int64, columns []int32) bool {
	return r.turnOf(lane, t, columns) != batch.Never
}

// turnOf returns the time of such a value, or batch.Never.
func (r *round) turnOf(lane Lane, t int64, columns []int32) int64 {
	scrape := around(t, r.interval()/2)
	if w := r.group.writer(lane); w == nil || w.last <= scrape.From {
		return batch.Never
	}
	for _, i := range columns {
		if own := r.columns[i].track(lane); own == nil || own.last <= scrape.From {
			continue
		}
		for _, s := range r.published(i, scrape) {
			if isValue(s) && r.publisher(i, s.T) == r.name(lane) {
				return s.T
			}
		}
	}
	return batch.Never
}

// sweep follows a turn with which a lane may have changed whose view the group shows. It brings up the series that the lane may lack.
func (r *round) sweep(lane Lane, t int64) {
	turn := birth{r.group, lane, t}
	if r.swept[turn] {
		return
	}
	r.swept[turn] = true
	differs := slices.ContainsFunc(r.group.writers, func(w writer) bool { return r.areRivals(lane, w.lane) && r.lackedBy(w.lane, t) != nil })
	for _, i := range r.doubtful(lane, t) {
		c := &r.columns[i]
		if c.last == batch.Never || c.ended && c.last <= t {
			continue
		}
		if !differs && r.carriesOn(lane, i, t) { // A piece is late, and nothing has taken its place.
			continue
		}
		standing := r.source.Standing(lane, i)
		speaks := c.owner == lane && c.last <= t && standing.Open && !standing.Marker // If not, it will say so itself.
		if !speaks && (c.owner == lane || r.areRivals(lane, c.owner)) {
			r.queueEnding(lane, i, t)
		}
	}
}

// queueEndings brings up each lane's endings of a column after a time. They may have come while another lane still had the series.
func (r *round) queueEndings(i int32, t int64) {
	for _, own := range r.columns[i].tracks {
		if own.closed > t {
			r.queueEnding(own.lane, i, own.closed)
		}
		if own.last <= t || own.since <= t {
			continue
		}
		for _, s := range r.sent(own.lane, i, batch.Span{From: t, To: t + apart}) {
			if s.IsMarker() {
				r.queueEnding(own.lane, i, s.T)
			}
		}
		if own.last > t+apart && r.source.Standing(own.lane, i).Marker {
			r.queueEnding(own.lane, i, own.last)
		}
	}
}

// queueRivalsTurn brings up a value's series at the same or the next turn of a rival with another view.
func (r *round) queueRivalsTurn(q queued, interval int64) {
	next := batch.Span{From: q.t - interval/2 - 1, To: q.t + 2*interval}
	if r.rivalTurns(r.group, q.lane).To <= next.From || r.isCommon(q, next.From) {
		return
	}
	for _, turn := range r.otherViews(q.lane, q.t, next) {
		if state, _ := r.stateAt(turn.lane, q.column, turn.t); !state.holds() {
			r.queueEnding(turn.lane, q.column, turn.t)
		}
	}
}

func (r *round) queueEnding(lane Lane, i int32, t int64) {
	if e := (ending{lane, i, t}); !r.seen[e] {
		r.seen[e] = true
		holds := r.swept[birth{r.group, lane, t}] && r.now <= t+holdingDelay // Until then, answers would have both the old series and the new.
		r.queue = append(r.queue, queued{wait: wait{t: t, arrived: r.now, lane: lane, marker: true, holds: holds}, column: i, inferred: true})
	}
}
