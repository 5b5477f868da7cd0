package receive

import (
	"context"
	"sync"
	"time"

	"vouch/internal/wire/access"
	"vouch/internal/wire/holdup"
)

// stuckAfter is how long a push waits for its verdicts before its sender counts as held up. It is well short of --overdue.
const stuckAfter = 3 * time.Second

// heldUp tells the cluster that it is keeping a push's sender waiting. newest is the time of its newest sample, or 0.
func (r *receiver) heldUp(ctx context.Context, newest int64, awaited bool) {
	stuckAt := min(max(0, newest), r.cluster.Clock().Now().UnixMilli()) / 1000
	r.cluster.HeldUp(holdup.Sender{Origin: originOf(ctx).hash, StuckAt: uint32(stuckAt), Awaited: awaited})
}

// A SenderTracker is a Cluster that wants to know who pushes here, for when this gateway has gone.
type SenderTracker interface {
	Serves(origin, witness uint32)
	LetGo(origin uint32) (allowed bool)
}

// letGo reports whether a push's connection may be ended, and if so tells the cluster.
func (r *receiver) letGo(ctx context.Context) bool {
	tracker, ok := r.cluster.(SenderTracker)
	return ok && tracker.LetGo(originOf(ctx).hash)
}

func (r *receiver) noteServed(ctx context.Context, batches []pending) {
	witness := uint32(holdup.NoWitness)
	for i := range batches {
		if producer := batches[i].producer; producer != "" { // Every sender has the one with no name.
			witness = min(witness, holdup.HashOf(producer))
		}
	}
	if tracker, ok := r.cluster.(SenderTracker); ok {
		tracker.Serves(originOf(ctx).hash, witness)
	}
}

// waitingPushes are those that have been decoded, and have no verdicts yet. One timer serves them all.
type waitingPushes struct {
	mu      sync.Mutex // guards the rest
	pushes  map[*outgoing]waitingPush
	watched bool // the timer is running
}

type waitingPush struct {
	ctx   context.Context
	since time.Time
}

func (r *receiver) beginWaiting(ctx context.Context, out *outgoing) {
	w := &r.waiting
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.watched {
		w.watched = true
		w.pushes = map[*outgoing]waitingPush{}
		time.AfterFunc(time.Second, r.reportStuck)
	}
	w.pushes[out] = waitingPush{ctx, time.Now()}
}

func (r *receiver) endWaiting(out *outgoing) {
	r.waiting.mu.Lock()
	defer r.waiting.mu.Unlock()
	delete(r.waiting.pushes, out)
}

// reportStuck runs every second until no push is waiting.
func (r *receiver) reportStuck() {
	w := &r.waiting
	w.mu.Lock()
	defer w.mu.Unlock()
	for out, push := range w.pushes {
		if time.Since(push.since) >= stuckAfter {
			r.heldUp(push.ctx, out.newest, r.isAwaited(push.ctx, out) || r.isHeldBack(push.ctx, out, time.Since(push.since)))
		}
	}
	w.watched = len(w.pushes) > 0
	if w.watched {
		time.AfterFunc(time.Second, r.reportStuck)
	}
}

// isAwaited reports whether answers are to wait for a stuck push's hosts. They would if it were not for the line of backlogs,
// since the shards would then see it making up ground after their own trouble. A few hosts may not keep answers waiting.
func (r *receiver) isAwaited(ctx context.Context, out *outgoing) bool {
	if !out.inLine.Load() || !r.backlogs.causedByCluster(r.cluster.Clock().Now().UnixMilli(), out.newest) {
		return false
	}
	grant := access.GrantOf(ctx)
	return grant.Has(access.Write) || r.crowd.Refuse(grant.Producer, time.Since(r.started))
}

// isHeldBack reports whether a sender fails to make up ground because the servers lack cores. Its queue gains only what a push's
// samples span beyond the time that it waits here. One that is further behind than answers wait, as with a backfill, holds back nobody at its address.
func (r *receiver) isHeldBack(ctx context.Context, out *outgoing, waited time.Duration) bool {
	isRecent := r.cluster.Clock().Now().UnixMilli() <= out.newest+holdup.MaxCatchUp
	return isRecent && 2*waited.Milliseconds() > out.newest-out.oldest && r.convoys.takes(out) && access.GrantOf(ctx).Has(access.Write)
}
