package store

import (
	"context"
	"time"

	"vouch/internal/roster/rosterview"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/batch"
)

const (
	// A stale marker and its up mostly come within seconds of each other. So the markers of the last
	// recentEndings are held against the failures every matchEvery, and all the rest at every matchAllEvery-th time.
	matchEvery, recentEndings, matchAllEvery = 200 * time.Millisecond, time.Minute, 25
)

// matchFailures tells this server's shards of the scrapes in any shard that their stale markers may be from; see package via. Each replica's
// server may do so, since a shard takes the news once.
func (s *Store) matchFailures(ctx context.Context) {
	rosters := make([]*rosterview.View, len(s.handles))
	for round := 0; pause.For(ctx, matchEvery); round++ {
		clear(rosters)
		for i, r := range *s.readers.Load() {
			if r != nil {
				rosters[i] = r.Roster()
			}
		}
		since := s.cfg.Clock.Now().Add(-recentEndings).UnixMilli()
		if round%matchAllEvery == 0 {
			since = batch.Never
		}
		var encoded [][]byte
		for _, r := range rosters {
			if r == nil {
				continue
			}
			for _, b := range r.RelayTurns(rosters, since) {
				encoded = append(encoded, b.AppendTo(nil))
			}
		}
		if len(encoded) > 0 {
			_, _ = s.submit(ctx, encoded, submitOptions{}) // What is not taken is found again.
		}
	}
}
