package ruler

import (
	"context"
	"errors"
	"runtime"
	"sync"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/whatif"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/ration"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
)

const (
	// A slot rests after a step that could not be taken, for twice as long each time. One that is live pages late by as much.
	firstRetry, retryAfter = 50 * time.Millisecond, 400 * time.Millisecond
	longestRetry           = 10 * time.Second
	evalTimeout            = 2 * time.Minute
	// farWorkers mostly wait for other servers, and what they ask of one at the same time goes in one request.
	farWorkers = 96
	// exactWorkers wait in the exact path's budget, which decides how many of them run.
	exactWorkers = 16
	// catchUpWorkers are so few that a live rule, or a person, is next in that budget's queue.
	catchUpWorkers = 2
)

// queues hold the slots that are on their way from the scheduler to the committer.
type queues struct {
	unprepared               *queue // their producers are yet to be found
	fast, far                *queue // summaries may decide them; far if other servers have some of those
	slow, late               *queue // they need raw samples; late if they are catching up
	slowOnUp                 *queue // those of slow that read nothing but up
	standInFast, standInSlow *queue
	mending                  *queue // their own hosts are sending a backlog, so their summaries may have to be mended
	rationed                 *queue // as those, and the backlog is short of cores
	decided                  chan *slot
}

func newQueues() (q queues) {
	for _, each := range []**queue{&q.unprepared, &q.fast, &q.far, &q.slow, &q.late, &q.slowOnUp, &q.standInFast, &q.standInSlow, &q.mending, &q.rationed} {
		*each = newQueue()
	}
	q.decided = make(chan *slot, maxAlerting)
	return q
}

// hand never waits. A slot for which there is no room comes again.
func (r *Ruler) hand(q *queue, s *slot) {
	if !q.put(s) {
		r.release(s, retryAfter)
	}
}

// handToCommitter is like hand.
func (r *Ruler) handToCommitter(s *slot) {
	select {
	case r.decided <- s:
	default:
		r.release(s, retryAfter)
	}
}

// release gives a slot back to the scheduler.
func (r *Ruler) release(s *slot, rest time.Duration) {
	s.due = r.now() + rest.Milliseconds()
	r.released.put(s)
	pause.Nudge(r.freed)
}

// work has several pools, so that rules which wait for the exact path hold up none that summaries
// decide, those that are new or catch up hold up none that are live, those on a backlog hold up none on punctual hosts,
// and those of other servers hold up none of its own.
func (r *Ruler) work(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	pool := func(workers int, one, other *queue, source certificate.Source) {
		for range workers {
			wg.Go(func() {
				for s, done := takeSlot(ctx, one, other); s != nil; s, done = takeSlot(ctx, one, other) {
					r.evaluate(ctx, s, source)
					done()
				}
			})
		}
	}
	standInPool := func(workers int, q *queue, source certificate.Source, wanted func() bool) {
		for range workers {
			wg.Go(func() {
				for s, done := takeSlot(ctx, q, q); s != nil && giveWay(ctx, wanted); s, done = takeSlot(ctx, q, q) {
					r.evaluate(ctx, s, source)
					done()
				}
			})
		}
	}
	pool(max(2, runtime.GOMAXPROCS(0)), r.fast, r.fast, certificate.Summary)
	pool(farWorkers, r.far, r.far, certificate.Summary)
	pool(farWorkers, r.mending, r.mending, certificate.Summary)
	pool(max(2, runtime.GOMAXPROCS(0)/2), r.unprepared, r.unprepared, certificate.Summary)
	pool(exactWorkers, r.slow, r.slowOnUp, certificate.Auto)
	pool(catchUpWorkers, r.late, r.late, certificate.Auto)
	for range max(1, runtime.GOMAXPROCS(0)/2) {
		wg.Go(func() { r.workInRation(ctx) })
	}
	standInPool(standInWorkers, r.standInFast, certificate.Summary, r.fastIsWanted)
	standInPool(exactStandInWorkers, r.standInSlow, certificate.Auto, r.exactIsWanted)
}

// workInRation takes the steps that a backlog makes dear. Each would have to guess at samples that are on their way, and would keep them from coming.
// Once there is no ration, the scheduler has them back.
func (r *Ruler) workInRation(ctx context.Context) {
	rations := r.cfg.Engine.Rations()
	for s, done := takeSlot(ctx, r.rationed, r.rationed); s != nil && rations.Await(ctx, ration.LateRules); s, done = takeSlot(ctx, r.rationed, r.rationed) {
		if rations.Bounds(ration.LateRules) {
			began := time.Now()
			s.task.Watch.ForgetCut() // More has come while it waited.
			r.evaluate(ctx, s, certificate.Summary)
			rations.Charge(ration.LateRules, time.Since(began))
		} else {
			r.release(s, 0)
		}
		done()
	}
}

func (r *Ruler) evaluate(ctx context.Context, s *slot, source certificate.Source) {
	ctx, cancel := context.WithTimeout(ctx, evalTimeout)
	defer cancel()
	ctx = lease.AskedAt(ctx, s.dispatched) // Thousands are ready at once, and a few workers cannot wait for an echo for each.
	watch := s.watch.Load()
	state := r.state(s.rule.ID)
	if watch == nil || state == nil || r.isOutdated(s, watch) {
		r.prepare(ctx, s)
		return
	} else if state.Last != s.last { // Another server has taken the step meanwhile, and the next may not be due.
		r.release(s, 0)
		return
	}
	now := r.now()
	late := evaluate.Behind(s.rule, state, now)
	if _, builtin := watch.Builtin(); builtin {
		source = certificate.Auto // It reads no raw samples.
	}
	var err error
	s.decisions, err = r.evaluator.Advance(ctx, &s.task, state, source, now)
	switch {
	case err == nil:
		r.handToCommitter(s)
	case errors.Is(err, evaluate.ErrNeedsExact) && s.rank > 0:
		r.hand(r.standInSlow, s)
	case errors.Is(err, evaluate.ErrNeedsExact) && late:
		r.hand(r.late, s)
	case errors.Is(err, evaluate.ErrNeedsExact) && watch.ReadsOnlyUp(): // A dead host changes many rules, and its own page must not wait for them.
		r.metrics.exact.Inc()
		r.hand(r.slowOnUp, s)
	case errors.Is(err, evaluate.ErrNeedsExact):
		r.metrics.exact.Inc()
		r.hand(r.slow, s)
	case s.rank > 0: // What stops a stand-in has most likely stopped the owner too, which goes on trying.
		r.release(s, standInAfter/3)
	default:
		r.metrics.retries.Inc()
		s.tries++
		r.release(s, restAfterTries(s.tries, late))
	}
}

// restAfterTries follows so many tries at one step. Thousands of rules catch up together after an outage, and
// their tries would otherwise take the cores from the summaries for which they wait.
func restAfterTries(tries int, catchingUp bool) time.Duration {
	if catchingUp {
		return min(retryAfter<<min(tries-1, 8), longestRetry)
	}
	return min(firstRetry<<min(tries-1, 8), time.Second)
}

// prepare is a worker's job, since finding a rule's producers can take milliseconds.
func (r *Ruler) prepare(ctx context.Context, s *slot) {
	shards, err := r.cfg.Engine.ShardsAtHand(ctx)
	if err == nil {
		if rest := r.reserve(s, len(shards)); rest > 0 {
			r.release(s, rest)
			return
		}
		err = r.watchFor(s, shards)
	}
	if err != nil {
		r.release(s, retryAfter)
		return
	}
	r.release(s, 0)
}

// isOutdated reports whether an edit of the recording rules has changed what a slot's rule is to ask.
func (r *Ruler) isOutdated(s *slot, watch *whatif.Watch) bool {
	book := r.KnownRecordings().Book()
	if s.book != book.ID && watch.Asks(s.rule.Shifted(book)) {
		s.book = book.ID
	}
	return s.book != book.ID
}

// watchFor finds the producers of a slot's rule.
func (r *Ruler) watchFor(s *slot, shards []shard.Reader) error {
	expr, shift := s.rule.Shifted(r.KnownRecordings().Book())
	watch, err := r.whatIf.Watch(shards, expr)
	if err == nil {
		watch.Shift = shift
		s.equip(watch)
	}
	return err
}
