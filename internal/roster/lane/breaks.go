package lane

import (
	"cmp"
	"math"
	"slices"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/format"
)

// The rest of this package judges the time after a value, and takes every stale marker for final. What the time after a
// marker means is for package scrapes to derive. This file gives that the facts, and takes its verdicts.

// maxDerived bounds the absences that are derived. The oldest are merged.
const maxDerived = 96

// facts is a lane, as package scrapes asks about it.
type facts struct{ lane *Lane }

func (f facts) Columns() int                      { return f.lane.Labels.Len() }
func (f facts) Labels(column int32) labels.Labels { return f.lane.name(column) }

func (f facts) Label(column int32, name string) string { return f.lane.Labels.Get(int(column), name) }

func (f facts) Team(column int32) uint32   { return f.lane.teamOf(column) }
func (f facts) Member(column int32) uint64 { return f.lane.memberOf(column) }

func (f facts) MissedUntil(column int32, at int64) (until int64, missed bool) {
	for _, list := range [...][]*absence.Absence{f.lane.absences, f.lane.noted} {
		for _, a := range list {
			if a.Lacks(column, at) {
				return a.To, true
			}
		}
	}
	return 0, false
}

func (f facts) Life(column int32) scrapes.Life {
	if !f.lane.Has(column) {
		return scrapes.Life{First: batch.Forever, Last: batch.Never}
	}
	s := *f.lane.peek(column)
	return scrapes.Life{First: f.lane.firstScrape(column), Last: s.lastScrape(), Interval: s.interval(), Marked: s.has(stale), Heard: f.lane.heardFor(column)}
}

func (l *Lane) judge() scrapes.Judge { return l.scrapes.Judge(facts{l}) }

// inBreak reports whether package scrapes says what a series lacks. A stamped one has its collector's notes instead.
func (s *series) inBreak() bool {
	return !s.has(stamped|isUp) && (s.has(stale) || s.status == failing)
}

func (s Sample) outcome() scrapes.Outcome {
	switch {
	case s.IsMarker():
		return scrapes.Removed
	case s.IsZero():
		return scrapes.Failed
	}
	return scrapes.OK
}

// hearUps takes a batch's samples of up, and whatever else it says of scrapes.
func (in *Intake) hearUps() {
	if len(in.Samples)+in.carried > 0 {
		in.confined = in.batch.Confined
	}
	for i := 0; len(in.ups) > 0 && i < len(in.Samples); i++ {
		if s := &in.Samples[i]; in.ups.Has(s.Series) {
			in.hearUp(s)
		}
	}
	for _, turn := range in.batch.Turns {
		if !in.batch.Confined {
			in.failsAnew = in.failsAnew || turn.Unsaved && turn.Outcome == scrapes.Failed && in.open > 0 && !in.scrapes.FailedAt(turn.At)
			in.scrapes.Hear(turn)
			in.turns = append(in.turns, in.scrapes.RemoveFormer(turn)...)
			in.listens = true
			in.reopened = true
		}
	}
	if len(in.batch.Turns) > 0 {
		in.bare = slices.DeleteFunc(in.bare, in.isAnswered)
	}
	if in.batch.Kind != batch.Push {
		in.hearWhole()
		return
	}
	for _, at := range in.batch.Failing[:min(len(in.batch.Failing), maxDerived)] {
		if at > 0 && at <= in.Clock+in.Ahead && in.scrapes.ToldOf(at) == 0 {
			in.scrapes.Told(at, batch.Forever)
		}
	}
}

// hearWhole notes which of a collector's scrapes the lane has all of. Of the batches that were cut together, only the last moves the seal.
func (in *Intake) hearWhole() {
	b := in.batch
	c := in.stream
	if b.Kind == batch.Resend && b.Partial || b.Kind == batch.Sequenced && c.since != 0 {
		return
	}
	span := batch.Span{From: batch.Forever, To: batch.Never}
	for _, s := range in.Samples {
		if !in.hasStamps(s.Series) {
			span = batch.Span{From: min(span.From, s.T-1), To: max(span.To, s.T)}
		}
	}
	for _, n := range in.notes {
		span = batch.Span{From: min(span.From, n.T-1), To: max(span.To, n.T)}
	}
	switch {
	case span.From > span.To:
	case b.Kind == batch.Sequenced:
		c.since = span.From
	case in.Refused == 0 && !in.Unsure:
		in.scrapes.Whole(span)
	}
}

// hasStamps reports whether the batch says that a series' target dates its samples.
func (in *Intake) hasStamps(i int32) bool {
	n, _ := slices.BinarySearchFunc(in.notes, batch.Note{Series: uint32(i)}, compareNotes)
	return n < len(in.notes) && in.notes[n].Series == uint32(i) && in.notes[n].Kind == batch.Stamped
}

// hearSeal follows a collector's seal. A series whose sample was refused was in its scrape all the same.
func (in *Intake) hearSeal() {
	c := in.stream
	if c.since != 0 && (in.Refused > 0 || in.Unsure) {
		c.since = max(c.since, c.sealed, SpanOf(in.Samples).To)
	}
	if c.since != 0 {
		in.scrapes.Whole(batch.Span{From: c.since, To: c.sealed})
	}
	in.scrapes.Sealed(c.sealed)
}

// tellFailures passes on how a collector's list of failures has changed.
func (l *Lane) tellFailures(before []int64) {
	c := l.stream
	for _, at := range before {
		if at != batch.UnknownTarget && !c.fails(at) {
			l.scrapes.Told(at, max(c.sealed, at+1))
		}
	}
	for _, at := range c.failing {
		if at != batch.UnknownTarget {
			l.scrapes.Told(at, batch.Forever)
		}
	}
}

func (in *Intake) hearUp(s *Sample) {
	changes := in.scrapes.Scraped(s.Series, s.T, s.outcome())
	in.turned = in.turned || changes
	in.reopened = in.reopened || s.Doubtful && in.scrapes.NeedsReview()
	if changes && !s.Doubtful && s.outcome() == scrapes.OK {
		in.noteOpening(s.T)
	}
	in.eventful = in.eventful || in.scrapes.NeedsReview() // A marker may have waited for it.
	if in.speaksOfOthers() {
		in.scrapes.NoteSize(in.open - in.reports)
	}
	if in.isRelayed() {
		in.showTurn(s, changes)
	}
	if in.batch.Origin != 0 && !s.Doubtful {
		in.scrapes.SetOrigin(s.Series, in.batch.Origin, in.batch.Program)
	}
}

// hearBreaks takes a batch's other samples, before they fill gaps or extend their series.
func (in *Intake) hearBreaks() {
	var j *scrapes.Judge // Most batches need none.
	for i := range in.Samples {
		sample := &in.Samples[i]
		s := in.at(sample.Series)
		follows := s.last
		if i > 0 && in.Samples[i-1].Series == sample.Series {
			follows = max(follows, in.Samples[i-1].T)
		}
		switch {
		case s.has(isUp):
		case sample.IsMarker():
			in.hearMarker(sample, follows)
		case sample.Doubtful || follows != s.last || s.status > delayed || s.has(stale):
			if j == nil {
				j = new(in.judge())
			}
			in.hearValue(sample, j)
		case in.scrapes.IsCount(sample.Series):
			in.hearCount(sample)
		}
	}
}

func (in *Intake) hearValue(sample *Sample, j *scrapes.Judge) {
	i := sample.Series
	if s := in.at(i); s.status == ended && in.isRemoteWrite() && in.scrapes.Overrule(i, sample.T) { // It is not back, since it was never away.
		in.setStatus(s, overdue)
	}
	if b, stopped := in.scrapes.Stopped(i); stopped && in.collector() == nil && b.At < sample.T && in.scrapes.ToldOf(b.At) > sample.T {
		in.scrapes.Told(b.At, sample.T) // Only its series show when a failure is over that a pusher has told of.
	}
	if s := in.at(i); s.inBreak() && !sample.Doubtful && in.isRemoteWrite() && in.reports > 0 {
		if recovered := j.Verdict(i).Recovered; recovered != 0 && recovered < sample.T {
			j.Confirm(i, recovered)
		}
	}
	if s := in.at(i); s.status == ended && s.last != batch.Never && in.isRemoteWrite() && !s.has(stray) {
		in.scrapes.Lacked(i, s.last+int64(bit(!s.has(stale))), sample.T)
	}
	in.scrapes.Sample(i, sample.T)
	isNew := in.at(i).last == batch.Never
	if isNew || in.at(i).status > overdue {
		in.noteNewcomer(sample)
	}
	if in.scrapes.IsCount(i) || isNew && in.isRemoteWrite() && in.metric(i) == scrapes.CountName {
		in.hearCount(sample)
	}
}

func (l *Lane) metric(column int32) string {
	return l.Labels.Shapes()[column].Get(model.MetricNameLabel)
}

func (l *Lane) job(column int32) string { return l.Labels.Shapes()[column].Get(model.JobLabel) }

func (in *Intake) hearCount(sample *Sample) {
	if sample.H == nil && 0 <= sample.F && sample.F <= math.MaxInt32 {
		in.scrapes.Counted(sample.Series, sample.T, int32(sample.F))
	}
}

func (in *Intake) hearMarker(marker *Sample, follows int64) {
	i := marker.Series
	b := scrapes.Break{Follows: follows, At: marker.T, Next: batch.Forever}
	if marker.T <= in.at(i).last {
		b = in.around(marker)
	}
	endsAlert := in.GoesBy(format.ResultsOfRules) && in.isRemoteWrite() && scrapes.IsAlert(in.metric(i)) // whatever its host's scrapes do
	b.Proven = endsAlert || in.stamped.Has(i)                                                            // Its collector's notes judge such a one.
	in.scrapes.Stop(i, b)
}

// around finds the samples on either side of a late marker, by the hole that it falls into.
func (in *Intake) around(marker *Sample) scrapes.Break {
	i, s, at := marker.Series, in.at(marker.Series), marker.T
	b := scrapes.Break{Follows: batch.Never, At: at, Next: batch.Forever}
	if at < s.first {
		b.Next = s.first
	}
	for _, a := range in.absences {
		if a.Cause == absence.Gap && !a.Merged && a.From-a.Interval/2 < at && at <= a.To && a.Series.Has(i) {
			b.Next = min(b.Next, a.To+1)
		}
	}
	if a, found := in.awayAt(i, at); found {
		b.Follows = a.last
		b.Next = a.next
	}
	if b.Next == batch.Forever {
		b.Next = at + cmp.Or(int64(marker.stated), s.usual(FirstInterval))
	}
	if marker.resumes != 0 && (marker.stated != 0 || marker.resumes < b.Next || in.inMergedGap(i, at)) {
		b.Next = marker.resumes
	}
	b.Next = min(b.Next, s.last)
	return b
}

func (in *Intake) awayAt(i int32, at int64) (_ awayTime, found bool) {
	if in.awayOf == nil {
		in.awayOf = map[int32][]awayTime{}
		for _, a := range in.away {
			in.awayOf[a.series] = append(in.awayOf[a.series], a)
		}
	}
	for _, a := range in.awayOf[i] {
		if a.last < at && at < a.next {
			return a, true
		}
	}
	return awayTime{}, false
}

func (l *Lane) inMergedGap(i int32, at int64) bool {
	return slices.ContainsFunc(l.absences, func(a *absence.Absence) bool { return a.Merged && a.Lacks(i, at) })
}

// derive brings the lane up to date with its facts. It reports whether that has changed what is missing, or brought a series back that had ended.
func (l *Lane) derive() (changed bool) {
	if l.scrapes.Crowded(l.size) {
		l.scrapes.Trim(facts{l}, l.Clock, l.keep)
	}
	var replaced []Ending
	named := l.scrapes.Review(facts{l}, func(i int32, b scrapes.Break, v scrapes.Verdict) {
		if v.Bare {
			l.noteBare(i, b)
		}
		if v.Replaced != 0 && l.collector() == nil {
			replaced = append(replaced, Ending{Column: i, T: v.Replaced})
		}
		if v.State == scrapes.Ended || !l.Has(i) || l.at(i).status != ended || l.at(i).has(stamped) {
			return
		}
		if v.State == scrapes.Failing {
			l.setStatus(l.at(i), failing)
			changed = true
		} else if l.at(i).has(stale) {
			l.setStatus(l.at(i), overdue)
			changed = true
		}
	})
	if named {
		l.forgetDerived()
	}
	if replaced != nil {
		l.endReplaced(replaced)
		l.derive()
	}
	return changed || named || replaced != nil
}

// restoreDerived is derive for a lane from a checkpoint, whose series have their statuses already.
func (l *Lane) restoreDerived() {
	l.scrapes.Review(facts{l}, func(i int32, b scrapes.Break, v scrapes.Verdict) {
		if v.Bare {
			l.noteBare(i, b)
		}
	})
	l.forgetDerived()
	l.listens = l.listens || l.scrapes.Heard() != nil
	l.showAllTurns()
}

// endReplaced ends a target's series where it began under other labels. A Prometheus dates their markers later, so both would be counted.
func (l *Lane) endReplaced(replaced []Ending) {
	var ups absence.Set
	j := l.judge()
	for _, e := range replaced {
		b, _ := l.scrapes.BreakAfter(e.Column, e.T)
		for _, up := range j.Ups(nil, e.Column) {
			if !ups.Has(up) && l.scrapes.PartingOf(up, b.At).Removed == b.At {
				ups.Add(up)
				l.endings = append(l.endings, Ending{Column: up, T: e.T})
			}
		}
	}
	for _, e := range replaced {
		later, _ := l.scrapes.BreakAfter(e.Column, e.T)
		l.scrapes.Stop(e.Column, scrapes.Break{Follows: later.Follows, At: e.T, Next: batch.Forever, Proven: true})
	}
	l.endings = append(l.endings, replaced...)
}

func (l *Lane) extentOf(a scrapes.Absence) absence.Extent {
	switch a.Cause {
	case scrapes.Gap:
		return absence.Extent{Cause: absence.Gap, Span: a.Span, Interval: cmp.Or(a.Interval, FirstInterval)}
	case scrapes.Unconfirmed:
		return absence.Extent{Cause: absence.Overdue, Span: a.Span, Untimed: true}
	}
	return absence.Extent{Cause: absence.Failing, Span: a.Span, Untimed: a.Cause == scrapes.Starting}
}

// keep takes an absence that will be derived no more.
func (l *Lane) keep(i int32, a scrapes.Absence) {
	if len(l.noted) >= maxDerived/4 { // Or they would be merged.
		l.record()
	}
	l.noted.Add(l.extentOf(a), i)
}

func (l *Lane) forgetDerived() {
	l.derived = nil
	l.Changed = true
}

// derivedAbsences takes a pass over the series that are named, so it waits to be asked.
func (l *Lane) derivedAbsences() []*absence.Absence {
	if l.derived != nil || !l.scrapes.Names() {
		return l.derived
	}
	var all []*absence.Absence
	found := map[scrapes.Absence]*absence.Absence{}
	for i, a := range l.scrapes.Missing {
		if found[a] == nil {
			found[a] = &absence.Absence{Extent: l.extentOf(a)}
			all = append(all, found[a])
		}
		found[a].Series.Add(i)
	}
	slices.SortStableFunc(all, func(a, b *absence.Absence) int { return cmp.Compare(a.To, b.To) })
	for ; len(all) > maxDerived; all = all[1:] {
		hull := batch.Span{From: min(all[0].From, all[1].From), To: all[1].To}
		all[1].Extent = absence.Extent{Cause: absence.Failing, Span: hull, Merged: true, Respites: absence.RespitesBetween(all[0].Extent, all[1].Extent)}
		all[1].Series = all[1].Series.Union(all[0].Series)
	}
	l.derived = all
	return all
}
