package stream

import (
	"context"
	"log/slog"
	"math"
	"sync"
	"time"

	"vouch/internal/batch"
	"vouch/internal/collector/uplink"
)

const (
	// period is how often a batch is cut. Steps are mostly multiples of it, so a seal on one of its
	// boundaries completes a step as early as can be.
	period = 5 * time.Second
	// A cut comes between minDelay and maxDelay after its boundary.
	minDelay, maxDelay = 50 * time.Millisecond, 350 * time.Millisecond
	// holdMargin allows for a scrape's timestamp being taken a little before its Hold.
	holdMargin = 20 * time.Millisecond
	// patience is how long a cut waits for a scrape that started before its boundary.
	patience = time.Second
)

// A stream belongs to the goroutine that runs it.
type stream struct {
	set      *Set
	producer string
	inbox    *inbox
	logger   *slog.Logger

	window  *window
	outbox  *outbox
	planner planner

	era      uint64 // the outbox's, when the window last cut a batch
	seal     int64
	boundary time.Time // the latest that a batch was cut for
	finished bool      // the last batch has been cut

	calls   sync.WaitGroup
	replies chan reply
	busy    bool // a request is in flight, or a failed one is being waited out
	backoff uplink.Backoff
}

type reply struct {
	request  *request
	verdicts []batch.Verdict
	err      error
}

func newStream(set *Set, producer string, in *inbox) *stream {
	logger := set.logger.With("producer", producer)
	boundary := time.Now().Add(-set.delay).Truncate(period)
	return &stream{
		set: set, producer: producer, inbox: in, logger: logger,
		window:   newWindow(),
		outbox:   newOutbox(producer, set.spool.Queue(producer), logger),
		planner:  planner{fetched: make(chan fetchedPlan, 1)},
		seal:     boundary.UnixMilli(),
		boundary: boundary,
		replies:  make(chan reply, 1),
		backoff:  uplink.Backoff{Limit: 2 * time.Second},
	}
}

func (s *stream) run() {
	ctx, cancel := context.WithCancel(s.set.ctx)
	defer s.calls.Wait()
	defer cancel()
	var (
		stopping = s.set.stopping
		retry    <-chan time.Time
		timer    = time.NewTimer(period)
	)
	defer timer.Stop()
	for {
		timer.Reset(s.advance(time.Now()))
		if ctx.Err() != nil && s.finished {
			s.outbox.persist()
			return
		}
		if !s.busy && !s.sendNext(ctx) && !s.outbox.scraping && s.set.dismiss(s.producer) {
			return
		}
		select {
		case <-timer.C:
		case <-s.inbox.wake:
		case <-stopping:
			stopping = nil
		case <-ctx.Done():
		case r := <-s.replies:
			retry = s.settle(ctx, r)
		case <-retry:
			s.busy = false
		case p := <-s.planner.fetched:
			s.planner.adopt(p, s.logger)
		}
	}
}

// advance takes in what has been scraped, cuts a batch if one is due, and says when to look again.
func (s *stream) advance(now time.Time) time.Duration {
	if s.finished {
		return period
	}
	s.finished = s.set.stopped()
	scrapes, limit := s.set.collect(s.inbox)
	for _, scrape := range scrapes {
		s.window.add(scrape, now)
	}
	inFlight := limit < math.MaxInt64
	s.outbox.scraping = s.outbox.scraping || inFlight || len(scrapes) > 0

	boundary := now.Add(-s.set.delay).Truncate(period)
	late := now.Sub(boundary) - s.set.delay
	target := boundary.UnixMilli()
	switch {
	case !s.outbox.scraping:
	case s.finished:
		s.cut(now, now.UnixMilli())
		s.outbox.scraping = false
	case boundary.After(s.boundary) && limit < target && late < patience:
		return patience - late
	case boundary.After(s.boundary), s.seal < target && limit > s.seal:
		// The second case is a slow scrape ending: the seal that it held back moves at once.
		s.cut(now, min(target, limit))
		s.outbox.scraping = inFlight || s.window.live(now)
	}
	s.boundary = boundary
	return period - late
}

func (s *stream) cut(now time.Time, seal int64) {
	if s.era != s.outbox.era {
		s.era = s.outbox.era
		s.window.forget()
	}
	previous := s.seal
	s.seal = max(s.seal, seal) // the clock may have been set back
	b := batch.Batch{Producer: s.producer, Kind: batch.Sequenced, Seal: s.seal, Plan: s.planner.version, Since: s.window.since}
	b.Samples, b.Metadata = s.window.cut(now)
	if !s.outbox.diverting(now) {
		b.Partials = s.planner.partials(s.window, previous, s.seal)
	}
	s.window.trim(s.seal-s.planner.keep(), now)
	s.outbox.add(fit(b, previous), now)
}

// sendNext reports false if there is nothing to send.
func (s *stream) sendNext(ctx context.Context) bool {
	req := s.outbox.next(time.Now())
	if req == nil {
		return false
	}
	s.busy = true
	s.calls.Go(func() {
		verdicts, err := s.set.cluster.Send(ctx, req.encoded)
		s.replies <- reply{req, verdicts, err}
	})
	return true
}

// settle acts on a reply. After a failure, it returns when to try again.
func (s *stream) settle(ctx context.Context, r reply) <-chan time.Time {
	if r.err == nil {
		r.err = s.outbox.settle(r.request, r.verdicts, time.Now())
	}
	if r.err != nil {
		if !s.backoff.Failing() && ctx.Err() == nil {
			s.logger.Warn("cannot deliver samples; keeping them and trying again", "err", r.err)
		}
		return time.After(s.backoff.Next())
	}
	if s.backoff.Failing() {
		s.logger.Info("delivering samples again")
	}
	s.backoff.Reset()
	s.busy = false
	if last := r.verdicts[len(r.verdicts)-1]; last.Outcome == batch.Saved && s.outbox.scraping && s.planner.due(last.PlanTag) {
		s.calls.Go(func() { s.planner.fetched <- fetchPlan(ctx, s.set.cluster, s.producer, last.PlanTag) })
	}
	return nil
}
