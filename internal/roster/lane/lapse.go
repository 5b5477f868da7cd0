package lane

import (
	"slices"

	"github.com/prometheus/common/model"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
)

// Silence proves nothing, and yet a Prometheus sends nothing for a job that is removed, and a sender that is replaced
// says no goodbye. So a silent series lapses, but only once somebody who would know has carried on without it.

// lapses is what one review has found out about who carries on. Each is nil until it is needed.
type lapses struct {
	lapsed   int64 // now, if a series has lapsed that nobody else has. The lane must not retire before that
	unmarked map[int32]bool
	live     []liveUp
	newestOf map[source]int64
	others   map[*Lane]*scrapes.Judge
	byHash   map[uint64]int32 // see find
}

// isSilent reports whether a sender has sent nothing for as long as makes a series overdue.
func (l *Lane) isSilent() bool {
	heard := l.heard
	if l.stream != nil {
		heard = max(l.stream.heard, l.stream.opened)
	}
	return l.Clock > max(heard, l.listening())+l.Times.Overdue.Milliseconds()
}

// hasWaited reports whether the log has been listening for endAfter since a time.
func (v *review) hasWaited(since int64) bool {
	away := int64(0)
	for _, outage := range v.Outages { // No sender could have come through then.
		away += max(0, outage.To-max(outage.From, since))
	}
	return v.now > max(since+away+endAfter, v.listening()+v.overdue)
}

// abandoned reports whether an overdue series' producer has carried on without it for long enough.
func (v *review) abandoned(s *series) bool {
	usual := s.usual(v.interval)
	return v.Through > s.last+usual+endAfter && v.hasWaited(max(s.heardAt()+usual, v.Returned))
}

// mayLapse reports whether what has carried on speaks for a series. Another cluster, a prober or another collector does not.
func (v *review) mayLapse(i int32) bool {
	s := v.at(i)
	switch {
	case s.imported():
		return !v.FailsElsewhere()
	case !v.proves, !s.has(isUp) && v.judged.Fails(i, s.last):
		return false
	case v.collector() != nil:
		return v.mayLapseForCollector(i)
	case s.has(isUp):
		return v.isRemovedUnmarked(i)
	}
	ups := v.upsOf(i)
	if len(ups) == 0 {
		by := source{member: v.memberOf(i)}
		if v.judged.MayHaveUnsavedUp(i) {
			by.team = v.speaksFor(i)
		}
		return v.carriedOn()[by] > s.last+endAfter
	}
	return !slices.ContainsFunc(ups, func(up int32) bool { return v.at(up).status == overdue && !v.isRemovedUnmarked(up) })
}

// mayLapseForCollector has the series of a collector that has died wait for it, unless another has taken its place.
func (v *review) mayLapseForCollector(i int32) bool {
	if !v.isSilent() {
		return !v.stream.fails(batch.UnknownTarget) && v.hasWaited(v.stream.opened)
	}
	if ups := v.upsOf(i); len(ups) > 0 {
		return !slices.ContainsFunc(ups, func(up int32) bool { return v.at(up).status != ended })
	}
	succeeded := false
	for _, other := range v.Lanes {
		if c := other.collector(); c != nil && !other.isSilent() {
			if c.fails(batch.UnknownTarget) {
				return false
			}
			succeeded = succeeded || other.oldest > v.stream.sealed
		}
	}
	return succeeded
}

// isRemovedUnmarked reports whether a pushed up that has fallen silent may be of a job that its sender has dropped or relabelled.
func (v *review) isRemovedUnmarked(up int32) bool {
	if removed, known := v.unmarked[up]; known {
		return removed
	}
	s := v.at(up)
	origin, program := v.scrapes.Origin(up)
	removed := false
	anyUp := false
	sameJob := false
	for _, live := range v.liveUps() {
		anyUp = true
		replaces := v.job(live.up) == v.job(up) && v.memberOf(live.up) == v.memberOf(up)
		sameJob = sameJob || replaces
		theirOrigin, theirProgram := live.lane.scrapes.Origin(live.up)
		switch began := live.lane.at(live.up).first; {
		case origin != 0 && origin != theirOrigin:
		case min(program, theirProgram) != 0 && program != theirProgram && !s.mayHandOverAt(began):
		case replaces && began > s.last, v.withoutJob(live.up) == v.withoutJob(up):
			removed = true
		}
	}
	member := source{member: v.memberOf(up), team: v.speaksFor(up)}
	if !sameJob && v.carriedOn()[source{member.member, member.team, v.job(up), true}] > s.last+endAfter { // Only the up is no longer sent.
		removed = true
	}
	if !anyUp && v.carriedOn()[member] > s.last+endAfter {
		removed = true
	}
	if v.unmarked == nil {
		v.unmarked = map[int32]bool{}
	}
	v.unmarked[up] = removed
	return removed
}

// mayHandOverAt reports whether another program that began at a time may be the upgrade of a silent up's sender.
// One that has run beside it for most of its life, or for longer than a series takes to lapse, is a second sender.
func (s *series) mayHandOverAt(began int64) bool {
	return s.last-began < min(began-s.first, endAfter)
}

func (l *Lane) withoutJob(i int32) uint64 {
	hash, _ := l.Labels.Shapes()[i].HashWithoutLabels(nil, model.JobLabel)
	return hash
}

// A liveUp is one that is on time for some lane.
type liveUp struct {
	lane *Lane
	up   int32
}

// liveUps returns the first few.
func (v *review) liveUps() []liveUp {
	const most = 256
	if v.live != nil {
		return v.live
	}
	v.live = []liveUp{}
	for _, l := range v.Lanes {
		for up := range l.ups.All {
			if s := l.at(up); l.state == Live && s.status <= delayed && !s.has(stale) && len(v.live) < most {
				v.live = append(v.live, liveUp{l, up})
			}
		}
	}
	return v.live
}

// A source is a member of the producer, or one job of that in the lane under review.
type source struct {
	member uint64
	team   int64 // see speaksFor
	job    string
	ofJob  bool
}

// speaksFor tells teams' series apart while a confined token is sending, and is 0 otherwise. One team cannot show that another's up is removed.
func (l *Lane) speaksFor(i int32) int64 {
	if !l.confined || l.TeamOf == nil {
		return 0
	}
	return int64(l.teamOf(i)) + 1
}

// carriedOn returns each source's newest sample.
func (v *review) carriedOn() map[source]int64 {
	if v.newestOf != nil {
		return v.newestOf
	}
	v.newestOf = map[source]int64{}
	note := func(key source, at int64) { v.newestOf[key] = max(v.newestOf[key], at) }
	for _, l := range v.Lanes {
		for i, s := range l.all {
			member, team := l.memberOf(i), v.speaksFor(i)
			note(source{member: member}, s.last)
			if team != 0 {
				note(source{member: member, team: team}, s.last)
			}
			if l == v.Lane {
				note(source{member, team, l.job(i), true}, s.last)
			}
		}
	}
	return v.newestOf
}

// yields ends a series for a sender that has fallen silent on it, if another sender has shown what became of it. It reports whether it has.
func (v *review) yields(i int32) bool {
	s := v.at(i)
	if s.status == failing && !v.isQuietOn(i) {
		return false
	}
	lacked := batch.Forever
	sure := false
	for _, other := range v.Lanes {
		if other == v.Lane || other.Sender.Kind == evidence.Import {
			continue
		}
		if v.endIfUnlabelled(i, other) {
			return true
		}
		if v.isRemovedBySuccessor(other, i) {
			if v.isSilent() && v.hasWaited(s.heardAt()+s.usual(v.interval)) {
				v.lapsed = v.now
				v.end(i, v.now)
				v.endAt(i, v.now) // The other's marker has waited for this lane.
				return true
			}
		} else if other.Has(i) && other.at(i).lastScrape() > s.lastScrape() {
			if v.yieldsTo(other, i) {
				return true
			}
		} else if at, attested := v.lackedBy(other, i); at != batch.Forever {
			lacked = min(lacked, at)
			sure = sure || attested
		}
	}
	if sure {
		v.endBy(i, lacked, true)
	}
	return sure
}

// yieldsTo is for another lane that has had the series since.
func (v *review) yieldsTo(other *Lane, i int32) bool {
	s := v.at(i)
	theirs := other.at(i)
	marked := theirs.status == ended && (theirs.has(stale) || theirs.has(stamped) || other.hasProvenEnd(i, s.last)) && !other.isUnconfirmed(i)
	catchesUp := v.now <= s.heardAt()+v.overdue
	switch {
	case s.imported(): // History is owed only up to where the series is live, or the rest of the history ends.
		if s.inBreak() {
			v.end(i, max(theirs.first, v.newest+s.interval())-1)
		} else {
			v.noteMissedBefore(i, max(theirs.first, v.newest))
			v.setStatus(s, ended)
		}
	case theirs.status == ended && v.isQuietOn(i) && (v.isFollowedBy(other, i) || marked && !catchesUp && other.hasReached(i, theirs.last)):
		v.endAfter(other, i)
	case marked && v.isPartner(other) && v.hasWaited(theirs.heardAt()) && !v.judged.Fails(i, s.last):
		v.lapsed = v.now
		v.end(i, v.now)
	case theirs.status != ended && theirs.status != overdue && other.state == Live && v.hasWaited(s.heardAt()+s.usual(v.interval)):
		v.end(i, v.now)
	default:
		return false
	}
	return true
}

// hasProvenEnd reports whether a collector has had a series until one of its whole scrapes after a time lacked that. This says as much as its marker would have.
func (l *Lane) hasProvenEnd(i int32, after int64) bool {
	b, stopped := l.scrapes.Stopped(i)
	return stopped && !b.Inherited && b.At > after && l.collector() != nil && l.Has(i) && l.at(i).status == ended && !l.at(i).has(stale)
}

// isUnconfirmed reports whether a series is still named because it did not come back with its target.
func (l *Lane) isUnconfirmed(i int32) bool {
	return slices.ContainsFunc(l.scrapes.MissingOf(i), func(a scrapes.Absence) bool { return a.Cause == scrapes.Unconfirmed && a.To > l.Clock })
}

func (l *Lane) isPartner(other *Lane) bool {
	return l.Sender.Kind == evidence.Replica && other.Sender.Kind == evidence.Replica
}

// isRemovedByPartner reports whether the other replica, or the next collector, has since ended a series that this one is silent on. That pages nobody.
func (l *Lane) isRemovedByPartner(i int32) bool {
	return l.Shared && slices.ContainsFunc(l.Lanes, func(other *Lane) bool {
		if l.isRemovedBySuccessor(other, i) {
			return true
		}
		return l.isPartner(other) && other.Has(i) && other.at(i).status == ended && other.at(i).has(stale) && other.at(i).last > l.at(i).last
	})
}

// isQuietOn reports whether the lane has no news of a series' target either. Otherwise only one of its queues may have stalled.
func (v *review) isQuietOn(i int32) bool {
	if v.collector() != nil {
		return v.isSilent()
	}
	return v.state != Live || slices.ContainsFunc(v.upsOf(i), func(up int32) bool { return v.at(up).status == overdue })
}

// hasReached reports whether a scrape of a series' target has succeeded since a time.
func (l *Lane) hasReached(i int32, since int64) bool {
	ups := l.upsOf(i)
	if len(ups) == 0 {
		return l.newest > since
	} else if l.opening.at > since { // The series may be in another piece of that scrape.
		return false
	}
	return slices.ContainsFunc(ups, func(up int32) bool { return l.scrapes.PartingOf(up, batch.Forever-1).Reached >= since })
}

// isFollowedBy reports whether another collector took a series' target over only once this one had gone. Two that run side by side need not keep the same series.
func (l *Lane) isFollowedBy(other *Lane, i int32) bool {
	if l.collector() == nil || other.collector() == nil {
		return false
	}
	s := l.at(i)
	lately := batch.Span{From: max(l.oldest, l.newest) - 2*s.usual(FirstInterval), To: max(l.newest, l.stream.sealed+l.stream.held-1)}
	if ups := other.upsOf(i); len(ups) > 0 {
		return !slices.ContainsFunc(ups, func(up int32) bool { return other.scrapes.ScrapedIn(up, lately) })
	}
	return other.oldest > lately.To
}

// isRemovedBySuccessor reports whether such a collector has let the target go again. That does not show that this one has: it may only be cut off.
func (l *Lane) isRemovedBySuccessor(other *Lane, i int32) bool {
	if other == l || !l.isFollowedBy(other, i) || other.newest <= l.newest {
		return false
	} else if l.isEarlierRunOf(other) {
		return false
	}
	ups := other.upsOf(i)
	if len(ups) == 0 {
		return other.Has(i) && other.open == 0
	}
	return !slices.ContainsFunc(ups, func(up int32) bool { return !other.at(up).has(stale) })
}

// lackedBy returns the time of a whole scrape without a series, by a collector that has taken this one's place, or
// batch.Forever. It is attested once that collector has gone on for long enough.
func (v *review) lackedBy(other *Lane, i int32) (at int64, attested bool) {
	s := v.at(i)
	if s.has(isUp) || !v.isQuietOn(i) || !v.isFollowedBy(other, i) && !other.hasProvenEnd(i, s.last) || !v.isOnTurn(i) {
		return batch.Forever, false
	}
	if v.others[other] == nil {
		if v.others == nil {
			v.others = map[*Lane]*scrapes.Judge{}
		}
		v.others[other] = new(other.judge())
	}
	lack, found := v.others[other].Lacks(i, s.lastScrape()+s.slack(), func(w int32) bool { return v.stoppedWith(s, w) })
	if _, inherited := other.scrapes.Stopped(i); !found || lack.Outcome == scrapes.Failed && !inherited {
		return batch.Forever, false
	}
	return lack.At, other.attests(lack, s)
}

// stoppedWith is wasBeside for a lane that is silent.
// Without markers, the times are too rough to tell one failure from another.
func (l *Lane) stoppedWith(s *series, other int32) bool {
	vague := s.has(stamped) && s.status == failing && l.stream.failures() > 1
	return !vague && l.wasBeside(s, other)
}

// endAfter ends a series that another sender has had since, and has ended. If that one has a stale marker, it has waited for this lane.
func (v *review) endAfter(other *Lane, i int32) {
	theirs := other.at(i)
	b, stopped := other.scrapes.Stopped(i)
	switch s := v.at(i); {
	case theirs.has(stale):
		v.endBy(i, theirs.last, true)
	case stopped:
		v.endBy(i, b.At, true)
	case s.status == failing:
		v.end(i, theirs.lastScrape())
	default:
		v.noteMissedBefore(i, theirs.lastScrape())
		v.giveUpTarget(i, theirs.last)
		v.setStatus(s, ended)
	}
}

// endBy ends a series at the time of a scrape in another lane. That is hearsay unless its sender is the same.
func (v *review) endBy(i int32, at int64, hearsay bool) {
	if s := v.at(i); s.has(stale) || s.status == failing {
		v.end(i, at-1)
		return
	}
	if s := v.at(i); s.timed() && at-s.lastScrape() > s.interval()+jitter(s.interval())+s.slack() { // No value follows, so this is no seam.
		v.noted.Add(v.missingOf(i, absence.Gap, at-1), i)
	} else {
		v.noteMissedBefore(i, at)
	}
	v.scrapes.GiveUpTarget(i, at)
	v.endAt(i, at)
	v.endings[len(v.endings)-1].Hearsay = hearsay
	v.stopped = append(v.stopped, stop{i, scrapes.Break{Follows: v.at(i).last, At: at, Next: batch.Forever, Proven: true, Inherited: hearsay}})
}

// Unheard is for a series that another sender's scrape has ended at a time. It returns the steps for which this one may yet turn out
// to have it: until its own next turn if it has been heard since, and otherwise until it lapses. heardThrough is from HeardThrough.
// A silent collector is waited for only if it may be cut off.
func (l *Lane) Unheard(column int32, ended, heardThrough int64) absence.Extent {
	c := l.collector()
	heard := heardThrough >= ended || c != nil && c.sealed >= ended
	isExcused := c != nil && !heard && !l.mayBeCutOff()
	if isExcused || !l.Has(column) || l.Sender.Kind == evidence.Export || l.isWholeImport() {
		return absence.Extent{}
	}
	until := min(l.newest, ended) + endAfter
	if heard {
		until = shortOf(l.at(column).last, l.at(column).usual(0))
	}
	if until <= ended || l.Last(column) >= ended {
		return absence.Extent{}
	}
	return absence.Extent{Cause: absence.Overdue, Span: batch.Span{From: ended - 1, To: until}, Untimed: true}
}

// mayBeCutOff is for a silent collector. It has not stopped in order, and no other has begun in its place.
func (l *Lane) mayBeCutOff() bool {
	isSuccessor := func(other *Lane) bool { return other.collector() != nil && other.stream.opened >= l.stream.heard }
	return l.OwesGoodbye() && !slices.ContainsFunc(l.Lanes, func(other *Lane) bool { return other != l && isSuccessor(other) })
}

// isEarlierRunOf reports whether another collector has begun on this one's host and path since its last word, as after the loss of its folder.
func (l *Lane) isEarlierRunOf(other *Lane) bool {
	own, theirs := l.collector(), other.collector()
	return own != nil && theirs != nil && own.place != 0 && own.place == theirs.place && theirs.opened >= own.heard
}

// HeardThrough is how far all of a sender's queues have come. One is behind if it lacks a series that another sender goes on with.
func (l *Lane) HeardThrough() int64 {
	through := l.newest
	if !l.Shared {
		return through
	}
	for s := range l.inBulk {
		goesOn := func(other *Lane) bool { return other.Has(s.column) && other.peek(s.column).status <= delayed }
		if s.status == overdue && s.remoteWritten() && s.last < through && slices.ContainsFunc(l.Lanes, goesOn) {
			through = s.last
		}
	}
	return through
}

// addUnheard names such series. They do not count against coverage.
func (l *Lane) addUnheard(open *absence.Builder) {
	through := l.HeardThrough()
	if !l.Shared || through >= l.Through {
		return
	}
	l.addUnimported(open)
	if !l.scrapes.HasBreaks() {
		return
	}
	for i, ended := range l.scrapes.Hearsay {
		open.Add(l.Unheard(i, ended, through), i)
	}
}
