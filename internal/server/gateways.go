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

// rememberGateways lets a server that restarts go on excusing the hosts of a dead gateway. It reads the file, and returns what keeps that current.
func rememberGateways(dir string, set *holdup.Set) func(context.Context) {
	path := filepath.Join(dir, "gateways.json")
	saved, _ := os.ReadFile(path) // A new server has none.
	set.LoadGateways(saved)
	return func(ctx context.Context) {
		for pause.For(ctx, 500*time.Millisecond) {
			if known := set.SaveGateways(); !bytes.Equal(known, saved) && os.WriteFile(path, known, 0o600) == nil {
				saved = known
			}
		}
	}
}
