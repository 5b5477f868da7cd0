package lane

import (
	"slices"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// An import is history. Its sender sees all of it, and so states each series' interval, which a few minutes of samples
// would not show. And a series that only an import has sent is not expected now, so its silence pages nobody: the
// target may have been removed last week, or the rest of the import may be on its way.

func (s *series) imported() bool { return s.sender == evidence.Import }

// readIntervals gives each of an import's samples, which are in order, the interval of the last note at or before it.
// The note that follows a stale marker says when its series is back, and one after a series' last value that the import has more.
func (in *Intake) readIntervals() {
	var notes []batch.Note
	for _, n := range in.batch.Samples.Notes {
		if i := in.columns[n.Series]; i >= 0 && n.Kind == batch.Scraped {
			n.Series = uint32(i)
			notes = append(notes, n)
		}
	}
	slices.SortStableFunc(notes, compareNotes)
	var last batch.Note
	for i := range in.Samples {
		s := &in.Samples[i]
		for len(notes) > 0 && compareNotes(notes[0], batch.Note{Series: uint32(s.Series), T: s.T}) <= 0 {
			last = notes[0]
			notes = notes[1:]
		}
		if last.Series == uint32(s.Series) {
			s.stated = int32(min(last.Interval, MaxGap))
		}
		switch {
		case len(notes) == 0 || notes[0].Series != uint32(s.Series):
		case s.IsMarker():
			s.resumes = notes[0].T
		default:
			in.promised = max(in.promised, notes[0].T)
		}
	}
	in.Changed = in.Changed || in.Shared && !in.isWholeImport()
}

// isWholeImport reports whether the lane is an import's, and has all that this has announced.
func (l *Lane) isWholeImport() bool {
	return l.Sender.Kind == evidence.Import && l.promised <= l.newest
}

// addUnimported names the time after the last samples of an import that has stopped. A live sender's scrape may have ended a series that it still has.
func (l *Lane) addUnimported(open *absence.Builder) {
	if l.Sender.Kind != evidence.Import || l.isWholeImport() {
		return
	}
	for i, s := range l.all {
		if s.status == ended && !s.has(stale) && s.last != batch.Never {
			e := s.missing(absence.Overdue, s.last+endAfter)
			e.Untimed = true
			open.Add(e, i)
		}
	}
}

// learnStated gives an interval to the series that have one live sample, where their history leads up to that.
func (in *Intake) learnStated() {
	if !in.batch.Imported {
		return
	}
	for _, late := range in.Samples {
		s := in.at(late.Series)
		interval := int64(late.stated)
		if s.gaps[0] == 0 && late.T < s.last && s.last-late.T <= interval*3/2 && !late.IsMarker() {
			s.setInterval(interval)
			in.Changed = true
			in.reopened = true
		}
	}
}

// extendImported is extend, for a sample of an import.
func (in *Intake) extendImported(sample *Sample, first bool) {
	s := in.at(sample.Series)
	in.extend(sample, first)
	if sample.stated != 0 {
		s.setInterval(int64(sample.stated))
	}
}

// continueHistory comes with a pushed series' second sample. If imported history leads up to its first, its sender is most
// likely the Prometheus that the history is from. So the gap between the two is judged by the interval that it had there.
func (in *Intake) continueHistory(s *series) {
	if !s.remoteWritten() || !in.history.Has(s.column) {
		return
	}
	if past := in.history.at(s.column); past.gaps[1] != 0 && !past.has(stale) && s.first-past.last <= past.interval()*3/2 {
		s.setInterval(past.interval())
	}
}
