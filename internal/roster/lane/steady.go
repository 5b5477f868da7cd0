package lane

import (
	"slices"

	"vouch/internal/prefetch"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/wire/batch"
)

// Nearly every sample is the next of a regular series, just one interval after its last. It teaches a lane only how late it came.
// This file is a short way for those, to the same state as an Intake and a review give.

// isRegular reports whether a series is an ordinary one of a scrape, and has kept exactly to its interval.
func (s *series) isRegular() bool {
	return s.flags == unsealed|regular && s.gaps[0] == s.gaps[1] && s.gaps[0] <= MaxInterval && s.former == 0
}

// HasSteadyScrapes reports whether any of its series can be steady. Those of a sender that jitters, or that passes on its targets' timestamps, are not.
func (l *Lane) HasSteadyScrapes() bool {
	remoteWrite := l.Sender.Kind == evidence.Anonymous || l.Sender.Kind == evidence.Replica
	return remoteWrite && l.state != Retired && l.HasUp() && l.rhythms == nil && l.counts == nil && !l.NoShortcuts
}

// Turns are the times of some scrapes in a row.
type Turns struct {
	First, Last int64
	Count       int
}

// Interval is 0 for a single one.
func (t Turns) Interval() int64 { return (t.Last - t.First) / int64(max(t.Count-1, 1)) }

// AppendSteady appends the places of those columns whose series simply carry on with a value at each of some turns.
func (l *Lane) AppendSteady(places []int32, columns []int32, at Turns) []int32 {
	// In a backlog too, unless its samples may fill a gap or end a break.
	mayBeLate := !l.Shared && at.First > l.missingUntil && !l.scrapes.HasBreaks()
	if late := at.First < l.complete || l.state != Live || at.Count > 1; late && !mayBeLate {
		return places
	}
	worst := expected
	interval := at.Interval()
	if mayBeLate {
		worst = overdue
	}
	carriesOn := func(s *series) bool {
		gap := int64(s.gaps[0])
		return s.isRegular() && s.status <= worst && at.First-s.last == gap && (interval == 0 || interval == gap)
	}
	var members absence.Set
	if l.isFolded() && carriesOn(&l.lockstep.model) {
		members = l.lockstep.members
	}
	for place, column := range columns {
		carried := members.Has(column) || l.Has(column) && carriesOn(l.peek(column))
		if carried && !l.scrapes.IsCount(column) {
			places = append(places, int32(place))
		}
	}
	if n := len(places); n > 0 && l.peek(columns[places[n-1]]).last/bindEvery != at.Last/bindEvery && l.mayOfferTimes(slices.Max(columns)) {
		return places[:0]
	}
	return places
}

// mayOfferTimes takes a batch's last column; see offerTimes.
func (l *Lane) mayOfferTimes(column int32) bool {
	return !l.Has(column) || !l.IsUp(column) && len(l.upsOf(column)) == 0
}

// CarryOn takes the values of such series, each once. The rest of their batch must follow in an Intake.
// It reports whether any was late: then it is not enough to count them towards the next review.
func (l *Lane) CarryOn(columns []int32, at Turns) (late bool) {
	learns := l.learnsDelays()
	late = at.First < l.complete
	carry := func(s *series) {
		if learns {
			s.learnDelay(l.Clock - at.First)
		} else {
			s.lastDelay = s.delay
		}
		if s.status == overdue {
			late = true
			l.Changed = true
		}
		s.hear(l.Clock)
		s.age(l.Position)
		s.last = at.Last
	}
	l.newest = max(l.newest, at.Last)
	var members absence.Set
	if l.isFolded() && l.lockstep.isAmong(columns) {
		members = l.lockstep.members
		carry(&l.lockstep.model)
	} else if l.lockstep.size > 0 && !l.isFolded() {
		l.disband()
	}
	if members != nil && len(columns) == l.lockstep.size {
		return late
	}
	alike := 0
	for _, column := range columns {
		if !members.Has(column) {
			s := l.at(column)
			carry(s)
			alike += int(bit(members == nil || s.isLike(&l.lockstep.model)))
		}
	}
	mayJoin := members != nil && 16*alike > l.size
	if mostlyAlike := 2*alike > l.size; mostlyAlike || mayJoin {
		l.calm++
	}
	if l.calm >= calmScrapes && l.size > fewSeries {
		l.formLockstep()
	}
	return late
}

// isAmong reports whether all members are among some columns, of which none is there twice.
func (c *lockstep) isAmong(columns []int32) bool {
	n := 0
	for _, column := range columns {
		n += int(bit(c.members.Has(column)))
	}
	return n == c.size
}

// spreadUnlessPunctual comes before a pass that can take only punctual series in bulk.
func (v *review) spreadUnlessPunctual() {
	if _, punctual := v.punctual(&v.lockstep.model); !punctual || v.state != Live {
		v.copyMembers()
	}
}

// punctual reports whether a series is steady and well in time, so that a review has nothing to decide about it. due is as in expect.
func (v *review) punctual(s *series) (due int64, ok bool) {
	due = min(s.last, s.heardAt()) + int64(s.gaps[0]) + s.delay.millis()
	return due, s.isRegular() && s.status == expected && due > v.punctualAfter && s.delay.millis() <= v.Wait
}

// IsLarge reports whether the lane has so many series that its scrapes' pieces are worth gathering.
func (l *Lane) IsLarge() bool { return l.size > manySeries }

// HasAll reports whether the sender has had a sample of each of some series.
func (l *Lane) HasAll(columns []int32) bool {
	return l.size == l.Labels.Len() || !slices.ContainsFunc(columns, func(column int32) bool { return !l.Has(column) })
}

// CalmUntil returns the log time before which none of the lane's timers runs out, unless it has news.
func (l *Lane) CalmUntil() int64 {
	switch {
	case l.state == Retired:
		return batch.Forever
	case l.opening.at != 0, l.ReviewIsDue():
		return l.Clock
	case l.state == Absent: // Its next review follows the others' news.
		return batch.Forever
	}
	return max(l.due, l.listening()) + l.Times.Overdue.Milliseconds()/2
}

// Prefetch asks for the memory that steady samples of some columns need: what the lane points to or, with deeper, what that does.
func (l *Lane) Prefetch(columns []int32, deeper bool) {
	l.prefetchSeries(columns, deeper)
	l.scrapes.Prefetch(deeper)
	if !deeper {
		prefetch.Slice(l.lockstep.members)
		prefetch.Slice(l.lockstep.apart)
		prefetch.Slice(l.lockstep.places)
		prefetch.Slice(l.ups)
		prefetch.Slice(l.upList)
		prefetch.Slice(l.senders)
	} else if len(l.upList) > 0 {
		prefetch.Of(&l.places[l.upList[0]])
		prefetch.Of(&l.places[0])
	}
}

// isPlain reports whether a regular series that is not punctual can be judged by its times alone.
func (v *review) isPlain(s *series) bool {
	return v.hasPlain && s.isRegular() && s.gaps[0] > 0 && s.status <= overdue && s.last+endAfter >= v.Through
}

// weighPlain is weigh for such a one. It reports false, and does nothing, if the series may turn out to have ended.
func (v *review) weighPlain(s *series, due int64) bool {
	timely, late := v.timeliness(s, due, v.state == Live)
	if late && (s.status != overdue || v.proves && s.last < v.newest) {
		return false
	}
	v.timely = v.timely || timely
	if s.status != overdue {
		v.waiting++
	}
	return true
}

// sealPlain is seal for such a one, and likewise leaves one that has only now become late.
func (v *review) sealPlain(s *series, due int64, accompanied bool) bool {
	live := v.state == Live
	mark := shortOf(s.last, int64(s.gaps[0]))
	late := accompanied || v.Through > mark
	if live {
		_, late = v.timeliness(s, due, v.revived != v.now)
	}
	if late {
		return s.status == overdue
	}
	v.await(s, waiting{delay: s.delay, lag: s.delay}, mark, due)
	return true
}
