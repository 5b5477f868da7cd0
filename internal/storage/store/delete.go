package store

import (
	"context"
	"fmt"

	"golang.org/x/sync/errgroup"

	"vouch/internal/promql/engine"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/shard"
	"vouch/internal/wire/batch"
)

// A Deletion is the samples in a span of the series that any of some selectors matches.
type Deletion struct {
	Selectors []string
	Span      batch.Span
}

// Delete puts a deletion in every shard's log, and returns once no server can answer from before it. After an
// error, any number of the shards may have it.
func (s *Store) Delete(ctx context.Context, d Deletion) error {
	r := record{flags: isDeletion | fromMirror, time: s.cfg.Clock.Now().UnixMilli(), deletion: d} // It must not move the producers' timers.
	data := r.appendHeader(nil)
	var appends errgroup.Group
	for _, t := range s.handles {
		appends.Go(func() error {
			_, err := s.cfg.Log.Append(ctx, t.stream, data)
			return err
		})
	}
	if err := appends.Wait(); err != nil {
		return err
	}
	// A lease that outlasts this wait comes from a tick that follows the deletion in the log. Deletions are
	// too rare to be worth asking the servers how far they have come.
	pause.For(ctx, lease.Term+lease.Margin)
	return ctx.Err()
}

func (d Deletion) apply(core *shard.Shard) error {
	for _, text := range d.Selectors {
		matchers, err := engine.ParseSelector(text)
		if err != nil { // Its writer has checked it, so the other replicas may be applying it.
			return fmt.Errorf("cannot read the selector of a deletion: %w", err)
		}
		if err := core.Delete(matchers, d.Span); err != nil {
			return err
		}
	}
	return nil
}
