package lane

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
)

// exportsScrapes reports whether the lane is a target that an OpenTelemetry Collector scrapes. Such a target may date its own samples.
func (l *Lane) exportsScrapes() bool { return l.Sender.Kind == evidence.Export && l.HasUp() }

// leaveOut marks the series that an OTLP export does not have. They end a moment after they were due,
// in case this request was only a part of the export.
func (in *Intake) leaveOut() {
	for i := 0; in.interval == 0 && i < len(in.Samples); i++ { // This may be the export that shows it.
		in.interval = in.at(in.Samples[i].Series).usual(0)
	}
	if !in.news || in.batch.Partial || in.stream.splits || in.Unsure || in.interval == 0 {
		return
	}
	if in.endsInFailedScrape() { // The stale markers may be in an export that it has overtaken.
		return
	}
	if len(in.omissions) > 0 && in.showsSplit() {
		in.proveSplit()
		return
	}
	oldest := SpanOf(in.Samples).From
	every, first := batch.Forever, in.interval // the interval of the exports, and that of a series with one sample
	if quickest := in.quickest(); quickest != 0 {
		every = quickest
		first = max(first, min(quickest, MaxInterval))
	}
	var had absence.Set // A series whose sample was refused, or is a repeat, has not been left out.
	for place := 0; (in.Refused > 0 || in.exportsScrapes()) && place < len(in.columns); place++ {
		if from, to := in.batch.Samples.Bounds(place); in.columns[place] >= 0 && from < to {
			had.Add(in.columns[place])
		}
	}
	for i, s := range in.all {
		if had.Has(i) || s.status == ended || s.has(leftOut) {
			continue
		} else if in.countOf(i) != nil { // Its own timestamps do not show which scrapes had it.
			if in.latestHeard > in.heardFor(i) {
				in.noteMissedBefore(i, in.latestHeard)
				s.flags |= leftOut
			}
			continue
		} else if s.last > oldest {
			continue
		} else if usual := s.usual(0); usual*2/3 > every && oldest < shortOf(s.last, usual) { // It is slower, and not due yet.
			continue
		}
		s.flags |= leftOut
		gap, long := oldest-s.last, in.Times.Overdue.Milliseconds()
		if hasRoom(gap, s.interval()) {
			long = 0
		}
		// One late export makes the next gap short.
		drifts := s.gaps[1] != 0 && s.interval() <= MaxInterval && !s.skips(gap, long)
		if gap > s.usual(first)*3/2 && !drifts { // The exports before this one are missing, and may have had it.
			in.noted.Add(s.missing(absence.Overdue, oldest), i)
			if s.heardAt() < in.Restored { // They will never come, and its lookback shows an older value.
				in.noted.Add(lookbackAfter(batch.Span{From: oldest - 1, To: oldest}), i)
			}
		}
	}
}

// endsInFailedScrape reports whether an up is 0, and came with no series but a scraper's own. A program's gauge of that name comes with others.
func (l *Lane) endsInFailedScrape() bool {
	if !l.scrapes.IsFailing() {
		return false
	}
	for i, s := range l.all {
		if s.last > l.newest-oneRound && !s.has(stale|stamped) && !l.isInfo(i) && !scrapes.IsReport(l.metric(i)) {
			return false
		}
	}
	return true
}

// noteOmission takes the sample with which a series is back that exports had ended. A scraper has its own series in every scrape,
// so an export that lacked one was only a part, unless that has lasted for longer than a series is ever waited for.
func (in *Intake) noteOmission(back *Sample) {
	i, s := back.Series, in.at(back.Series)
	in.omissions.Add(absence.Extent{Cause: absence.Delayed, Span: s.missing(absence.Gap, back.T-1).Span, Interval: s.interval()}, i)
	if in.metric(i) == "scrape_series_added" { // It is mostly 0, which a sender may filter out.
		return
	}
	if in.exportsScrapes() && in.reports > len(in.upList) && back.T-s.last <= endAfter && scrapes.IsReport(in.metric(i)) {
		in.lackedReport = true
	}
}

// showsSplit reports whether a scraper's own series is back, or an earlier request had other series of this very export.
func (in *Intake) showsSplit() bool {
	if in.lackedReport {
		return true
	}
	var has absence.Set
	for _, column := range in.columns {
		if column >= 0 {
			has.Add(column)
		}
	}
	exported := SpanOf(in.Samples).To
	for i, s := range in.all {
		if s.last == exported && !has.Has(i) && !s.has(stale) && !in.isInfo(i) {
			return true
		}
	}
	return false
}

// proveSplit is for an OTLP sender that turns out to split its exports over requests. It may have begun to do so with one
// of which a request was lost. So the time for which its exports have lately left out series that are back is named after all.
func (in *Intake) proveSplit() {
	in.stream.splits = true
	in.expireOmissions()
	for _, a := range in.omissions {
		for i := range a.Series.All {
			in.noted.Add(absence.Extent{Cause: absence.Gap, Span: a.Span, Interval: a.Interval}, i)
			in.filled = true
		}
	}
	in.omissions = nil
}

func (l *Lane) expireOmissions() {
	l.omissions = slices.DeleteFunc(l.omissions, func(a *absence.Absence) bool { return len(a.Series) == 0 || a.To+3*a.Interval < l.Through })
}
