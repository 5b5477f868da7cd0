package format7

import (
	"vouch/internal/roster/dated"
	"vouch/internal/wire/batch"
)

// The samples of a target that dates them, as cAdvisor does, keep no interval. So their times cannot tell whether a leader has missed
// a scrape. Its lane can, by counting. Another lane's sample is published only where the leader's count shows something to be missing.
// Both have the target's clock, so no seam can make a counter fall. The roster names whatever the published series then lacks.

// A Count is what counting a series against its scrapes has shown. It is zero if the series is not counted.
type Count struct {
	Complete int64      // nothing more is to come for the time up to this
	Due      int64      // when the next scrape should have arrived
	LastGap  batch.Span // the last time for which a scrape is missing
}

func (t Count) counted() bool { return t.Due != 0 }

// Slack is by how much more than an interval a healthy sender's samples of the series may be apart.
func (t Count) Slack() int64 {
	if t.counted() {
		return dated.Oldest
	}
	return 0
}

// countedDue is until when a lane that counts a series may yet speak for a time.
func (s Standing) countedDue(t int64) int64 {
	if t <= s.Count.Complete || !s.Open || s.Marker {
		return decided
	}
	return s.Count.Due + turnWait
}

// isCounted reports whether a value's series is dated by its target, and counted by the lane that has published it last.
func (r *round) isCounted(q queued) bool {
	owner := r.columns[q.column].owner
	if owner == nobody || owner != q.lane && !r.areRivals(q.lane, owner) {
		return false
	}
	return r.source.Standing(owner, q.column).Count.counted()
}

// decideDated is decideScraped for such a value. A series stays with its owner until that lacks something, or the leader is back.
func (r *round) decideDated(q queued, sample Sample) (due int64) {
	c := &r.columns[q.column]
	owner := r.source.Standing(c.owner, q.column)
	leader := r.leaderOver(r.group, q.lane)
	own := c.owner == q.lane
	if due := owner.countedDue(q.t); !own && leader != nil && r.mayWait(q, due) {
		return due
	}
	gap := owner.Count.LastGap
	carriesOn := q.t > c.last && (own || q.t > owner.Count.Complete || owner.Marker)
	lacked := q.t < owner.First || gap.From < q.t && q.t <= gap.To+1
	if !carriesOn && (own || !lacked) {
		return decided
	}
	reach := around(q.t, readAhead)
	published := r.published(q.column, reach)
	before, after := neighbours(published, q.t)
	r.answerFor(q, before, owner.Interval+owner.Count.Slack())
	if _, taken := sampleAt(published, q.t); taken {
		return decided
	}
	r.publishUnder(leader, q, sample, min(after.T, reach.To+1))
	r.closeHoles(q, before, after, owner.Interval)
	if !own {
		r.sweep(q.lane, q.t)
	}
	r.queueEndings(q.column, q.t)
	return decided
}

// answerFor gives a lane the time from another's published value to its own, so that its count says whether that lacks anything. If it
// has a sample in there that was passed over, a step that is wider than any healthy gap is named.
func (r *round) answerFor(q queued, before Sample, widest int64) {
	if !isValue(before) || r.publisher(q.column, before.T) == r.name(q.lane) {
		return
	}
	r.claim(q.lane, q.column, before.T+1, q.t)
	passedOver := r.sent(q.lane, q.column, batch.Span{From: before.T, To: q.t - 1})
	if len(passedOver) > 0 && q.t-before.T > widest {
		r.withhold(q, passedOver[0].T, q.t)
	}
}

// publishUnder is publish, but a leader that is on time with the series stays the leader. Else the two would take each other's series by turns.
func (r *round) publishUnder(leader *writer, q queued, sample Sample, next int64) {
	stays := nobody
	if leader != nil {
		if standing := r.source.Standing(leader.lane, q.column); !standing.Open || r.now < standing.Count.Due+turnWait {
			stays = leader.lane
		}
	}
	r.publish(q, sample, next)
	if stays != nobody {
		r.takeLead(r.group, stays, batch.Forever)
	}
}
