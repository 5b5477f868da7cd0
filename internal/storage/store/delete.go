package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"vouch/internal/log/shardlog"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/storage/store/logrecord"
)

// deletionReach is by how many records a deletion may follow the barrier that comes before it. It is far more than a shard has in flight.
const deletionReach = 64

// Delete puts a deletion in every shard's log, and returns once no server can answer from before it, and no attempt that was
// given up before the call can take effect. After an error, any number of the shards may have it.
func (s *Store) Delete(ctx context.Context, d logrecord.Selection) error {
	began := now()
	if err := s.inEveryLog(func(stream string) error { return s.appendDeletion(ctx, stream, d, began) }); err != nil {
		return err
	}
	// A lease that outlasts this wait comes from a tick that follows the deletion in the log. Deletions are
	// too rare to be worth asking the servers how far they have come.
	if !pause.For(ctx, lease.Term+lease.Margin) {
		return ctx.Err()
	}
	// An earlier attempt may still be held up in a paused server or on the network, and would delete what is pushed after
	// our reply. So the logs are moved beyond its reach.
	return s.inEveryLog(func(stream string) error {
		position, err := s.appendBarrier(ctx, stream)
		for beyond := position + deletionReach; err == nil && position < beyond; {
			position, err = s.appendBarrier(ctx, stream)
		}
		return err
	})
}

func (s *Store) inEveryLog(write func(stream string) error) error {
	var writes errgroup.Group
	for _, t := range s.handles {
		writes.Go(func() error { return write(t.stream) })
	}
	return writes.Wait()
}

// appendDeletion gives up if its barrier is so late that the client may have had another attempt acknowledged.
// A server that is cut off does not see a client hang up.
func (s *Store) appendDeletion(ctx context.Context, stream string, d logrecord.Selection, began time.Duration) error {
	for {
		barrier, err := s.appendBarrier(ctx, stream)
		if err != nil {
			return err
		} else if now() > began+lease.Term {
			return fmt.Errorf("the log of %s has been too slow", stream)
		}
		r := logrecord.Record{Flags: logrecord.IsDeletion | logrecord.FromMirror, Time: s.cfg.Clock.Now().UnixMilli(), Deletion: d} // It must not move the producers' timers.
		if err := s.cfg.Log.AppendBy(ctx, stream, barrier+deletionReach, r.AppendHeader(nil)); !errors.Is(err, shardlog.ErrConflict) {
			return err
		}
	}
}

// appendBarrier adds a record that changes nothing, not even the producers' timers.
func (s *Store) appendBarrier(ctx context.Context, stream string) (position uint64, err error) {
	barrier := logrecord.Record{Flags: logrecord.FromMirror, Time: s.cfg.Clock.Now().UnixMilli()}
	return s.cfg.Log.Append(ctx, stream, barrier.AppendHeader(nil))
}

// applyDeletion stops the replica at a selector that it cannot read, since the others may be applying it.
func applyDeletion(core *shard.Shard, d logrecord.Selection) error {
	selectors, err := d.Matchers()
	for _, matchers := range selectors {
		err = core.Delete(matchers, d.Span) // An error stays.
	}
	return err
}
