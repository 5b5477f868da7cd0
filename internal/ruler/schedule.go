package ruler

import (
	"cmp"
	"context"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/certificate"
	"vouch/internal/query"
	"vouch/internal/ruler/alert"
	"vouch/internal/ruler/evaluate"
	"vouch/internal/ruler/rule"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
)

const (
	// pollEvery is how often a step that is due is looked at until it is complete.
	pollEvery = 25 * time.Millisecond
	// A step that has been due for longWait is looked at only every longPoll. When a zone goes dark, all rules wait at once.
	longWait, longPoll = 2000, 100
	// retryAfter is how long a slot rests after a step that could not be taken.
	retryAfter = 250 * time.Millisecond
	// idleFor bounds the scheduler's sleep, and so the time to notice that a server has gone.
	idleFor     = 250 * time.Millisecond
	evalTimeout = 2 * time.Minute
	// exactWorkers wait in the exact path's budget, which decides how many of them run.
	exactWorkers = 16
	// catchUpWorkers are so few that a live rule, or a person, is next in that budget's queue.
	catchUpWorkers = 2
)

// A slot is a rule that this server owns or may stand in for. It goes from the scheduler to a worker to the committer,
// and whoever set busy or was last handed it may use the fields after that.
type slot struct {
	rule  *rule.Rule
	rank  int                         // see rankOf
	watch atomic.Pointer[query.Watch] // nil until a worker has found its producers
	busy  atomic.Bool

	due        int64     // there is no need to look before this
	last       int64     // the rule's last step, as this server last saw or decided it
	excused    time.Time // when a stand-in last saw a reason not to take the next
	incomplete int64     // the last time at which its step was seen not to be complete
	task       evaluate.Task
	dispatched time.Time // when it was last found ready
	decisions  []alert.Decision
	before     map[rule.ID]progress // of the rules that it has waited for; see inTurn
}

// A progress is a rule's last step, and when that was first seen.
type progress struct{ last, seen int64 }

// schedule hands out each step once it is complete.
func (r *Ruler) schedule(ctx context.Context) {
	var rules *rule.Set
	var owners []string
	var slots []*slot
	for {
		r.mu.RLock()
		_, able := r.ledger.Live()
		r.mu.RUnlock()
		if newest := r.rules.Load(); newest != nil && (newest != rules || !slices.Equal(able, owners)) {
			rules, owners = newest, able
			slots = r.reshare(slots, rules, owners)
		}
		if rules == nil || len(rules.Alerting) == 0 {
			if !r.awaitAlerting(ctx) {
				return
			}
			continue
		}
		wait := idleFor
		shards, err := r.cfg.Engine.ShardsAtHand(ctx)
		r.sightless.Store(err != nil)
		if err == nil {
			wait = r.dispatch(slots, shards)
		}
		if !pause.Until(ctx, r.freed, wait) {
			return
		}
	}
}

// reshare keeps the slots of the rules that have not changed. One that is dropped may still deliver
// a decision, which the ledger takes if it is the first.
func (r *Ruler) reshare(before []*slot, rules *rule.Set, owners []string) (slots []*slot) {
	old := map[rule.ID]*slot{}
	for _, s := range before {
		old[s.rule.ID] = s
	}
	var share []*slot
	for _, each := range rules.Rules {
		rank := rankOf(r.cfg.Name, each.ID, owners)
		if each.Records || rank < 0 {
			continue
		}
		s := old[each.ID]
		if s == nil || s.rule.Spec != each.Spec || s.rank != rank {
			s = &slot{rule: each, rank: rank}
		}
		slots = append(slots, s)
		if rank == 0 {
			share = append(share, s)
		}
	}
	r.share.Store(&share)
	return slots
}

// dispatch queues the slots that are ready, and returns how long it will be until more may be.
func (r *Ruler) dispatch(slots []*slot, shards []shard.Reader) time.Duration {
	now := r.now()
	next := now + idleFor.Milliseconds()
	for _, s := range slots {
		if s.busy.Load() {
			continue
		}
		switch {
		case s.due <= now && s.rank == 0 && (s.watch.Load() == nil || r.ready(s, shards, now)):
			r.begin(r.fast, s)
		case s.due <= now && s.rank > 0 && r.neglected(s, shards, now):
			r.begin(r.standInFast, s)
		default:
			next = min(next, s.due)
		}
	}
	return max(millis(next-now), pollEvery)
}

func (r *Ruler) begin(queue chan<- *slot, s *slot) {
	s.busy.Store(true)
	s.dispatched = time.Now()
	r.hand(queue, s)
}

func (r *Ruler) ready(s *slot, shards []shard.Reader, now int64) bool {
	state := r.state(s.rule.ID)
	if state == nil {
		return false
	}
	s.last = state.Last
	step := s.rule.Next(state.Last)
	if s.due = step + s.rule.Group.Offset; s.due > now {
		return false
	}
	complete := r.complete(s, state, shards) && r.inTurn(s, step)
	if !complete {
		s.incomplete = now
		if now-s.due > longWait {
			s.due = now - now%longPoll + longPoll
		}
	}
	return complete
}

// complete reports whether all whom a rule waits for have reached its next step.
func (r *Ruler) complete(s *slot, state *alert.State, shards []shard.Reader) bool {
	watch := s.watch.Load()
	watch.MaxStaleness = cmp.Or(millis(state.StalenessBound), r.cfg.Options.MaxStaleness) // A step that needs a longer bound finds that out.
	return watch.Complete(shards, s.rule.Next(state.Last))
}

// inTurn lets a rule on ALERTS see what the rules before it in its group have made of the same step, as in Prometheus.
func (r *Ruler) inTurn(s *slot, step int64) bool {
	if !s.watch.Load().Reads(query.Alerts) {
		return true
	}
	r.mu.RLock()
	defer r.mu.RUnlock()
	for _, other := range r.ledger.Rules().Rules {
		if other.ID == s.rule.ID {
			break
		}
		state, now := r.ledger.States[other.ID], r.ledger.Now
		if state == nil || other.File != s.rule.File || other.Group.Name != s.rule.Group.Name || state.Last >= step {
			continue
		}
		if s.before == nil {
			s.before = map[rule.ID]progress{}
		}
		if s.before[other.ID].last != state.Last {
			s.before[other.ID] = progress{state.Last, now}
		}
		// One that is catching up is waited for. One that waits for late producers, or is stalled, must not keep the others waiting for as long.
		catchingUp := state.StalenessBound == 0 && now-s.before[other.ID].seen < evaluate.BehindAfter
		if catchingUp || now-step-s.rule.Group.Offset < evaluate.BehindAfter {
			return false
		}
	}
	return true
}

// hand never waits. A queue has room for every rule, so it is full only of slots that were dropped.
func (r *Ruler) hand(queue chan<- *slot, s *slot) {
	select {
	case queue <- s:
	default:
		r.release(s, retryAfter)
	}
}

func (r *Ruler) release(s *slot, rest time.Duration) {
	s.due = r.now() + rest.Milliseconds()
	s.busy.Store(false)
}

// work has several pools, so that rules which wait for the exact path hold up none that summaries
// decide, those that catch up hold up none that are live, and those of other servers hold up none of its own.
func (r *Ruler) work(ctx context.Context) {
	var wg sync.WaitGroup
	defer wg.Wait()
	pool := func(workers int, queue, other <-chan *slot, source certificate.Source) {
		for range workers {
			wg.Go(func() {
				for s := takeSlot(ctx, queue, other); s != nil; s = takeSlot(ctx, queue, other) {
					r.evaluate(ctx, s, source)
				}
			})
		}
	}
	standInPool := func(workers int, queue <-chan *slot, source certificate.Source, wanted func() bool) {
		for range workers {
			wg.Go(func() {
				for s := takeSlot(ctx, queue, nil); s != nil && giveWay(ctx, wanted); s = takeSlot(ctx, queue, nil) {
					r.evaluate(ctx, s, source)
				}
			})
		}
	}
	pool(max(2, runtime.GOMAXPROCS(0)), r.fast, nil, certificate.Summary)
	pool(exactWorkers, r.slow, r.slowOnUp, certificate.Auto)
	pool(catchUpWorkers, r.late, nil, certificate.Auto)
	standInPool(standInWorkers, r.standInFast, certificate.Summary, r.fastIsWanted)
	standInPool(exactStandInWorkers, r.standInSlow, certificate.Auto, r.exactIsWanted)
}

// takeSlot serves two queues alike, however long either is. It returns nil once the context has ended.
func takeSlot(ctx context.Context, queue, other <-chan *slot) (s *slot) {
	select {
	case s = <-queue:
	case s = <-other:
	case <-ctx.Done():
	}
	return s
}

func (r *Ruler) evaluate(ctx context.Context, s *slot, source certificate.Source) {
	ctx, cancel := context.WithTimeout(ctx, evalTimeout)
	defer cancel()
	watch, state := s.watch.Load(), r.state(s.rule.ID)
	if watch == nil || state == nil {
		r.prepare(ctx, s)
		return
	} else if state.Last != s.last { // Another server has taken the step meanwhile, and the next may not be due.
		r.release(s, 0)
		return
	}
	now := r.now()
	late := evaluate.Behind(s.rule, state, now)
	if source == certificate.Summary {
		ctx = lease.AskedAt(ctx, s.dispatched) // Thousands are ready at once, and a few workers cannot wait for an echo for each.
	}
	if _, builtin := watch.Builtin(); builtin {
		source = certificate.Auto // It reads no raw samples.
	}
	var err error
	s.decisions, err = r.evaluator.Advance(ctx, &s.task, state, source, now)
	switch {
	case err == nil:
		r.hand(r.decided, s)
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
		r.release(s, retryAfter)
	}
}

// prepare is a worker's job, since finding a rule's producers can take milliseconds.
func (r *Ruler) prepare(ctx context.Context, s *slot) {
	shards, err := r.cfg.Engine.ShardsAtHand(ctx)
	var watch *query.Watch
	if err == nil {
		watch, err = r.cfg.Engine.Watch(shards, s.rule.Expr)
	}
	if err != nil {
		r.release(s, retryAfter)
		return
	}
	s.task = evaluate.Task{Rule: s.rule, Watch: watch}
	s.watch.Store(watch)
	r.release(s, 0)
}
