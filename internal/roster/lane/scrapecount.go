package lane

import (
	"cmp"
	"slices"

	"github.com/prometheus/prometheus/tsdb/encoding"

	"vouch/internal/roster/absence"
	"vouch/internal/roster/dated"
	"vouch/internal/roster/publish"
	"vouch/internal/roster/scrapes"
	"vouch/internal/wire/batch"
	"vouch/internal/wire/codec"
	"vouch/internal/wire/format"
)

// Package dated judges the pushed series that have their targets' own timestamps. This file finds those, gives that package
// their hearings, and takes its findings. Where a count says nothing, the series' timestamps judge it, so it goes on learning those.

// longestLoss is how long an up may be given up, and still have lost its scrapes when it is back. After that, its target was away.
const longestLoss = 3 * endAfter

// A hearing is what a batch has of one series.
type hearing struct {
	series int32
	times  int32 // repeats included
	newest int64
	up     int32 // against whose turns it is counted, or -1
	older  bool  // one is from before the series' newest sample
	judged bool  // see dated.Finding
}

// listen comes once a batch's samples are in order, and before any are dropped as repeats.
func (in *Intake) listen() {
	if !in.isRemoteWrite() && !in.exportsScrapes() {
		return
	}
	resent := false
	for samples := range BySeries(in.Samples) {
		i := samples[0].Series
		s := in.at(i)
		if in.isGatewaysInfo(i) {
			continue
		}
		newest := samples[len(samples)-1].T
		in.original = in.original || newest > s.last
		in.latestHeard = max(in.latestHeard, newest)
		resent = resent || newest <= s.last && !in.isCounted(i)     // No scrape repeats what it dates itself.
		if in.isCounted(i) || !s.has(regular) || newest == s.last { // Else its timestamps say all.
			in.hearings = append(in.hearings, hearing{series: i, times: int32(len(samples)), older: samples[0].T < s.last, newest: newest})
		}
	}
	if !in.original && (resent || hasManyTimes(in.hearings)) {
		in.hearings = in.hearings[:0]
	}
}

// hasManyTimes reports whether some repeats are of more measurements than are likely to be all unchanged at a scrape.
func hasManyTimes(hearings []hearing) bool {
	const likely = 6
	times := make([]int64, 0, likely)
	for _, h := range hearings {
		if slices.Contains(times, h.newest) {
			continue
		} else if len(times) == likely {
			return true
		}
		times = append(times, h.newest)
	}
	return false
}

// countHearings comes after a batch's ups have extended their series, and before its other samples do.
func (in *Intake) countHearings() {
	habits := in.habits
	in.previewHearings()
	in.Changed = in.Changed || in.habits.DropsRepeats() != habits.DropsRepeats() || in.habits.Irregular() != habits.Irregular()
	var gaps, unsure absence.Builder
	withdrawn := map[int32]batch.Span{}
	for n := range in.hearings {
		h := &in.hearings[n]
		if h.up < 0 {
			continue
		}
		s := in.at(h.series)
		c := in.storedCount(h.series)
		was := *c
		found := c.Take(in.inFull(h), &in.habits)
		h.judged = found.Judged
		gaps.Add(absence.Extent{Cause: absence.Gap, Span: found.Gap}, h.series)
		unsure.Add(absence.Extent{Cause: absence.Gap, Span: found.Unsure}, h.series)
		if found.Final {
			in.noteShortCount(found.Gap)
		}
		if found.Withdrawn != (batch.Span{}) {
			withdrawn[h.series] = found.Withdrawn
		}
		in.reopened = in.reopened || *c != was
		in.Changed = in.Changed || s.status == overdue || s.slowed().Ahead
	}
	if len(withdrawn) > 0 {
		in.revisit(absence.Extent.IsBlindGap, func(e absence.Extent, i int32) absence.Extent {
			if e.Span == withdrawn[i] && !e.Merged {
				return absence.Extent{}
			}
			return e
		})
	}
	for _, gap := range unsure {
		if in.losses.Touch(gap.Span) {
			gap.Span = dated.LossOf(gap.Span, &in.habits).Reach
			gaps = append(gaps, gap)
		}
	}
	for _, gap := range gaps {
		for i := range gap.Series.All {
			in.noted.Add(gap.Extent, i)
		}
	}
}

// previewHearings finds each hearing's up, and learns the sender's habits from all of them.
func (in *Intake) previewHearings() {
	next := false
	skipped := int64(0) // the interval of a series that has skipped a scrape
	for n := range in.hearings {
		h := &in.hearings[n]
		s := in.at(h.series)
		repeat := in.original && h.newest == s.last && !s.has(isUp|stale)
		h.up = in.pacemaker(h)
		if h.up < 0 && !repeat {
			in.dropCount(h.series)
			continue
		}
		in.counts = grown(in.counts, in.size)
		c := in.storedCount(h.series)
		if repeat {
			in.habits.NoteRepeat(in.Clock)
		}
		if h.up < 0 { // Its up may have yet to show its interval.
			in.Changed = in.Changed || c.Begun()
			c.Repeated()
			continue
		}
		step := c.Preview(in.inFull(h), &in.habits)
		next = next || step == dated.Next
		if step == dated.Skip {
			skipped = c.Interval()
		}
	}
	if skipped != 0 {
		in.habits.NoteSkip(in.Clock, skipped, next || slices.ContainsFunc(in.Samples, in.isPunctual))
	}
}

// isPunctual reports whether a sample that has yet to extend its series is just the next of a regular one.
func (in *Intake) isPunctual(sample Sample) bool {
	s := in.at(sample.Series)
	return s.has(regular) && Similar(sample.T-s.last, s.interval())
}

// inFull lasts until its next call.
func (in *Intake) inFull(h *hearing) *dated.Hearing {
	s := in.at(h.series)
	fresh := in.full.Fresh[:0]
	for _, sample := range in.between(h.series, s.last, batch.Forever) {
		fresh = append(fresh, sample.T)
	}
	in.full = dated.Hearing{Turns: in.at(h.up).turns(), Clock: in.Clock, Times: int(h.times), Fresh: fresh, Older: h.older, Original: in.original, Latest: in.latestHeard,
		Previous: s.last, Arrived: s.heardAt(), Lag: s.delay.millis(), LastGap: int64(s.gaps[0]), Young: s.gaps[1] == 0, Regular: s.has(regular)}
	return &in.full
}

// turns is for an up.
func (s *series) turns() dated.Turns {
	return dated.Turns{Last: s.last, Interval: s.scrapeInterval(), Delay: s.delay.millis()}
}

// pacemaker returns the up against whose turns a series is to be counted, or -1.
func (in *Intake) pacemaker(h *hearing) int32 {
	s := in.at(h.series)
	counted := in.isCounted(h.series)
	mayBegin := !s.has(regular) && !h.older && in.Clock-h.newest <= MaxDelay && (h.newest != s.last || s.gaps[0] == 0)
	if s.has(isUp|stale) || s.status > overdue || !counted && !mayBegin {
		return -1
	}
	if in.GoesBy(format.ResultsOfRules) && scrapes.IsResult(in.metric(h.series)) { // A rule has a timer of its own.
		return -1
	}
	j := in.judge()
	column, found := j.NearestUp(h.series)
	if !found {
		return -1
	}
	up := in.at(column)
	turns := up.turns()
	mayBeHeldUp := !up.has(stale) && in.countOf(h.series) != nil // For so long that it has been given up.
	if !up.goesOn() && !mayBeHeldUp || turns.Interval < 2*oneRound || turns.Interval > MaxInterval {
		return -1
	}
	onTurn := turns.MayHave(h.newest) || in.isInStep(h, column)
	switch {
	case in.countOf(h.series) != nil:
		return column
	case onTurn:
		return -1
	case counted, in.habits.Irregular():
		return column
	}
	// One odd sample does not show that its target dates them.
	wasInStep := s.last != batch.Never && (turns.MayHave(s.last) || h.newest > s.last && turns.MayHave(h.newest-s.last+up.last))
	stillScraped := in.Clock <= up.heardAt()+turns.Interval+in.Times.Overdue.Milliseconds()
	mayHaveThawed := s.last == batch.Never && h.newest > up.last+turns.Interval // It then scrapes at once, and that up may be in another piece.
	if wasInStep || !stillScraped || mayHaveThawed {
		return -1
	}
	return column
}

// isInStep reports whether a backlog shows that a series has its scrapes' timestamps, however those jitter: its newest sample has the
// very time of one, or its last few are whole intervals apart.
func (in *Intake) isInStep(h *hearing, up int32) bool {
	const enough = 3
	if in.scrapes.ScrapedIn(up, batch.Span{From: h.newest - 1, To: h.newest}) {
		return true
	}
	turns := in.at(up).turns()
	fresh := in.between(h.series, in.at(h.series).last, batch.Forever)
	return len(fresh) >= enough && !slices.ContainsFunc(fresh[len(fresh)-enough:len(fresh)-1], func(s Sample) bool { return !turns.MayPart(s.T, h.newest) })
}

// noteMissedScrapes finds what a batch's other series show to have been lost or to have failed, since a count can be misled.
// It comes before any of the batch's samples extend their series.
func (in *Intake) noteMissedScrapes() {
	if !in.habits.Irregular() {
		return
	}
	for samples := range BySeries(in.Samples) {
		i := samples[0].Series
		s := in.at(i)
		if s.last == batch.Never && !s.has(isUp) {
			in.inheritLosses(i, samples[0].T)
		}
		before, interval := s.last, s.scrapeInterval()
		wasAway := s.status > overdue && (!s.has(isUp) || samples[0].T-before > longestLoss)
		if interval == 0 || s.has(stale) || wasAway || in.countOf(i) != nil || in.isGatewaysInfo(i) {
			continue
		}
		if s.has(isUp) && samples[0].T > s.last {
			in.noteLostBeginnings(i)
		}
		for _, sample := range samples {
			skips := hasRoom(sample.T-before, interval) && s.keepsTime(sample.T-before)
			if skips {
				in.noteSkipped(i, batch.Span{From: before, To: sample.T - interval})
			}
			if s.has(isUp) && sample.IsZero() && in.habits.DropsRepeats() {
				in.nameCounted(dated.LossOf(batch.Span{From: sample.T - interval, To: sample.T}, &in.habits), i)
			}
			before = max(before, sample.T)
		}
	}
}

// noteSkipped takes the turns that a series with even timestamps lacks. Only an agent has no rules, whose series can skip a turn by themselves.
func (in *Intake) noteSkipped(i int32, turns batch.Span) {
	loss := dated.LossOf(turns, &in.habits)
	if in.habits.DropsRepeats() {
		in.noteLoss(loss, -1)
		return
	}
	j := in.judge()
	if up, found := j.NearestUp(i); found && in.at(up).scrapeInterval() > 0 && in.at(up).turns().MayHave(turns.From) {
		in.noteLoss(loss, up)
	}
}

// noteLostBeginnings comes with an up's next sample. A lost request that had only new series leaves a hole in none. It shows
// once they have come: that scrape meets its count, and those before it are short. An agent's may be short of repeats alone.
func (in *Intake) noteLostBeginnings(up int32) {
	if in.habits.DropsRepeats() || in.reports <= len(in.upList) {
		return
	}
	j := in.judge()
	last := in.at(up).last
	for _, turn := range [...]int64{last, in.scrapes.TurnBefore(up, last)} { // The rest of the last may be on its way.
		began := func(c dated.Count) bool { return c.BeganAt(turn) }
		if !slices.ContainsFunc(in.counts, began) {
			continue
		}
		if scrapes, found := j.ShortBefore(up, turn); found {
			in.noteShortCount(scrapes)
		}
	}
}

// noteShortCount takes the scrapes for which a count has fallen behind for good. The other counts speak for themselves, unless their sender drops repeats.
func (in *Intake) noteShortCount(scrapes batch.Span) {
	loss := dated.LossOf(scrapes, &in.habits)
	loss.Doubts = in.habits.DropsRepeats()
	in.noteLoss(loss, -1)
}

func (in *Intake) noteLoss(loss dated.Loss, up int32) {
	if in.losses.Add(loss) {
		in.nameCounted(loss, up)
	}
}

// inheritLosses names a new series for the lost requests that may have had it.
func (in *Intake) inheritLosses(i int32, first int64) {
	for _, loss := range in.losses {
		if loss.MayPrecede(first) || loss.Doubts && first <= loss.Reach.To {
			in.noted.Add(absence.Extent{Cause: absence.Gap, Span: loss.Reach}, i)
		}
	}
}

// nameCounted names the series that a loss concerns, among the dated ones of an up, or of all if that is negative.
func (in *Intake) nameCounted(loss dated.Loss, up int32) {
	j := in.judge()
	for i, s := range in.all {
		first := s.first
		if s.last == batch.Never {
			fresh := in.between(i, batch.Never, batch.Forever)
			if len(fresh) == 0 {
				continue
			}
			first = fresh[0].T
		}
		concerned := loss.Doubts || loss.MayPrecede(first)
		hadEnded := s.status > overdue && (s.has(stale) || s.last < loss.Reach.From-dated.Oldest)
		if !concerned || hadEnded || !in.mayBeDated(i) {
			continue
		}
		if own, _ := j.NearestUp(i); up < 0 || own == up {
			in.noted.Add(absence.Extent{Cause: absence.Gap, Span: loss.Reach}, i)
		}
	}
}

// mayBeDated reports whether a series' timestamps would not show a loss. A single sample can be on a turn by chance.
func (l *Lane) mayBeDated(i int32) bool {
	s := l.at(i)
	if s.has(isUp) {
		return false
	}
	isNew := s.last == batch.Never || s.last == s.first
	return isNew || l.countOf(i) != nil || l.isCounted(i) && !s.has(regular)
}

// isSettled reports whether a series' count has judged the gap before its next sample. It knows nothing of what a marker means.
func (in *Intake) isSettled(i int32) bool {
	if in.counts == nil {
		return false
	}
	n, heard := slices.BinarySearchFunc(in.hearings, i, func(h hearing, i int32) int { return cmp.Compare(h.series, i) })
	return heard && in.hearings[n].judged && !in.at(i).has(stale)
}

// storedCount returns nil for a series that has never needed a count.
func (l *Lane) storedCount(i int32) *dated.Count {
	if l.counts == nil || l.place(i) >= len(l.counts) {
		return nil
	}
	return &l.counts[l.place(i)]
}

func (l *Lane) isCounted(i int32) bool {
	c := l.storedCount(i)
	return c != nil && c.Begun()
}

// countOf returns nil unless a series is awaited by its up's turns.
func (l *Lane) countOf(i int32) *dated.Count {
	if c := l.storedCount(i); c != nil && c.Speaks() && !l.at(i).has(stale) {
		return c
	}
	return nil
}

func (l *Lane) dropCount(i int32) {
	if c := l.storedCount(i); c != nil && *c != (dated.Count{}) {
		*c = dated.Count{}
		l.Changed = true
	}
}

// firstScrape is the time of a series' oldest sample, or just before that of the scrape which had it.
func (l *Lane) firstScrape(i int32) int64 {
	if c := l.storedCount(i); c != nil && c.First() != 0 {
		return c.First() - jitter(c.Interval())
	}
	return l.at(i).first
}

// expectOf is expect for a series that may be counted.
func (l *Lane) expectOf(i int32) (mark, due int64) {
	s := l.at(i)
	c := l.countOf(i)
	if c == nil {
		return l.expect(s)
	}
	if l.lagsFar(i) {
		return s.last, c.Due(&l.habits)
	}
	return c.Complete(s.last, &l.habits), c.Due(&l.habits)
}

func (l *Lane) lagsFar(i int32) bool {
	c := l.countOf(i)
	return c != nil && c.LagsFar(l.at(i).last, l.at(i).delay.millis())
}

// waitFor takes what expectOf has returned. A counted series is complete only up to about its last scrape, so its interval
// and its delay both hold the watermark back.
func (l *Lane) waitFor(i int32, mark, due int64) waiting {
	s, c := l.at(i), l.countOf(i)
	delay := l.delayOf(s)
	if c == nil {
		return waiting{delay: delay, lag: delay}
	}
	lag := centisOf(min(due-mark, MaxDelay))
	isNew := s.gaps[1] == 0 || s.added != 0
	apart := isNew && lag.millis() > c.Interval()+l.Times.Overdue.Milliseconds() && l.GoesBy(format.NewSeriesHoldNoOthers)
	if l.lagsFar(i) { // Only the requests that can afford all of that wait for it.
		return waiting{delay: lag, lag: lag, apart: apart}
	}
	return waiting{delay: delay, lag: max(delay, lag), apart: apart}
}

// missingOf is the same for missing.
func (l *Lane) missingOf(i int32, cause absence.Cause, to int64) absence.Extent {
	c := l.countOf(i)
	if c == nil {
		return l.at(i).missing(cause, to)
	}
	mark, _ := l.expectOf(i)
	return absence.Extent{Cause: cause, Span: batch.Span{From: mark, To: to}, Interval: c.Interval()}
}

// slowedOf is the same for slowed.
func (l *Lane) slowedOf(i int32) absence.Extent {
	if l.countOf(i) != nil {
		return absence.Extent{}
	}
	return l.at(i).slowed()
}

// addCount has a series' count speak in its standing.
func (l *Lane) addCount(standing *publish.Standing, i int32) {
	if c := l.storedCount(i); c != nil && c.Speaks() {
		standing.Interval = c.Interval()
		standing.Dated = true
	}
}

// Counted says what counting a series against its scrapes has shown, if it does speak for the series. It is for package format7.
func (l *Lane) Counted(i int32) (complete, due int64, lastGap batch.Span, speaks bool) {
	if l == nil || l.counts == nil || !l.Has(i) {
		return 0, 0, lastGap, false
	}
	c := l.storedCount(i)
	if c == nil || !c.Speaks() {
		return 0, 0, lastGap, false
	}
	complete, due = l.expectOf(i)
	return complete, due, c.LastGap(), true
}

func (l *Lane) encodeCounts(e *encoding.Encbuf) {
	e.PutUvarint(len(l.counts))
	for i := range l.counts {
		l.counts[i].Encode(e)
	}
	l.habits.Encode(e)
	l.losses.Encode(e)
}

func (l *Lane) decodeCounts(d *codec.Decoder) {
	for range d.UpTo(uint64(l.size)) {
		l.counts = append(l.counts, dated.DecodeCount(d))
	}
	l.habits = dated.DecodeHabits(d)
	l.losses = dated.DecodeLosses(d)
}

func (l *Lane) decodeOldCounts(d *codec.Decoder) {
	for range d.UpTo(uint64(l.size)) {
		l.counts = append(l.counts, dated.DecodeOldCount(d, l.Through))
	}
}
