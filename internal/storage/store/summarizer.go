package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/pause"
	"vouch/internal/sched/turns"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/slabs"
)

const (
	lookEvery, longestRest = 100 * time.Millisecond, time.Second
	// roundEvery is for the samples that are no revisions, and came just after their step was computed.
	roundEvery = 200 * time.Millisecond
	// longestResume bounds how long reads are put off after an outage, should the summaries never be filled.
	longestResume = 3 * time.Minute
)

// A summarizer keeps one replica's summaries ahead of the queries, beside the follower and never in its way.
// On the shard's writer it computes them, with a goroutine for each kind of work. Elsewhere it copies them.
type summarizer struct {
	*replica
	core      *shard.Shard
	summaries *slabs.Summaries
	refusedBy atomic.Pointer[refusedConnection]
}

func (s *summarizer) run(ctx context.Context) {
	for s.ticked.Load() == int64(never) || s.store.plan.Load() == nil { // Replaying the log comes first.
		if !pause.For(ctx, lookEvery/10) {
			return
		}
	}
	kept, began := s.store.plan.Load(), now()
	s.summaries.SetHelp(slabs.Help{Turns: s.store.cfg.Turns, Room: s.store.workroom})
	s.setWriting(s.order()[0] == s.store.cfg.Name)
	s.summaries.SetPlan(kept)
	s.summaries.Resuming(true)
	var others sync.WaitGroup
	defer others.Wait()
	for _, keep := range []func(context.Context){s.followWriter, s.keepNewSteps, s.keepRounds, s.keepWanted, s.keepHistory, s.keepHeld, s.keepHeldRounds, s.watchReturns} {
		others.Go(func() { keep(ctx) })
	}
	for pause.Until(ctx, s.planChanged, pause.ToBeat(longestRest)) {
		if p := s.store.plan.Load(); p != kept {
			s.summaries.SetPlan(p)
			kept = p
		}
		s.summaries.Resuming(!s.filled.Load() && now() < began+longestResume)
		if status := s.summaries.Status(); !status.Warming {
			s.summarized.Store(status.Bytes)
		}
	}
}

// keepNewSteps rests for longer if looking through the views takes time, which must stay a small part of a core.
func (s *summarizer) keepNewSteps(ctx context.Context) {
	for ctx.Err() == nil {
		began, work := now(), s.summaries.NewSteps()
		rest := min(max(lookEvery, 8*(now()-began)), longestRest)
		if s.summaries.Copying() {
			rest = longestRest
		} else if !work.Empty() {
			s.warnOf(work.Run(ctx))
			rest = lookEvery
		}
		pause.Until(ctx, s.summaries.Woken(slabs.NewSteps), rest-lookEvery+pause.ToBeat(lookEvery))
	}
}

// restAfter returns the pause after a round that took a time. What comes meanwhile shares the next, so the more is late,
// the less each batch costs. Dashboards do not wait for a long round, since they mend what they read.
func restAfter(took time.Duration) time.Duration {
	const shortest, prompt, longest = 5 * time.Millisecond, 20 * time.Millisecond, 4 * time.Second
	return min(max(shortest, 4*(took-prompt)), longest)
}

// restFromRounds ends early once readers stand in line to mend, since a round does their work once for all. It still leaves them half of the time.
func (s *summarizer) restFromRounds(ctx context.Context, took time.Duration) {
	began, rest := now(), restAfter(took)
	pause.For(ctx, min(took, rest))
	for now() < began+rest && s.store.cfg.Turns.Delay(turns.Awaited)+s.store.workroom.MendsDelay() < lookEvery {
		if !pause.For(ctx, min(lookEvery, began+rest-now())) {
			return
		}
	}
}

func (s *summarizer) keepRounds(ctx context.Context) {
	for ctx.Err() == nil {
		if s.summaries.Copying() {
			pause.Until(ctx, s.summaries.Woken(slabs.Repairs), time.Minute)
			continue
		}
		if !s.summaries.RoundIsDue() {
			pause.For(ctx, pause.ToBeat(roundEvery))
			continue
		}
		revised, began := s.revised.Next(), now()
		round := s.summaries.Round()
		s.warnOf(s.runRound(ctx, round))
		took := now() - began
		for round.AwaitsHeld() && pause.For(ctx, lookEvery) {
		}
		round.Done()
		s.restFromRounds(ctx, took)
		select {
		case <-revised:
		case <-s.summaries.Woken(slabs.Repairs):
		case <-time.After(pause.ToBeat(roundEvery)):
		case <-ctx.Done():
		}
	}
}

// runRound has people give way to a round that has taken longer than a step, for as long as they stand in line to mend on crowded cores.
// That is the round after a backlog. Each of their mends does a part of its work for one reader, and they would leave it little time.
func (s *summarizer) runRound(ctx context.Context, round *slabs.Work) error {
	queue := s.store.cfg.Turns
	isHeldUp := func() bool { return queue.IsCrowded() && queue.Delay(turns.Awaited) > 0 }
	defer queue.Rations().Favor(ctx, plan.BaseStep, isHeldUp)()
	return round.RunJobs(ctx)
}

func (s *summarizer) keepWanted(ctx context.Context) {
	for pause.Until(ctx, s.summaries.Woken(slabs.Wanted), time.Minute) {
		work := s.summaries.Wanted()
		if s.summaries.Copying() && !work.Empty() {
			s.askWriter(ctx, work)
		}
		s.warnOf(work.Run(ctx))
	}
}

// keepHeld does not ask whether this replica is the writer. It holds views only if readers have taken it for that.
func (s *summarizer) keepHeld(ctx context.Context) {
	for pause.For(ctx, pause.ToBeat(lookEvery)) {
		if s.summaries.Holds() {
			s.warnOf(s.summaries.HeldSteps().Run(ctx))
		} else {
			pause.Until(ctx, s.summaries.Woken(slabs.HeldSteps), time.Minute)
		}
	}
}

// keepHeldRounds goes at the pace of the rounds, but slowly enough for most late samples of a step to share one.
func (s *summarizer) keepHeldRounds(ctx context.Context) {
	const rest = 3 * time.Second
	for pause.Until(ctx, s.summaries.Woken(slabs.HeldRepairs), time.Minute) {
		if s.summaries.Holds() {
			s.warnOf(s.summaries.HeldRound().Run(ctx))
		}
		pause.For(ctx, rest)
	}
}

// keepHistory fills views' older steps.
func (s *summarizer) keepHistory(ctx context.Context) {
	for ctx.Err() == nil {
		work := s.summaries.History()
		if !s.summaries.Status().Warming && !s.filled.Swap(true) {
			s.summaries.Resuming(false)
		}
		if work.Empty() {
			s.restFromHistory(ctx)
			continue
		}
		if s.summaries.Copying() {
			s.askWriter(ctx, work)
		} else {
			s.askOthers(ctx, work)
		}
		began := now()
		for !work.Empty() && now() < began+longestRest { // The rest comes up again, behind whatever is more urgent by then.
			s.warnOf(work.Start().Run(ctx))
		}
	}
}

func (s *summarizer) restFromHistory(ctx context.Context) {
	rest := lookEvery
	if !s.summaries.Status().Backfilling {
		rest = longestRest
	}
	pause.Until(ctx, s.summaries.Woken(slabs.History), pause.ToBeat(rest))
}

func (s *summarizer) warnOf(err error) {
	if err != nil {
		s.logger.Warn("cannot compute some summaries; trying again shortly; answers are right meanwhile, but slower", "err", err)
	}
}

// SummaryBytes is the memory of the summaries on this server, and of the columns and window caches from which they are computed.
func (s *Store) SummaryBytes() (bytes int64) {
	for _, t := range s.handles {
		if core := t.replica.core.Load(); core != nil {
			bytes += core.Summaries().MemoryBytes() + core.Summaries().RecentBytes() + core.Summaries().ColumnBytes()
		}
		if db := t.replica.db.Load(); db != nil {
			bytes += db.WindowCacheBytes()
		}
	}
	return bytes
}

// coresForShard divides what a server may spend on new steps among the shards that it computes for.
func (s *Store) coresForShard() float64 {
	const busyShare = 0.5 // of the turns. What is measured is only the evaluating.
	computing := 0
	for _, t := range s.handles {
		if t.replica.computing.Load() {
			computing++
		}
	}
	return busyShare * float64(s.cfg.Turns.Cores()) / float64(max(1, computing))
}
