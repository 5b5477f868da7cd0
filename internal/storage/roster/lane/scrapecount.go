package lane

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/storage/roster/absence"
	"vouch/internal/storage/roster/evidence"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
)

// A target may date its own samples, as cAdvisor does, and so irregularly that their gaps say nothing of losses. But a
// Prometheus pushes a series once for each scrape, even if that only repeats its last sample. So such a series is
// counted against the turns of its up. While it has been heard once for each, it lacks nothing, and is next due with the next.
//
// A count that is behind may be a backlog or a loss. That is named at once, and taken back if the count catches up.
// Wherever the count says nothing, the series is judged by its timestamps like any other. So it goes on learning those.
//
// The other replica of a pair may have seen a measurement that the counted one did not, and that is saved if the timestamps
// leave room for it. So a pair's count may hold the watermark back and name losses, but excuses nothing.

const (
	// A scrapeCount that has shown trustedAfter irregular gaps to lack nothing names the turns that its series has missed.
	trustedAfter, mostTrust = 2, 4
	// strayFor is for how many turns a count says nothing once it has not fitted them. Its sender may be no scraper.
	strayFor = 6
	// mostUnsure is how many turns in a row may be counted for batches that have only repeats.
	mostUnsure = 2
	// usualLag is how long before its scrape a new sample is expected to be dated at most, as a collector also assumes.
	usualLag = 30_000
	// longestHold is how far a count may keep the watermark behind. With the time until it is overdue, that is the default max_staleness.
	longestHold = 50_000
	// clockSlack is by how much earlier than that a sample that was lost may have been dated, if its target's clock is behind.
	clockSlack = 5000
	// repeatsBelow is the interval under which a kubelet's samples are repeated. Prometheus in agent mode drops those, so
	// there a missed turn is a loss only if its sender is known to send them.
	repeatsBelow = 19_000
)

// A scrapeCount counts the times that a pushed series is heard. One without an interval has not begun, and has only its repeats.
type scrapeCount struct {
	turn     int64 // the scrape that it was last heard for
	since    int64 // while it is behind, the time up to which it lacks nothing
	interval int32 // its up's
	lag      int32 // how long before their turns its new samples have lately been dated, at most
	delay    centis
	behind   uint16 // the turns that had passed unheard when it was last heard
	trust    uint8
	strays   uint8 // the turns for which it has yet to fit
	unsure   uint8 // those since its newest sample that were counted for what may have been a request sent again
	repeats  uint8 // of its newest sample, until it begins
	repeated bool  // it has come in a batch that had a repeat
}

// A hearing is what a batch has of one series.
type hearing struct {
	series  int32
	times   int32 // repeats included
	older   bool  // one is from before the series' newest sample
	newest  int64
	settled bool // its count has judged the gaps before these samples
}

// listen comes once a batch's samples are in order, and before any are dropped as repeats.
func (in *Intake) listen() {
	if !in.isRemoteWrite() {
		return
	}
	for samples := range BySeries(in.Samples) {
		i := samples[0].Series
		s, newest := in.at(i), samples[len(samples)-1].T
		in.original = in.original || newest > s.last
		if in.counts != nil || !s.has(regular) || newest == s.last { // Else its timestamps say all.
			in.hearings = append(in.hearings, hearing{series: i, times: int32(len(samples)), older: samples[0].T < s.last, newest: newest})
		}
	}
}

// countHearings comes after a batch's ups have extended their series, and before its other samples do.
func (in *Intake) countHearings() {
	var doubts absence.Builder
	repeated := false
	for _, h := range in.hearings {
		if s := in.at(h.series); in.original && h.newest == s.last && !s.has(isUp) {
			repeated = true
		}
	}
	withdrawn := map[int32]int64{} // by series, the beginning of the gap that it was named for while it was behind
	for n := range in.hearings {
		h := &in.hearings[n]
		i := h.series
		up := in.pacemaker(h)
		s := in.at(i)
		if up == nil && (h.newest != s.last || s.has(isUp|stale) || !in.original) {
			in.dropCount(i)
			continue
		}
		in.counts = append(in.counts, make([]scrapeCount, len(in.series)-len(in.counts))...)
		c := in.storedCount(i)
		if up == nil { // Its up may have yet to show its interval.
			*c, in.Changed = scrapeCount{repeats: min(c.repeats, mostUnsure) + 1}, in.Changed || c.interval != 0
			continue
		}
		was := *c
		doubt, stands := c.count(s, up, h, in.Clock, in.original)
		c.repeated = c.interval != 0 && (c.repeated || repeated)
		if was.behind > 0 && !stands && Similar(int64(was.interval), int64(c.interval)) {
			withdrawn[i] = was.since
		}
		doubts.Add(doubt, i)
		in.reopened = in.reopened || *c != was
		in.Changed = in.Changed || s.status == overdue || s.slowed().Ahead
	}
	if len(withdrawn) > 0 {
		in.revisit(func(e absence.Extent) bool { return e.Cause == absence.Gap && !e.Merged }, func(e absence.Extent, i int32) absence.Extent {
			if since, ok := withdrawn[i]; ok && e.From == since {
				return absence.Extent{}
			}
			return e
		})
	}
	for _, a := range doubts {
		for i := range a.Series.All {
			in.noted.Add(a.Extent, i)
		}
	}
}

// pacemaker returns the up against whose turns a series is to be counted, or nil.
func (in *Intake) pacemaker(h *hearing) *series {
	i := h.series
	s, c := in.at(i), in.storedCount(i)
	counted := c != nil && c.interval != 0
	if s.has(isUp|stale) || s.status > overdue || !counted && (s.has(regular) || h.older || h.newest == s.last && s.gaps[0] != 0) {
		return nil
	}
	own := in.upsOf(i)
	if len(own) != 1 {
		return nil
	}
	up := in.at(own[0])
	if !up.goesOn() || up.scrapeInterval() < 2*oneRound || up.scrapeInterval() > MaxInterval {
		return nil
	}
	scraped := s.last != batch.Never && (up.dates(s.last) || h.newest > s.last && up.dates(h.newest-s.last+up.last))
	if !counted && (scraped || up.dates(h.newest)) { // One odd sample does not show that its target dates them.
		return nil
	} else if !counted && in.Clock > up.heardAt()+up.scrapeInterval()+in.Times.Overdue.Milliseconds() { // Nothing shows that it is still scraped.
		return nil
	}
	return up
}

// dates reports whether a time may be that of one of an up's scrapes. The newest is known to the millisecond.
func (s *series) dates(at int64) bool {
	const within = 50
	interval, apart := s.scrapeInterval(), max(at-s.last, s.last-at)
	return apart == 0 || apart > interval/2 && (apart+within)%interval <= 2*within
}

// latestTurn is that of the newest scrape whose samples can have arrived by a time. The sender's clock may be a little ahead.
func (s *series) latestTurn(clock int64) int64 {
	interval := s.scrapeInterval()
	return s.turnBefore(clock + jitter(interval) - max(0, s.delay.millis()-interval*3/4))
}

// turnBefore is the last of an up's turns that is not after a time.
func (s *series) turnBefore(at int64) int64 {
	interval := s.scrapeInterval()
	return at - ((at-s.last)%interval+interval)%interval
}

// begin takes a series' newest sample to be from the turn in which it arrived, unless its time shows that it was held up.
func (c *scrapeCount) begin(s, up *series, now int64) {
	interval := up.scrapeInterval()
	turn, lag := now-interval, interval
	if s.gaps[0] == 0 { // It may have been measured long before it was first scraped.
		lag = max(lag, usualLag)
	}
	if s.last != batch.Never {
		turn = min(up.latestTurn(s.heardAt()), up.turnBefore(s.last+lag+jitter(interval))) + int64(c.repeats)*interval
	}
	*c = scrapeCount{turn: turn, interval: int32(interval), lag: int32(min(interval, usualLag))}
	if s.gaps[1] != 0 { // Its timestamps can judge it, and so this guess need not.
		c.strays = 1
	}
}

// count takes a batch's hearing of a series. original says that the batch has some new sample, and so is not one that is sent again.
// It returns the gap to be named, if any. That replaces the one for which the series was named while it was behind, unless that stands.
func (c *scrapeCount) count(s, up *series, h *hearing, clock int64, original bool) (doubt absence.Extent, stands bool) {
	interval, now, fresh := up.scrapeInterval(), max(up.latestTurn(clock), up.last), h.newest > s.last
	// An up that has been held up seems to come from a late sender. But no sample is scraped before it is dated, or after it has come.
	now = max(now, min(up.turnBefore(h.newest-clockSlack)+interval, up.turnBefore(clock+jitter(interval))))
	if !Similar(int64(c.interval), interval) {
		c.begin(s, up, now)
	}
	c.interval = int32(interval)
	behind := (now-c.turn+interval/2)/interval - int64(h.times)
	switch {
	case !fresh && c.behind == 0 && now-s.last > int64(c.lag)+FirstInterval, !original && behind == 0 && c.unsure == mostUnsure: // Its target may have stopped measuring.
		*c = scrapeCount{}
		return doubt, true
	case !original:
		if behind == 0 && c.behind == 0 && !h.older {
			c.turn, c.unsure = now, c.unsure+1
		}
		return doubt, true
	case behind < 0 && -behind <= int64(c.unsure): // They were sent again.
		c.unsure, behind = c.unsure-uint8(-behind), 0
	case behind > 0: // They may have been, and must not help it to catch up.
		c.turn, c.unsure, behind = c.turn-int64(c.unsure)*interval, 0, behind+int64(c.unsure)
	}
	if c.behind == 0 {
		c.since = c.beforeNext() - clockSlack
	}
	trusted := c.trusted()
	switch {
	case behind < 0 || h.older:
		c.strays, behind, stands = strayFor, 0, true
	case behind == 0:
		h.settled = c.strays == 0 && c.unsure == 0
		c.strays -= min(c.strays, 1)
	default:
		steady := behind == int64(c.behind)
		// The lost turn may be any since it fell behind, so each new sample until then lengthens the gap.
		if h.settled, stands = trusted && c.strays == 0 && !steady, !trusted || !fresh; !stands {
			doubt = absence.Extent{Cause: absence.Gap, Span: batch.Span{From: c.since, To: up.turnBefore(h.newest) + interval - jitter(interval)}, Interval: interval}
			doubt.To = max(doubt.To, h.newest-1)
		}
		if fresh && (steady || h.newest > now-interval+jitter(interval)) || steady && !trusted { // No backlog is left, so the turns are lost.
			behind, c.trust = 0, c.trust-min(c.trust, 1)
			if !trusted {
				c.strays = strayFor
			}
		}
	}
	c.turn, c.behind = now-behind*interval, uint16(min(behind, 1<<15))
	if behind == 0 {
		c.delay = max(up.delay, centisOf(clock-now))
	}
	if fresh {
		c.learn(s, up, h, h.settled && doubt.Interval == 0)
	}
	// Timestamps that lag far are from a backlog, or so irregular that answers cannot wait for them. Either way they are in doubt.
	h.settled = h.settled && c.lag <= usualLag
	return doubt, stands
}

// trusted reports whether the turns that the series misses are named, whatever its timestamps say.
func (c *scrapeCount) trusted() bool {
	return c.trust >= trustedAfter && (c.repeated || c.interval >= repeatsBelow)
}

// learn takes a hearing with a new sample. whole says that nothing is missing before it.
func (c *scrapeCount) learn(s, up *series, h *hearing, whole bool) {
	interval, gap := int64(c.interval), h.newest-s.last
	c.unsure = 0
	switch onTurn := up.turnAt(h.newest); {
	case onTurn && c.trust == 0 && up.turnAt(s.last): // Its scraper dates it after all.
		*c = scrapeCount{}
		return
	case onTurn && up.turnAt(s.last):
		c.trust--
	case whole && !onTurn && s.gaps[0] != 0 && max(gap-int64(s.gaps[0]), int64(s.gaps[0])-gap) > jitter(interval):
		c.trust = min(c.trust+1, mostTrust)
	}
	// The count has just been set by the clock. If the sample is too old for that, it is from a backlog, whose rest may be lost.
	if lag := c.turn - h.newest; c.behind == 0 && (!whole && lag > min(int64(c.lag), interval-jitter(interval)) || s.last == batch.Never && lag > usualLag+jitter(interval)) {
		c.strays = max(c.strays, 1)
	}
	if c.strays == strayFor { // What it has learned may be from a backlog.
		c.lag = int32(min(interval, usualLag))
	} else if c.behind == 0 {
		c.lag = int32(min(max(c.turn-h.newest, int64(c.lag-c.lag/64), min(interval, usualLag)), MaxGap))
	}
}

// beforeNext returns a time before any that the series' next sample will have. It is in whole seconds from
// a turn, so that series which are pushed together share their absences.
func (c *scrapeCount) beforeNext() int64 {
	interval := int64(c.interval)
	return shortOf(c.turn-int64(c.unsure)*interval, interval) - (int64(c.lag)+999)/1000*1000
}

func (c *scrapeCount) due() int64 { return c.turn + int64(c.interval) + c.delay.millis() }

// countOf returns nil unless a series is awaited by its up's turns. One that lags far would hold every answer back, so it is judged by its delay.
func (l *Lane) countOf(i int32) *scrapeCount {
	c := l.storedCount(i)
	if c == nil {
		return nil
	}
	s := l.at(i)
	if c.interval == 0 || c.strays > 0 || c.lag > usualLag || s.has(stale) || !c.trusted() && c.behind > 0 || c.trust == 0 && s.has(regular) {
		return nil
	} else if mark, _ := l.expect(s); mark < c.due()-longestHold {
		return nil
	}
	return c
}

// isSettled reports whether a series' count has judged the gap before its next sample. It knows nothing of what a marker means.
func (in *Intake) isSettled(i int32) bool {
	if in.counts == nil || in.Sender.Kind == evidence.Replica {
		return false
	}
	n, heard := slices.BinarySearchFunc(in.hearings, i, func(h hearing, i int32) int { return cmp.Compare(h.series, i) })
	return heard && in.hearings[n].settled && !in.at(i).has(stale)
}

// storedCount returns nil for a series that has never needed a count.
func (l *Lane) storedCount(i int32) *scrapeCount {
	if l.counts == nil || l.place(i) >= len(l.counts) {
		return nil
	}
	return &l.counts[l.place(i)]
}

func (l *Lane) dropCount(i int32) {
	if c := l.storedCount(i); c != nil && *c != (scrapeCount{}) {
		*c = scrapeCount{}
		l.Changed = true
	}
}

// expectOf is expect for a series that may be counted. A count cannot see that a target's clock is
// behind, so it never makes a series complete for longer than its timestamps do.
func (l *Lane) expectOf(i int32) (mark, due int64) {
	s := l.at(i)
	mark, due = l.expect(s)
	if c := l.countOf(i); c != nil {
		if s.sender != evidence.Replica {
			due = c.due()
		}
		mark = min(mark, max(c.beforeNext(), s.last, due-longestHold))
	}
	return mark, due
}

// missingOf is the same for missing.
func (l *Lane) missingOf(i int32, cause absence.Cause, to int64) absence.Extent {
	e := l.at(i).missing(cause, to)
	if c := l.countOf(i); c != nil {
		e.From, e.Interval, e.Untimed = min(e.From, max(c.beforeNext(), l.at(i).last)), min(cmp.Or(e.Interval, MaxInterval), int64(c.interval)), false
	}
	return e
}

// slowedOf is the same for slowed.
func (l *Lane) slowedOf(i int32) absence.Extent {
	if l.countOf(i) != nil && l.Sender.Kind != evidence.Replica {
		return absence.Extent{}
	}
	return l.at(i).slowed()
}

func (l *Lane) encodeCounts(e *encoding.Encbuf) {
	e.PutUvarint(len(l.counts))
	for _, c := range l.counts {
		e.PutUvarint(int(c.interval))
		if c.interval == 0 {
			e.PutByte(c.repeats)
			continue
		}
		e.PutVarint64(l.Through - c.turn)
		e.PutVarint64(c.turn - c.since)
		for _, n := range [...]int{int(c.lag), int(c.delay), int(c.behind)} {
			e.PutUvarint(n)
		}
		e.B = append(e.B, c.trust, c.strays, c.unsure, bit(c.repeated))
	}
}

func (l *Lane) decodeCounts(d *codec.Decoder) {
	for range d.UpTo(uint64(len(l.series))) {
		c := scrapeCount{interval: int32(d.UpTo(MaxInterval))}
		if c.interval == 0 {
			c.repeats = d.Byte()
		} else {
			c.turn = l.Through - d.Varint64()
			c.since = c.turn - d.Varint64()
			c.lag, c.delay, c.behind = int32(d.UpTo(MaxGap)), centis(d.Uvarint()), uint16(d.Uvarint())
			c.trust, c.strays, c.unsure, c.repeated = d.Byte(), d.Byte(), d.Byte(), d.Byte() != 0
		}
		l.counts = append(l.counts, c)
	}
}
