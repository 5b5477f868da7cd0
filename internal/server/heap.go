package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"
)

// Nearly all of a server's heap is series and summaries, which stay. Go's default would keep as
// much again free for garbage that a server takes minutes to make.
const (
	spareHeapPercent = 15
	leastSpareHeap   = 192 << 20
)

// fitHeap keeps the room for garbage small but steady until ctx ends, unless GOGC says otherwise.
func fitHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for current := 100; ; {
		metrics.Read(live)
		percent := int(min(400, max(spareHeapPercent, 100*leastSpareHeap/max(1, live[0].Value.Uint64()))))
		if percent != current { // Setting it stops the world.
			debug.SetGCPercent(percent)
			current = percent
		}
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		}
	}
}
