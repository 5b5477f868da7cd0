package uplink

import (
	"context"
	"sync"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/holdup"
)

const holdUpsEvery = time.Second

// HeldUp tells the cluster that it is keeping a sender waiting.
func (u *Uplink) HeldUp(sender holdup.Sender) {
	if fits := u.holdUps.Note(sender); !fits && sender.Awaited {
		u.TurnedAway()
	}
	pause.Nudge(u.heldUp)
}

// reportHoldUps tells every server, since a gateway whose senders are all stuck has no batches for most of them.
func (u *Uplink) reportHoldUps(ctx context.Context) {
	var calls sync.WaitGroup
	defer calls.Wait()
	for {
		list := u.holdUps.Some(holdup.Most)
		if list == "" {
			select {
			case <-u.heldUp:
				continue
			case <-ctx.Done():
				return
			}
		}
		for _, s := range u.first.servers.fromOwn() {
			calls.Go(func() {
				ctx, cancel := context.WithTimeout(ctx, 3*holdUpsEvery)
				defer cancel()
				_, _ = u.first.call(ctx, s, holdup.Path, []byte(list)) // It is told again in a moment.
			})
		}
		if !pause.For(ctx, holdUpsEvery) {
			return
		}
	}
}
