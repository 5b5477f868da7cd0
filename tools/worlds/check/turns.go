package check

import (
	"slices"

	"vouch/tools/worlds/world"
)

// takeover is how long a sender's whole scrape may wait for another's, from its arrival: 7.5 s, and the ticks on either side.
const takeover = 10

// A scrape is a good one, of which every sample has arrived.
type scrape struct{ sender, t, arrived int }

// wholeScrapes returns those that the cluster has at the end, and that expose a series.
func (o *oracle) wholeScrapes() (whole []scrape) {
	for sender, turns := range o.turns {
		for _, turn := range turns {
			samples := o.Scrape(sender, turn)
			lost := slices.ContainsFunc(samples, func(s world.Sample) bool { return !o.saved(sender, s, o.End()) })
			if lost || len(o.Page(sender, turn)) == 0 {
				continue
			}
			arrived := 0
			for _, s := range samples {
				arrived = max(arrived, o.heard[sender][s])
			}
			whole = append(whole, scrape{sender, turn.T, arrived})
		}
	}
	return whole
}

// eachScrapeIsOneSenders checks that no two senders share a scrape, and that a clean answer is one that a sender would give by itself.
func (o *oracle) eachScrapeIsOneSenders() {
	var before world.Sample
	for _, s := range o.Published {
		if !s.Series.Exposed() {
			continue
		}
		if s.T == before.T && !o.someSender(func(sender int) bool { return o.knows(sender, s, o.End()) && o.knows(sender, before, o.End()) }) {
			o.fail(Mixed, "%v and %v", before, s)
		}
		before = s
	}
	for _, a := range slices.Concat(o.Live, o.History) {
		// Whether an answer may be empty is for [Absent] to say.
		if a.Caveat != "" || a.Metric == world.Up || len(a.Samples) == 0 {
			continue
		}
		if !o.someSender(func(sender int) bool { return o.isPageOf(sender, a) }) && !o.someSender(func(sender int) bool { return o.isGivenAlone(sender, a) }) {
			o.fail(Mixed, "asked at %d: %v", a.Now, a.Samples)
		}
	}
}

func sameValues(a, b []world.Sample) bool {
	return slices.EqualFunc(a, b, func(x, y world.Sample) bool { return x.Series == y.Series && x.V == y.V })
}

// isPageOf reports whether an answer has exactly what a sender has read at one of its turns. Whether that is too old is for [Outdated] to say.
func (o *oracle) isPageOf(sender int, a world.Answer) bool {
	isUnheardOf := func(s world.Sample) bool { return o.isUnheardOf(s.Series, a) }
	return slices.ContainsFunc(o.turns[sender], func(turn world.Turn) bool {
		return sameValues(slices.DeleteFunc(o.Page(sender, turn), isUnheardOf), a.Samples)
	})
}

// isGivenAlone reports whether a sender without the others gets the same clean answer, as one does whose new labels bring its turn forward.
func (o *oracle) isGivenAlone(sender int, a world.Answer) bool {
	r := o.alone(sender)
	dies := o.turns[sender][len(o.turns[sender])-1].Act == world.Down // Alone, it is then named in every answer, whatever time that is about.
	return slices.ContainsFunc(slices.Concat(r.Live, r.History), func(b world.Answer) bool {
		return (b.Caveat == "" || dies && b.At == a.At) && sameValues(a.Samples, b.Samples)
	})
}

// isEndedByTheTurnsSender reports whether a series may be missing though a rival has it: the sender that has the turn has
// ended it with a good scrape. Once two later scrapes of the rival are known to have the series, the answer must name the host.
// That is from a tenth of an interval after the second, by which a healthy sender's turn may jitter.
func (o *oracle) isEndedByTheTurnsSender(rival int, series world.Series, a world.Answer) bool {
	return o.someSender(func(sender int) bool {
		last, _ := lastTurn(o.turns[sender], a.At, world.Act.Succeeds)
		hasTurn := (last.T > o.Horizon() || o.isShown(sender, last.T)) && a.At <= last.T+o.longest*3/2
		stillEnded := sender != rival && last.Act.Lacks(series) || o.isBackUnseen(sender, last, series, a)
		if !stillEnded || !hasTurn {
			return false
		}
		had, _ := lastTurn(o.turns[sender], last.T-1, func(act world.Act) bool { return act.Succeeds() && !act.Lacks(series) })
		ended := slices.IndexFunc(o.turns[sender], func(turn world.Turn) bool { return turn.T > had.T && turn.Act.Lacks(series) })
		disputes := 0
		for _, s := range o.whole {
			turn, _ := lastTurn(o.turns[rival], s.t, world.Act.Succeeds)
			if s.sender == rival && o.turns[sender][ended].T < s.t && s.t+o.longest/10 <= a.At && s.arrived <= a.Now && !turn.Act.Lacks(series) {
				disputes++
			}
		}
		return disputes < 2
	})
}

// isBackUnseen reports whether a scrape has brought back a series that its sender had ended, in a piece that has yet to arrive.
// Nothing awaits that piece, so the sender must get the very same clean answer when it is alone.
func (o *oracle) isBackUnseen(sender int, turn world.Turn, series world.Series, a world.Answer) bool {
	before, _ := lastTurn(o.turns[sender], turn.T-1, world.Act.Succeeds)
	isUnderWay := func(s world.Sample) bool {
		return s.Series.Index == series.Index && !o.knows(sender, s, a.Now) && o.knows(sender, s, o.End())
	}
	isSame := func(b world.Answer) bool {
		return b.Now == a.Now && b.Metric == a.Metric && b.Caveat == "" && sameValues(a.Samples, b.Samples)
	}
	return len(o.Senders) > 1 && before.Act.Lacks(series) && slices.ContainsFunc(o.Page(sender, turn), isUnderWay) && slices.ContainsFunc(o.alone(sender).Live, isSame)
}

// isRemovedByBoth reports whether the sender that has the turn has removed the target, and a rival does so at its next.
// A Pushgateway's series are another target than its up. They have turns of their own, and their markers do not tell a removal from an ending.
func (o *oracle) isRemovedByBoth(rival int, series world.Series, at int) bool {
	letsGo := func(act world.Act) bool { return act == world.Removed || o.Via == 1 && act.Lacks(series) }
	isOfTarget := func(t int) bool {
		return o.Via == 0 || slices.ContainsFunc(o.Published, func(s world.Sample) bool { return s.T == t && s.Series.Exposed() == series.Exposed() })
	}
	next := slices.IndexFunc(o.turns[rival], func(turn world.Turn) bool { return turn.T > at })
	return next >= 0 && letsGo(o.turns[rival][next].Act) && o.someSender(func(sender int) bool {
		last, _ := lastTurn(o.turns[sender], at, func(world.Act) bool { return true })
		before, _ := lastTurn(o.turns[sender], last.T-1, func(world.Act) bool { return true })
		rivalHasTurn := slices.ContainsFunc(o.turns[rival], func(turn world.Turn) bool {
			return before.T < turn.T && turn.T <= at && turn.Act.Scrapes() && o.isShown(rival, turn.T) && isOfTarget(turn.T)
		})
		return sender != rival && last.Act == world.Removed && before.Act.Scrapes() && !rivalHasTurn
	})
}

// isShown reports whether a sender's good scrape of a time is published. All senders' ups are alike, so it is unless another's values are.
func (o *oracle) isShown(sender, t int) (shown bool) {
	for _, s := range o.Published {
		if s.T == t && !o.knows(sender, s, o.End()) {
			return false
		}
		shown = shown || s.T == t
	}
	return shown
}

// goodTimesIn returns the times of the good scrapes that some samples show. One that exposes nothing shows only by its up, so its time is always among them.
func (o *oracle) goodTimesIn(samples []world.Sample) (times []int) {
	for _, s := range samples {
		if s.Series.Exposed() {
			times = append(times, s.T)
		}
	}
	for sender, turns := range o.turns {
		for _, turn := range turns {
			if turn.Act.Succeeds() && len(o.Page(sender, turn)) == 0 && o.isShown(sender, turn.T) {
				times = append(times, turn.T)
			}
		}
	}
	slices.Sort(times)
	return slices.Compact(times)
}

// mayHideAScrape reports whether a counter may be read out of order, so that a scrape is left out in order to fake no reset.
func (o *oracle) mayHideAScrape() bool { return o.Counter == 1 && !o.readsInOrder() }

// backlogsFill checks that no whole scrape is left out of a named hole that it fits, unless it would have changed a clean answer.
func (o *oracle) backlogsFill() {
	if o.mayHideAScrape() {
		return
	}
	times := slices.Concat([]int{-o.longest}, o.goodTimesIn(o.Published), []int{o.Horizon()})
	for _, s := range o.whole {
		i, _ := slices.BinarySearch(times, s.t)
		if s.t >= o.Horizon() || !o.isTimedBy(s.arrived-1) || 2*(s.t-times[i-1]) <= o.longest || 2*(times[i]-s.t) <= o.longest {
			continue
		} else if isSeam := 2*(times[i]-times[i-1]) <= 3*o.longest; isSeam && times[i] < o.Horizon() { // It lacks no turn, whatever is named there.
			continue
		}
		inHole := func(a world.Answer) bool { return a.Metric != world.Up && s.t <= a.At && a.At < times[i] }
		named := slices.ContainsFunc(o.History, func(a world.Answer) bool { return inHole(a) && a.Caveat != "" })
		vouched := slices.ContainsFunc(o.Live, func(a world.Answer) bool { return inHole(a) && a.Caveat == "" && a.Now < s.arrived })
		vouched = vouched || slices.Contains(o.Preempted, world.Arrival{Sender: s.sender, T: s.t})
		if named && !vouched && !o.isDeleted(world.Series{Metric: o.Metric()}, times[i-1], o.End()) {
			o.fail(Unfilled, "%s's scrape of %d came at %d, and nothing is shown between %d and %d", world.Name(s.sender), s.t, s.arrived, times[i-1], times[i])
		}
	}
}

// isTimedBy reports whether some sender has shown its interval by a time, with two scrapes in a row. Until then nobody can tell which scrapes are of one turn.
func (o *oracle) isTimedBy(now int) bool {
	return o.someSender(func(sender int) bool {
		inARow := 0
		for _, turn := range o.turns[sender] {
			inARow++
			if !turn.Act.Scrapes() || slices.ContainsFunc(o.Scrape(sender, turn), func(s world.Sample) bool { return !o.knows(sender, s, now) }) {
				inARow = 0
			} else if inARow == 2 {
				return true
			}
		}
		return false
	})
}

// takeoversAreQuick checks that soon after a whole scrape has come in time, it is shown, or one that is at most an interval older.
// It need not be shown sooner than it would be if its sender were alone.
func (o *oracle) takeoversAreQuick() {
	if o.mayHideAScrape() || o.Delete != 0 || o.Restore != 0 {
		return
	}
	for i, read := range o.Reads {
		times := slices.DeleteFunc(o.goodTimesIn(read.Samples), func(t int) bool { return t > read.Watermark })
		for _, s := range o.whole {
			inTime := s.arrived <= s.t+takeover && o.Senders[s.sender].Kind != world.Import
			isDue := s.t >= o.Begin() && s.arrived+takeover <= read.Now && read.Now <= o.Horizon()
			if !inTime || !isDue || slices.ContainsFunc(times, func(t int) bool { return t >= s.t-o.longest }) {
				continue
			}
			if o.alone(s.sender).Reads[i].Watermark >= s.t {
				o.fail(SlowTakeover, "%s's scrape of %d came at %d. At %d the watermark is %d, and the scrapes of %v are shown",
					world.Name(s.sender), s.t, s.arrived, read.Now, read.Watermark, times[max(0, len(times)-3):])
			}
		}
	}
}
