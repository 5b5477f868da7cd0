package server

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"time"

	"vouch/internal/query"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/roster/rosterview"
	"vouch/internal/wire/holdup"
)

// rememberGateways lets a server that restarts go on excusing the hosts of a dead gateway. It reads the file, and returns what keeps that current.
func rememberGateways(dir string, set *holdup.Set, engine *query.Engine) func(context.Context) {
	path := filepath.Join(dir, "gateways.json")
	saved, _ := os.ReadFile(path) // A new server has none.
	set.LoadGateways(saved)
	return func(ctx context.Context) {
		for pause.For(ctx, 500*time.Millisecond) {
			set.DropMoved(func() map[uint32]time.Time { return reachedIn(ctx, engine) })
			if known := set.SaveGateways(); !bytes.Equal(known, saved) && os.WriteFile(path, known, 0o600) == nil {
				saved = known
			}
		}
	}
}

// reachedIn is for [holdup.Set.DropMoved].
func reachedIn(ctx context.Context, engine *query.Engine) map[uint32]time.Time {
	reached := map[uint32]time.Time{}
	shards, _ := engine.ShardsAtHand(ctx) // Without them, nobody is known to have moved.
	for _, s := range shards {
		for _, m := range s.Roster().Members(nil) {
			if m.State == rosterview.Live {
				reached[holdup.HashOf(m.ID)] = time.UnixMilli(min(m.Through, m.Seal-m.Interval))
			}
		}
	}
	return reached
}
