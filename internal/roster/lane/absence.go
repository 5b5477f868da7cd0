package lane

import (
	"cmp"
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// missing is the extent that starts where a series' samples stop.
func (s *series) missing(cause absence.Cause, to int64) absence.Extent {
	e := absence.Extent{Cause: cause, Span: batch.Span{From: shortOf(s.last, s.interval()), To: to}, Interval: s.interval()}
	if s.has(stale) {
		e.From = s.last - 1
	} else if s.has(stamped) {
		e.From = s.beforeNextStamp()
	} else if usual := s.usual(0); cause == absence.Overdue && usual < e.Interval {
		// Its interval was a pause, and it was not waited for that long. A collector may have stopped at any time.
		e.From = shortOf(s.last, usual)
		e.Interval = usual
		if s.sender == evidence.Collector || s.sender == evidence.Export {
			e.From = s.last
			e.Interval = FirstInterval
		}
	} else {
		e.Untimed = e.Interval == 0
	}
	if cause == absence.Failing {
		e.Interval = 0
	}
	return e
}

// fill takes out of a producer's absences the times that samples have arrived for. They are in order.
func (l *Lane) fill(samples []Sample) (changed bool) {
	if l.absences == nil || !slices.ContainsFunc(samples, func(s Sample) bool { return s.T <= l.missingUntil }) {
		return false
	}
	var kept []*absence.Absence
	for _, a := range l.absences {
		rest := a
		isUntimedHole := a.Untimed && (a.Cause == absence.Overdue || a.Cause == absence.Gap)
		for first, end := 0, 0; (a.Interval > 0 || isUntimedHole) && first < len(samples); first = end {
			i := samples[first].Series
			for end < len(samples) && samples[end].Series == i {
				end++
			}
			if !a.Series.Has(i) {
				continue
			}
			late := l.withoutExtras(a.Extent, samples[first:end])
			if len(late) == 0 || l.at(i).missesTurn(a.Extent, late) || !l.shrink(l.timed(a.Extent, i), late) {
				continue
			}
			if rest == a {
				rest = &absence.Absence{Extent: a.Extent, Series: slices.Clone(a.Series), Unlisted: a.Unlisted}
				changed = true
			}
			rest.Series.Remove(i)
		}
		if len(rest.Series) > 0 || rest.Unlisted != nil {
			kept = append(kept, rest)
		}
	}
	if changed {
		l.SetAbsences(kept)
	}
	return changed
}

// revisit replaces the absences that concerns picks by what judge makes of them, series by series. An empty
// span takes one back. Gaps that have been merged are no longer unproven, since they stand for more.
func (in *Intake) revisit(concerns func(absence.Extent) bool, judge func(absence.Extent, int32) absence.Extent) {
	picked := func(a *absence.Absence) bool { return concerns(a.Extent) }
	if !slices.ContainsFunc(in.absences, picked) && !slices.ContainsFunc(in.noted, picked) {
		return
	}
	in.record()
	all := slices.Clone(in.absences)
	changed := false
	var judged absence.Builder
	for n, a := range all {
		if !picked(a) {
			continue
		}
		for i := range a.Series.All {
			if e := judge(a.Extent, i); e != a.Extent {
				if all[n] == a {
					all[n], changed = &absence.Absence{Extent: a.Extent, Series: slices.Clone(a.Series), Unlisted: a.Unlisted}, true
				}
				all[n].Series.Remove(i)
				judged.Add(e, i)
			}
		}
	}
	if changed {
		in.SetAbsences(slices.DeleteFunc(all, func(a *absence.Absence) bool { return len(a.Series) == 0 && a.Unlisted == nil }))
		in.noted = judged
		in.filled = true
	}
}

// timed gives a gap that followed a series' first sample the interval that has since come to be known.
func (l *Lane) timed(e absence.Extent, i int32) absence.Extent {
	if !e.Untimed || e.Cause != absence.Gap || e.Reason == absence.Guessed {
		return e
	} else if e.Interval != 0 { // It followed a failure.
		e.Untimed = false
		return e
	}
	e.Interval = l.at(i).interval()
	if l.at(i).gaps[1] == 0 { // Its one gap is this one, so what is left stands only until its next.
		e.Interval = min(cmp.Or(l.interval, FirstInterval), FirstInterval)
		e.Unproven = true
	}
	e.From = shortOf(e.From, e.Interval)
	e.Untimed = false
	return e
}

// addRest notes what one series' samples leave of an extent, if any of them is in it.
func addRest(n *absence.Builder, e absence.Extent, samples []Sample) (touched bool) {
	if e.Untimed { // Without an interval, the sample may simply be the second.
		i := slices.IndexFunc(samples, func(s Sample) bool { return s.T > e.From && s.T <= e.To })
		if i >= 0 && samples[i].T-e.From > cmp.Or(e.Interval/2, FirstInterval*3/2) {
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
		e.From = max(e.From, shortOf(s.T, e.Interval))
		touched = true
		if s.final && s.resumes != 0 { // What follows its return is still to come.
			e.From = min(max(e.From, s.resumes-1), e.To)
		} else if s.final || s.IsMarker() && e.Cause == absence.Overdue {
			e.From = e.To
		}
	}
	if touched {
		keep(e.To)
	}
	return touched
}

// Absences returns the closed ones. The list is shared.
func (l *Lane) Absences() []*absence.Absence { return l.absences }

// SetAbsences replaces them.
func (l *Lane) SetAbsences(all []*absence.Absence) {
	l.absences = all
	l.missingUntil = absence.LastEnd(all)
	l.Changed = true
}

// record adds to the closed absences those that have been noted.
func (l *Lane) record() {
	if len(l.noted) > 0 {
		l.SetAbsences(l.noted.AddedTo(l.absences, l.Clock))
		l.noted = nil
	}
}

// OpenAbsences are not kept, since they follow from the series and their scrapes. Not all are open.
func (l *Lane) OpenAbsences() []*absence.Absence {
	var open absence.Builder
	if model := &l.lockstep.model; model.status != expected || model.former != 0 {
		l.copyMembers()
	}
	for s := range l.inBulk {
		i := s.column
		if s.former != 0 {
			open.Add(l.slowedOf(i), i)
		}
		switch s.status {
		case delayed: // Progress says how far they have come, so that this need not change with each sample.
			open.Add(absence.Extent{Cause: absence.Delayed, Span: batch.Span{From: batch.Never, To: batch.Forever}}, i)
		case overdue:
			e := l.missingOf(i, absence.Overdue, batch.Forever)
			e.OnlyImported = s.imported() || l.isRemovedByPartner(i)
			open.Add(e, i)
		case failing:
			if !s.inBreak() {
				open.Add(s.missing(absence.Failing, batch.Forever), i)
			}
		}
	}
	l.addSuccessions(&open)
	l.addUnheard(&open)
	l.addContest(&open, batch.Forever)
	return append(open.Done(), l.derivedAbsences()...)
}
