package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/promql/shape"
	"vouch/internal/storage/roster/absence"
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
	// pairedFrom is the time of the oldest sample from any replica. It is 0 if those came before format 5.
	pairedFrom int64
	held       []heldSample
	heldDue    int64 // the earliest time at which a series that has held samples expects its next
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
	if p.leader == 0 {
		p.pairedFrom = batch.Forever
	}
	p.pairedFrom = min(p.pairedFrom, in.Span(func(*Sample) bool { return true }).From)
	tag := uint8(replica%255) + 1 // A series has room for no more.
	away := r.awayAround(in)
	for _, s := range in.Samples {
		if p.series[s.Series].standbyDown == tag {
			in.wasDown.Add(s.Series)
		}
	}
	in.Samples = slices.DeleteFunc(in.Samples, func(s Sample) bool {
		state := &p.series[s.Series]
		if state.standbyDown == tag && !s.isZero() {
			state.standbyDown = 0
		}
		if state.last != batch.Never && state.replica != replica {
			p.held = append(p.held, heldSample{s, replica})
			failing := state.standbyDown == tag && state.said(covered)
			if state.said(covered) && !s.isMarker() {
				r.noteOutlived(state, s, away[s.Series])
			}
			if s.isMarker() || !state.has(stale) || s.T <= state.last { // A value after the marker may be a new life.
				state.say(covered, !s.isMarker())
			}
			if state.has(isUp) && s.isZero() {
				in.standby = append(in.standby, s)
			}
			// Each replica meets a failure at a scrape of its own, and only that leaves markers.
			if state.has(isUp) && s.isZero() && !failing {
				r.listFailure(in, listedFailure{from: s.T, to: batch.Forever})
			}
			if state.has(isUp) && (s.isZero() || s.isMarker()) {
				state.standbyDown = tag
			}
			return true
		}
		return false
	})
	e := r.newElection(p)
	own, mixedUntil := len(in.Samples), p.handover
	if p.leader == 0 || slices.ContainsFunc(p.held, func(h heldSample) bool {
		due, needed := e.weigh(h)
		return h.replica == replica && (needed == neededNow || needed == neededWhenLate && e.expired(due))
	}) {
		p.leader = replica
	}
	p.heldDue = batch.Forever
	var contested absence.Set // those that are offered another replica's samples just now
	p.held = slices.DeleteFunc(p.held, func(h heldSample) bool {
		switch due, needed := e.weigh(h); {
		case needed == neededIfMissed:
			in.Samples, mixedUntil = append(in.Samples, p.asRival(h.Sample, e.interval(h))), max(mixedUntil, h.T)
			contested.Add(h.Series)
		case needed == notNeeded, needed == undecided && e.expired(due):
		case needed != undecided && h.replica == replica && replica == p.leader:
			in.Samples = append(in.Samples, h.Sample)
		default:
			p.heldDue = min(p.heldDue, due)
			return false
		}
		return true
	})
	for i, s := range in.Samples[:own] { // The series' own replica may send for a time that it had from another.
		state := &p.series[s.Series]
		mixed := !state.said(unmixed) || contested.Has(s.Series)
		if rival := p.asRival(s, 0); s.T <= p.forgotten || mixed && s.T <= min(state.last, mixedUntil+int64(rival.rival)/2) {
			in.Samples[i] = rival
		}
	}
}

// noteMixing takes the samples that are saved, before they extend their series.
func (in *Intake) noteMixing() {
	if in.Producer.leader == 0 {
		return
	}
	for samples := range bySeries(in.Samples) {
		s, replica := &in.Producer.series[samples[0].Series], in.batch.HAReplica
		own := replica != 0 && !in.batch.Imported && !slices.ContainsFunc(samples, func(s Sample) bool { return s.rival != 0 })
		s.say(unmixed, own && (s.last == batch.Never || s.said(unmixed) && s.replica == replica))
	}
}

// noteTakeover comes before a sample from another replica extends its series. If the last one had ended the series while
// this one had it all along, it was that replica's loss, and its marker hides the series until this sample.
func (r *Roster) noteTakeover(s *series, sample *Sample) {
	if s.has(stale) && s.said(covered) && !sample.isMarker() && sample.T <= s.last+max(2*s.usual(firstInterval), lookback) {
		r.noted.Add(absence.Extent{Cause: Gap, Span: batch.Span{From: s.last - 1, To: sample.T - 1}}, sample.Series)
	}
	s.say(covered, !s.has(stale))
}

// noteOutlived is the same for a value that comes only once its series is back. If its replica's last was a value too, and a
// marker lies between the two, that hides the series until this sample, or until the return that stands for the same scrape.
func (r *Roster) noteOutlived(s *series, sample Sample, away []awayTime) {
	interval := s.usual(firstInterval)
	for _, a := range away {
		if a.last < sample.T && sample.T < a.next && sample.T <= a.last+interval {
			until := sample.T
			if a.next-sample.T < interval/2 {
				until = a.next
			}
			r.noted.Add(absence.Extent{Cause: Gap, Span: batch.Span{From: a.last - 1, To: until - 1}}, sample.Series)
		}
	}
}

// awayAround returns, by series, the times away in which a batch may have samples.
func (r *Roster) awayAround(in *Intake) (away map[int32][]awayTime) {
	if len(in.Producer.away) == 0 {
		return nil
	}
	span := in.Span(func(*Sample) bool { return true })
	for _, a := range in.Producer.away {
		if a.last < span.To && a.next > span.From {
			if away == nil {
				away = map[int32][]awayTime{}
			}
			away[a.series] = append(away[a.series], a)
		}
	}
	return away
}

// holdsTooMuch shares the bounds among a host's ports once those are many, or one token would have them 65,536 times.
func (r *Roster) holdsTooMuch(p *Producer) bool {
	const fewPorts = 8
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
	if replica == 0 || replica == p.leader {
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
	times     map[replicaSeries][]int64 // of the held samples, for the series that are slowing
	revived   map[replicaSeries]int64   // the oldest held value that follows its series' stale marker
	expired   func(due int64) bool      // there is no more time, or no more room, to wait for what was due
}

func (r *Roster) newElection(p *Producer) election {
	crowded := r.holdsTooMuch(p)
	e := election{Producer: p, intervals: p.heldIntervals(),
		expired: func(due int64) bool { return crowded || r.late(p, due) }}
	e.times, e.revived = map[replicaSeries][]int64{}, map[replicaSeries]int64{}
	for _, h := range p.held {
		s, key := &p.series[h.Series], h.key()
		if s.slowing() {
			e.times[key] = append(e.times[key], h.T)
		}
		if s.has(stale) && h.T > s.last && !h.isMarker() {
			e.revived[key] = min(h.T, cmp.Or(e.revived[key], batch.Forever))
		}
	}
	for key, times := range e.times {
		slices.Sort(times)
		e.times[key] = slices.Compact(times)
	}
	return e
}

type need uint8

const (
	notNeeded      need = iota // its series has a sample for its scrape
	undecided                  // its series' interval is not known, so it may be the same scrape's
	neededIfMissed             // its series has gone past it, and the saved samples will tell
	neededWhenLate             // it would be the series' next
	neededNow                  // the series has ended for its replica, and goes on for this one
)

// weigh also says from when to count the sample's series as late. A sample has been acknowledged, so if nothing
// has come to decide it by then, the best guess at its interval must.
func (e election) weigh(h heldSample) (due int64, _ need) {
	due, needed := e.weighSurely(h)
	switch s := &e.series[h.Series]; {
	case needed != undecided || !e.expired(due):
		return due, needed
	case e.passed(h):
		return due, neededIfMissed
	case h.T <= s.last+min(cmp.Or(s.interval(), e.guess(s)), maxInterval)/2:
		return due, notNeeded
	}
	return due, neededWhenLate
}

func (e election) weighSurely(h heldSample) (due int64, _ need) {
	s := &e.series[h.Series]
	own, shown := s.ownInterval(), e.intervals[h.key()].gap
	interval := e.interval(h)
	sameScrape := h.T <= s.last+interval/2
	switch {
	case e.passed(h) && shown == 0 && s.gaps[1] == 0: // A single gap may be the very hole.
		return e.waitsUntil(h), undecided
	case e.passed(h) && (s.has(stale) || h.T < s.last-interval/3):
		if s.slowing() && e.paceAround(h) == 0 {
			return max(h.T, s.heardAt()) + 3*min(int64(s.gaps[0]), maxInterval), undecided
		}
		return 0, neededIfMissed
	case h.T <= s.last, s.has(stale) && h.isMarker() && h.T <= cmp.Or(e.revived[h.key()], batch.Forever):
		return 0, notNeeded
	case s.has(stale):
		return s.last, neededNow
	case interval == 0, sameScrape && shown == 0 && own > maxInterval: // That may have been a pause.
		return e.waitsUntil(h), undecided
	case sameScrape && own == 0 && h.T > s.last+cmp.Or(s.interval(), maxGap)/2: // The gap that was shown may be a hole.
		return e.waitsUntil(h), undecided
	case sameScrape:
		return 0, notNeeded
	case own != 0 && s.isSlowGap(e.gapAfter(h, -1)): // By its former interval, it would change hands at every scrape.
		interval = int64(s.gaps[0])
	case own != 0 && shown == 0:
		interval = s.interval()
	}
	return s.last + interval + s.delay.millis(), neededWhenLate
}

// waitsUntil says how long a sample waits for either replica to show its series' interval. That may have grown since it
// was last shown. Twice the time since the series' last sample is then enough for one of the two, whatever their phases.
func (e election) waitsUntil(h heldSample) int64 {
	s := &e.series[h.Series]
	if known := cmp.Or(s.interval(), int64(s.former)); known != 0 {
		return max(h.T, s.heardAt()) + min(max(maxInterval, 2*known, 2*(h.T-s.last)), maxGap)
	}
	return h.T + maxGap
}

// slowing reports whether a series' newest gap is too long for the interval that it is held to.
func (s *series) slowing() bool {
	return s.gaps[1] != 0 && int64(s.gaps[0]) > s.scrapeInterval() && !similar(int64(s.gaps[0]), s.scrapeInterval())
}

// isSlowGap reports whether a gap between another replica's samples is a multiple of the newest of a series that is slowing.
func (s *series) isSlowGap(gap int64) bool {
	slack := jitter(s.scrapeInterval())
	return gap > slack && (gap+slack)%int64(s.gaps[0]) <= 2*slack
}

// gapAfter is the gap that follows the nth held sample of a replica from this one. It is 0 unless the series is slowing.
func (e election) gapAfter(h heldSample, n int) int64 {
	times := e.times[h.key()]
	i, _ := slices.BinarySearch(times, h.T)
	if i += n; i < 0 || i+1 >= len(times) {
		return 0
	}
	return times[i+1] - times[i]
}

// paceAround tells why a series is slowing, by the gaps between another replica's samples. If those are as long,
// the interval has been raised for both. If not, scrapes were lost. It returns the interval, or 0 if it is too soon to say.
func (e election) paceAround(h heldSample) int64 {
	s := &e.series[h.Series]
	before, newest := s.scrapeInterval(), int64(s.gaps[0])
	fits := func(n int) bool { return s.isSlowGap(e.gapAfter(h, n)) }
	slow := func(n int) bool { return fits(n) && similar(e.gapAfter(h, n), newest) }
	switch {
	case similar(s.interval(), newest) && (slow(-1) && (slow(-2) || slow(0)) || slow(0) && slow(1)):
		return newest
	case similar(e.gapAfter(h, -1), before), similar(e.gapAfter(h, 0), before), e.gapAfter(h, 1) != 0 && !(fits(0) && fits(1)):
		return before
	}
	return 0
}

// likelyPace is for when the other replica has too few samples to tell, as at the end of a backlog. Lost scrapes seldom leave
// gaps that are alike, unless every other one is lost. A wrong guess leaves a hole that is named, and not a count that is doubled.
func (e election) likelyPace(h heldSample) int64 {
	s := &e.series[h.Series]
	newest := int64(s.gaps[0])
	before, after, scrapes := e.gapAfter(h, -1), e.gapAfter(h, 0), (newest+s.scrapeInterval()/2)/s.scrapeInterval()
	shared, lone := similar(before, newest) || similar(after, newest), before+after == 0
	if similar(s.interval(), newest) && (s.alike > regularAfter || shared && scrapes >= 3 || lone && scrapes >= 6) {
		return newest
	}
	return 0
}

// passed reports whether a sample may be a rival.
func (e election) passed(h heldSample) bool { return h.T <= e.series[h.Series].last }

// interval is that of a held sample's series, or 0 if neither replica has shown it.
func (e election) interval(h heldSample) int64 {
	s := &e.series[h.Series]
	own, shown := s.ownInterval(), e.intervals[h.key()].gap
	if e.passed(h) { // A rival hands nothing over, so the interval from before a handover will do.
		own = s.scrapeInterval()
	}
	if own != 0 && s.slowing() {
		own = cmp.Or(e.paceAround(h), e.likelyPace(h), own)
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

func (h heldSample) key() replicaSeries { return replicaSeries{h.replica, h.Series} }

type intervalEstimate struct{ last, gap int64 }

// heldIntervals finds the intervals that the held samples show, for the series that cannot be sure of their own.
func (p *Producer) heldIntervals() (intervals map[replicaSeries]intervalEstimate) {
	for _, h := range p.held {
		s := &p.series[h.Series]
		if own := s.ownInterval(); own != 0 && own <= maxInterval && s.gaps[1] != 0 {
			continue
		}
		if intervals == nil {
			intervals = map[replicaSeries]intervalEstimate{}
		}
		key := h.key()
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
	for _, p := range r.producers {
		p.held = slices.DeleteFunc(p.held, func(h heldSample) bool {
			return span.From < h.T && h.T <= span.To && engine.Matches(matchers, p.name(h.Series))
		})
	}
}

// holding returns the series that must not be forgotten, since they have held samples.
func (r *Roster) holding(p *Producer) (series absence.Set) {
	for _, h := range p.held {
		series.Add(h.Series)
	}
	return series
}

// renumberHeld follows the series from their old positions in names to their present ones.
func (p *Producer) renumberHeld(names shape.List) {
	all := p.held
	p.held = nil
	for _, h := range all {
		if i, ok := p.Find(names.At(int(h.Series))); ok {
			h.Series = i
			p.held = append(p.held, h)
		}
	}
}
