package store

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

	"vouch/internal/log/shardlog"
	"vouch/internal/promql/engine"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A Selection is a span of the series that any of some selectors matches.
type Selection struct {
	Selectors []string
	Span      batch.Span
}

func (s Selection) matchers() (all [][]*labels.Matcher, _ error) {
	for _, text := range s.Selectors {
		matchers, err := engine.ParseSelector(text)
		if err != nil {
			return nil, fmt.Errorf("cannot read a selector: %w", err)
		}
		all = append(all, matchers)
	}
	return all, nil
}

// deletionReach is by how many records a deletion may follow the barrier that comes before it. It is far more than a shard has in flight.
const deletionReach = 64

// Delete puts a deletion in every shard's log, and returns once no server can answer from before it, and no attempt that was
// given up before the call can take effect. After an error, any number of the shards may have it.
func (s *Store) Delete(ctx context.Context, d Selection) error {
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
func (s *Store) appendDeletion(ctx context.Context, stream string, d Selection, began time.Duration) error {
	for {
		barrier, err := s.appendBarrier(ctx, stream)
		if err != nil {
			return err
		} else if now() > began+lease.Term {
			return fmt.Errorf("the log of %s has been too slow", stream)
		}
		r := record{flags: isDeletion | fromMirror, time: s.cfg.Clock.Now().UnixMilli(), deletion: d} // It must not move the producers' timers.
		if err := s.cfg.Log.AppendBy(ctx, stream, barrier+deletionReach, r.appendHeader(nil)); !errors.Is(err, shardlog.ErrConflict) {
			return err
		}
	}
}

// appendBarrier adds a record that changes nothing, not even the producers' timers.
func (s *Store) appendBarrier(ctx context.Context, stream string) (position uint64, err error) {
	barrier := record{flags: fromMirror, time: s.cfg.Clock.Now().UnixMilli()}
	return s.cfg.Log.Append(ctx, stream, barrier.appendHeader(nil))
}

// applyDeletion stops the replica at a selector that it cannot read, since the others may be applying it.
func applyDeletion(core *shard.Shard, d Selection) error {
	selectors, err := d.matchers()
	for _, matchers := range selectors {
		err = core.Delete(matchers, d.Span) // An error stays.
	}
	return err
}
