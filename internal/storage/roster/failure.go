package roster

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

// When a scrape fails, its target's series get stale markers, just as if they had ended. Only that scrape's up tells
// the two apart, and it may arrive before the markers, after them, or never. So a marker counts as a failure until its
// up shows otherwise. This file keeps the failures that ups have shown, and targets.go holds a marker against them.

const (
	// maxFailures is how many past failures a producer keeps, besides two for each of its targets.
	maxFailures = 64
	// failuresInBacklog is how many it keeps for a CutLife, in which the rest of a backlog may come.
	failuresInBacklog = 1024
	// failureBytes is how much of an up's labels counts as one more failure.
	failureBytes = 512
)

// A failure is a time during which a target's scrapes failed.
type failure struct {
	up       labels.Labels // empty if it is another producer's, and a gateway has told us, or another replica's
	from, to int64         // the first scrape that failed, and the first that did not, or batch.Forever
	heard    int64         // the log time of its last news
	confined bool          // it explains no markers of other producers; see speaksOfOthers
	late     bool          // it began with a late zero, so others may yet prolong it
	follows  priorScrape
}

func (f failure) open() bool { return f.to == batch.Forever }

func (s Sample) isZero() bool { return s.H == nil && s.F == 0 }

// noteFailures takes a batch's saved samples before they extend their series. It returns the times at
// which markers that have already been read may now mean something else.
func (r *Roster) noteFailures(in *Intake) (changed batch.Span) {
	p := in.Producer
	changed = batch.Span{From: batch.Forever, To: batch.Never}
	change := func(from, to int64) { changed = batch.Span{From: min(changed.From, from-1), To: max(changed.To, to)} }
	addAfter := func(last priorScrape, up labels.Labels, from, to int64) {
		f := failure{up, from, to, r.clock, !in.speaksOfOthers(), to != batch.Forever, last}
		p.failures = append(p.failures, f)
		change(from, to)
		r.reopenRefused(p, from)
		if !up.IsEmpty() {
			r.listFailure(in, f.listed())
		}
	}
	add := func(up labels.Labels, from, to int64) { addAfter(priorScrape{}, up, from, to) }
	again := func(from, to int64) { // It is inside a longer one, and yet may have markers of its own, which only its time finds.
		add(labels.EmptyLabels(), from, to)
		r.listFailure(in, listedFailure{from: from, to: batch.Forever})
	}
	var open map[labels.Labels]int
	for i, f := range p.failures {
		if f.open() {
			if open == nil {
				open = map[labels.Labels]int{}
			}
			open[f.up] = i
		}
	}
	var known *targetIndex // of the failures before this batch, if it has late zeros
	if slices.ContainsFunc(in.Samples, func(s Sample) bool { return s.Doubtful && s.isZero() && p.series[s.Series].has(isUp) }) {
		known = r.indexTargets(p)
	}
	unordered := false
	for samples := range bySeries(in.Samples) {
		s := &p.series[samples[0].Series]
		if !s.has(isUp) || open == nil && !slices.ContainsFunc(samples, Sample.isZero) {
			continue
		}
		up := p.name(samples[0].Series)
		interval := cmp.Or(medianGap(samples), s.usual(firstInterval))
		current, fails := open[up]
		for i, sample := range samples {
			// A failure is taken to last through a hole in its up. But the target may have recovered in there, and then
			// the markers of its next failure have only the time of this zero to be found by.
			if in.batch.Kind == batch.Push && !in.batch.Imported && sample.isZero() && !s.followsZero(samples[:i], sample.T, interval) {
				to := sample.T
				if sample.Doubtful {
					to = known.recoveryBy([]int32{sample.Series}, sample.T, sample.T-1)
				} else if fails {
					to = batch.Forever
				}
				if to > sample.T {
					again(sample.T, to)
				}
			}
			switch {
			case sample.T <= s.last && sample.isZero(): // It is late, so it speaks only until the next scrape.
				to := sample.T + interval + jitter(interval)
				if i+1 < len(samples) && !samples[i+1].isZero() {
					to = min(to, samples[i+1].T)
				}
				add(up, sample.T, to)
				unordered = true
			case sample.T <= s.last:
			case fails && !sample.isZero():
				p.failures[current].to, p.failures[current].heard, fails = sample.T, r.clock, false
				r.listFailure(in, p.failures[current].listed())
			case fails && s.status == ended: // It was given up too soon, and so were its series.
				change(p.failures[current].from, batch.Forever)
			case !fails && sample.isZero() && (i == 0 || samples[i-1].T <= s.last) && in.takesOver(&sample):
				if current, fails = p.cutShort(sample.Series), true; current < 0 {
					current = len(p.failures)
					add(up, in.failingFrom(&sample), batch.Forever)
				}
				f := &p.failures[current]
				f.to, f.confined = batch.Forever, f.confined || !in.speaksOfOthers()
				r.listFailure(in, f.listed())
				change(f.from, batch.Forever)
				if s.replica != 0 { // The other replica's markers may be from just before.
					change(f.from-interval-jitter(interval), f.from)
				}
				if in.batch.Kind == batch.Push {
					again(sample.T, batch.Forever)
				} else {
					r.reopenStamped(in, sample.Series, f.from)
				}
			case !fails && sample.isZero():
				current, fails = len(p.failures), true
				var last priorScrape
				if in.batch.Kind == batch.Push && !in.batch.Imported {
					last = s.scrapeBefore(samples[:i], sample.T)
				}
				if last.at != 0 { // The markers of its old address may have been read as endings.
					change(last.unscrapedFrom(), sample.T)
				}
				if last == (priorScrape{s.last, true}) {
					if n := p.cutShort(sample.Series); n >= 0 { // It was failing there too.
						change(p.failures[n].from, sample.T)
					}
				}
				addAfter(last, up, sample.T, batch.Forever)
				if s.last == batch.Never && i == 0 { // Its first zeros may be lost.
					change(sample.T-endAfter, sample.T)
				} else if s.replica != 0 { // The other replica's markers may be from just before.
					change(sample.T-interval-jitter(interval), sample.T)
				}
			}
		}
	}
	if in.batch.Kind == batch.Push {
		word := in.batch.Failing[:min(len(in.batch.Failing), maxFailures)]
		for n, t := range slices.Concat(word, in.standbyFailures(open)) {
			told := func(f failure) bool { return f.up.IsEmpty() && f.from == t }
			if batch.Never < t && t <= r.clock+r.limits.Ahead.Milliseconds() && !slices.ContainsFunc(p.failures, told) {
				add(labels.EmptyLabels(), t, batch.Forever)
			}
			if n < len(word) && in.speaksOfOthers() {
				r.listEnding(bareEnding{at: t, producer: p.ID, heard: r.clock, until: batch.Forever})
			}
		}
		for _, t := range r.hearRecoveries(in) {
			change(t, batch.Forever)
		}
	}
	if unordered {
		for _, f := range p.joinFailures() { // The target may have recovered just before one that had a beginning of its own.
			if _, had := known.began[f.from]; had && known.foreign[f.from] == nil {
				p.failures = append(p.failures, failure{from: f.from, to: f.to, heard: f.heard, confined: f.confined})
			}
		}
		earliest := changed.From
		for _, f := range p.failures { // One that now lasts longer has its markers at its start, which may be in an earlier batch.
			if f.heard == r.clock && f.from <= earliest && earliest < f.to {
				change(f.from, f.from)
			}
		}
	}
	return changed
}

// followsZero reports whether an up's scrape before one at a time is known, and either failed or is its newest.
// Those that precede it in its batch are given.
func (s *series) followsZero(earlier []Sample, at, interval int64) bool {
	if n := len(earlier); n > 0 && earlier[n-1].isZero() && at <= earlier[n-1].T+interval*3/2 {
		return true
	}
	return s.last < at && at <= s.last+interval*3/2
}

// standbyFailures returns the times at which a batch's replica failed to scrape, where that is news. Such a zero is not
// saved, since its up follows the other replica. But some of its target's series may follow this one, and get markers.
func (in *Intake) standbyFailures(open map[labels.Labels]int) (times []int64) {
	p := in.Producer
	if len(in.standby) == 0 {
		return nil
	}
	reach := batch.Never // up to when one of the replica's series has had a sample, or may have its next
	for i := range p.series {
		if s := &p.series[i]; s.replica == in.batch.HAReplica && s.status < failing {
			reach = batch.Forever
		} else if s.replica == in.batch.HAReplica {
			reach = max(reach, s.last)
		}
	}
	for _, a := range slices.Concat(p.unexplained, p.absences) { // Its series may have gone over to the other since.
		if a.AwaitsUp() {
			reach = max(reach, a.To)
		}
	}
	for zeros := range bySeries(in.standby) {
		n, fails := open[p.name(zeros[0].Series)]
		for _, zero := range zeros {
			known := fails && p.failures[n].from <= zero.T
			if zero.T <= reach && !known && len(times) < maxFailures && !slices.Contains(times, zero.T) {
				times = append(times, zero.T)
			}
		}
	}
	return times
}

// bySeries yields the samples of each series in turn.
func bySeries(samples []Sample) func(yield func([]Sample) bool) {
	return func(yield func([]Sample) bool) {
		for from, to := 0, 0; from < len(samples); from = to {
			for to < len(samples) && samples[to].Series == samples[from].Series {
				to++
			}
			if !yield(samples[from:to]) {
				return
			}
		}
	}
}

// joinFailures puts each target's failures back in order, and makes one of those that overlap. It returns those
// whose beginnings are now inside another.
func (p *Producer) joinFailures() (inside []failure) {
	slices.SortStableFunc(p.failures, func(a, b failure) int {
		if a.up == b.up { // This is quick however long they are, as a batch's failures of one target share their labels.
			return cmp.Compare(a.from, b.from)
		}
		return labels.Compare(a.up, b.up)
	})
	kept := p.failures[:1]
	for _, f := range p.failures[1:] {
		if last := &kept[len(kept)-1]; f.from < last.to && labels.Equal(f.up, last.up) && !f.up.IsEmpty() {
			last.to, last.heard = max(last.to, f.to), max(last.heard, f.heard)
			if f.from > last.from {
				inside = append(inside, f)
			}
		} else {
			kept = append(kept, f)
		}
	}
	clear(p.failures[len(kept):])
	p.failures = kept
	return inside
}

// reopen takes back the endings of series whose markers, in a span, have turned out to be those of a failure.
func (r *Roster) reopen(in *Intake, span batch.Span) {
	p := in.Producer
	for i := 0; span.From < span.To && i < len(p.series); i++ {
		s := &p.series[i]
		if s.status != ended || !s.has(stale) || s.has(isUp) || s.last <= span.From || s.last > span.To {
			continue
		}
		if r.targetsOf(in).mayHaveFailed(int32(i), s.last) {
			p.setStatus(s, failing)
			in.reopened, in.filled = true, true
		}
	}
}

// markFinal finds the late stale markers whose batch shows that their scrapes succeeded. Any other may be of a failure.
func (r *Roster) markFinal(in *Intake) {
	p := in.Producer
	var succeeded map[int64][]int32 // the ups, by time, and each list in order
	for i := range in.Samples {
		s := &in.Samples[i]
		if !s.Doubtful || !s.isMarker() {
			continue
		} else if succeeded == nil {
			succeeded = map[int64][]int32{}
			for _, up := range in.Samples {
				if p.series[up.Series].has(isUp) && up.F != 0 {
					succeeded[up.T] = append(succeeded[up.T], up.Series)
				}
			}
		}
		if s.resumes == 0 && i+1 < len(in.Samples) && in.Samples[i+1].Series == s.Series {
			s.resumes = in.Samples[i+1].T
		}
		if ups := succeeded[s.T]; ups != nil {
			own := r.targetsOf(in).of(s.Series)
			outcome, _ := r.targetsOf(in).scrapeAt(s.Series, s.T)
			s.final = outcome != scrapeFailed && (own == nil || slices.ContainsFunc(own, func(up int32) bool {
				_, has := slices.BinarySearch(ups, up)
				return has
			}))
		} else if in.batch.Imported && len(r.targetsOf(in).ups) == 0 { // It would have told us of a failure.
			outcome, _ := r.targetsOf(in).scrapeAt(s.Series, s.T)
			s.final = outcome == scrapeSucceeded
		} else if s.stated != 0 { // Likewise, though the live samples have ups.
			outcome, _ := r.targetsOf(in).scrapeAt(s.Series, s.T)
			s.final = outcome != scrapeFailed && r.targetsOf(in).foreign[s.T] == nil
		}
	}
	in.targets = nil // The ups are about to move on.
}

// noteLateMarker is for one that its series has gone past. It has filled a part of a gap, though its scrape may have failed.
func (r *Roster) noteLateMarker(in *Intake, marker Sample) {
	i, s := marker.Series, &in.Producer.series[marker.Series]
	if marker.final {
		return
	}
	if s.has(isUp) || r.noteMarker(in, i, marker.T, min(marker.T+cmp.Or(int64(marker.stated), s.usual(firstInterval)), s.last)) {
		r.noteLateEnding(in, i, marker.T)
	}
}

// noteMarker notes the time from a stale marker until its series' next sample, unless the marker's scrape has succeeded.
func (r *Roster) noteMarker(in *Intake, i int32, marked, next int64) (succeeded bool) {
	t := r.targetsOf(in)
	outcome, _ := t.scrapeAt(i, marked)
	e := afterMarker(marked, next)
	if outcome != scrapeSucceeded {
		e.Unproven = outcome != scrapeFailed
		r.noted.Add(e, i)
	} else {
		r.keepUnexplained(in, i, e)
	}
	t.resumed(marked, next, r.clock)
	return outcome == scrapeSucceeded
}

// resumed is for a series that is back after a marker. No up of this producer will tell when another's target has recovered, but its series do.
func (t *targetIndex) resumed(marked, next, clock int64) {
	if f := t.foreign[marked]; f != nil && f.open() {
		f.to, f.heard = next, clock
	}
}

// clearMarkers takes back what was noted for markers in a span before their ups came, if those show no failure.
func (r *Roster) clearMarkers(in *Intake, span batch.Span) {
	work := len(in.Producer.series) * (1 + min(len(in.Samples), absence.MaxClosed)) // One sample must not cost a pass for each absence.
	r.revisit(in, func(e absence.Extent) bool {
		return e.AwaitsUp() && e.MayHaveMarkerIn(span)
	}, func(e absence.Extent, i int32) absence.Extent {
		if work--; work < 0 {
			return e
		}
		switch outcome, _ := r.targetsOf(in).scrapeAt(i, e.From+1); outcome {
		case scrapeSucceeded:
			if e.Merged && !r.targetsOf(in).allSucceeded(i, e.Span) {
				break
			}
			r.keepUnexplained(in, i, e)
			r.noteLateEnding(in, i, e.From+1)
			e.To = e.From
		case scrapeFailed:
			e.Unproven = false
		}
		return e
	})
}

// afterMarker is the time from a stale marker until its series' next sample, while that may or may not be a failure.
func afterMarker(marked, next int64) absence.Extent {
	return absence.Extent{Cause: Failing, Span: batch.Span{From: marked - 1, To: next - 1}, Unproven: true}
}

// upSpan returns the times of the markers that a batch's ups may have news for. It comes before they extend their series.
func (in *Intake) upSpan() batch.Span {
	span := batch.Span{From: batch.Forever, To: batch.Never}
	for i := range in.Samples {
		if s, up := &in.Samples[i], &in.Producer.series[in.Samples[i].Series]; up.has(isUp) {
			span = batch.Span{From: min(span.From, s.T-1, up.last), To: max(span.To, s.T+up.usual(firstInterval))}
		}
	}
	return span
}

// closeFailures is for a producer that is retired. If its ups come back as 0, its other series stay ended.
func (p *Producer) closeFailures(at, clock int64) {
	for i := range p.failures {
		if f := &p.failures[i]; f.open() && f.from <= at && !f.up.IsEmpty() {
			f.to, f.heard = max(at, f.from+1), clock
		}
	}
}

// expireFailures drops those that no stale marker can be on its way for, or has yet to be held against.
func (r *Roster) expireFailures(p *Producer) {
	if len(p.failures) == 0 {
		return
	}
	recent, marked := r.clock-CutLife.Milliseconds(), map[int64]bool{}
	for i := range p.series {
		if s := &p.series[i]; s.status != ended && s.has(stale) {
			marked[s.last] = true
		}
	}
	for i := range p.failures {
		switch f := &p.failures[i]; {
		case !f.open():
		case !f.up.IsEmpty():
			if _, known := p.Find(f.up); !known {
				f.to = f.from + 1
			}
		case !marked[f.from] && f.heard < recent:
			f.to = f.from + 1
		case f.heard+p.times.Retire.Milliseconds() < r.clock: // None of its series has come back.
			f.to, f.heard = r.clock, r.clock
		}
	}
	p.failures = slices.DeleteFunc(p.failures, func(f failure) bool {
		return len(marked) == 0 && f.heard < recent && f.to < recent-r.limits.Late.Milliseconds()
	})
	p.trimFailures(maxFailures, recent)
}

// trimFailures bounds the failures that are over, and were last heard of before a time. It keeps the span
// of those that it drops, and no marker in there is then taken for an ending.
func (p *Producer) trimFailures(most int, before int64) {
	if len(p.failures) <= maxFailures {
		return
	}
	// Those that a gateway told of count while they are open, as nothing else bounds them.
	spare := func(f failure) bool { return f.heard < before && (!f.open() || f.up.IsEmpty()) }
	for i := range p.series {
		most += 2 * int(bit(p.series[i].has(isUp)))
	}
	newestFirst := slices.DeleteFunc(slices.Clone(p.failures), func(f failure) bool { return !spare(f) })
	slices.SortFunc(newestFirst, func(a, b failure) int { return cmp.Compare(b.from, a.from) })
	last := batch.Never // the start of the newest that goes
	for _, f := range newestFirst {
		if most -= 1 + int(f.up.ByteSize())/failureBytes; most < 0 {
			last = f.from
			break
		}
	}
	p.failures = slices.Clone(slices.DeleteFunc(p.failures, func(f failure) bool {
		if !spare(f) || f.from > last {
			return false
		}
		dropped := batch.Span{From: f.from - 1, To: min(f.to-1, max(f.from, f.heard))}
		if was := p.droppedFailures; was.From < was.To {
			dropped = batch.Span{From: min(was.From, dropped.From), To: max(was.To, dropped.To)}
		}
		p.droppedFailures = dropped
		return true
	}))
}
