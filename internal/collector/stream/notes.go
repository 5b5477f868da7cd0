package stream

import (
	"math"

	"vouch/internal/wire/batch"
)

// In milliseconds.
const (
	// leastLag is the lag that is assumed, if the interval is as long. cAdvisor dates its samples by a
	// timer of its own that is this irregular, so one series may take many scrapes to show how old they can be.
	leastLag = 30_000
	// dormantAfter is the age at which a timestamp is taken to stand still, rather than to lag.
	dormantAfter = 5 * 60_000
)

// A lag is how old a series' new samples are when they are scraped, if its target dates them. No
// answer may be certified for a time that the next such sample could have.
type lag struct {
	millis int64
	shown  bool // by a sample that was new since the scrape before. Until then, it goes by the age of the first
}

// follow takes the age of a sample, which is fresh if it is newer than the one before.
func (l *lag) follow(age int64, fresh, first bool) {
	switch {
	case fresh && !first && l.shown:
		l.millis = max(age, l.millis-l.millis/4)
	case fresh && !first:
		*l = lag{age, true}
	case !l.shown && age > dormantAfter:
		l.millis = 0
	case first:
		l.millis = age
	}
}

// allowed leaves room for jitter, and is in whole seconds so that notes are alike.
func (l lag) allowed(interval int64) int64 {
	return (max(l.millis, min(interval, leastLag))/1000 + 2) * 1000
}

// LeastLag returns how far at least a seal stays behind a scrape at some interval, if the target dates its samples.
func LeastLag(interval int64) int64 { return lag{}.allowed(interval) }

// RestateLags is for samples whose scrapes have been moved in time, while the timestamps of their targets have not.
// A scrape's sample is no older than its series' first in the batch. If that has none, the lag is one that would be assumed.
func RestateLags(s *batch.Samples) {
	for i := range s.Notes {
		if n := &s.Notes[i]; n.Kind == batch.Stamped {
			var l lag
			if first, end := s.Bounds(int(n.Series)); first < end {
				l.millis = n.T - s.Times[first]
			}
			n.Lag = uint32(min(l.allowed(int64(n.Interval)), math.MaxUint32))
		}
	}
}

// intervalBefore is 0 unless a scrape comes late because its target's turn has moved, and none was left out. It is
// then an interval by which the wait was no gap: the shard allows an interval and a half.
func (s *seriesState) intervalBefore(scrape *Scrape) int64 {
	gap := scrape.At - s.scraped
	if before := gap*2/3 + 1; scrape.First && before > scrape.Interval && gap < s.every+scrape.Interval-holdMargin.Milliseconds() {
		return before
	}
	return 0
}

// noteSample tells the shard what it could not infer from a sample that is about to be added.
func (w *window) noteSample(i int, sample Sample, scrape *Scrape) {
	state := &w.states[i]
	interval, moved := scrape.Interval, state.intervalBefore(scrape) != 0
	if interval == 0 || sample.isMarker() && !moved {
		return
	}
	switch off := sample.T - state.newest - interval; {
	case sample.Stamped:
		state.lag.follow(scrape.At-sample.T, sample.T > state.newest, state.newest == batch.Never)
		state.interval = 0
		state.stale = false
		w.note(i, batch.Stamped, scrape, state.lag.allowed(interval))
	case sample.T < state.newest:
	case moved || state.interval != interval || max(off, -off) > interval/10:
		state.interval = interval
		w.note(i, batch.Scraped, scrape, 0)
	}
	state.scraped = scrape.At
	state.every = interval
}

func (w *window) note(i int, kind batch.NoteKind, scrape *Scrape, lag int64) {
	capped := func(millis int64) uint32 { return uint32(min(millis, math.MaxUint32)) }
	w.states[i].noted = true
	w.notes = append(w.notes, batch.Note{
		T: scrape.At, Series: uint32(i), Kind: kind, Interval: capped(scrape.Interval), Lag: capped(lag), Before: capped(w.states[i].intervalBefore(scrape)),
	})
}
