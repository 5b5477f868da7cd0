package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/wire/batch"
)

// Replicas, such as a pair of Prometheus servers, push the same series at times of their own. Mixing them
// would double every count, so each series follows one replica, and each producer prefers one, its leader.
//
// The others' samples are held until the series has gone past them. If the series
// becomes late, the held samples carry it on, from half an interval after its last one: a failover leaves
// no hole and counts nothing twice. That happens before the producer is overdue, so before an answer can
// have done without them. What the series has gone past without is filled in; see rival.go.

// heldPerSeries and leastHeld bound a producer's held samples. A replica that is further ahead takes over.
const heldPerSeries, leastHeld = 16, 4096

// maxHeldBuckets bounds their histograms likewise. maxReplicas bounds the replicas that they are from, since a
// handover is a pass over all held samples for each.
const maxHeldBuckets, maxReplicas = 1 << 20, 16

// haState is a producer's part in this.
type haState struct {
	leader   batch.HAReplica
	handover int64 // every later sample of a series is from its present replica
	// pairedFrom is the time of the oldest sample from any replica. It is 0 if those came before format.Mended.
	pairedFrom int64
	held       []heldSample
	heldDue    int64                   // the earliest time at which a series that has held samples expects its next
	missed     map[int32]missedScrapes // by series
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
	if r.mended() {
		if p.leader == 0 {
			p.pairedFrom = batch.Forever
		}
		p.pairedFrom, p.missed = min(p.pairedFrom, in.Span(func(*Sample) bool { return true }).From), nil
	}
	in.Samples = slices.DeleteFunc(in.Samples, func(s Sample) bool {
		state := &p.series[s.Series]
		if state.last != batch.Never && state.replica != replica {
			p.held = append(p.held, heldSample{s, replica})
			if state.has(isUp) && s.isZero() {
				in.standby = append(in.standby, s)
			}
			return true
		}
		if r.mended() || s.T > state.last || p.fill(s) {
			return false
		}
		return s.T <= p.handover // It may be from another replica's time.
	})
	crowded := r.holdsTooMuch(p)
	e := election{Producer: p, intervals: p.heldIntervals(r.mended()), mended: r.mended()}
	own, mixedUntil := len(in.Samples), p.handover
	if p.leader == 0 || slices.ContainsFunc(p.held, func(h heldSample) bool {
		due, needed := e.weigh(h)
		return h.replica == replica && (needed == neededNow || needed == neededWhenLate && (crowded || r.late(p, due)))
	}) {
		p.leader = replica
	}
	p.heldDue = batch.Forever
	p.held = slices.DeleteFunc(p.held, func(h heldSample) bool {
		switch due, needed := e.weigh(h); {
		case needed == neededIfMissed, needed == undecided && e.passed(h) && (crowded || r.late(p, due)):
			in.Samples, mixedUntil = append(in.Samples, p.asRival(h.Sample, e.interval(h))), max(mixedUntil, h.T)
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
	for i, s := range in.Samples[:own] { // The series' own replica may send for a time that it had from another.
		if rival := p.asRival(s, 0); r.mended() && (s.T <= p.forgotten || s.T <= min(p.series[s.Series].last, mixedUntil+int64(rival.rival)/2)) {
			in.Samples[i] = rival
		}
	}
}

// holdsTooMuch shares the bounds among a host's ports once those are many, or one token would have them 65,536 times.
func (r *Roster) holdsTooMuch(p *Producer) bool {
	const fewPorts = 8
	if !r.mended() {
		return len(p.held) > leastHeld+heldPerSeries*len(p.series)
	}
	shares := 1 + r.hostOf(p.ID).producers/fewPorts
	return len(p.held) > leastHeld/shares+heldPerSeries*len(p.series) || p.heldBuckets() > maxHeldBuckets/shares
}

func (p *Producer) heldBuckets() (n int) {
	for _, h := range p.held {
		if h.H != nil {
			n += batch.CountBuckets(h.H)
		}
	}
	return n
}

// isReplicaTooMany reports whether a batch's samples must be refused, because so many other replicas have some held.
func (r *Roster) isReplicaTooMany(p *Producer, replica batch.HAReplica) bool {
	if replica == 0 || replica == p.leader || !r.mended() {
		return false
	}
	others := make([]batch.HAReplica, 0, maxReplicas)
	for _, h := range p.held {
		if h.replica == replica {
			return false
		} else if len(others) < maxReplicas && !slices.Contains(others, h.replica) {
			others = append(others, h.replica)
		}
	}
	return len(others) == maxReplicas
}

// An election weighs a producer's held samples.
type election struct {
	*Producer
	intervals map[replicaSeries]intervalEstimate
	mended    bool
}

type need uint8

const (
	notNeeded      need = iota // its series has a sample for its scrape
	undecided                  // its series' interval is not known, so it may be the same scrape's
	neededIfMissed             // its series has gone past it, and the saved samples will tell
	neededWhenLate             // it would be the series' next
	neededNow                  // the series has ended for its replica, and goes on for this one
)

// weigh also says from when to count the sample's series as late.
func (e election) weigh(h heldSample) (due int64, _ need) {
	s := &e.series[h.Series]
	own, shown := s.ownInterval(), e.intervals[replicaSeries{h.replica, h.Series}].gap
	interval := e.interval(h)
	sameScrape := h.T <= s.last+interval/2
	switch {
	case e.passed(h) && shown == 0 && s.gaps[1] == 0: // A single gap may be the very hole.
		return h.T + maxGap, undecided
	case e.passed(h) && (s.has(stale) || h.T < s.last-interval/3):
		return 0, neededIfMissed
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

// passed reports whether a sample may be a rival. Before format.Mended none is.
func (e election) passed(h heldSample) bool { return e.mended && h.T <= e.series[h.Series].last }

// interval is that of a held sample's series, or 0 if neither replica has shown it.
func (e election) interval(h heldSample) int64 {
	s := &e.series[h.Series]
	own, shown := s.ownInterval(), e.intervals[replicaSeries{h.replica, h.Series}].gap
	if e.passed(h) { // A rival hands nothing over, so the interval from before a handover will do.
		own = s.scrapeInterval()
	}
	return min(cmp.Or(own, shown), cmp.Or(shown, own))
}

// ownInterval is 0 unless the series' replica has shown it. One that was wrong would hand the series
// back and forth for good, and no replica would ever get to put it right.
func (s *series) ownInterval() int64 {
	if s.flags&inherited != 0 {
		return 0
	}
	return s.scrapeInterval()
}

// scrapeInterval is the former one while the pace is in doubt. A replica that loses every other scrape looks
// slower than it is, and that is just when the other's samples are needed.
func (s *series) scrapeInterval() int64 { return min(s.interval(), cmp.Or(int64(s.former), maxGap)) }

type replicaSeries struct {
	replica batch.HAReplica
	series  int32
}

type intervalEstimate struct{ last, gap int64 }

// heldIntervals finds the intervals that the held samples show, for the series that cannot be sure of their own.
func (p *Producer) heldIntervals(mended bool) (intervals map[replicaSeries]intervalEstimate) {
	for _, h := range p.held {
		s := &p.series[h.Series]
		if own := s.ownInterval(); own != 0 && own <= maxInterval && (s.gaps[1] != 0 || !mended) {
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

// DropHeld drops the held samples that a deletion covers, which a handover would otherwise bring back.
func (r *Roster) DropHeld(matchers []*labels.Matcher, span batch.Span) {
	if !r.mended() {
		return
	}
	for _, p := range r.producers {
		p.held = slices.DeleteFunc(p.held, func(h heldSample) bool {
			return span.From < h.T && h.T <= span.To && engine.Matches(matchers, p.name(h.Series))
		})
	}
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
