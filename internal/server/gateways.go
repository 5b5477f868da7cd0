package server

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/wire/holdup"
)

// keepGoneGateways lets a server that restarts go on excusing the hosts of a dead gateway. It reads the file, and returns what keeps that current.
func keepGoneGateways(dir string, set *holdup.Set) func(context.Context) {
	path := filepath.Join(dir, "gone-gateways.json")
	saved, _ := os.ReadFile(path) // Mostly there is none.
	set.LoadGone(saved)
	return func(ctx context.Context) {
		for pause.For(ctx, 500*time.Millisecond) {
			if gone := set.SaveGone(); !bytes.Equal(gone, saved) && os.WriteFile(path, gone, 0o600) == nil {
				saved = gone
			}
		}
	}
}
