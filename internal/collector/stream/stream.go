package stream

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"vouch/internal/collector/uplink"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

// A stream gives a sequencer its clock and its network. It belongs to the goroutine that runs it.
type stream struct {
	*Sequencer
	set   *Set
	inbox *inbox

	calls    sync.WaitGroup
	replies  chan reply
	busy     bool // a request is in flight, or a failed one is being waited out
	backoff  uplink.Backoff
	plans    chan fetchedPlan
	fetching bool
	fetched  time.Time // when a plan was last adopted
}

type reply struct {
	request  *Request
	verdicts []batch.Verdict
	err      error
}

type fetchedPlan struct {
	tag     uint64
	encoded []byte
	err     error
}

func newStream(set *Set, producer string, in *inbox) *stream {
	random := rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))
	sequencer := NewSequencer(producer, set.spool.Queue(producer), cutDelay(set.place, set.cluster.ProducersPerServer()), set.Clock().Now(), random, set.logger.With("producer", producer))
	sequencer.outbox.restates = in.restates
	sequencer.outbox.place = set.spool.Place()
	return &stream{
		Sequencer: sequencer, set: set, inbox: in,
		replies: make(chan reply, 1), plans: make(chan fetchedPlan, 1), backoff: retries,
	}
}

func (s *stream) run() {
	ctx, cancel := context.WithCancel(s.set.ctx)
	defer s.calls.Wait()
	defer cancel()
	var (
		stopping = s.set.stopping
		retry    <-chan time.Time
		stalled  stall
		timer    = time.NewTimer(period)
	)
	defer timer.Stop()
	for {
		now := s.set.Clock().Now()
		last := s.set.stopped()
		s.SignOff, s.UnknownTarget = last && s.set.signsOff(s.inbox), s.set.UnknownTarget.Load()
		s.delay = cutDelay(s.set.place, s.set.cluster.ProducersPerServer())
		scrapes, limit := s.set.collect(s.inbox)
		lower := stalled.limit(now, limit)
		if s.outbox.scraping { // A limit would set an idle stream sealing.
			limit = lower
		}
		timer.Reset(stalled.sleep(s.Advance(now, scrapes, limit, last)))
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
			if retry != nil { // The wait may be longer than the time that is left, and the cluster back by now.
				s.busy = false
				retry = nil
			}
		case <-ctx.Done():
		case r := <-s.replies:
			retry = s.settle(ctx, r)
		case <-retry:
			s.busy = false
			retry = nil
		case p := <-s.plans:
			s.adopt(p)
		}
	}
}

// sendNext reports false if there is nothing to send.
func (s *stream) sendNext(ctx context.Context) bool {
	req := s.Next(s.set.Clock().Now())
	if req == nil {
		return false
	}
	s.busy = true
	s.calls.Go(func() {
		verdicts, err := s.set.cluster.Send(ctx, req.Encoded)
		s.replies <- reply{req, verdicts, err}
	})
	return true
}

// settle acts on a reply. After a failure, it returns when to try again.
func (s *stream) settle(ctx context.Context, r reply) <-chan time.Time {
	if r.err == nil {
		r.err = s.Settle(r.request, r.verdicts, s.set.Clock().Now())
	}
	if r.err != nil {
		if !s.backoff.Failing() && ctx.Err() == nil {
			s.logger.Warn("cannot deliver samples; keeping them and trying again; if this lasts, see `vouch status`", "err", r.err)
		}
		return time.After(s.backoff.Next())
	}
	s.busy = false
	if r.request.probe { // The backlog itself may yet be turned away.
		return nil
	}
	if s.backoff.Failing() {
		s.logger.Info("delivering samples again")
	}
	s.backoff.Reset()
	last := r.verdicts[len(r.verdicts)-1]
	if r.request.kind == batch.Sequenced && last.Outcome == batch.Saved {
		s.set.hear(s.inbox, last)
	}
	if r.request.kind == batch.Open {
		s.set.restate(last.Epoch)
	}
	if !s.fetching && s.WantsPlan(last, s.set.Clock().Now()) {
		s.fetching = true
		wait := fetchDelay(s.set.cluster.ProducersPerServer(), time.Since(s.fetched))
		s.calls.Go(func() { s.fetchPlan(ctx, wait, last.PlanTag) })
	}
	return nil
}

func (s *stream) fetchPlan(ctx context.Context, wait time.Duration, tag uint64) {
	pause.For(ctx, uplink.Jitter(wait))
	encoded, err := s.set.cluster.Plan(ctx, s.producer)
	s.plans <- fetchedPlan{tag, encoded, err}
}

func (s *stream) adopt(p fetchedPlan) {
	s.fetching = false
	if p.err != nil {
		s.logger.Debug("cannot fetch the plan", "err", p.err) // the next verdict prompts another try
		return
	}
	s.fetched = time.Now()
	s.Adopt(p.tag, p.encoded, s.set.Clock().Now())
}
