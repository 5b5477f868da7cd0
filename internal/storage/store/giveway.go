package store

import (
	"context"
	"sync"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/slabs"
	"vouch/internal/wire/batch"
)

// A sender's queue has one push in flight, so it catches up only if acknowledgements are quick. Each late push also calls for
// repairs, which the next one puts out of date. If those take the cores, the pushes stay late, and the backlog sustains itself.
// So while late samples are kept waiting for cores, the summaries' work gives way. See journal/bugs/a-backlog-sustains-itself.md.

const (
	// mostStragglers is how many late batches may come together without being a backlog.
	mostStragglers = 32
	// pressedFor bridges the lulls in a backlog.
	pressedFor = 2 * time.Second
	// longestGivingWay bounds a rest, so that a backlog which never ends starves nothing.
	longestGivingWay = time.Minute
)

// restsFor is how many times as long as it has run a kind of work rests then.
func restsFor(kind slabs.Kind) time.Duration {
	if kind == slabs.AwaitedByRules || kind == slabs.NewSteps { // Pages wait for these.
		return 3
	}
	return 9
}

// A rightOfWay puts late samples before their repairs, in all of a server's shards together. It is safe for concurrent use.
type rightOfWay struct {
	mu           sync.Mutex // guards the rest
	pressedUntil time.Duration
	restsUntil   map[slabs.Kind]time.Duration
}

// press says that late samples have had to wait for cores.
func (r *rightOfWay) press(t time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t >= r.pressedUntil {
		r.restsUntil = map[slabs.Kind]time.Duration{}
	}
	r.pressedUntil = t + pressedFor
}

// charge follows some work.
func (r *rightOfWay) charge(kind slabs.Kind, began, t time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t < r.pressedUntil {
		r.restsUntil[kind] = min(max(r.restsUntil[kind], t)+restsFor(kind)*(t-began), t+longestGivingWay)
	}
}

// restLeft is positive while a kind of work may not begin.
func (r *rightOfWay) restLeft(kind slabs.Kind, t time.Duration) time.Duration {
	r.mu.Lock()
	defer r.mu.Unlock()
	return min(r.pressedUntil, r.restsUntil[kind]) - t
}

// isOfBacklog reports whether a batch is, that was written at a time of the cluster's.
func isOfBacklog(b *batch.Batch, written int64) bool {
	return !b.Imported && len(b.Samples.Times) > 0 && b.Samples.Times[0] < written-plan.BaseStep.Milliseconds()
}

// noteBacklog follows the publication of so many such batches at once.
// A slow disk or link is no reason to give way, since that would not help.
func (s *Store) noteBacklog(batches int, written int64) {
	haveWaited := batches > mostStragglers && s.cfg.Clock.Now().Sub(time.UnixMilli(written)) > promptWait/2
	if haveWaited && (s.cfg.Turns.IsCrowded() || s.cfg.Spare.Busy()) {
		s.rightOfWay.press(now())
	}
}

// giveWay returns when a kind of work may begin, and says how long that took.
func (s *summarizer) giveWay(ctx context.Context, kind slabs.Kind) time.Duration {
	for began := now(); ; {
		if left := s.store.rightOfWay.restLeft(kind, now()); left <= 0 || !pause.For(ctx, left) {
			return now() - began
		}
	}
}

// compute does some work, and charges its kind for it.
func (s *summarizer) compute(ctx context.Context, kind slabs.Kind, run func(context.Context) error) {
	began := now()
	s.warnOf(run(ctx))
	s.store.rightOfWay.charge(kind, began, now())
}
