package roster

import (
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/codec"
)

// A producer that has been moved to another collector, or imported, is soon back to one sender. Its splice and the other lanes
// would more than double its memory for good, so they go once no late sample is to be expected.

// A sharedPast is what is left of a splice.
type sharedPast struct {
	schedule *publish.Schedule
	through  int64 // a sample up to here may have a rival
}

// releaseDeparted drops the lanes that have had no series for as long as a sample may be late, while another carries on.
func (r *Roster) releaseDeparted(p *Producer) {
	before := r.clock - max(r.limits.Late, cutLife).Milliseconds()
	for s := range p.lanes {
		if g := s.Progress(); g.State == lane.Retired && max(g.Heard, g.Complete) < before && p.hasLiveLane(s) {
			epoch, _, _ := s.Sequence()
			r.doubtFloor = max(r.doubtFloor, epoch) // Its collector may wake up, and must not get an epoch twice.
			r.release(p, s)
		}
	}
}

// dropSplice follows a conclusion. It leaves the splice unless one lane is left, which has had the last word on every series.
func (p *Producer) dropSplice() {
	if p.splice == nil || p.former != nil || len(p.Lanes) != 1 || p.postponed != nil || p.IsGathering() || len(p.unshownGaps) > 0 {
		return
	}
	only := p.senderOf(p.Lanes[0].Sender)
	for i := range int32(p.columns.size) {
		if p.splice.Waits(i) || only.Standing(i).Last != p.columns.last(i) {
			return
		}
	}
	p.past = &sharedPast{p.splice.LeaveTo(only.number, p.Through+1), p.Through}
	p.splice = nil
	p.endGatherings()
	p.Shared = false
	p.senders = []*sender{only}
	only.number = 0
	p.listLanes()
	only.spare = false
	only.hidden = nil
}

// startSplice comes before a producer with one lane gets another.
func (r *Roster) startSplice(p *Producer) {
	if r.inTail {
		r.startFormer(p)
		return
	} else if p.past == nil {
		p.splice = publish.New(spliceSource{r, p}, 0, p.columns.size, &r.rivals)
	} else {
		p.splice = publish.Resume(spliceSource{r, p}, 0, p.columns.size, &r.rivals, p.past.schedule, p.past.through)
		p.past = nil
	}
	p.Shared = true // Only then does a claim have the times for which series had ended.
	p.weigh().turns.Began(p.complete, p.verdict, p.absences)
}

// recallPast starts the splice again if some samples are from the time when there were other senders.
func (r *Roster) recallPast(p *Producer, samples []Sample) {
	if p.past != nil && slices.ContainsFunc(samples, func(s Sample) bool { return s.T <= p.past.through }) {
		r.startSplice(p)
		p.senders = append(p.senders, nil)
	}
}

func (p *Producer) encodePast(e *encoding.Encbuf) {
	e.PutByte(bit(p.past != nil))
	if p.past != nil {
		p.past.schedule.Encode(e)
		e.PutVarint64(p.past.through)
		e.PutVarint64(p.late.keptAt(p.Position))
	}
}

func (p *Producer) decodePast(d *codec.Decoder) {
	if d.Byte() != 0 {
		p.past = &sharedPast{publish.DecodeSchedule(d), d.Varint64()}
		p.late.kept = []keptMark{{through: d.Varint64()}}
	}
}
