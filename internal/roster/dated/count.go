package dated

import "vouch/internal/wire/batch"

const (
	// Oldest is the greatest age of a kubelet's latest measurement. A collector assumes the same.
	Oldest = 30_000
	// clockSlack is how far a target's clock may be from its scraper's.
	clockSlack = 5000
	// longestHold is how far before its next scrape is due a series may keep the watermark. With the
	// time until it is overdue, that is just under the default max_staleness.
	longestHold = 45_000
	// standstill is for how much longer than its usual delay a sample may be repeated. Then its target has stopped measuring.
	standstill = 90_000
	// longestSlip is for how long a series' samples may all pass for those of the turn before theirs.
	longestSlip = 5 * 60_000

	// A count gains trust by each uneven gap that fits it, and loses some by each loss or even gap. It speaks from trustedAfter on.
	trustedAfter, firstTrust, mostTrust = 2, 6, 10
	// strayFor is for how many turns a count excuses nothing once its series has come too often. Its sender may be no scraper.
	strayFor = 6
	// mostUnsure is how many turns in a row may be counted for requests that have only repeats.
	mostUnsure = 2
	// lostAfter is how often a series may be heard without catching up at all, before its missing turns are no backlog.
	lostAfter = 3
	// lagFor is for how many turns a series is held to a lag that it has shown.
	lagFor = 255
)

// A Count is that of one series. The zero value has not begun.
type Count struct {
	first    int64      // the scrape that it first came for, or 0 if that was before the count began
	turn     int64      // the scrape that it was last heard for
	gap      batch.Span // the last that it was named for
	interval int32      // its up's
	delay    int32      // from a turn to its sample's arrival
	behind   uint16     // the turns that had passed unheard when it was last heard
	stuck    uint8      // the hearings in a row that have left it just as far behind
	trust    uint8
	lagging  uint8 // the turns for which nothing is assumed of its next sample's time, since one has been older than that
	strays   uint8 // the turns for which it has yet to fit
	unsure   uint8 // the repeats of its newest sample that may have been a request sent again. Before it begins, all its repeats
}

// A Hearing is what one request has of a series, and what was known of that before.
type Hearing struct {
	Turns
	Clock int64

	Times    int     // its samples, repeats included
	Fresh    []int64 // the times of those after Previous, in order
	Older    bool    // one is before Previous
	Original bool    // the request has some new sample, and so is not one that is sent again
	Latest   int64   // the time of the request's newest sample, of any series

	Previous int64 // the series' newest sample until now, or batch.Never
	Arrived  int64 // when that came
	Lag      int64 // from a sample's time to its arrival, as a rule
	LastGap  int64 // the one before Previous, or 0
	Young    bool  // it has had under three samples
	Regular  bool  // its last few gaps are alike
}

func (h *Hearing) newest() int64 {
	if len(h.Fresh) == 0 {
		return h.Previous
	}
	return h.Fresh[len(h.Fresh)-1]
}

// oldest is the sample that leads up to the new ones, or else the first of those.
func (h *Hearing) oldest() int64 {
	if h.Previous == batch.Never && len(h.Fresh) > 0 {
		return h.Fresh[0]
	}
	return h.Previous
}

func (h *Hearing) now() int64 { return h.current(h.newest(), h.Clock) }

// mayHaveBeenHeldUp reports whether its first new sample may be that of an earlier scrape than the current one.
func (h *Hearing) mayHaveBeenHeldUp() bool {
	now := h.now()
	return now-h.Fresh[0] > Oldest || h.Latest <= now-h.Interval
}

// isTimed reports whether the gap before its first new sample is a timer's, as that of a recording rule is.
func (h *Hearing) isTimed() bool {
	return len(h.Fresh) > 0 && h.Previous != batch.Never && (h.Fresh[0]-h.Previous)%1000 == 0
}

// keepsPace reports whether the gap up to its newest sample is much like the one before.
func (h *Hearing) keepsPace() bool { return 4*distance(h.newest()-h.Previous, h.LastGap) < h.LastGap }

// mayOnlySkipRepeats reports whether each scrape between its samples came while the earlier one could still be the latest.
func (h *Hearing) mayOnlySkipRepeats() bool {
	before, now := h.Previous, h.now()
	for _, t := range h.Fresh {
		if before != batch.Never && min(h.ceiling(t), now)-h.Interval-before > Oldest {
			return false
		}
		before = t
	}
	return true
}

// bearsOutCount is for a series' first hearing, whose count fits only because it began there. It reports whether the samples themselves
// leave no room for a scrape that is missing.
func (h *Hearing) bearsOutCount() bool {
	return h.mayOnlySkipRepeats() || h.newest()-h.oldest()-Oldest < int64(h.Times)*h.Interval
}

// A Finding is what a hearing has shown.
type Finding struct {
	Judged    bool       // the series' timestamps have no say on the gaps before its new samples
	Gap       batch.Span // to be named, unless it is empty
	Final     bool       // that gap is no backlog
	Unsure    batch.Span // scrapes that only a request without news has vouched for. It may have been sent again
	Withdrawn batch.Span // one that was named while the series was behind
}

// Begun reports whether the series has been heard against its turns.
func (c *Count) Begun() bool { return c.interval != 0 }

// Speaks reports whether the series is judged by its count.
func (c *Count) Speaks() bool { return c.Begun() && c.strays == 0 && c.trust >= trustedAfter }

// Repeated takes a repeat that has come before the series' turns are known.
func (c *Count) Repeated() { *c = Count{unsure: min(c.unsure, mostUnsure) + 1} }

// A Step is how a hearing follows the one before.
type Step uint8

// The steps.
const (
	Unclear Step = iota
	Next         // it has one new sample, at the next turn
	Skip         // it has one at a later turn, and those between may have had repeats
)

// Preview comes for all of a request's hearings before Take comes for any, so that each is judged by what all have shown.
func (c *Count) Preview(h *Hearing, habits *Habits) Step {
	if 4*distance(int64(c.interval), h.Interval) >= h.Interval {
		c.begin(h, habits)
	}
	c.interval = int32(h.Interval)
	if h.LastGap == 0 && h.isTimed() {
		c.trust = 0
	}
	mayBeScraped := c.Speaks() || c.strays == 0 && !h.isTimed()
	if !mayBeScraped || h.Times != 1 || len(h.Fresh) != 1 || h.Previous == batch.Never || c.behind > 0 {
		return Unclear
	}
	switch turns := h.between(c.turn, h.now()); {
	case turns == 1:
		habits.noteGap(h.newest()-h.Previous, h.Turns)
		habits.noteLead(h.newest(), h.now())
		return Next
	case turns > 1 && h.newest() > c.turn+h.Interval && h.mayOnlySkipRepeats():
		return Skip
	}
	return Unclear
}

// begin takes a series' newest sample to be from the turn in which it arrived, unless its time shows that it was held up.
func (c *Count) begin(h *Hearing, habits *Habits) {
	var turn int64
	lag := h.Interval
	trust := uint8(0)
	if h.LastGap == 0 { // It may have been measured long before it was first scraped.
		lag = max(lag, Oldest)
	}
	if !h.isTimed() && (h.Young || habits.irregular) {
		trust = firstTrust
	}
	if h.Previous != batch.Never {
		turn = min(h.latest(h.Arrived), h.floor(h.Previous+lag+h.jitter())) + int64(c.unsure)*h.Interval
	} else if habits.irregular && len(h.Fresh) > 0 && h.mayHaveBeenHeldUp() {
		turn = h.ceiling(h.Fresh[0]) - h.Interval
	} else {
		turn = h.now() - int64(h.Times)*h.Interval
	}
	*c = Count{turn: turn, trust: trust}
	if h.Previous == batch.Never {
		c.first = turn + h.Interval
	}
}

// Take counts a hearing.
func (c *Count) Take(h *Hearing, habits *Habits) (f Finding) {
	now := h.now()
	behind := h.between(c.turn, now) - int64(h.Times)
	standsStill := len(h.Fresh) == 0 && c.behind == 0 && now-h.Previous > h.Lag+standstill
	switch {
	case standsStill, !h.Original && behind == 0 && c.unsure == mostUnsure:
		*c = Count{}
		return f
	case !h.Original:
		if behind == 0 && c.behind == 0 && !h.Older {
			c.turn = now
			c.unsure++
		}
		return f
	}
	if c.behind > 0 {
		f.Withdrawn = c.gap
	}
	if c.unsure > 0 {
		f.Unsure = batch.Span{From: c.turn - int64(c.unsure)*h.Interval, To: c.turn}
	}
	behind = c.discountUnsure(h, behind, habits)
	switch {
	case behind < 0 && !h.Older && c.trust > firstTrust: // Its turn has moved, or a backlog was taken for a loss.
		c.trust -= 2
		c.level(h)
		c.turn = min(now, h.ceiling(h.newest()))
		return Finding{Judged: true}
	case behind < 0 || h.Older:
		c.strays = strayFor
		c.level(h)
		return Finding{}
	case behind == 0, habits.DropsRepeats() && c.Speaks() && c.behind == 0 && h.mayOnlySkipRepeats():
		if c.behind > 0 {
			c.gap = batch.Span{}
		}
		f.Judged = c.strays == 0 && (h.Previous != batch.Never || h.bearsOutCount())
		c.noteLag(h, habits)
		c.strays -= min(c.strays, 1)
		c.learn(h)
		c.level(h)
	default:
		names := habits.irregular && (c.trust >= trustedAfter || !h.isTimed() && !h.keepsPace())
		f.Judged = names && c.Speaks()
		c.fallBehind(h, behind, habits)
		if names {
			f.Gap = c.gap
			f.Final = c.behind == 0
		} else {
			f.Withdrawn = batch.Span{}
		}
	}
	if habits.DropsRepeats() && behind > 0 { // It may be from a backlog.
		c.turn = min(now, h.ceiling(h.newest()))
	}
	return f
}

// discountUnsure decides whether the repeats that came alone were scrapes, and returns how far behind the series then is. They were if
// that makes the count fit, and their sender is known to send repeats.
func (c *Count) discountUnsure(h *Hearing, behind int64, habits *Habits) int64 {
	unsure := int64(c.unsure)
	c.unsure = 0
	if behind == 0 && unsure > 0 && h.Interval < repeatsBelow {
		habits.noteLoneRepeat(h.Clock)
	}
	if behind > 0 || habits.repeatedAt == 0 {
		return behind + unsure
	}
	return min(0, behind+unsure)
}

// noteLag takes a hearing that has come in time, and finds out whether its series had been taken to be complete beyond its sample.
func (c *Count) noteLag(h *Hearing, habits *Habits) {
	c.lagging -= min(c.lagging, 1)
	if c.Speaks() && c.behind == 0 && len(h.Fresh) == 1 && h.Previous != batch.Never && h.Fresh[0] <= c.Complete(h.Previous, habits) {
		c.lagging = lagFor
	}
}

// level takes a hearing to be of the current turn.
func (c *Count) level(h *Hearing) {
	c.turn = h.now()
	c.delay = int32(max(h.Delay, h.Clock-c.turn))
	c.behind = 0
	c.stuck = 0
}

// learn takes a hearing before which nothing is missing.
func (c *Count) learn(h *Hearing) {
	switch {
	case len(h.Fresh) == 0 || h.LastGap == 0:
	case distance(h.Fresh[0]-h.Previous, h.LastGap) > h.jitter() && !h.MayHave(h.newest()):
		c.trust = min(c.trust+1, mostTrust)
	case h.Regular:
		c.trust -= min(c.trust, 1)
	}
}

// fallBehind lengthens the series' gap, since the turn that is missing may be any since it was last level. The gap
// goes from turn to turn, so that series which are pushed together share it.
func (c *Count) fallBehind(h *Hearing, behind int64, habits *Habits) {
	now := h.now()
	if c.behind == 0 {
		c.gap.From = h.floor(c.LastSure(h.oldest()))
	}
	c.gap.To = max(h.newest(), h.ceiling(h.newest())-h.jitter()) - 1
	c.stuck++
	if behind != int64(c.behind) {
		c.stuck = 0
	}
	c.turn = now - behind*h.Interval
	c.behind = uint16(min(behind, 1<<15))
	mayBeBacklog := h.newest() <= now-h.Interval+h.jitter() && c.stuck < lostAfter && !habits.DropsRepeats()
	if mayBeBacklog {
		return
	}
	c.gap.To = max(c.gap.To, now)
	c.level(h)
	switch {
	case h.mayOnlySkipRepeats() && !h.isTimed():
		c.learn(h)
	case !habits.irregular:
		c.trust = 0
	case h.keepsPace(): // It may keep a slower schedule of its own.
		c.trust -= min(c.trust, 1)
	}
}

// LastSure is for a series that has fallen behind. It returns a time up to which nothing is missing, given the last sample that was level.
// That may only have seemed so, and be of a later turn: if it was put down to a clock that is ahead, or to a sender that is late.
func (c *Count) LastSure(newest int64) int64 {
	mayBeOfLaterTurn := newest > c.turn || int64(c.delay) >= c.Interval()
	if !mayBeOfLaterTurn {
		return newest
	}
	return max(newest-longestSlip, min(newest, c.first-Oldest))
}

// Interval is that of the series' scrapes.
func (c *Count) Interval() int64 { return int64(c.interval) }

// First returns the first turn for which the series has come, or 0 if that is not known.
func (c *Count) First() int64 { return c.first }

// BeganAt reports whether that is some turn.
func (c *Count) BeganAt(turn int64) bool {
	return c.first != 0 && c.first-c.Interval()/2 < turn && turn < c.first+c.Interval()/2
}

// Heard returns the last turn for which the series has come, or 0 if that is not known.
func (c *Count) Heard() int64 {
	if !c.Begun() || c.strays > 0 {
		return 0
	}
	return c.turn
}

// LastGap is the last time for which the series has been found to lack a scrape. It may be empty.
func (c *Count) LastGap() batch.Span { return c.gap }

// NextTurn is the first scrape that must bring something of the series.
func (c *Count) NextTurn(habits *Habits) int64 {
	if habits.DropsRepeats() {
		return Turns{Last: c.turn, Interval: c.Interval()}.ceiling(c.turn + Oldest - clockSlack/5)
	}
	return c.turn + c.Interval()
}

// Due is when that should have arrived.
func (c *Count) Due(habits *Habits) int64 { return c.NextTurn(habits) + int64(c.delay) }

// LagsFar reports whether a series' samples are older than a kubelet's, given its newest and its usual delay. Complete then assumes too much.
func (c *Count) LagsFar(newest, delay int64) bool {
	return c.lagging > 0 || max(c.turn-newest, delay-int64(c.delay)) > Oldest+clockSlack
}

// Complete returns up to when a series lacks nothing, given its newest sample. The next may be dated at any time after that. But
// if its scrape is far off, answers would go stale. It is then taken to be newer than the last scrape, and no older than a kubelet's.
func (c *Count) Complete(newest int64, habits *Habits) int64 {
	assumed := c.turn + max(0, c.Interval()-Oldest) - clockSlack
	return max(newest, min(assumed, c.Due(habits)-longestHold))
}
