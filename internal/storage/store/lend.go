package store

import (
	"context"
	"errors"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/rawstore"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/inventory"
)

// A replay is an opening of a shard that goes through a log of an older format. It is shown to nobody, but it borrows and lends.
type replay struct {
	db   *rawstore.DB
	core *shard.Shard
}

// lendWhile lets a damaged peer borrow from a replica that waits for the conversion. Its checkpoint alone would not do, since that
// lacks later samples and has deleted ones. So it follows the log, and then discards all that it has made of it.
func (r *replica) lendWhile(ctx context.Context, isNeeded func() bool) error {
	db, core, err := r.open(true)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	watching := startTask(ctx, func(ctx context.Context) {
		defer cancel()
		for compacted := now(); pause.For(ctx, inventory.Every) && isNeeded(); {
			if now()-compacted > compactEvery {
				_ = db.Compact(ctx) // It only frees memory, and is tried again.
				compacted = now()
			}
		}
	})
	err = newFollower(r, db, core).replay(ctx, noEnd)
	if ctx.Err() != nil {
		err = nil
	}
	watching.stop()
	return errors.Join(err, db.Close())
}
