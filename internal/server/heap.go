package server

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"vouch/internal/pause"
)

// Nearly all of a server's heap is series and summaries, which stay, and a collection costs over a
// core-second for each gigabyte of them. Go's default would keep as much again free for garbage
// that a quiet server takes minutes to make. So the room follows the rate at which garbage comes.
const (
	collectEvery   = 25 * time.Second
	leastSpareHeap = 128 << 20
	mostSpareShare = 0.35 // of the live heap
)

// fitHeap sizes the room for garbage until ctx ends, unless GOGC says otherwise.
func fitHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	const period, smoothing = 2 * time.Second, 0.25
	heap := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/memory/classes/heap/free:bytes"}}
	var allocated, rate float64
	var freed time.Time
	for current := 100; pause.For(ctx, period); {
		metrics.Read(heap)
		live, total := float64(max(1, heap[0].Value.Uint64())), float64(heap[1].Value.Uint64())
		rate, allocated = rate+smoothing*((total-allocated)/period.Seconds()-rate), total
		spare := max(leastSpareHeap, min(rate*collectEvery.Seconds(), live*mostSpareShare))
		if percent := int(min(400, 100*spare/live)); percent > current+2 || percent < current-2 { // Setting it stops the world.
			debug.SetGCPercent(percent)
			current = percent
		}
		// Left alone, the runtime takes a minute to give back what a backfill has used.
		if free := float64(heap[2].Value.Uint64()); free > 2*spare && time.Since(freed) > collectEvery {
			debug.FreeOSMemory()
			freed = time.Now()
		}
	}
}
