package roster

import (
	"cmp"
	"slices"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/wire/batch"
)

// An Absence says that some of a producer's series lack samples for a time.
type Absence = absence.Absence

// A Cause says why samples are missing.
type Cause = absence.Cause

// The causes of an absence, for the roster's readers.
const (
	Overdue = absence.Overdue
	Delayed = absence.Delayed
	Failing = absence.Failing
	Limited = absence.Limited
	Gap     = absence.Gap
)

// record adds to a producer's closed absences those that have been noted.
func (r *Roster) record(p *Producer) {
	if len(r.noted) > 0 {
		r.setAbsences(p, r.noted.AddedTo(p.absences, r.clock))
		r.noted = nil
	}
}

// missing is the extent that starts where a series' samples stop.
func (s *series) missing(cause absence.Cause, to int64) absence.Extent {
	e := absence.Extent{Cause: cause, Span: batch.Span{From: shortOf(s.last, s.interval()), To: to}, Interval: s.interval()}
	if s.has(stale) {
		e.From = s.last - 1
	} else if s.has(stamped) {
		e.From = s.beforeNextStamp()
	} else if usual := s.usual(0); cause == Overdue && usual < e.Interval {
		// Its interval was a pause, and it was not waited for that long. A collector may have stopped at any time.
		e.From, e.Interval = shortOf(s.last, usual), usual
		if s.stream != 0 {
			e.From, e.Interval = s.last, firstInterval
		}
	} else {
		e.Untimed = e.Interval == 0
	}
	if cause == Failing {
		e.Interval = 0
	}
	return e
}

// firstWait is how long a series whose interval is not known may be silent and yet healthy.
func (t times) firstWait() int64 { return firstInterval + t.Overdue.Milliseconds() }

// openAbsences are not kept, since they follow from the series. Those of refused series have an end, which may yet move.
func (p *Producer) openAbsences() (open absence.Builder) {
	for i := range p.series {
		open.Add(p.slowedOf(int32(i)), int32(i))
		switch s := &p.series[i]; s.status {
		case delayed: // Progress says how far they have come, so that this need not change with each sample.
			open.Add(absence.Extent{Cause: Delayed, Span: batch.Span{From: batch.Never, To: batch.Forever}}, int32(i))
		case overdue:
			e := p.missingOf(int32(i), Overdue, batch.Forever)
			e.OnlyImported = s.imported()
			open.Add(e, int32(i))
		case failing:
			open.Add(s.missing(Failing, batch.Forever), int32(i))
		}
	}
	for _, s := range p.refused {
		open.AddUnlisted(s.missing(batch.Forever), s.labels)
	}
	return open.Done()
}

func (r *Roster) setAbsences(p *Producer, all []*Absence) {
	p.absences, p.missingUntil, p.recatalog = all, absence.LastEnd(all), true
	r.touch(p)
}

// fill takes out of a producer's absences the times that samples have arrived for. They are in order.
func (r *Roster) fill(p *Producer, samples []Sample) (changed bool) {
	if p.absences == nil || !slices.ContainsFunc(samples, func(s Sample) bool { return s.T <= p.missingUntil }) {
		return false
	}
	var kept []*Absence
	for _, a := range p.absences {
		rest := a
		for first, end := 0, 0; (a.Interval > 0 || a.Untimed && (a.Cause == Overdue || a.Cause == Gap)) && first < len(samples); first = end {
			i := samples[first].Series
			for end < len(samples) && samples[end].Series == i {
				end++
			}
			if !a.Series.Has(i) || p.series[i].missesTurn(a.Extent, samples[first:end]) ||
				!r.shrink(p, r.timed(p, a.Extent, i), samples[first:end]) {
				continue
			}
			if rest == a {
				rest, changed = &Absence{Extent: a.Extent, Series: slices.Clone(a.Series), Unlisted: a.Unlisted}, true
			}
			rest.Series.Remove(i)
		}
		if len(rest.Series) > 0 || rest.Unlisted != nil {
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
func (r *Roster) revisit(in *Intake, concerns func(absence.Extent) bool, judge func(absence.Extent, int32) absence.Extent) {
	p := in.Producer
	picked := func(a *Absence) bool { return concerns(a.Extent) }
	if !slices.ContainsFunc(p.absences, picked) && !slices.ContainsFunc(r.noted, picked) {
		return
	}
	r.record(p)
	all, changed := slices.Clone(p.absences), false
	var judged absence.Builder
	for n, a := range all {
		if !picked(a) {
			continue
		}
		for i := range a.Series.All {
			if e := judge(a.Extent, i); e != a.Extent {
				if all[n] == a {
					all[n], changed = &Absence{Extent: a.Extent, Series: slices.Clone(a.Series), Unlisted: a.Unlisted}, true
				}
				all[n].Series.Remove(i)
				judged.Add(e, i)
			}
		}
	}
	if changed {
		r.setAbsences(p, slices.DeleteFunc(all, func(a *Absence) bool { return len(a.Series) == 0 && a.Unlisted == nil }))
		r.noted, in.filled = judged, true
	}
}

// timed gives a gap that followed a series' first sample the interval that has since come to be known.
func (r *Roster) timed(p *Producer, e absence.Extent, i int32) absence.Extent {
	if !e.Untimed || e.Cause != Gap {
		return e
	} else if e.Interval != 0 { // It followed a failure.
		e.Untimed = false
		return e
	}
	e.Interval = p.series[i].interval()
	if p.series[i].gaps[1] == 0 { // Its one gap is this one, so what is left stands only until its next.
		e.Interval, e.Unproven = min(cmp.Or(p.interval, firstInterval), firstInterval), true
	}
	e.From, e.Untimed = shortOf(e.From, e.Interval), false
	return e
}

// addRest notes what one series' samples leave of an extent, if any of them is in it.
func addRest(n *absence.Builder, e absence.Extent, samples []Sample) (touched bool) {
	if e.Untimed { // Without an interval, the sample may simply be the second.
		i := slices.IndexFunc(samples, func(s Sample) bool { return s.T > e.From && s.T <= e.To })
		if i >= 0 && samples[i].T-e.From > cmp.Or(e.Interval/2, firstInterval*3/2) {
			e.To = samples[i].T - 1
			n.Add(e, samples[0].Series)
		}
		return i >= 0
	}
	keep := func(to int64) {
		piece := e
		if to-e.From >= e.Interval/2+jitter(e.Interval) { // As in skips, it takes an interval and a half to miss a sample.
			piece.To = to
			n.Add(piece, samples[0].Series)
		}
	}
	for _, s := range samples {
		if s.T <= e.From-e.Interval/2 || s.T > e.To {
			continue
		}
		keep(s.T - 1)
		e.Interval = cmp.Or(int64(s.stated), e.Interval)
		e.From, touched = max(e.From, shortOf(s.T, e.Interval)), true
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
