package roster

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/wire/batch"
)

const (
	// maxAbsences bounds a producer's closed absences, and maxNoted those that are open, or that one
	// batch adds. Beyond them the most alike are merged, which names more and never less.
	maxAbsences, maxNoted = 128, 32
)

// A Cause says why samples are missing. Of several, a certificate gives the first in this order.
type Cause uint8

// The causes.
const (
	Overdue Cause = iota // they did not come when they were due. Once closed, the series has ended
	Delayed              // they usually come so late that a request may choose not to wait
	Failing              // their scrapes failed
	Limited              // a limit refused them
	Gap                  // their series went on without them
)

// An Absence says that some of a producer's series lack samples for a time. It never changes once published.
type Absence struct {
	absenceSpan
	series   seriesSet
	unlisted *unlistedSeries
	episode  bool          // only until it is recorded; see noteEpisode
	several  bool          // likewise; it has taken in another that began at another turn
	included labels.Labels // likewise; the last series that was added to unlisted

	common atomic.Pointer[labels.Labels] // worked out when first asked for
}

// An absenceSpan is all of an absence but its series.
type absenceSpan struct {
	Cause      Cause
	batch.Span       // the steps at which a sample is missing. To is batch.Forever while it is open
	interval   int64 // how far one sample that turns up makes it good; 0 if none can
	untimed    bool  // its series had one sample each, so nobody knows that more were due. It does not count against coverage
	unproven   bool  // later samples may show that nothing was missing; see revisit
	imported   bool  // it is open or was left by a restore, and its series had come only by an import
	merged     bool  // it stands for several, so a new outage may begin anywhere in it
	ahead      bool  // it is the gap that its series will leave at their new pace; see slowed
	tentative  bool  // its series' next samples will confirm it or take it back; see rhythm.go
	followed   bool  // its refused series have each had a stale marker just after it, or a sample that was taken
}

// Open reports whether the series are still missing.
func (e absenceSpan) Open() bool { return e.To == batch.Forever }

// awaitsUp reports whether it follows stale markers that no up has yet explained.
func (e absenceSpan) awaitsUp() bool { return e.unproven && e.Cause == Failing }

// isBlindGap reports whether it is a gap that no sample makes good, since nobody knows when one was due.
func (e absenceSpan) isBlindGap() bool { return e.Cause == Gap && e.interval == 0 && !e.untimed }

// counted returns the times at which it counts against coverage.
func (e absenceSpan) counted(down int64) batch.Span {
	since := e.From
	if e.Cause == Overdue { // Being down is counted from the last sample.
		since -= shortOf(0, e.interval)
	}
	to := min(e.To, since+down)
	if e.untimed {
		return batch.Span{From: to, To: to}
	} else if e.merged {
		return e.Span
	}
	return batch.Span{From: e.From, To: to}
}

func (e absenceSpan) overlaps(s batch.Span) bool { return e.From < s.To && e.To > s.From }

func (e absenceSpan) hull(o absenceSpan) absenceSpan {
	markers := e != o && e.awaitsUp() && o.awaitsUp() // They can still be taken back, but only all together.
	return absenceSpan{min(e.Cause, o.Cause), batch.Span{From: min(e.From, o.From), To: max(e.To, o.To)}, min(e.interval, o.interval),
		e.untimed && o.untimed, e.unproven && e == o || markers, e.imported && o.imported, e.merged || o.merged || markers, e.ahead && o.ahead, e.tentative && o.tentative, e.followed && o.followed}
}

// distance is how much precision merging two extents would lose. The older they are, the less it matters.
func (e absenceSpan) distance(o absenceSpan, clock int64) float64 {
	if e.Cause != o.Cause {
		return math.MaxFloat64
	}
	apart := math.Abs(float64(e.From-o.From)) + math.Abs(float64(e.To-o.To))
	return apart / float64(60_000+max(0, clock-max(e.To, o.To)))
}

func (a *Absence) merge(o *Absence) *Absence {
	return &Absence{absenceSpan: a.hull(o.absenceSpan), series: a.series.union(o.series), unlisted: a.unlisted.union(o.unlisted)}
}

func (a *Absence) equal(o *Absence) bool {
	return a == o || a.absenceSpan == o.absenceSpan && slices.Equal(a.series, o.series) && a.unlisted.equal(o.unlisted)
}

// absenceBuilder gathers series into absences that nobody else has seen yet.
type absenceBuilder []*Absence

func (n *absenceBuilder) add(e absenceSpan, series int32) {
	if e.From < e.To {
		n.find(e).series.add(series)
	}
}

// addUnlisted can keep each job's series to themselves. Described together, one job would seem to have the other's metrics.
func (n *absenceBuilder) addUnlisted(e absenceSpan, abridged labels.Labels) {
	job := []string{abridged.Get(model.JobLabel)}
	n.findAmong(e, func(a *Absence) bool { return a.mayJoin(job) }).include(abridged)
}

// mayJoin reports whether it has no unlisted series of other jobs than some.
func (a *Absence) mayJoin(jobs []string) bool {
	return a.unlisted == nil || slices.Equal(a.unlisted.valuesOf(model.JobLabel), jobs)
}

// include adds a series that is not listed. Its refused samples come in a row, and only the first costs anything.
func (a *Absence) include(abridged labels.Labels) {
	if a.unlisted == nil || !labels.Equal(a.included, abridged) {
		a.unlisted, a.included = a.unlisted.include(abridged), abridged
	}
}

func (n *absenceBuilder) find(e absenceSpan) *Absence {
	return n.findAmong(e, func(*Absence) bool { return true })
}

func (n *absenceBuilder) findAmong(e absenceSpan, fits func(*Absence) bool) *Absence {
	var nearest *Absence
	for _, a := range slices.Backward(*n) {
		if len(*n) < 2*maxNoted && !fits(a) {
			continue
		} else if a.absenceSpan == e {
			return a
		} else if a.Cause == e.Cause && (nearest == nil || a.distance(e, 0) < nearest.distance(e, 0)) {
			nearest = a
		}
	}
	if nearest == nil || len(*n) < maxNoted {
		*n = append(*n, &Absence{absenceSpan: e})
		return (*n)[len(*n)-1]
	}
	nearest.several = nearest.several || max(e.From-nearest.From, nearest.From-e.From) > e.interval/2
	nearest.absenceSpan = nearest.hull(e)
	return nearest
}

// missing is the extent that starts where a series' samples stop.
func (s *series) missing(cause Cause, to int64) absenceSpan {
	e := absenceSpan{Cause: cause, Span: batch.Span{From: shortOf(s.last, s.interval()), To: to}, interval: s.interval()}
	if s.has(stale) {
		e.From = s.last - 1
	} else if s.has(stamped) {
		e.From = s.beforeNextStamp()
	} else if usual := s.usual(0); cause == Overdue && usual < e.interval {
		// Its interval was a pause, and it was not waited for that long. A collector may have stopped at any time.
		e.From, e.interval = shortOf(s.last, usual), usual
		if s.stream != 0 {
			e.From, e.interval = s.last, firstInterval
		}
	} else {
		e.untimed = e.interval == 0
	}
	if cause == Failing {
		e.interval = 0
	}
	return e
}

// firstWait is how long a series whose interval is not known may be silent and yet healthy.
func (t times) firstWait() int64 { return firstInterval + t.Overdue.Milliseconds() }

// openAbsences are not kept, since they follow from the series. Those of refused series have an end, which may yet move.
func (p *Producer) openAbsences() (open absenceBuilder) {
	for i := range p.series {
		open.add(p.slowedOf(int32(i)), int32(i))
		switch s := &p.series[i]; s.status {
		case delayed: // Progress says how far they have come, so that this need not change with each sample.
			open.add(absenceSpan{Cause: Delayed, Span: batch.Span{From: batch.Never, To: batch.Forever}}, int32(i))
		case overdue:
			e := p.missingOf(int32(i), Overdue, batch.Forever)
			e.imported = s.imported()
			open.add(e, int32(i))
		case failing:
			open.add(s.missing(Failing, batch.Forever), int32(i))
		}
	}
	for _, s := range p.refused {
		open.addUnlisted(s.missing(batch.Forever), s.labels)
	}
	for _, a := range open {
		a.included = labels.EmptyLabels()
	}
	return open
}

// record adds to a producer's closed absences those that have been noted.
func (r *Roster) record(p *Producer) {
	if len(r.noted) == 0 {
		return
	}
	all := slices.Clone(p.absences) // Readers hold the old list.
	for _, a := range r.noted {
		a.included, a.merged = labels.EmptyLabels(), a.merged || a.several && a.Cause == Gap
		i := slices.IndexFunc(all, func(o *Absence) bool {
			apart := a.unlisted != nil && !o.mayJoin(a.unlisted.valuesOf(model.JobLabel))
			return o.absenceSpan == a.absenceSpan && !apart || a.episode && o.Cause == Limited && o.overlaps(a.Span)
		})
		if i >= 0 {
			all[i] = all[i].merge(a)
		} else {
			all = append(all, a)
		}
	}
	for len(all) > maxAbsences {
		i, j := mostAlike(all, r.clock)
		all[i] = all[i].merge(all[j])
		all[i].merged = true
		all = slices.Delete(all, j, j+1)
	}
	r.noted = nil
	r.setAbsences(p, all)
}

func mostAlike(all []*Absence, clock int64) (first, second int) {
	least := math.Inf(1)
	for i, a := range all {
		for j := i + 1; j < len(all); j++ {
			if d := a.distance(all[j].absenceSpan, clock); d < least {
				least, first, second = d, i, j
			}
		}
	}
	return first, second
}

func (r *Roster) setAbsences(p *Producer, all []*Absence) {
	p.absences, p.missingUntil, p.recatalog = all, lastMissing(all), true
	r.touch(p)
}

func lastMissing(all []*Absence) int64 {
	last := batch.Never
	for _, a := range all {
		last = max(last, a.To)
	}
	return last
}

// fill takes out of a producer's absences the times that samples have arrived for. They are in order.
func (r *Roster) fill(p *Producer, samples []Sample) (changed bool) {
	if p.absences == nil || !slices.ContainsFunc(samples, func(s Sample) bool { return s.T <= p.missingUntil }) {
		return false
	}
	var kept []*Absence
	for _, a := range p.absences {
		rest := a
		for first, end := 0, 0; (a.interval > 0 || a.untimed && (a.Cause == Overdue || a.Cause == Gap)) && first < len(samples); first = end {
			i := samples[first].Series
			for end < len(samples) && samples[end].Series == i {
				end++
			}
			if !a.series.has(i) || p.series[i].missesTurn(a.absenceSpan, samples[first:end]) ||
				!r.shrink(p, r.timed(p, a.absenceSpan, i), samples[first:end]) {
				continue
			}
			if rest == a {
				rest, changed = &Absence{absenceSpan: a.absenceSpan, series: slices.Clone(a.series), unlisted: a.unlisted}, true
			}
			rest.series.remove(i)
		}
		if len(rest.series) > 0 || rest.unlisted != nil {
			kept = append(kept, rest)
		}
	}
	if changed {
		r.setAbsences(p, kept)
	}
	return changed
}

// revisit replaces the absences that concerns picks by what judge makes of them, series by series. An empty
// span takes one back. Gaps that have been merged are no longer unproven, since they stand for more.
func (r *Roster) revisit(in *Intake, concerns func(absenceSpan) bool, judge func(absenceSpan, int32) absenceSpan) {
	p := in.Producer
	picked := func(a *Absence) bool { return concerns(a.absenceSpan) }
	if !slices.ContainsFunc(p.absences, picked) && !slices.ContainsFunc(r.noted, picked) {
		return
	}
	r.record(p)
	all, changed := slices.Clone(p.absences), false
	var judged absenceBuilder
	for n, a := range all {
		if !picked(a) {
			continue
		}
		for i := range a.series.all {
			if e := judge(a.absenceSpan, i); e != a.absenceSpan {
				if all[n] == a {
					all[n], changed = &Absence{absenceSpan: a.absenceSpan, series: slices.Clone(a.series), unlisted: a.unlisted}, true
				}
				all[n].series.remove(i)
				judged.add(e, i)
			}
		}
	}
	if changed {
		r.setAbsences(p, slices.DeleteFunc(all, func(a *Absence) bool { return len(a.series) == 0 && a.unlisted == nil }))
		r.noted, in.filled = judged, true
	}
}

// timed gives a gap that followed a series' first sample the interval that has since come to be known.
func (r *Roster) timed(p *Producer, e absenceSpan, i int32) absenceSpan {
	if !e.untimed || e.Cause != Gap {
		return e
	} else if e.interval != 0 { // It followed a failure.
		e.untimed = false
		return e
	}
	e.interval = p.series[i].interval()
	if p.series[i].gaps[1] == 0 { // Its one gap is this one, so what is left stands only until its next.
		e.interval, e.unproven = min(cmp.Or(p.interval, firstInterval), firstInterval), true
	}
	e.From, e.untimed = shortOf(e.From, e.interval), false
	return e
}

// addRest notes what one series' samples leave of an extent, if any of them is in it.
func (n *absenceBuilder) addRest(e absenceSpan, samples []Sample) (touched bool) {
	if e.untimed { // Without an interval, the sample may simply be the second.
		i := slices.IndexFunc(samples, func(s Sample) bool { return s.T > e.From && s.T <= e.To })
		if i >= 0 && samples[i].T-e.From > cmp.Or(e.interval/2, firstInterval*3/2) {
			e.To = samples[i].T - 1
			n.add(e, samples[0].Series)
		}
		return i >= 0
	}
	keep := func(to int64) {
		piece := e
		if to-e.From >= e.interval/2+jitter(e.interval) { // As in skips, it takes an interval and a half to miss a sample.
			piece.To = to
			n.add(piece, samples[0].Series)
		}
	}
	for _, s := range samples {
		if s.T <= e.From-e.interval/2 || s.T > e.To {
			continue
		}
		keep(s.T - 1)
		e.interval = cmp.Or(int64(s.stated), e.interval)
		e.From, touched = max(e.From, shortOf(s.T, e.interval)), true
		if s.final && s.resumes != 0 { // What follows its return is still to come.
			e.From = min(max(e.From, s.resumes-1), e.To)
		} else if s.final || s.isMarker() && e.Cause == Overdue {
			e.From = e.To
		}
	}
	if touched {
		keep(e.To)
	}
	return touched
}

// A seriesSet is a bitmap of places in a producer's names. Its last word is never zero.
type seriesSet []uint64

func (s seriesSet) has(i int32) bool { return int(i/64) < len(s) && s[i/64]>>(i%64)&1 != 0 }

func (s *seriesSet) add(i int32) {
	*s = append(*s, make(seriesSet, max(0, int(i/64)+1-len(*s)))...)
	(*s)[i/64] |= 1 << (i % 64)
}

func (s *seriesSet) remove(i int32) {
	(*s)[i/64] &^= 1 << (i % 64)
	for len(*s) > 0 && (*s)[len(*s)-1] == 0 {
		*s = (*s)[:len(*s)-1]
	}
}

func (s seriesSet) meets(o seriesSet) bool {
	for i := range min(len(s), len(o)) {
		if s[i]&o[i] != 0 {
			return true
		}
	}
	return false
}

func (s seriesSet) union(o seriesSet) seriesSet {
	if len(o) > len(s) {
		s, o = o, s
	}
	s = slices.Clone(s)
	for i, word := range o {
		s[i] |= word
	}
	return s
}

func (s seriesSet) all(yield func(int32) bool) {
	for i, word := range s {
		for ; word != 0; word &= word - 1 {
			if !yield(int32(64*i + bits.TrailingZeros64(word))) {
				return
			}
		}
	}
}

// intersect returns the labels that two sets agree on.
func intersect(a, b labels.Labels) labels.Labels {
	var differ []string
	a.Range(func(l labels.Label) {
		if b.Get(l.Name) != l.Value {
			differ = append(differ, l.Name)
		}
	})
	if differ == nil {
		return a
	}
	return labels.NewBuilder(a).Del(differ...).Labels()
}
