package roster

import (
	"cmp"
	"slices"
	"sort"
	"time"

	"github.com/prometheus/prometheus/promql"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/lane"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

const (
	// A look-up reads up to LookUpSeries series, for doubtful samples within LookUpSpan of each other. So what a batch
	// makes a replica read grows with the batch, and not with the history between its samples.
	LookUpSeries, LookUpSpan = publish.ReadWidth, 5 * 60_000
	// LeastKept is for how long every replica has a sample, however little room --retention-bytes leaves it.
	LeastKept = 2 * time.Hour
)

// A lookUp returns the saved samples of a producer's series from first on: for each, those after its own time and
// through a common one. They last until the next call.
type lookUp func(first int32, after []int64, through int64) []promql.Series

// dropReplays drops the samples that their sender has sent before, and refuses its second values for one time.
//
// Each replica applies the retention in its own time, so an old sample may be a replay on one and new on another. The
// roster must be the same on both. So it takes every such sample as new, and only the raw store is spared the replays.
// unsure reports whether there were any. But that would revive a series that is forgotten, so there it goes by the store, as far back as the log says that is whole.
func (in *intake) dropReplays() (unsure bool) {
	p := in.producer
	for i := range in.samples {
		s := &in.samples[i]
		s.Doubtful = s.Doubtful || s.T <= in.sender.earlier
		if s.Doubtful {
			in.doubtful = true
			if in.batch.Kind == batch.Sequenced {
				p.Foreign = max(p.Foreign, s.T)
			}
		}
	}
	if in.doubtful && !in.findRepeated() {
		search(in.samples, in.roster.sentBy(p, in.sender))
	}
	var replayed absence.Set
	kept := 0
	surelyKept := in.roster.surelyKept()
	for i := range in.samples {
		s := &in.samples[i]
		mayBeForgotten := in.roster.wholeFrom <= s.T && s.T <= in.sender.unrecorded()
		old := s.Doubtful && s.T < surelyKept && !mayBeForgotten
		unsure = unsure || old
		repeated := kept > 0 && in.samples[kept-1].Series == s.Series && in.samples[kept-1].T == s.T
		differsFromSaved := s.Found == lane.Conflicts && !(s.Start && in.batch.Stream != 0)
		differsInBatch := s.Found == lane.Vacant && repeated && !s.SameValue(in.samples[kept-1].Sample)
		if differsFromSaved || differsInBatch {
			in.refuseKnown(s, secondValue)
			in.secondValues = append(in.secondValues, *s)
			if !old {
				in.nameSecondValue(s)
			}
		}
		surelyConflicts := s.Found == lane.Conflicts && p.splice != nil  // sentBy then reads only what every replica has.
		explainsMarkers := in.batch.Imported && in.sender.IsUp(s.Series) // An import repeats an up for the stale markers in its batch.
		mayFill := p.splice != nil && !mayBeForgotten && in.isHistory()  // What kept it hidden may have been deleted since.
		isNeeded := explainsMarkers || mayFill
		isReplay := s.Found != lane.Vacant && !old && !isNeeded
		if repeated || surelyConflicts || isReplay {
			if mayBeForgotten {
				replayed.Add(s.Series)
			}
			continue
		}
		if kept != i {
			in.samples[kept] = *s
		}
		kept++
	}
	in.samples = in.samples[:kept]
	in.withdrawEmpty(replayed)
	return unsure
}

// withdrawEmpty takes back those of some series that were enrolled for nothing but replays.
func (in *intake) withdrawEmpty(replayed absence.Set) {
	for i := 0; i < len(in.samples) && len(replayed) > 0; i++ {
		if series := in.samples[i].Series; replayed.Has(series) {
			replayed.Remove(series)
		}
	}
	for series := range replayed.All {
		in.sender.Withdraw(series)
	}
}

// publishedOf looks up a producer's published samples.
func (r *Roster) publishedOf(p *Producer) lookUp {
	return func(first int32, after []int64, through int64) []promql.Series {
		from := int(first)
		to := int(first) + len(after)
		r.refs = p.AppendRefs(r.refs[:0], from, to)
		return r.readSaved(p.Labels.Slice(from, to), r.refs, after, through)
	}
}

// search finds what is in the place of each doubtful sample. The samples are in order.
func search(samples []Sample, saved lookUp) {
	for some := range byLookUp(samples) {
		searchAmong(some, saved)
	}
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
	return r.clock - min(cmp.Or(r.limits.Keep, LeastKept), LeastKept).Milliseconds()*3/4
}

// A doubts is the doubtful samples of one series that have yet to be looked up.
type doubts struct {
	samples []Sample
	taken   int64 // the newest of those before them that is to be saved
}

// adjoins reports whether a sample is near enough to the last that was taken to look whether they are in one hole.
func (d *doubts) adjoins(s *Sample) bool { return s.T <= d.taken+LookUpSpan }

// searchAmong looks up the doubtful ones among some samples, whose series are all within LookUpSeries.
func searchAmong(samples []Sample, lookUp lookUp) {
	var (
		first = samples[0].Series
		all   = make([]doubts, samples[len(samples)-1].Series-first+1)
		after = make([]int64, len(all))
		due   = make([]int, len(all)) // how many of each series' the look-up is for
	)
	for some := range lane.BySeries(samples) {
		n := sort.Search(len(some), func(i int) bool { return !some[i].Doubtful })
		all[some[0].Series-first] = doubts{some[:n], batch.Never}
	}
	for {
		var oldest *Sample
		for _, d := range all {
			if len(d.samples) > 0 && (oldest == nil || d.samples[0].T < oldest.T) {
				oldest = &d.samples[0]
			}
		}
		if oldest == nil {
			return
		}
		through := batch.Never
		for i, d := range all {
			for after[i], due[i] = batch.Forever, 0; due[i] < len(d.samples) && d.samples[due[i]].T <= oldest.T+LookUpSpan; due[i]++ {
				s := &d.samples[due[i]]
				after[i], through = min(after[i], s.T-1), max(through, s.T)
				if d.adjoins(s) {
					after[i] = min(after[i], d.taken)
				}
			}
		}
		saved := lookUp(first, after, through)
		for i := range all {
			all[i].find(due[i], &saved[i])
		}
	}
}

// find compares a series' next n doubtful samples with those that are saved around them.
func (d *doubts) find(n int, saved *promql.Series) {
	lastHole := -1 // as the number of saved samples before it
	if n > 0 && d.adjoins(&d.samples[0]) {
		f, h, _, _ := placeOf(saved, d.taken)
		lastHole = f + h
	}
	for i := range n {
		s := &d.samples[i]
		f, h, there, filled := placeOf(saved, s.T)
		switch {
		case filled && s.SameValue(there):
			s.Found = lane.Present
		case filled:
			s.Found = lane.Conflicts
		default:
			s.SameHole = f+h == lastHole
			lastHole = f + h
			d.taken = s.T
		}
	}
	d.samples = d.samples[n:]
}

// placeOf counts the floats and the histograms before a time, and returns the sample at it, if there is one.
func placeOf(saved *promql.Series, t int64) (floats, histograms int, _ publish.Sample, ok bool) {
	floats, isFloat := slices.BinarySearchFunc(saved.Floats, t, func(p promql.FPoint, t int64) int { return cmp.Compare(p.T, t) })
	histograms, isHistogram := slices.BinarySearchFunc(saved.Histograms, t, func(p promql.HPoint, t int64) int { return cmp.Compare(p.T, t) })
	switch {
	case isFloat:
		return floats, histograms, publish.Sample{F: saved.Floats[floats].F}, true
	case isHistogram:
		return floats, histograms, publish.Sample{H: saved.Histograms[histograms].H}, true
	}
	return floats, histograms, publish.Sample{}, false
}

// rejudgeYoung gives a lane all of its samples of each young series that a batch has had a late one of.
func (in *intake) rejudgeYoung() {
	r := in.roster
	if !in.doubtful {
		return
	}
	for samples := range lane.BySeries(in.samples) {
		i := samples[0].Series
		if life, young := r.learner.Young(i); young && samples[0].Doubtful && life.From >= r.surelyKept() {
			r.learner.Rejudge(i, samplesOf(&r.sentBy(in.producer, in.sender)(i, []int64{life.From}, life.To)[0]))
		}
	}
}

// samplesOf returns a copy of a series' floats and histograms, in order.
func samplesOf(saved *promql.Series) (samples []publish.Sample) {
	for _, point := range saved.Floats {
		samples = append(samples, publish.Sample{T: point.T, F: point.F})
	}
	for _, point := range saved.Histograms {
		samples = append(samples, publish.Sample{T: point.T, H: point.H.Copy()})
	}
	slices.SortFunc(samples, func(a, b publish.Sample) int { return cmp.Compare(a.T, b.T) })
	return samples
}
