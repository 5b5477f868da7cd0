package store

import (
	"context"
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
	"golang.org/x/sync/errgroup"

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

// Delete puts a deletion in every shard's log, and returns once no server can answer from before it. After an
// error, any number of the shards may have it.
func (s *Store) Delete(ctx context.Context, d Selection) error {
	r := record{mended: s.cfg.mended(), flags: isDeletion | fromMirror, time: s.cfg.Clock.Now().UnixMilli(), deletion: d} // It must not move the producers' timers.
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

// applyDeletion stops the replica at a selector that it cannot read, since the others may be applying it.
func applyDeletion(core *shard.Shard, d Selection) error {
	selectors, err := d.matchers()
	for _, matchers := range selectors {
		err = core.Delete(matchers, d.Span) // An error stays.
	}
	return err
}
