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
// So while late samples are kept waiting for cores, the summaries' work gives way. See journal/bugs/open/a-backlog-sustains-itself.md.

const (
	// mostStragglers is how many late batches may come together without being a backlog.
	mostStragglers = 32
	// pressedFor bridges the lulls in a backlog. Those grow with the time that its records wait, by up to longestLull.
	pressedFor, longestLull = 2 * time.Second, 4 * time.Second
	// A backlog is over once samples are younger than tailAfter, or longestTail after they were last over a step old.
	tailAfter, longestTail = 4 * time.Second, 30 * time.Second
	// longestPiece tells a queue's push from an upload of history.
	longestPiece = time.Minute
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
	tailUntil    time.Duration
	restsUntil   map[slabs.Kind]time.Duration
}

// isBacklog takes more late batches than stragglers would be. Many senders are always a little late, so that counts only after a backlog.
func (r *rightOfWay) isBacklog(late lateBatches, t time.Duration) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if late.ofBacklog > mostStragglers {
		r.tailUntil = t + longestTail
	}
	return t < r.tailUntil
}

// press says that late samples have had to wait for cores.
func (r *rightOfWay) press(t, waited time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if t >= r.pressedUntil {
		r.restsUntil = map[slabs.Kind]time.Duration{}
	}
	r.pressedUntil = max(r.pressedUntil, t+pressedFor+min(2*waited, longestLull))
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

// lateBatches counts those of a backlog, and those of its tail, which are only a little late and still as dear.
type lateBatches struct{ ofBacklog, ofTail int }

// note takes a batch that was written at a time of the cluster's.
func (l *lateBatches) note(b *batch.Batch, written int64) {
	if b.Imported || len(b.Samples.Times) == 0 {
		return
	}
	if age := written - b.Samples.Times[0]; age > plan.BaseStep.Milliseconds() {
		l.ofBacklog++
	} else if age > tailAfter.Milliseconds() {
		l.ofTail++
	}
}

// isLatePiece reports whether a pushed batch is one queue's share of a backlog. If its sender has few hosts, that is of several scrapes.
func isLatePiece(h batch.Header, span batch.Span, now int64) bool {
	return h.Kind == batch.Push && !h.Imported && span.To-span.From <= longestPiece.Milliseconds() && span.To < now-tailAfter.Milliseconds()
}

// noteBacklog follows the publication of some such batches at once.
// A slow disk or link is no reason to give way, since that would not help.
func (s *Store) noteBacklog(late lateBatches, written int64) {
	if late.ofBacklog+late.ofTail <= mostStragglers || !s.rightOfWay.isBacklog(late, now()) {
		return
	}
	if waited := s.cfg.Clock.Now().Sub(time.UnixMilli(written)); waited > promptWait/2 && (s.cfg.Turns.IsCrowded() || s.cfg.Spare.Busy()) {
		s.rightOfWay.press(now(), waited)
	}
}

// IsPressed reports whether late samples have lately had to wait for cores.
func (s *Store) IsPressed() bool {
	s.rightOfWay.mu.Lock()
	defer s.rightOfWay.mu.Unlock()
	return now() < s.rightOfWay.pressedUntil
}

// RepairsRest is for how much longer the repairs that dashboards order have to give way, if it is positive.
func (s *Store) RepairsRest() time.Duration { return s.rightOfWay.restLeft(slabs.Awaited, now()) }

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
