package stream

import (
	"log/slog"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"vouch/internal/collector/spool"
	"vouch/internal/promql/partial"
	"vouch/internal/wire/batch"
)

const (
	// period is how often a batch is cut. Steps are mostly multiples of it, so a seal on one of its
	// boundaries completes a step as early as can be.
	period = 5 * time.Second
	// holdMargin allows for a scrape's timestamp being taken a little before its Hold.
	holdMargin = 20 * time.Millisecond
	// scrapeWait is how long a cut waits for a scrape that started before its boundary.
	scrapeWait = time.Second
	// leastHeld is how far a scrape must hold a seal back for the shard to be told.
	leastHeld = 2 * time.Second
)

// A Sequencer makes all the decisions of one producer's stream. It has no clock, network or
// goroutine, and takes its randomness from the caller, so a simulation can replay it from a seed.
type Sequencer struct {
	// SignOff has the producer sign off after the last batch, though its targets have not been removed.
	SignOff bool
	// UnknownTarget has its batches say so; see batch.UnknownTarget.
	UnknownTarget bool

	producer string
	delay    time.Duration // from each boundary to its cut
	random   *rand.Rand
	logger   *slog.Logger

	window  *window
	outbox  *outbox
	planner planner

	failing map[int64]int // by when they began, the failures that go on. Those that are over stay for one more batch

	machine  batch.Machine
	era      uint64 // the outbox's, when the window last cut a batch
	seal     int64
	boundary time.Time // the latest that a batch was cut for
	outrun   int64     // the limit when the clock last leapt. That scrape is not as slow as it now seems
	finished bool      // the last batch has been cut
}

// NewSequencer starts with whatever an earlier run left in the producer's queue.
func NewSequencer(producer string, q *spool.Queue, delay time.Duration, now time.Time, random *rand.Rand, logger *slog.Logger) *Sequencer {
	boundary := now.Add(-delay).Truncate(period)
	return &Sequencer{
		producer: producer, delay: delay, random: random, logger: logger,
		failing: map[int64]int{}, window: newWindow(), outbox: newOutbox(producer, q, random, logger),
		seal: boundary.UnixMilli(), boundary: boundary,
	}
}

// Advance takes in what has been scraped, cuts a batch if one is due, and says when to look again.
// Every sample still to come is after limit, which is less than math.MaxInt64 only while a scrape
// is in flight or to come. With last, it cuts the last batch.
func (s *Sequencer) Advance(now time.Time, scrapes []Scrape, limit int64, last bool) time.Duration {
	if s.finished {
		return period
	}
	s.finished = last
	for _, scrape := range scrapes {
		s.window.add(scrape, now)
		s.machine = max(s.machine, scrape.Machine)
		for _, t := range scrape.Failed {
			s.failing[t]++
		}
		for _, t := range scrape.Recovered {
			s.failing[t]--
		}
	}
	expecting := limit < math.MaxInt64
	s.outbox.scraping = s.outbox.scraping || expecting || len(scrapes) > 0

	boundary := now.Add(-s.delay).Truncate(period)
	late := now.Sub(boundary) - s.delay
	// A host that cuts late seals late too, or its place in the crowd would use up the time until it is overdue.
	target := boundary.Add(s.delay.Truncate(time.Second)).UnixMilli()
	switch {
	case !s.outbox.scraping:
	case s.finished:
		s.cut(now, min(now.UnixMilli(), limit), 0)
		s.outbox.scraping, s.outbox.stopped = false, !s.SignOff && (expecting || s.live(now))
	case boundary.After(s.boundary) && limit < target && late < scrapeWait:
		return scrapeWait - late
	case boundary.After(s.boundary), s.seal < target && limit > s.seal:
		// The second case is a slow scrape ending: the seal that it held back moves at once.
		held := target - min(target, limit)
		if boundary.Sub(s.boundary) > time.Minute {
			s.outrun = limit
		}
		if held < leastHeld.Milliseconds() || boundary.Sub(s.boundary) > period || limit == s.outrun { // After a freeze, it is we who are late.
			held = 0
		}
		if late > scrapeWait { // An old seal would use up the time that a request has to get past a server that hangs.
			target += (late - holdMargin).Milliseconds()
		}
		s.cut(now, min(target, limit), held)
		s.outbox.scraping = expecting || s.live(now)
	}
	s.boundary = boundary
	return period - late
}

func (s *Sequencer) live(now time.Time) bool { return len(s.failing) > 0 || s.window.live(now) }

func (s *Sequencer) cut(now time.Time, seal, held int64) {
	if s.era != s.outbox.era {
		s.era = s.outbox.era
		s.window.forget()
		s.planner.viewListFilter = partial.ViewListFilter{} // Its view list may have been in a batch that was abandoned.
	}
	previous := s.seal
	s.seal = max(s.seal, seal) // the clock may have been set back
	b := batch.Batch{Producer: s.producer, Kind: batch.Sequenced, Seal: s.seal, Held: held, Plan: s.planner.version, Since: s.window.since}
	b.Machine = s.machine
	b.Running = !s.finished
	b.Samples, b.Metadata = s.window.cut(now)
	b.Exemplars = s.window.exemplars
	s.window.exemplars = nil
	if len(s.failing) > 0 {
		b.Failing = slices.Sorted(maps.Keys(s.failing))
		maps.DeleteFunc(s.failing, func(_ int64, goOn int) bool { return goOn <= 0 })
	}
	if s.UnknownTarget {
		b.Failing = append(b.Failing, batch.UnknownTarget)
	}
	if !s.outbox.diverting(now) {
		b.Partials = s.planner.partials(s.window, previous, s.seal)
	}
	s.planner.trim(s.window, s.seal, now)
	s.outbox.add(fit(b, previous), now)
}

// Next returns the request to send, or nil if there is none for now. One may be in flight at a time.
func (s *Sequencer) Next(now time.Time) *Request { return s.outbox.next(now) }

// Settle acts on the verdicts for a request. After an error, the next request should wait.
func (s *Sequencer) Settle(req *Request, verdicts []batch.Verdict, now time.Time) error {
	return s.outbox.settle(req, verdicts, now)
}

// WantsPlan reports whether to fetch the plan, given the last verdict of a settled request.
func (s *Sequencer) WantsPlan(v batch.Verdict, now time.Time) bool {
	return v.Outcome == batch.Saved && s.outbox.scraping && (v.PlanTag != s.planner.tag || !now.Before(s.planner.expires))
}

// Adopt takes up a plan that was fetched on seeing a verdict with this tag.
func (s *Sequencer) Adopt(tag uint64, encoded []byte, now time.Time) {
	s.planner.tag, s.planner.expires = tag, now.Add(jitter(s.random, refetchEvery))
	if err := s.planner.load(encoded); err != nil {
		s.logger.Warn("cannot run the plan; the cluster will summarize this producer's samples itself; answers are right, but upgrade this collector if it is old", "err", err)
	}
}

// jitter returns between a half and one and a half times d.
func jitter(random *rand.Rand, d time.Duration) time.Duration {
	return d/2 + time.Duration(random.Int64N(int64(d)))
}
