package roster

import (
	"cmp"
	"slices"

	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// Replicas, such as a pair of Prometheus servers, push the same series at times of their own. Mixing them
// would double every count, so each series follows one replica, and each producer prefers one, its leader.
//
// The others' samples are dropped once the series has gone past them, and held until then. If the series
// becomes late, the held samples carry it on, from half an interval after its last one: a failover leaves
// no hole and counts nothing twice. That happens before the producer is overdue, so before an answer can
// have done without them.

// heldPerSeries and leastHeld bound a producer's held samples. A replica that is further ahead takes over.
const heldPerSeries, leastHeld = 16, 4096

// haState is a producer's part in this.
type haState struct {
	leader   batch.HAReplica
	handover int64 // every later sample of a series is from its present replica
	held     []heldSample
	heldDue  int64                   // the earliest time at which a series that has held samples expects its next
	missed   map[int32]missedScrapes // by series
}

type heldSample struct {
	Sample
	replica batch.HAReplica
}

// late reports whether a sample that was expected at a time has had long enough.
func (r *Roster) late(p *Producer, due int64) bool {
	return r.clock > max(due, r.listening)+p.times.Overdue.Milliseconds()*3/4
}

// Handovers returns an empty batch for each replica whose held samples may be needed by now. Admitting
// it releases them. It must be called after each Begin.
func (r *Roster) Handovers() (batches []batch.Batch) {
	for _, p := range r.handovers {
		first := len(batches)
		for _, h := range p.held {
			if !slices.ContainsFunc(batches[first:], func(b batch.Batch) bool { return b.HAReplica == h.replica }) {
				batches = append(batches, batch.Batch{Producer: p.ID, Kind: batch.Push, HAReplica: h.replica})
			}
		}
	}
	r.handovers = r.handovers[:0]
	return batches
}

// elect leaves in an intake those of its replica's samples, new or held, that are to be saved.
func (r *Roster) elect(in *Intake) {
	p, replica := in.Producer, in.batch.HAReplica
	in.Samples = slices.DeleteFunc(in.Samples, func(s Sample) bool {
		state := &p.series[s.Series]
		if state.last != batch.Never && state.replica != replica {
			p.held = append(p.held, heldSample{s, replica})
			return true
		}
		if s.T > state.last || p.fill(s) {
			return false
		}
		return s.T <= p.handover // It may be from another replica's time.
	})
	crowded := len(p.held) > leastHeld+heldPerSeries*len(p.series)
	e := election{Producer: p, intervals: p.heldIntervals()}
	if p.leader == 0 || slices.ContainsFunc(p.held, func(h heldSample) bool {
		due, needed := e.weigh(h)
		return h.replica == replica && (needed == neededNow || needed == neededWhenLate && (crowded || r.late(p, due)))
	}) {
		p.leader = replica
	}
	p.heldDue = batch.Forever
	p.held = slices.DeleteFunc(p.held, func(h heldSample) bool {
		switch due, needed := e.weigh(h); {
		case needed == notNeeded && p.fill(h.Sample):
			in.Samples, p.handover = append(in.Samples, h.Sample), max(p.handover, h.T)
		case needed == notNeeded, needed == undecided && (crowded || r.late(p, due)):
		case needed != undecided && h.replica == replica && replica == p.leader:
			in.Samples = append(in.Samples, h.Sample)
		default:
			p.heldDue = min(p.heldDue, due)
			return false
		}
		return true
	})
}

// An election weighs a producer's held samples.
type election struct {
	*Producer
	intervals map[replicaSeries]intervalEstimate
}

type need uint8

const (
	notNeeded      need = iota // its series has a sample for its scrape
	undecided                  // its series' interval is not known, so it may be the same scrape's
	neededWhenLate             // it would be the series' next
	neededNow                  // the series has ended for its replica, and goes on for this one
)

// weigh also says from when to count the sample's series as late.
func (e election) weigh(h heldSample) (due int64, _ need) {
	s := &e.series[h.Series]
	own, shown := s.ownInterval(), e.intervals[replicaSeries{h.replica, h.Series}].gap
	interval := min(cmp.Or(own, shown), cmp.Or(shown, own))
	sameScrape := h.T <= s.last+interval/2
	switch {
	case h.T <= s.last, s.flags&stale != 0 && h.isMarker():
		return 0, notNeeded
	case s.flags&stale != 0:
		return s.last, neededNow
	case interval == 0, sameScrape && shown == 0 && own > maxInterval: // That may have been a pause.
		return h.T + maxGap, undecided
	case sameScrape:
		return 0, notNeeded
	}
	return s.last + interval + s.delay.millis(), neededWhenLate
}

// ownInterval is 0 unless the series' replica has shown it. One that was wrong would hand the series
// back and forth for good, and no replica would ever get to put it right.
func (s *series) ownInterval() int64 {
	if s.flags&inherited != 0 {
		return 0
	}
	return s.interval()
}

type replicaSeries struct {
	replica batch.HAReplica
	series  int32
}

type intervalEstimate struct{ last, gap int64 }

// heldIntervals finds the intervals that the held samples show, for the series that cannot be sure of their own.
func (p *Producer) heldIntervals() (intervals map[replicaSeries]intervalEstimate) {
	for _, h := range p.held {
		if own := p.series[h.Series].ownInterval(); own != 0 && own <= maxInterval {
			continue
		}
		if intervals == nil {
			intervals = map[replicaSeries]intervalEstimate{}
		}
		key := replicaSeries{h.replica, h.Series}
		if before, ok := intervals[key]; !ok {
			intervals[key] = intervalEstimate{last: h.T}
		} else if h.T > before.last {
			intervals[key] = intervalEstimate{last: h.T, gap: min(h.T-before.last, cmp.Or(before.gap, maxGap))}
		}
	}
	return intervals
}

// renumberHeld follows the series from their old positions in names to their present ones.
func (p *Producer) renumberHeld(names shape.List) {
	all := p.held
	p.held, p.missed = nil, nil
	for _, h := range all {
		if i, ok := p.Find(names.At(int(h.Series))); ok {
			h.Series = i
			p.held = append(p.held, h)
		}
	}
}
