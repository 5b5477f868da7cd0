package roster

import (
	"cmp"
	"slices"
	"sort"
	"strings"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/histogram"
	"github.com/prometheus/prometheus/promql"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

// A scrape is dated when it begins, by its sender's clock, and its values are read later. One sender's readings of a counter
// are in order all the same, but two senders' need not be, and rate takes the least fall for a reset and adds the whole value.
// So where senders meet, a sample is held against the saved ones around it. One that would make a counter fall, and is
// only an earlier or a later reading of what they show, is a misfit. The series has that stretch of the counter from the
// other sender, so it is not saved. If the other has no sample for that scrape, it is refused, and the hole is named like any other.

const passesForReset = "another sender's samples of this counter disagree with it, and it would pass for a reset; check the senders' clocks"

// A series that is not known as a counter passes for one if it has risen leastRises times in riseIntervals, and never fallen.
const leastRises, riseIntervals = 4, 16

// A meeting says how one series' samples in a batch are held against the saved ones.
type meeting struct {
	samples  []Sample // that have yet to be
	interval int64
	skew     int64 // by how much two samples can be dated in the wrong order
}

// isFromOther reports whether a series' newest sample is from another sender than a batch, as far as senders can be told apart.
func (in *Intake) isFromOther(s *series) bool {
	scrapes, scraped := in.batch.Kind != batch.Push, in.Producer.collectorOf(s) != nil && s.pushes == 0
	return s.last != batch.Never && (scrapes != scraped || scrapes && in.changesCollector(s) || s.replica != in.batch.HAReplica)
}

// noteSharing looks for a second scraper. A stray push into a collector's series is none, nor is a copy of its samples that a
// gateway brings, and both are saved whatever their values. A scraper has times of its own, and a stream or a live up.
func (r *Roster) noteSharing(in *Intake) {
	p, recent := in.Producer, r.surelyKept()
	for i := range in.Samples {
		sample, s := &in.Samples[i], &p.series[in.Samples[i].Series]
		if sample.T <= p.pushedUntil || !in.isFromOther(s) || sample.T-sample.reach() < recent {
			continue
		}
		// Two collectors have the same times if they are on one host, or if the target dates its samples.
		if both := in.batch.Kind != batch.Push && p.collectorOf(s) != nil && s.stream != in.number; !both && (sample.found != vacant || p.onSchedule(s, sample.T)) {
			continue
		}
		live := s.interval() != 0 && (!sample.Doubtful || sample.T > r.clock-p.times.Overdue.Milliseconds())
		takesOver := in.batch.Kind != batch.Push && s.stream != in.number
		if !in.meetsPush(s) {
			p.sharedUntil = max(p.sharedUntil, sample.T)
		} else if s.has(isUp) && live && in.batch.Kind == batch.Push || takesOver && p.collectorOf(s) == nil || p.isPushedAt(sample.T) {
			p.sharedUntil, p.pushedUntil = max(p.sharedUntil, sample.T), sample.T
		}
	}
}

func (p *Producer) isSharedAt(t int64) bool { return t <= p.sharedUntil+maxInterval }
func (p *Producer) isPushedAt(t int64) bool { return t <= p.pushedUntil+maxInterval }

// meetsPush reports whether a batch, or the newest sample of one of its series, is from a pusher.
func (in *Intake) meetsPush(s *series) bool {
	return in.batch.Kind == batch.Push || in.Producer.collectorOf(s) == nil || s.pushes > 0
}

// rejoinGaps is for a collector's sample after one from a pusher that scrapes the target too. The two gaps make one interval.
func (s *series) rejoinGaps(gap int64) {
	if s.pushes > 1 { // The gap before was the pusher's own.
		return
	} else if s.has(early) {
		s.gaps, s.flags = [2]int32{s.gaps[1], s.gaps[0]}, s.flags&^early
	}
	s.gaps[0] = int32(min(int64(s.gaps[0])+gap, maxGap))
}

// meetingOf has no samples unless another sender may have supplied those around some of a series'.
func (r *Roster) meetingOf(in *Intake, samples []Sample) (m meeting) {
	p, b, s := in.Producer, in.batch, &in.Producer.series[samples[0].Series]
	scrapes, scraped := b.Kind != batch.Push, p.collectorOf(s) != nil && s.pushes == 0
	changes := in.isFromOther(s) || b.HAReplica != 0 && s.has(stale) && s.has(inherited) // Its newest value is still the other replica's.
	// A misfit may be sent again. But a producer's other jobs may never have had a collector, and their late samples are no misfits.
	amid := samples[0].rival != 0 || samples[0].Doubtful && (scrapes || p.collectorOf(s) != nil && p.isPushedAt(samples[0].T))
	shared := b.HAReplica != 0 || b.Imported || p.isPushedAt(samples[0].T) || !in.meetsPush(s) && p.isSharedAt(samples[0].T)
	if !changes && !amid || !shared || s.last == batch.Never || s.has(isUp|stamped) {
		return m
	}
	m.interval = min(max(cmp.Or(s.interval(), p.interval, firstInterval), oneRound), maxInterval)
	m.skew = shortOf(0, m.interval) // Collectors all have the cluster's time, and a scrape ends before its next.
	if !scrapes || !scraped {
		m.skew += r.limits.Ahead.Milliseconds() + min(max(s.heardAt()-s.last, 0), maxDelay)
	}
	through := s.last
	if changes {
		through += m.skew
	}
	m.samples = samples[:sort.Search(len(samples), func(i int) bool { return samples[i].T > through })]
	return m
}

// findMisfits goes through samples whose series are all within LookUpSeries, once search has.
func (r *Roster) findMisfits(in *Intake, samples []Sample, lookUp LookUp) error {
	var meetings []meeting
	for some := range bySeries(samples) {
		if m := r.meetingOf(in, some); len(m.samples) > 0 {
			meetings = append(meetings, m)
		}
	}
	for len(meetings) > 0 {
		oldest := batch.Forever
		for i := range meetings {
			m := &meetings[i]
			for len(m.samples) > 0 && (m.samples[0].found != vacant || m.samples[0].isMarker()) {
				m.samples = m.samples[1:]
			}
			if len(m.samples) > 0 {
				oldest = min(oldest, m.samples[0].T)
			}
		}
		if oldest == batch.Forever {
			reopenHoles(samples)
			break
		}
		first, through := samples[0].Series, batch.Never
		after := slices.Repeat([]int64{batch.Forever}, int(samples[len(samples)-1].Series-first+1))
		for _, m := range meetings {
			for i := 0; i < len(m.samples) && m.samples[i].T <= oldest+LookUpSpan; i++ {
				s, near := &m.samples[i], r.around(m, &m.samples[i])
				after[s.Series-first], through = min(after[s.Series-first], near.From), max(through, near.To)
			}
		}
		saved, err := lookUp(first, after, through)
		if err != nil {
			return err
		}
		for i := range meetings {
			var values []reading
			for m := &meetings[i]; len(m.samples) > 0 && m.samples[0].T <= oldest+LookUpSpan; m.samples = m.samples[1:] {
				s := &m.samples[0]
				if values == nil {
					values = readingsOf(&saved[s.Series-first])
				}
				if s.found == vacant && !s.isMarker() && (s.H == nil || s.H.CounterResetHint != histogram.GaugeType) {
					r.judgeFit(in, *m, s, values)
				}
			}
		}
	}
	return nil
}

// reopenHoles has a sample begin the hole that a misfit was to begin. The first of a series always begins one.
func reopenHoles(samples []Sample) {
	begun := true
	for i := range samples {
		switch s := &samples[i]; s.found {
		case misfit, spared:
			begun = begun && s.sameHole
		case vacant:
			s.sameHole, begun = s.sameHole && begun, true
		}
	}
}

// around is the time whose saved samples decide on one. Replicas must agree on those, unless it is too old for that.
func (r *Roster) around(m meeting, s *Sample) batch.Span {
	from := s.T - max(m.skew+2*m.interval, riseIntervals*m.interval)
	if !r.isOld(m, s) {
		from = max(from, r.surelyKept())
	}
	return batch.Span{From: from, To: s.T + m.skew}
}

func (r *Roster) isOld(m meeting, s *Sample) bool {
	return s.T-max(m.skew+m.interval, s.reach()) < r.surelyKept()
}

// A reading is a sample's value, or its count if it is a histogram.
type reading struct {
	t      int64
	v      float64
	marker bool
}

func (s Sample) reading() reading {
	if s.H != nil {
		return reading{s.T, s.H.Count, s.isMarker()}
	}
	return reading{s.T, s.F, s.isMarker()}
}

func readingsOf(saved *promql.Series) []reading {
	all := make([]reading, 0, len(saved.Floats)+len(saved.Histograms))
	for _, p := range saved.Floats {
		all = append(all, Sample{T: p.T, F: p.F}.reading())
	}
	for _, p := range saved.Histograms {
		all = append(all, Sample{T: p.T, H: p.H}.reading())
	}
	slices.SortFunc(all, func(a, b reading) int { return cmp.Compare(a.t, b.t) })
	return all
}

// judgeFit decides what becomes of a sample, given its series' saved ones.
func (r *Roster) judgeFit(in *Intake, m meeting, s *Sample, saved []reading) {
	place := func(all []reading, t int64) int {
		return sort.Search(len(all), func(i int) bool { return all[i].t > t })
	}
	p, near := in.Producer, r.around(m, s)
	saved = saved[place(saved, near.From):place(saved, near.To)]
	values := slices.DeleteFunc(slices.Clone(saved), func(v reading) bool { return v.marker })
	before, after := values[:place(values, s.T)], values[place(values, s.T):]
	other, clashes := clashOf(s.reading(), before, after, m.skew)
	if !clashes || !onlyRises(values, s.H != nil || r.isCounter(p, s.Series)) {
		return
	} else if in.batch.HAReplica == 0 && s.rival == 0 && !isClose(s.reading(), other, values, m.skew) {
		return // Without replicas, either may be a stray push, and no reading of the counter at all.
	}
	// A series that has ended is not missed by its interval, so only this sample shows that it went on.
	hole := batch.Span{From: s.T - 1, To: s.T + m.interval}
	n := place(saved, s.T)
	if n < len(saved) {
		hole.To = min(hole.To, saved[n].t-1)
	}
	ended := n == 0 || saved[n-1].marker
	if ended && n > 0 {
		hole.From = saved[n-1].t - 1
	}
	scraped := !ended && s.T-saved[n-1].t <= m.interval/2 || n < len(saved) && !saved[n].marker && saved[n].t-s.T <= m.interval/2
	switch {
	case r.isOld(m, s): // Only the raw store may depend on what was found, so no hole could be named.
		if scraped && s.Doubtful {
			s.found = spared
		}
		return
	case scraped && !s.Doubtful && in.batch.Kind != batch.Push: // It still shows that its collector has the target now.
		s.found = spared
	case ended && !scraped:
		r.noted.Add(absence.Extent{Cause: Gap, Span: hole, Interval: m.interval}, s.Series)
		fallthrough
	default:
		s.found = misfit
	}
	if !scraped && in.batch.HAReplica == 0 { // A standby's samples were acknowledged when they were held.
		in.refuse(in.nameForReason(s.Series), s.T, passesForReset)
	} else if in.batch.Kind == batch.Sequenced { // The collector's partials include it.
		p.foreign = max(p.foreign, s.T)
	}
}

// clashOf returns the neighbour with which a counter's reading would make it fall once more, unless that is a reset. What follows
// a reset is far lower than what came before it, whereas a misfit is a value that the counter had within skew.
func clashOf(s reading, before, after []reading, skew int64) (_ reading, clashes bool) {
	if len(before) == 0 && len(after) == 0 {
		return s, false
	} else if len(before) == 0 {
		return after[0], after[0].v < s.v && s.v <= 2*after[0].v
	}
	last := before[len(before)-1]
	lower := s.v < last.v && s.t-last.t <= skew
	switch {
	case len(after) > 0 && last.v > after[0].v: // There is a reset between them, and this would make it two.
		return last, lower && s.v > after[0].v
	case len(after) > 0 && s.v > after[0].v:
		return after[0], true
	case len(after) > 0:
		return last, lower
	}
	least, then := last.v, last
	for i := len(before) - 2; i >= 0 && then.t >= s.t-skew; i-- {
		least, then = min(least, before[i].v), before[i]
	}
	if then.t >= s.t-skew { // What it was that long ago is not known.
		least /= 2
	}
	beforeReset := then.v > 2*last.v && s.v >= then.v
	return last, lower && s.v >= least || beforeReset
}

// isClose reports whether two readings differ by little: by a count, by a small share, or by what the counter usually gains in skew.
func isClose(a, b reading, values []reading, skew int64) bool {
	paces := []float64{0} // A single step shows no usual pace.
	for i := 1; i < len(values); i++ {
		paces = append(paces, (values[i].v-values[i-1].v)/float64(max(values[i].t-values[i-1].t, 1)))
	}
	slices.Sort(paces)
	low, gain := min(a.v, b.v), paces[(len(paces)-1)/2]*float64(skew)
	return max(a.v, b.v)-low <= max(1, low/10, min(gain, low))
}

// onlyRises tells a counter from a gauge, some of which have a counter's name. One that is known may have been reset.
func onlyRises(values []reading, known bool) bool {
	rises := 0
	for i := 1; i < len(values); i++ {
		if was, is := values[i-1].v, values[i].v; is > was {
			rises++
		} else if is != was && !(known && 0 <= is && is <= was/2) {
			return false
		}
	}
	return known || rises >= leastRises
}

// isCounter goes by a series' name, or by the description of its metric.
func (r *Roster) isCounter(p *Producer, series int32) bool {
	name := p.names.Shapes()[series].Get(model.MetricNameLabel)
	if described := r.metadata[name]; slices.ContainsFunc(described, func(m batch.Metadata) bool { return m.Type == string(model.MetricTypeCounter) }) {
		return true
	} else if slices.ContainsFunc(described, func(m batch.Metadata) bool { return m.Type == string(model.MetricTypeGauge) }) {
		return false
	}
	return slices.ContainsFunc([]string{"_total", "_count", "_sum", "_bucket"}, func(end string) bool { return strings.HasSuffix(name, end) })
}
