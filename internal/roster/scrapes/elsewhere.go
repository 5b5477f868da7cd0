package scrapes

import (
	"cmp"
	"slices"

	"vouch/internal/wire/batch"
)

// This file is a lane's part in what concerns other lanes: targets that are other producers', and series that are other senders'.

// elsewhere is the column of an up that is another producer's. Of such a target a lane has only the turns that it needs.
const elsewhere Column = -1

// maxElsewhere bounds those targets. Each team has as many again for its unsaved ones.
const maxElsewhere = maxStrangers / 2

// own returns the producer's own targets.
func (l *Lane) own() []target {
	first, _ := l.find(0)
	return l.targets[first:]
}

// isAwaited reports whether the lane will hear of every turn that it needs.
func (t *target) isAwaited() bool { return t.up != elsewhere || t.bound }

// IsBound reports whether another producer's target has been seen to feed the lane.
func (l *Lane) IsBound() bool {
	return slices.ContainsFunc(l.others(), func(t target) bool { return t.bound })
}

// SucceededElsewhere reports whether the lane is bound, and each of those targets has had a good scrape at just some time.
func (l *Lane) SucceededElsewhere(at int64) bool {
	return l.IsBound() && !slices.ContainsFunc(l.others(), func(t target) bool {
		outcome, found := t.turns.at(at)
		return t.bound && (!found || outcome != OK)
	})
}

// Hear takes a turn of another producer's target.
func (l *Lane) Hear(turn batch.Turn) {
	i, known := l.findOther(turn.Target)
	if known && turn.Counts {
		addCount(&l.targets[i].stated, turn.At, turn.Samples)
		l.allChanged = true
	}
	if turn.Counts || !known && !l.makeRoomFor(turn) {
		return
	}
	if !known {
		i, _ = l.findOther(turn.Target)
		l.targets = slices.Insert(l.targets, i, target{up: elsewhere, feed: turn.Target})
		l.members = members{}
	}
	l.targets[i].bound = l.targets[i].bound || turn.Binds
	l.targets[i].unsaved = l.targets[i].unsaved || turn.Unsaved
	if turn.Outcome == Removed && !l.targets[i].turns.has(turn.At) {
		l.takeBackGivingUp(&l.targets[i], turn.At)
	}
	l.targets[i].turns.add(turn.At, turn.Outcome)
	l.overlong = l.overlong || len(l.targets[i].turns) > maxRuns+keptRuns
	l.allChanged = true
}

func (l *Lane) findOther(feed uint64) (int, bool) {
	return slices.BinarySearchFunc(l.others(), feed, func(t target, feed uint64) int { return cmp.Compare(t.feed, feed) })
}

func (l *Lane) dropOther(place int) {
	l.targets = slices.Delete(l.targets, place, place+1)
	l.members = members{}
	l.allChanged = true
}

func (t *target) isRemoved() bool { return t.turns[len(t.turns)-1].value == Removed }

// makeRoomFor reports whether a new target fits. A team's unsaved one may take the place of its stalest that is over.
func (l *Lane) makeRoomFor(turn batch.Turn) bool {
	newcomer, alike, stalest := target{feed: turn.Target}, 0, -1
	for place, t := range l.others() {
		if t.unsaved != turn.Unsaved || t.unsaved && t.team() != newcomer.team() {
			continue
		}
		alike++
		isOver := t.isRemoved() || t.turns.last() < turn.At-lookback
		isStalest := stalest < 0 || t.turns.last() < l.targets[stalest].turns.last()
		if t.unsaved && isOver && isStalest && !l.explainsOpenBreak(&t) {
			stalest = place
		}
	}
	if alike >= maxElsewhere && stalest >= 0 {
		l.dropOther(stalest)
		alike--
	}
	return alike < maxElsewhere
}

// explainsOpenBreak reports whether a series is still named for a failure that began with one of a target's turns.
func (l *Lane) explainsOpenBreak(t *target) bool {
	for c, named := range l.named {
		isOpen := slices.ContainsFunc(named, func(a Absence) bool { return a.To == batch.Forever })
		if p := l.open(c); isOpen && p != nil && t.sharesTime(*p) {
			return true
		}
	}
	return false
}

// UnsavedFailures yields the last turn of each failing target whose up is not saved, and its interval, or 0 if that is not known.
func (l *Lane) UnsavedFailures(yield func(last, interval int64) bool) {
	for _, t := range l.others() {
		if !t.unsaved || !t.fails() {
			continue
		}
		last, interval := t.turns.last(), int64(0)
		if before := t.turns.before(last); before != batch.Never {
			interval = last - before
		}
		if !yield(last, interval) {
			return
		}
	}
}

// takeBackGivingUp is for a target's removal that the collector's sign-off has overtaken, as it mostly does, since a relay takes a moment.
// In the other order its series would have ended on proof. They would not have been given up, and its next sender's failures would name them.
func (l *Lane) takeBackGivingUp(t *target, removed int64) {
	if !l.Attested || removed > l.sealed {
		return
	}
	for _, c := range l.pauses.columns() {
		if p := l.open(c); p != nil && t.turns.has(p.At) && p.until > t.turns.before(removed) {
			l.ownOpen(c).until = batch.Forever
		}
	}
}

// Heard returns the turns that Hear has taken, as far as they are kept.
func (l *Lane) Heard() (turns []batch.Turn) {
	for _, t := range l.others() {
		for _, r := range t.turns {
			for n := max(0, int64(r.gaps)-keptRuns); n <= int64(r.gaps); n++ {
				turns = append(turns, batch.Turn{Target: t.feed, At: r.time(n), Outcome: r.value, Binds: t.bound})
			}
		}
	}
	return turns
}

// trimElsewhere drops the targets that no break can rest on, and that will have no more turns for the lane.
func (l *Lane) trimElsewhere(now int64) {
	oldest := now - breakLife
	isOver := func(t target) bool {
		return t.up == elsewhere && t.turns.last() < oldest && (!t.bound || t.isRemoved())
	}
	if !slices.ContainsFunc(l.targets, isOver) {
		return
	}
	for c := range l.named {
		if all := l.pauses.of(c); len(all) > 0 {
			oldest = min(oldest, all[0].At-lookback)
		}
	}
	l.targets = slices.DeleteFunc(l.targets, isOver)
	l.members = members{}
	l.allChanged = true
}

// Turns yields the first and the last turn of each of an up's runs that reach a time, and of the run before those.
func (l *Lane) Turns(up Column, since int64, yield func(batch.Turn)) {
	i, known := l.find(up)
	if !known {
		return
	}
	turns := l.targets[i].turns
	for _, r := range turns[max(turns.search(since)-1, len(turns)-2*exactRuns, 0):] {
		if r.value == forgotten {
			continue
		}
		beforeLast := batch.Turn{At: r.time(max(int64(r.gaps)-1, 0)), Outcome: r.value} // It shows the interval.
		if r.gaps > 2 {
			beforeLast.Since, beforeLast.Between = r.first, r.gaps-2
		}
		yield(batch.Turn{At: r.first, Outcome: r.value})
		yield(beforeLast)
		yield(batch.Turn{At: r.last, Outcome: r.value})
	}
}

// An Outage is a target's latest failed scrapes.
type Outage struct {
	Up          Column
	Reached     int64   // the last scrape before them that succeeded, or batch.Never
	From, Until int64   // the first of them, and the turn after the last or batch.Forever
	Then        Outcome // of that turn
}

// Outages yields those that have lasted until a time.
func (l *Lane) Outages(since int64) (all []Outage) {
	for _, t := range l.own() {
		i := len(t.turns) - 1
		for i >= 0 && t.turns[i].value != Failed && t.turns[i].first >= since {
			i--
		}
		if i >= 0 && t.turns[i].value == Failed && t.givenUp == 0 {
			from := t.turns.since(i)
			then, _ := t.turns.at(t.turns.until(i))
			all = append(all, Outage{t.up, t.turns.lastWith(OK, from), from, t.turns.until(i), then})
		}
	}
	return all
}

// A Parting says what had become of a target by a time.
type Parting struct {
	Reached int64 // its last scrape that succeeded, or batch.Never
	Removed int64 // when it was removed since, or 0
	Failed  bool  // its last scrape did
}

// PartingOf is for any up.
func (l *Lane) PartingOf(up Column, at int64) Parting {
	i, known := l.find(up)
	if !known {
		return Parting{Reached: batch.Never}
	}
	turns := l.targets[i].turns
	p := Parting{Reached: turns.lastWith(OK, at+1)}
	failed := turns.lastWith(Failed, at+1)
	p.Failed = failed > p.Reached
	if removed := turns.lastWith(Removed, at+1); removed > max(p.Reached, failed) {
		p.Removed = removed
	}
	return p
}

// ScrapedIn reports whether an up has a turn in a span.
func (l *Lane) ScrapedIn(up Column, span batch.Span) bool {
	i, known := l.find(up)
	return known && l.targets[i].turns.after(span.From) <= span.To
}

// HasLost reports whether a time is on an up's schedule, and the up has no turn near it.
func (l *Lane) HasLost(up Column, at int64) bool {
	i, known := l.find(up)
	return known && l.targets[i].turns.hasLost(at)
}

// Failures returns the steps at which an up's newest turn has failed.
func (l *Lane) Failures(up Column) (all []batch.Span) {
	i, known := l.find(up)
	if !known {
		return nil
	}
	turns := l.targets[i].turns
	for _, r := range turns {
		if r.value == Failed {
			all = append(all, batch.Span{From: r.first - 1, To: turns.after(r.last) - 1})
		}
	}
	return all
}

// FailedAt reports whether a scrape is known to have failed at just some time.
func (l *Lane) FailedAt(at int64) bool {
	return l.ToldOf(at) != 0 || slices.ContainsFunc(l.targets, func(t target) bool {
		outcome, found := t.turns.at(at)
		return found && outcome == Failed
	})
}

// HasFailed reports whether one of an up's latest runs is a failure.
func (l *Lane) HasFailed(up Column) bool {
	return slices.ContainsFunc(l.latestRuns(up), func(r run[Outcome]) bool { return r.value == Failed })
}

func (l *Lane) latestRuns(up Column) timeline[Outcome] {
	i, known := l.find(up)
	if !known {
		return nil
	}
	turns := l.targets[i].turns
	return turns[max(0, len(turns)-2*exactRuns):]
}

// HasSeriesElsewhere reports whether the lane's targets have ever, once settled, stated more samples than the lane has series, or stated no count.
// Other producers may then have the rest.
func (l *Lane) HasSeriesElsewhere() bool { return l.feeds }

// IsDistinct reports whether a timestamp is unlikely to be another sender's too. Prometheus gives each target a millisecond of its own,
// and other timers mostly run on whole seconds.
func IsDistinct(at int64) bool { return at%1000 != 0 }

// NoteSize takes the number of the lane's series that have not ended, but for those that are reports.
func (l *Lane) NoteSize(series int) {
	own := l.own()
	if l.feeds || len(own) > maxCompared {
		return
	}
	stated := 0
	settled := false
	for _, t := range own { // The rest of the newest scrape may be on its way, so this goes by the one before.
		at := t.turns.before(t.turns.last())
		if outcome, scraped := t.turns.at(at); !scraped || outcome != OK || t.givenUp != 0 || t.turns[len(t.turns)-1].value != OK {
			continue
		}
		settled = true
		for _, n := range l.counts {
			count, _ := n.stated.at(at)
			newest, _ := n.stated.at(n.stated.last())
			stated += int(min(count, newest))
		}
	}
	uncounted := settled && len(l.counts) == 0 && (series <= 0 || IsDistinct(own[0].turns.last()))
	l.feeds = settled && stated > series || uncounted
}

// IsFailing reports whether any of the producer's own targets is failing now.
func (l *Lane) IsFailing() bool {
	return slices.ContainsFunc(l.own(), func(t target) bool { return t.fails() })
}
