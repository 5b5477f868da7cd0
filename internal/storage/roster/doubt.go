package roster

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/wire/batch"
)

const (
	// A look-up reads up to LookUpSeries series, for doubtful samples within LookUpSpan of each other. So what a batch
	// makes a replica read grows with the batch, and not with the history between its samples.
	LookUpSeries, LookUpSpan = 64, 5 * 60_000
	// leastKept is for how long every replica has a sample, however little room --retention-bytes leaves it.
	leastKept = 2 * time.Hour
)

// A LookUp returns the saved samples of the producer's series from first on: for each, those after its own time and
// through a common one. They last until the next call.
type LookUp func(first int32, after []int64, through int64) ([]promql.Series, error)

// A finding is what the raw store has in a doubtful sample's place.
type finding uint8

const (
	vacant    finding = iota
	present           // that sample or, for a rival, that scrape
	conflicts         // another value
	misfit            // nothing, but this would pass for a counter's reset; see misfit.go
	spared            // the same, and it has that scrape from another sender, so the roster may take this as saved
)

// Settle drops the doubtful samples that are saved already, and the misfits.
//
// Each replica applies the retention in its own time, so an old sample may be a replay on one and new on another. The
// roster must be the same on both. So it takes every such sample as new, and only the raw store is spared the replays.
func (r *Roster) Settle(in *Intake, lookUp LookUp) error {
	meets := (in.Producer.leader != 0 || len(in.Producer.streams) > 0) && slices.ContainsFunc(in.Samples, func(s Sample) bool {
		state := &in.Producer.series[s.Series]
		return s.Doubtful || in.isFromOther(state) || state.has(inherited)
	})
	if !meets && !slices.ContainsFunc(in.Samples, func(s Sample) bool { return s.Doubtful }) {
		return nil
	}
	for some := range byLookUp(in.Samples) {
		if err := in.Producer.search(some, lookUp); err != nil {
			return err
		}
	}
	if meets {
		r.noteSharing(in)
		for some := range byLookUp(in.Samples) {
			if err := r.findMisfits(in, some, lookUp); err != nil {
				return err
			}
		}
	}
	p, kept, surelyKept := in.Producer, in.Samples[:0], r.surelyKept()
	for _, s := range in.Samples {
		old := s.Doubtful && s.T-s.reach() < surelyKept
		in.unsure, s.replay = in.unsure || old, s.found != vacant
		if s.found == conflicts {
			in.refuse(in.nameForReason(s.Series), s.T, secondValue)
		}
		repeated := len(kept) > 0 && kept[len(kept)-1].Series == s.Series && kept[len(kept)-1].T == s.T
		explains := in.batch.Imported && p.series[s.Series].has(isUp) // It is repeated for the batch's stale markers.
		if s.found == misfit || s.replay && s.found != spared && (!old && !explains || repeated) {
			continue
		}
		kept = append(kept, s)
		if s.rival != 0 {
			p.handover = max(p.handover, s.T)
		}
	}
	in.Samples = kept
	in.dropRepeats(true)
	return nil
}

// byLookUp yields the samples of each LookUpSeries in turn.
func byLookUp(samples []Sample) func(yield func([]Sample) bool) {
	return func(yield func([]Sample) bool) {
		for rest := samples; len(rest) > 0; {
			n := sort.Search(len(rest), func(i int) bool { return rest[i].Series/LookUpSeries > rest[0].Series/LookUpSeries })
			if !yield(rest[:n]) {
				return
			}
			rest = rest[n:]
		}
	}
}

// surelyKept is the time from which every replica has all samples.
func (r *Roster) surelyKept() int64 {
	return r.clock - min(cmp.Or(r.limits.Keep, leastKept), leastKept).Milliseconds()*3/4
}

// A doubts is the doubtful samples of one series that have yet to be looked up.
type doubts struct {
	samples []Sample
	// The newest of those before them that is to be saved, and the newest of these that is no stale marker.
	taken, takenValue int64
}

// adjoins reports whether a sample is near enough to the last that was taken to look whether they are in one hole.
func (d *doubts) adjoins(s *Sample) bool { return s.T <= d.taken+LookUpSpan }

// search looks up the doubtful ones among some samples, whose series are all within LookUpSeries.
func (p *Producer) search(samples []Sample, lookUp LookUp) error {
	var (
		first = samples[0].Series
		all   = make([]doubts, samples[len(samples)-1].Series-first+1)
		after = make([]int64, len(all))
		due   = make([]int, len(all)) // how many of each series' the look-up is for
	)
	for some := range bySeries(samples) {
		n := sort.Search(len(some), func(i int) bool { return !some[i].Doubtful })
		all[some[0].Series-first] = doubts{some[:n], batch.Never, batch.Never}
	}
	for {
		var oldest *Sample
		for _, d := range all {
			if len(d.samples) > 0 && (oldest == nil || d.samples[0].T < oldest.T) {
				oldest = &d.samples[0]
			}
		}
		if oldest == nil {
			return nil
		}
		// A rival with a long interval needs a long span, which other series may have filled far more densely.
		joins := func(s *Sample) bool {
			return s.T <= oldest.T+LookUpSpan && (s.Series == oldest.Series || max(s.reach(), oldest.reach()) <= LookUpSpan)
		}
		through := batch.Never
		for i, d := range all {
			for after[i], due[i] = batch.Forever, 0; due[i] < len(d.samples) && joins(&d.samples[due[i]]); due[i]++ {
				s := &d.samples[due[i]]
				after[i], through = min(after[i], s.T-s.reach()-1), max(through, s.T+s.reach())
				if d.adjoins(s) {
					after[i] = min(after[i], d.taken)
				}
			}
		}
		saved, err := lookUp(first, after, through)
		if err != nil {
			return err
		}
		for i := range all {
			p.find(&all[i], due[i], &saved[i])
		}
	}
}

// find compares a series' next n doubtful samples with those that are saved around them.
func (p *Producer) find(d *doubts, n int, saved *promql.Series) {
	var near *scrapeTimes
	lastHole := -1 // as the number of saved samples before it
	if n > 0 && d.adjoins(&d.samples[0]) {
		f, h, _, _ := placeOf(saved, d.taken)
		lastHole = f + h
	}
	for i := range n {
		s := &d.samples[i]
		f, h, there, filled := placeOf(saved, s.T)
		switch {
		case s.rival != 0:
			if near == nil {
				near = timesOf(saved)
			}
			if filled || s.T == d.taken || p.hasScrape(s, near, d) {
				s.found = present
			}
		case filled && s.sameValue(there):
			s.found = present
		case filled:
			s.found = conflicts
		}
		if s.found == vacant {
			s.sameHole, lastHole, d.taken = f+h == lastHole, f+h, s.T
			if !s.isMarker() {
				d.takenValue = s.T
			}
		}
	}
	d.samples = d.samples[n:]
}

// placeOf counts the floats and the histograms before a time, and returns the sample at it, if there is one.
func placeOf(saved *promql.Series, t int64) (floats, histograms int, _ Sample, ok bool) {
	floats, isFloat := slices.BinarySearchFunc(saved.Floats, t, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) })
	histograms, isHistogram := slices.BinarySearchFunc(saved.Histograms, t, func(p promql.HPoint, t int64) int { return cmp.Compare(p.T, t) })
	switch {
	case isFloat:
		return floats, histograms, Sample{F: saved.Floats[floats].F}, true
	case isHistogram:
		return floats, histograms, Sample{H: saved.Histograms[histograms].H}, true
	}
	return floats, histograms, Sample{}, false
}
