package lane

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/publish"
	"vouch/internal/wire/batch"
)

// A Progress is how far a lane has come as a whole.
type Progress struct {
	State    State
	Complete int64 // just short of the first sample that is waited for, or when it retired
	Newest   int64 // its newest sample
	Heard    int64 // the log time of its last news
	Reviewed int64 // and of its last review
	Interval int64 // the shortest usual one among its series, or 0
	Open     int   // its series that have not ended

	Delay     int64 // the longest usual delay of the series that are waited for
	LateDelay int64 // the same of those that come too late for that, or 0,
	LateSeal  int64 // and how far they are complete
	Waits     bool  // Complete comes from its last review
	Young     bool  // none of the series that are waited for has had three samples
	Untimed   bool  // it is absent, and its interval is not known yet
}

// Progress is as of the last review.
func (l *Lane) Progress() Progress {
	return Progress{State: l.state, Complete: l.complete, Newest: l.newest, Heard: l.heard, Reviewed: l.reviewed, Interval: l.interval, Open: l.open,
		Delay: l.delay.millis(), LateDelay: l.lateDelay.millis(), LateSeal: l.lateSeal, Waits: l.due != batch.Forever, Untimed: l.untimed, Young: l.young}
}

// State is that of Progress.
func (l *Lane) State() State { return l.state }

// Standing is for any column.
func (l *Lane) Standing(column int32) (standing publish.Standing) {
	if !l.Has(column) {
		return publish.Standing{First: batch.Forever, Last: batch.Never}
	}
	s := l.peek(column)
	standing.First = s.first
	standing.Last = s.last
	standing.Interval = s.scrapeInterval()
	standing.Gaps = [2]int64{int64(s.gaps[0]), int64(s.gaps[1])}
	standing.Delay = l.delayOf(s).millis()
	standing.Marker = s.has(stale)
	standing.Dated = s.has(stamped)
	standing.Stray = l.promisesNothing(s)
	standing.Open = s.status < failing
	standing.Delayed = s.status == delayed
	standing.Lacking = s.status == overdue || s.status == failing
	standing.AwaitsUp = s.gaps[0] == 0 && s.sender == evidence.Anonymous && !standing.Stray && !l.Scrapes()
	if l.counts != nil {
		l.addCount(&standing, column)
	}
	return standing
}

// Last is that of Standing.
func (l *Lane) Last(column int32) int64 {
	if !l.Has(column) {
		return batch.Never
	}
	return l.peek(column).last
}

// CompleteOf is just short of the next sample of a series that the lane has.
func (l *Lane) CompleteOf(column int32) int64 {
	if l.counts == nil {
		mark, _ := l.expect(l.peek(column))
		return mark
	}
	mark, _ := l.expectOf(column)
	return mark
}

// scrapeInterval is the former one while the pace is in doubt. A sender that loses every other scrape looks
// slower than it is, and that is just when another's samples are needed.
func (s *series) scrapeInterval() int64 { return min(s.interval(), cmp.Or(int64(s.former), MaxGap)) }

// HeardAt returns the log time of the last news of a series that the lane has.
func (l *Lane) HeardAt(column int32) int64 { return l.peek(column).heardAt() }

// IsUp reports whether the lane has a series, and it is a target's up.
func (l *Lane) IsUp(column int32) bool { return l.ups.Has(column) }

// Ups returns those series, which the caller must not change.
func (l *Lane) Ups() []int32 { return l.upList }

// LacksUp reports whether one of some series is an up that the lane is waiting for in vain.
func (l *Lane) LacksUp(among absence.Set) bool {
	for up := range l.ups.All {
		if s := l.at(up); among.Has(up) && s.status == overdue && !s.imported() {
			return true
		}
	}
	return false
}

// Timed reports whether it is known when the sender's next sample of a series is due.
func (l *Lane) Timed(column int32) bool {
	return l.Has(column) && l.at(column).last != batch.Never && l.at(column).timed()
}

// isTimedByAnother reports whether a live sender that still owes a series has shown its interval.
func (l *Lane) isTimedByAnother(column int32) bool {
	return slices.ContainsFunc(l.Lanes, func(other *Lane) bool {
		return other != l && other.Sender.Kind != evidence.Import && other.Timed(column)
	})
}

// Life returns the steps from the sender's first sample of a series until the series ended for it.
func (l *Lane) Life(column int32) batch.Span {
	if !l.Has(column) {
		return batch.Span{}
	}
	s := l.peek(column)
	if s.last == batch.Never || s.has(stray) {
		return batch.Span{}
	}
	life := batch.Span{From: s.first - 1, To: batch.Forever}
	switch {
	case s.status < failing:
	case s.has(stale):
		life.To = s.last - 1
	case l.countOf(column) != nil:
		life.To = shortOf(s.last, l.countOf(column).Interval())
	default:
		life.To = shortOf(s.last, s.usual(0))
	}
	return life
}

// Failures returns the steps at which an up's newest scrape has failed.
func (l *Lane) Failures(up int32) []batch.Span { return l.scrapes.Failures(up) }

// Away yields the times within their lives for which series had ended, each from one sample to the next.
func (l *Lane) Away(yield func(column int32, between batch.Span) bool) {
	for _, a := range l.away {
		if a.next <= l.at(a.series).last && !yield(a.series, batch.Span{From: a.last, To: a.next}) {
			return
		}
	}
}

// MayHave reports whether a series has gone past a time, and nothing shows that it went past without a sample.
func (l *Lane) MayHave(column int32, t int64, b *batch.Batch) bool {
	if !l.Has(column) || t > l.at(column).last {
		return false
	}
	if b.Kind == batch.Sequenced && l.Sender == evidence.SenderOf(b) && t > l.stream.sealed {
		return false
	}
	// Any other absence stays as it is, and goes on naming the sample.
	return !slices.ContainsFunc(l.absences, func(a *absence.Absence) bool { return a.Untimed && a.Lacks(column, t) })
}

// RefusedUntil bounds the time for which a refused sample is missing, given the next that is taken of its series. It reports false
// if the lane knows too little of that series. The series' own interval may only be a pause.
func (l *Lane) RefusedUntil(column int32, t, next int64) (until int64, known bool) {
	if !l.Has(column) {
		return 0, false
	}
	s := l.at(column)
	if !s.timed() && t >= s.last {
		return 0, false
	}
	if s.gaps[1] == 0 && s.first < t && t < s.last { // Its only gap is then no interval.
		next = min(next, t+max(t-s.first, l.interval)*3/2)
	}
	for _, a := range l.absences {
		if a.Cause == absence.Gap && a.Interval > 0 && a.Lacks(column, t) {
			next = min(next, t+a.Interval*3/2)
		}
	}
	return min(s.nextAfter(t), next-1), true
}

// HasOwnSeries reports whether it is the only lane for which some series has not ended.
func (l *Lane) HasOwnSeries() bool {
	for i, s := range l.all {
		if s.status != ended && l.senders[i] == 1 {
			return true
		}
	}
	return false
}

// Columns yields those that it has, in order.
func (l *Lane) Columns(yield func(int32) bool) {
	for column, place := range l.places {
		if place != 0 && !yield(int32(column)) {
			return
		}
	}
}

// Example returns the labels of its oldest series. It must have one.
func (l *Lane) Example() labels.Labels {
	return l.name(int32(slices.IndexFunc(l.places, func(place int32) bool { return place != 0 })))
}

// LastGap returns the newest of the gaps from which the interval of one of its series is learned.
func (l *Lane) LastGap(column int32) int64 { return int64(l.at(column).gaps[0]) }

// LastTwoGaps is about the time that a series has taken for its newest three samples, and never long.
func (l *Lane) LastTwoGaps(column int32) int64 {
	s := l.peek(column)
	if s.gaps[1] == 0 {
		return FirstInterval
	}
	return min(int64(s.gaps[0])+int64(s.gaps[1]), MaxInterval)
}

// CarriesOnEvenly reports whether each of a series' next samples follows at the gap that it had last.
func (l *Lane) CarriesOnEvenly(samples []Sample) bool {
	s := l.at(samples[0].Series)
	last := s.last
	gap := int64(s.gaps[0])
	for i := range samples {
		next := samples[i].T - last
		if next <= 0 || gap != 0 && max(next-gap, gap-next) > gap/10 {
			return false
		}
		if last != batch.Never {
			gap = next
		}
		last = samples[i].T
	}
	return true
}
