package lane

import (
	"math"

	"github.com/prometheus/common/model"
	"github.com/prometheus/prometheus/model/labels"

	"vouch/internal/promql/engine"
	"vouch/internal/roster/absence"
	"vouch/internal/roster/evidence"
)

const (
	// MaxInterval caps how long a pusher's next sample is waited for: a longer gap may be a pause, unless it
	// has come twice in a row and is within maxSteadyInterval. See also series.slow.
	MaxInterval, maxSteadyInterval = 5 * 60_000, 2 * 3600_000
	// MaxGap is the longest interval that is remembered.
	MaxGap = 24 * 3600_000
	// MaxDelay is the longest usual delay: five minutes, and room for jitter.
	MaxDelay = 330_000
	// FirstInterval is how long a series with one sample may take for its second before it counts against
	// coverage. It is Prometheus's default scrape interval.
	FirstInterval = 60_000
	// oneRound is how far apart a pusher may stamp the samples that it takes together.
	oneRound = 1000
)

// A series is all that a lane knows of one, in 48 bytes.
type series struct {
	first  int64    // its oldest sample, or batch.Forever
	last   int64    // its newest
	column int32    // its place among its producer's
	added  uint32   // the low bits of the position at which it first came, or 0 once a later one has had a sample
	gaps   [2]int32 // between its newest three samples; 0 if unknown
	heard  uint32   // when its newest sample arrived, in seconds
	former int32    // the interval that it is held to while its pace is in doubt, or its target's until it has one, or 0; see pace.go

	delay, lastDelay centis // from a sample's time to its arrival: the usual one, and the latest

	flags  seriesFlags
	status status
	slow   bool  // its interval is stated or well shown, and so is believed however long it is
	alike  uint8 // its latest gaps that are alike, while it has a former interval
	sender evidence.SenderKind
}

// remoteWritten reports whether its sender says nothing but samples.
func (s *series) remoteWritten() bool {
	return s.sender == evidence.Anonymous || s.sender == evidence.Replica
}

// centis is a short time in hundredths of a second.
type centis uint16

func centisOf(ms int64) centis { return centis(min(max(ms, 0)/10, math.MaxUint16)) }
func (c centis) millis() int64 { return int64(c) * 10 }

// A status says whether a series' next sample is waited for, and why not.
type status uint8

const (
	expected status = iota // it holds its producer's seal
	delayed                // it is on time, but so late as a rule that only some requests wait for it
	overdue
	failing // its last sample is a stale marker from a scrape that failed
	ended
)

type seriesFlags uint8

const (
	unsealed seriesFlags = 1 << iota // no collector's seal speaks for its next sample, so its interval must
	stale                            // its newest sample is a stale marker
	isUp                             // it is a target's up
	leftOut                          // the newest OTLP export of its stream did not have it
	stray                            // all of its samples are strays; see stray.go
	early                            // its newest sample came out of turn, so gaps has its interval, and then that short gap
	regular                          // it has had three gaps alike, and since then at most one that skipped a sample
	stamped                          // its target dates its samples, and its collector tells of each scrape; see notes.go
)

// flagsOf returns those that a series starts with.
func flagsOf(l labels.Labels) seriesFlags {
	if l.Get(model.MetricNameLabel) == "up" {
		return unsealed | isUp
	}
	return unsealed
}

func (s *series) has(flags seriesFlags) bool { return s.flags&flags != 0 }

func (s *series) heardAt() int64 { return int64(s.heard) * 1000 }

func (s *series) hear(clock int64) { s.heard = uint32((clock + 500) / 1000) }

// age follows a further sample. Series that came in different pieces of one scrape are then alike.
func (s *series) age(position uint64) {
	if s.added != uint32(position) {
		s.added = 0
	}
}

// interval is the shorter of two gaps, so that one missed scrape does not seal the time of the next. It is 0 if unknown.
func (s *series) interval() int64 {
	if s.gaps[1] == 0 || s.has(early) {
		return int64(s.gaps[0])
	}
	return int64(min(s.gaps[0], s.gaps[1]))
}

// usual is the time that a series is expected to take for its next sample.
func (s *series) usual(otherwise int64) int64 {
	if s.gaps[0] == 0 {
		return otherwise
	}
	interval := s.interval()
	if interval > MaxInterval && !s.slow && (interval > maxSteadyInterval || int64(max(s.gaps[0], s.gaps[1])) > interval+interval/50 || s.gaps[1] == 0) {
		return MaxInterval
	}
	return interval
}

// shortOf returns a time just before the sample that follows another, however the sender's timer jitters.
func shortOf(t, interval int64) int64 { return absence.ShortOf(t, interval) }

func jitter(interval int64) int64 { return absence.Jitter(interval) }

// keepsTime reports whether a gap is a whole number of the series' intervals, or those are not known.
func (s *series) keepsTime(gap int64) bool {
	interval := s.interval()
	return interval == 0 || (gap+jitter(interval))%interval <= 2*jitter(interval)
}

// lateness is by how much the newest sample was a little late for an interval. The next may well be on time all the same.
func (s *series) lateness(interval int64) int64 {
	if late := int64(s.gaps[0]) - interval; 0 < late && late < interval/3 {
		return late
	}
	return 0
}

// pastTurn is by how much the newest sample has missed the schedule of those before it, as one does that a scraper takes when it thaws.
func (s *series) pastTurn() int64 {
	gap, interval := int64(s.gaps[0]), int64(s.gaps[1])
	if interval == 0 || gap <= interval || s.has(early) || s.keepsTime(gap) {
		return 0
	}
	return gap % interval
}

// returnsToSchedule reports whether a gap is short only because the sample before it was late. A scraper that has been
// held up scrapes at once, and then at its usual times.
func (s *series) returnsToSchedule(gap int64) bool {
	return s.gaps[0] > s.gaps[1] && gap < int64(s.gaps[1]) && s.keepsTime(int64(s.gaps[0])+gap)
}

// learnGap takes the gap before a new sample. steady says that the series has shown its interval. One
// sample out of turn, as from a flush, is then no new interval, and neither is the next if it is back on schedule.
func (s *series) learnGap(gap int64, pushed, steady bool) {
	if !pushed && s.has(unsealed) && gap < min(oneRound, s.interval()/4) { // A collector's scrape follows what passed for its copy.
		return
	}
	interval, before, wasEarly := s.interval(), int64(s.gaps[1]), s.has(early)
	short, alike := gap < interval-jitter(interval), func(a, b int64) bool { return max(a-b, b-a) <= jitter(interval) }
	even, skipped := !wasEarly && alike(int64(s.gaps[0]), before), pushed && s.has(regular) && alike(gap, 2*interval)
	s.flags &^= early | regular
	if even && (skipped || alike(gap, interval)) {
		s.flags |= regular
	}
	switch {
	case skipped && !even: // Two lost requests are likelier than an interval that has doubled. A third such gap makes it that.
	case !wasEarly && short && pushed && steady:
		s.gaps, s.flags = [2]int32{int32(interval), int32(gap)}, s.flags|early
	case wasEarly && alike(before+gap, interval) && !alike(before, gap):
		s.gaps[1] = s.gaps[0]
	case wasEarly && short:
		s.gaps[0] = int32(gap)
	default:
		s.gaps = [2]int32{int32(min(gap, MaxGap)), s.gaps[0]}
	}
}

// skips reports whether a gap before the series' next sample means that some are missing. A long one does. A
// short one does only if it keeps to a schedule, since a sender that merely drifts has left nothing out.
func (s *series) skips(gap, long int64) bool {
	least := s.interval()
	most := int64(max(s.gaps[0], s.gaps[1]))
	if least == 0 || gap <= least*3/2 {
		return false
	}
	onSchedule := func(gap int64) bool { return (gap+least/20)%least <= least/10 }
	isFarLonger := gap > max(most*3/2, most+long)
	return isFarLonger || (most <= 10*least || least >= oneRound) && onSchedule(most) && onSchedule(gap)
}

// learnDelay takes the delay of a batch's first new sample. The usual delay moves only when two in a row
// agree that it should. It rises only if they also came at their own pace: the delays in a backlog fall by
// a whole interval from one sample to the next.
func (s *series) learnDelay(seen int64) {
	now := centisOf(seen)
	before := s.lastDelay
	s.lastDelay = now
	switch low, high := min(now, before), max(now, before); {
	case s.gaps[0] == 0:
	case high < s.delay:
		s.delay = high
	case low > s.delay && high.millis() <= MaxDelay && (high-low).millis() <= s.usual(0)/2:
		s.delay = low
	}
}

// nextAfter bounds the time for which a sample of a listed series is missing. A longer hole is a gap of its own.
func (s *series) nextAfter(t int64) int64 {
	if t < s.first {
		return min(s.first-1, t+engine.Lookback.Milliseconds())
	}
	return t + min(s.usual(s.last-t)*3/2, engine.Lookback.Milliseconds())
}

// timed reports whether it is known when a series' next sample is due.
func (s *series) timed() bool { return s.status != ended && s.gaps[0] != 0 }
