package lane

import (
	"slices"

	"vouch/internal/promql/shape"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
)

// Retire ends all of a lane's series at a time.
func (l *Lane) Retire(at int64) {
	for i := range l.all {
		l.end(i, at)
	}
	l.endContest()
	l.derive()
	l.complete = at
	l.arrivalStats = arrivalStats{lateSeal: batch.Forever}
	l.setState(Retired)
	l.record()
}

// SignOff ends a collector's series, where its last seal left them.
func (l *Lane) SignOff() {
	c := l.stream
	at := min(c.sealed, l.Clock)
	if c.seq == 0 { // It has come back and made no seal, so the last one says nothing of the time in which it was away.
		at = max(at, c.opened)
	}
	told := c.failing
	c.failing = nil
	l.tellFailures(told)
	j := l.judge()
	for i, s := range l.all {
		if s.inBreak() && j.Verdict(i).State == scrapes.Ended { // It is not given up, since another collector may yet find its target failing.
			l.setStatus(s, ended)
		}
		if c.seq == 0 && s.last < l.Restored && s.status != ended && !s.has(stale|stamped) { // A restore has lost its marker.
			l.endings = append(l.endings, Ending{Column: i, T: max(at, s.last+1)})
		}
		since, interval := at-s.lastScrape(), s.interval()
		missed := s.has(unsealed) && interval > 0 && since > interval+jitter(interval)+s.slack()
		if s.status != expected || s.inBreak() { // The seal speaks for the others.
			l.end(i, at)
		} else if missed || s.skips(since, l.Times.Overdue.Milliseconds()) { // But not for the time in which no collector ran.
			l.noted.Add(s.missing(absence.Overdue, at), i)
		}
		if s.status != ended {
			l.scrapes.GiveUpTarget(i, at)
		}
		l.setStatus(s, ended)
	}
	if l.state != Retired {
		l.Retire(at)
	}
	l.record()
}

// slack is the most by which a series' lastScrape can be off.
func (s *series) slack() int64 { return rounding * int64(bit(s.has(stamped))) }

// LoseUntil is for a lane from a backup. Its sender may have had samples acknowledged since, which it will not send again.
// leftOut are the series that it had already been seen to leave out.
func (l *Lane) LoseUntil(restored, sealed int64, leftOut absence.Set) {
	for i, s := range l.all {
		if s.status == ended {
			continue
		}
		e := l.missingOf(i, absence.Gap, restored)
		e.OnlyImported = s.imported()
		if !leftOut.Has(i) {
			e.Reason = absence.Lost
		}
		if !l.steady(s) { // Its interval may be a pause, and says neither when a sample was due nor which makes that good.
			e.From = min(e.From, max(s.last, min(sealed, l.Clock)))
			e.Interval = 0
			e.Untimed = false
		}
		l.noted.Add(e, i)
	}
	l.record()
}

// HasUndecided reports whether a lane that is not live has series that a review may end.
func (l *Lane) HasUndecided() bool {
	if l.state == Absent && l.open > 0 && slices.ContainsFunc(l.Lanes, func(other *Lane) bool { return other.state == Retired }) {
		return true
	}
	return l.state == Absent && l.hasAny(func(s *series) bool { return s.status == overdue || s.status == failing })
}

// Tidy drops what no late sample can need any more.
func (l *Lane) Tidy() {
	l.trimAway()
	l.expireOmissions()
	l.scrapes.Trim(facts{l}, l.Clock, l.keep)
	l.derive()
	l.record()
}

// Shrink frees what memory it can, and changes nothing else.
func (l *Lane) Shrink() {
	if l.state == Retired && !l.isFolded() && l.size > fewSeries {
		l.formLockstep()
	}
	if cap(l.series) > l.size*5/4 { // Growing has left room for half as many again.
		l.series = slices.Clone(l.series)
	}
}

// BeforeForgetting keeps the absences that are derived for some series, or from their scrapes.
func (l *Lane) BeforeForgetting(old absence.Set) {
	l.scrapes.Settle(facts{l}, old.Has, l.keep)
	l.derive()
	l.record()
}

// Renumber moves each column i to places[i], or forgets it if that is negative. Those have ended. old has the labels by the former numbers.
func (l *Lane) Renumber(places []int32, old shape.List) {
	l.disband()
	all := l.series
	stays := func(place int) bool { return places[all[place].column] >= 0 }
	l.rhythms = kept(l.rhythms, stays)
	l.counts = kept(l.counts, stays)
	l.series = kept(all, stays)
	l.size = len(l.series)
	l.places = nil
	l.ups = nil
	l.upList = nil
	l.reports = 0
	for place := range l.series {
		l.series[place].column = places[l.series[place].column]
		l.locate(place)
	}
	l.SetAbsences(absence.Renumbered(l.absences, places, old))
	for i, a := range l.omissions {
		l.omissions[i] = &absence.Absence{Extent: a.Extent, Series: a.Renumber(places, old).Series}
	}
	for _, e := range l.TakeEndings() {
		if places[e.Column] >= 0 {
			l.endings = append(l.endings, Ending{Column: places[e.Column], T: e.T})
		}
	}
	l.renumberAway(places)
	l.scrapes.Renumber(places)
	l.derived = nil
	l.derive()
}
