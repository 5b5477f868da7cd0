package receive

import (
	"context"
	"sync/atomic"
	"time"

	"vouch/internal/wire/holdup"
)

// stuckAfter is how long a push waits for its verdicts before its sender counts as held up. It is well short of --overdue.
const stuckAfter = 3 * time.Second

// heldUp tells the cluster that it is keeping a push's sender waiting. newest is the time of its newest sample, or 0.
func (r *receiver) heldUp(ctx context.Context, newest int64, awaited bool) {
	stuckAt := min(max(0, newest), r.cluster.Clock().Now().UnixMilli()) / 1000
	r.cluster.HeldUp(holdup.Sender{Origin: originOf(ctx), StuckAt: uint32(stuckAt), Awaited: awaited})
}

// whileStuck calls heldUp every stuckAfter, until done is called.
func (r *receiver) whileStuck(ctx context.Context, newest int64) (done func()) {
	var (
		over   atomic.Bool
		report func()
	)
	report = func() {
		if !over.Load() {
			r.heldUp(ctx, newest, false)
			time.AfterFunc(stuckAfter, report)
		}
	}
	first := time.AfterFunc(stuckAfter, report)
	return func() {
		over.Store(true)
		first.Stop()
	}
}
