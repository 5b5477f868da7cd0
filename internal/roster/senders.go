package roster

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/sendername"
	"vouch/internal/roster/sources"
	"vouch/internal/wire/batch"
)

// A sender is a lane, with what the roster knows of its place among the producer's others.
type sender struct {
	*lane.Lane
	number publish.Lane

	earlier    int64 // up to when it may have sent samples by a lane that has been released
	mixedUntil int64 // up to when its ups have shown two schedules, or 0
	spare      bool  // it is a slow standby, and answers do not wait for it; see isSpare

	witnesses sources.Witnesses // see unlabelled.go
	contested bool              // some of those hold a conflict
	rising    risingCounter
	machine   batch.Machine // that it means by the producer's name, or 0

	hidden references // of its own series in the raw store
}

// lanes yields the producer's senders.
func (p *Producer) lanes(yield func(*sender) bool) {
	for _, s := range p.senders {
		if s != nil && !yield(s) {
			return
		}
	}
}

// senderOf returns nil for one that has no lane.
func (p *Producer) senderOf(who evidence.Sender) *sender {
	for s := range p.lanes {
		if s.Sender == who {
			return s
		}
	}
	return nil
}

// orNil is for the methods of a lane that take nil.
func (s *sender) orNil() *lane.Lane {
	if s == nil {
		return nil
	}
	return s.Lane
}

// unrecorded is the time up to which the store may have samples of a sender that its lane does not know of.
func (s *sender) unrecorded() int64 { return max(s.Forgotten, s.earlier) }

// join gives a batch's sender a lane. It returns nil if there is no room.
func (r *Roster) join(p *Producer, b *batch.Batch) *sender {
	who := evidence.SenderOf(b)
	if who.Kind == evidence.Export && !r.makeRoomForExport(p) {
		// All of an export's samples are published either way. Without a lane, only what it leaves out goes unnoticed until that is overdue.
		who = evidence.Sender{Kind: evidence.Anonymous}
		if s := p.senderOf(who); s != nil {
			return s
		}
	}
	if !r.makeRoomForSender(p, who.Kind) {
		return nil
	}
	if p.splice == nil && len(p.senders) > 0 {
		r.startSplice(p)
	}
	l := lane.New(&p.Common, who, sendername.Stored(who), p.interval)
	l.Grow(min(len(b.Samples.Ends), modestSeries))
	return p.addLane(l)
}

func (p *Producer) addLane(l *lane.Lane) *sender {
	number := 0
	for number == publish.MaxLanes || (number < len(p.senders) && p.senders[number] != nil) {
		number++
	}
	for len(p.senders) <= number {
		p.senders = append(p.senders, nil)
	}
	p.senders[number] = &sender{Lane: l, number: publish.Lane(number), earlier: p.released}
	p.Shared = len(p.senders) > 1
	p.listLanes()
	return p.senders[number]
}

func (p *Producer) listLanes() {
	p.Lanes, p.numbered = nil, nil
	for s := range p.lanes {
		p.Lanes = append(p.Lanes, s.Lane)
		p.numbered = append(p.numbered, s.number)
	}
}

// releaseIdle drops the lanes of which nothing is left. A collector's stays, since it may wake up and must not get an epoch twice.
func (r *Roster) releaseIdle(p *Producer) {
	for s := range p.lanes {
		if p.splice != nil && s.Len() == 0 && s.Sender.Kind != evidence.Collector {
			r.release(p, s)
		}
	}
}

// release drops a lane. What the others lack and it had, and what it lacked and nobody had, are settled first.
func (r *Roster) release(p *Producer, s *sender) {
	s.Retire(r.clock)
	for column := range int32(p.columns.size) {
		p.released = max(p.released, s.Last(column))
	}
	r.keepUnshown(p, p.released, nil)
	p.settleAbsences(batch.Forever)
	r.setAbsences(p, absence.Bounded(slices.Concat(p.absences, s.Absences()), r.clock))
	s.Release()
	p.splice.Release(s.number)
	if p.former != nil {
		p.former.Release(s.number)
	}
	p.senders[s.number] = nil
	p.listLanes()
	p.Changed = true
}

// grade is the weakest among the senders that still have series, or among all if none has.
func (p *Producer) grade() evidence.Grade {
	weakest := evidence.Grades
	for s := range p.lanes {
		if s.Progress().Open > 0 || p.Active() == 0 && s.Len() > 0 {
			weakest = min(weakest, s.Grade())
		}
	}
	if weakest == evidence.Grades {
		return evidence.Inferred
	}
	return weakest
}
