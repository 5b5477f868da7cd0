package check

import (
	"slices"

	"vouch/tools/worlds/world"
)

// lapse is how long a silent sender's word counts once others have carried on without it.
const lapse = 300

// answer checks each of the target's series, under whichever labels.
func (o *oracle) answer(a world.Answer) {
	shown := make([]int, o.Wide)
	if a.Metric == world.Up {
		shown = shown[:1]
	}
	mayBeFresh := make([]bool, len(shown)) // by no interval but one that nobody can rule out yet
	for _, s := range a.Samples {
		t, ok := o.scrapeOf(s, a.Now)
		shown[s.Series.Index]++
		mayBeFresh[s.Series.Index] = a.At > t+o.longest*3/2 && o.mayBeSlower(s.Series, t, a)
		switch {
		case !ok:
			o.fail(Invented, "asked at %d: %v", a.Now, s)
		case a.Caveat == "" && o.outdated(s.Series, t, a.At) && !o.lingers(a) && !o.untimed(s.Series, t, a) && !o.mayBeSlower(s.Series, t, a):
			o.fail(Outdated, "asked at %d: %v is the value of %d", a.Now, s, t)
		}
	}
	if a.Caveat != "" {
		return
	}
	for index, n := range shown {
		series := world.Series{Metric: a.Metric, Index: index}
		if (n > 1 || n == 1 && !o.lingers(a) && !mayBeFresh[index]) && !o.someSender(func(sender int) bool { return o.shows(sender, series, n, a.At) }) {
			o.fail(Surplus, "asked at %d: %d of %v at %d", a.Now, n, series, a.At)
		}
		for sender := range o.Senders {
			if n == 0 && o.owes(sender, series, a) && !o.mayBeMissing(sender, series, a) {
				o.fail(Absent, "asked at %d: no %v at %d, which %s has", a.Now, series, a.At, world.Name(sender))
			}
		}
	}
}

// mayBeMissing reports whether a clean answer may lack a series that a sender has.
func (o *oracle) mayBeMissing(sender int, series world.Series, a world.Answer) bool {
	hasEnded := o.isEndedByTheTurnsSender(sender, series, a) || o.isRemovedByBoth(sender, series, a.At)
	return hasEnded || o.mayRestOnDeleted(series, a) || o.isUnheardOf(series, a) || o.isBeforeFirstTurn(sender, series, a.At)
}

// mayRestOnDeleted reports whether the value that an answer would have shown may have been deleted.
func (o *oracle) mayRestOnDeleted(series world.Series, a world.Answer) bool {
	return o.isDeleted(series, a.At-o.longest*3/2, a.Now)
}

// outdated reports whether a value is shown past its turn. It may stand in for half an interval more, if some sender has a newer one by then.
func (o *oracle) outdated(series world.Series, t, at int) bool {
	limit := t + o.longest*3/2
	if at <= t+o.longest || at > limit {
		return at > limit
	}
	for _, heard := range o.heard {
		for s := range heard {
			if s.Series.Metric == series.Metric && s.Series.Index == series.Index && t < s.T && s.T <= limit {
				return false
			}
		}
	}
	return true
}

// untimed reports whether a value is a series' first, and at most one more has come. A series with a longer interval has sent the same.
func (o *oracle) untimed(series world.Series, t int, a world.Answer) bool {
	return o.everySender(func(sender int) bool {
		saved := slices.DeleteFunc(slices.Clone(o.stored[sender][series]), func(s world.Sample) bool { return !o.knows(sender, s, a.Now) })
		return len(saved) == 0 || len(saved) <= 2 && saved[0].T >= t && saved[len(saved)-1].V != world.Marker
	})
}

// lingers reports whether a collector has just removed the target. Like a Prometheus, it shows the last values
// until the scrape loop has ended, which takes 1.1 intervals. It then needs a review and a batch to say so.
func (o *oracle) lingers(a world.Answer) bool {
	const toSay = 10
	return o.someSender(func(sender int) bool {
		newest, _ := lastTurn(o.turns[sender], a.At, func(a world.Act) bool { return a != world.Down })
		last, _ := lastTurn(o.turns[sender], a.At, world.Act.Scrapes)
		return o.Senders[sender].Kind == world.Collector && newest.Act == world.Removed && a.Now <= last.T+last.Interval*21/10+toSay
	})
}

// scrapeOf returns the time of the newest saved sample that could have given an answer's value.
func (o *oracle) scrapeOf(shown world.Sample, now int) (t int, ok bool) {
	for sender, stored := range o.stored {
		for _, s := range stored[shown.Series] {
			if s.V == shown.V && s.T <= shown.T && o.saved(sender, s, now) {
				t = max(t, s.T)
				ok = true
			}
		}
	}
	return t, ok
}

// shows reports whether a sender's own Prometheus has a series n times, at some time in the last half interval.
// A turn that one sender misses may be covered by another's that comes that much later.
func (o *oracle) shows(sender int, series world.Series, n, at int) bool {
	relabelled := series
	relabelled.Relabelled = true
	for t := at; t >= at-o.longest/2; t-- {
		if visible(o.stored[sender][series], t)+visible(o.stored[sender][relabelled], t) >= n {
			return true
		}
	}
	return false
}

// visible is 1 if an instant query sees a series, and else 0.
func visible(samples []world.Sample, t int) int {
	for _, s := range slices.Backward(samples) {
		if s.T > t {
			continue
		}
		if s.V != world.Marker {
			return 1
		}
		break
	}
	return 0
}

// owes reports whether a sender has a series at an answer's time, in every world that would have sent the same by then.
func (o *oracle) owes(sender int, series world.Series, a world.Answer) bool {
	if !o.has(o.turns[sender], series, a.At) || o.neverExposed(series, a) || o.mayBeBackEmpty(sender, series, a) || o.isFirstToResume(sender, series, a.At) {
		return false
	}
	for _, twin := range o.twins(sender, series, a) {
		if !o.has(twin.Turns(sender), series, a.At) {
			return false
		}
	}
	return true
}

// isFirstToResume reports whether a sender has just seen a series come back, and another healthy one does so in the same turn.
// Either's scrape may be the one that is shown, and until the later one the answer is that sender's own.
func (o *oracle) isFirstToResume(sender int, series world.Series, at int) bool {
	resumesAt := func(sender, by int) (t int, ok bool) {
		last, _ := lastTurn(o.turns[sender], by, world.Act.Succeeds)
		before, _ := lastTurn(o.turns[sender], last.T-1, func(world.Act) bool { return true })
		return last.T, before.Act.Lacks(series) && !last.Act.Lacks(series) && before.Act.Relabels() == last.Act.Relabels()
	}
	own, resumed := resumesAt(sender, at)
	return resumed && o.someSender(func(other int) bool {
		theirs, resumes := resumesAt(other, own+o.shortest/2)
		return resumes && at < theirs
	})
}

// has reports whether a sender with these turns has a series at a time: it has the target, and no
// successful scrape has shown the series to be gone. While it fails or is down, another sender's scrape may show that.
func (o *oracle) has(turns []world.Turn, series world.Series, at int) bool {
	last, ok := lastTurn(turns, at, func(a world.Act) bool { return a != world.Down })
	if !ok || last.Act == world.Removed || at > last.T+lapse {
		return false
	}
	newest, _ := lastTurn(turns, at, func(world.Act) bool { return true })
	if at >= newest.T+newest.Interval && newest.Act != world.Down {
		return false // One scrape loop has ended before the next begins, or an import is over.
	}
	lacks := func(turn world.Turn) bool { return turn.Act.Lacks(series) }
	tells := func(a world.Act) bool { return a.Succeeds() && !a.Drops(series) }
	own, _ := lastTurn(turns, at, tells)
	if lacks(own) {
		return false
	}
	next, _ := lastTurn(turns, own.T+own.Interval, tells)
	if at < next.T && !lacks(next) {
		return true
	}
	return !slices.ContainsFunc(o.turns, func(others []world.Turn) bool {
		other, ok := lastTurn(others, at, world.Act.Succeeds)
		renamed := newest.Act == world.Down && other.T > last.T && other.Act.Relabels() != last.Act.Relabels()
		return ok && (lacks(other) || renamed)
	})
}

func lastTurn(turns []world.Turn, at int, counts func(world.Act) bool) (world.Turn, bool) {
	for _, turn := range slices.Backward(turns) {
		if turn.T <= at && counts(turn.Act) {
			return turn, true
		}
	}
	return world.Turn{}, false
}

// caution checks that the history is clean where there is no reason for doubt.
func (o *oracle) caution() {
	if o.Restore != 0 {
		return
	}
	whole := o.someSender(func(sender int) bool {
		return o.everyAct(sender, world.OK) && o.Senders[sender].Kind != world.Import && o.Senders[sender].Then == 0
	})
	agreed := o.everySender(func(sender int) bool {
		return o.everyAct(sender, world.OK, world.Fails, world.Down, world.Removed, world.Unsent, world.PageUnsent, world.UpUnsent)
	})
	inOrder := o.readsInOrder()
	// A host whose senders have all fallen silent is named in every answer, since a backlog may be for any time.
	goesOn := slices.ContainsFunc(o.Senders, func(s world.Sender) bool {
		return s.Kind != world.Import && world.Act(s.Script[len(s.Script)-1]).Scrapes()
	})
	gone := o.everySender(o.saidGoodbye)
	for _, a := range o.History {
		switch {
		case a.Caveat == "":
		case whole && agreed && inOrder:
			o.fail(NamedWhole, "%s at %d: %s", a.Metric, a.At, a.Caveat)
		case goesOn && agreed && inOrder && o.someSender(func(sender int) bool { return o.covers(sender, a.At) }):
			o.fail(NamedCovered, "%s at %d: %s", a.Metric, a.At, a.Caveat)
		case gone && a.At > o.Settled()+2*o.longest:
			o.fail(NamedGone, "%s at %d: %s", a.Metric, a.At, a.Caveat)
		}
	}
	for _, a := range o.Live {
		coveredInTime := func(sender int) bool { return o.covers(sender, a.At) && o.isPunctual(sender) }
		if a.Caveat != "" && len(o.Senders) > 1 && agreed && inOrder && o.someSender(coveredInTime) {
			o.fail(NamedCovered, "asked at %d, %s at %d: %s", a.Now, a.Metric, a.At, a.Caveat)
		}
	}
}

// readsInOrder is false if a counter may be read out of order. It is then left out at a seam, and the hole is named.
func (o *oracle) readsInOrder() bool {
	return o.Reset == 0 && o.everySender(func(sender int) bool { return o.Senders[sender].Skew == 0 && o.Senders[sender].Slow == 0 })
}

// covers reports whether a live sender has every scrape from two intervals before a time to two after it.
func (o *oracle) covers(sender, at int) bool {
	s := o.Senders[sender]
	missesOne := slices.ContainsFunc(o.turns[sender], func(turn world.Turn) bool {
		return turn.Act != world.OK && at-3*o.longest < turn.T && turn.T <= at+2*o.longest
	})
	return !missesOne && s.Kind != world.Import && s.Then == 0
}

func (o *oracle) isPunctual(sender int) bool {
	s := o.Senders[sender]
	return s.Lag == 0 && s.Stall == 0 && s.Held == 0 && max(s.UpLag, -s.UpLag)+o.Spread <= takeover/2
}

// saidGoodbye reports whether a sender has removed the target, and ended every series that it had.
func (o *oracle) saidGoodbye(sender int) bool {
	if s := o.Senders[sender]; s.Kind == world.Collector {
		return world.Act(s.Script[len(s.Script)-1]) == world.Removed // It remembers its targets through a restart.
	}
	for _, samples := range o.stored[sender] {
		if last := samples[len(samples)-1]; last.V != world.Marker || !o.knows(sender, last, o.End()) {
			return false
		}
	}
	return true
}
