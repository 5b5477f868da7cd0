package server

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"vouch/internal/promql/plan"
	"vouch/internal/sched/pause"
)

// Nearly all of a server's heap is series and summaries, which stay, and a collection costs over a
// core-second for each gigabyte of them. Go's default would keep as much again free for garbage
// that a quiet server takes minutes to make. So the room follows the rate at which garbage comes.
//
// Most of it comes just after each step, when the cores are busiest, and Go would collect it then.
// So a collection that is due before the next lull is made in this one.
const (
	collectEvery   = 50 * time.Second
	leastSpareHeap = 128 << 20
	mostSpareShare = 0.8 // of the live heap
	// usableShare of that room is sure to be filled before Go starts a collection.
	usableShare = 0.75

	looksInStep, lull = 6, 3 // the lull is at that look
)

// fitHeap sizes the room for garbage and times its collection until ctx ends, unless GOGC says otherwise.
func fitHeap(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	const period = plan.BaseStep / looksInStep
	heap := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	var allocated [looksInStep]float64 // by each look of the last step
	for current := 100; ; {
		next := time.Now().Truncate(period).Add(period)
		if !pause.For(ctx, time.Until(next)) {
			return
		}
		metrics.Read(heap)
		value := func(i int) float64 { return float64(heap[i].Value.Uint64()) }
		live, total, used, free := max(1, value(0)), value(1), value(2), value(3)
		look := next.Sub(next.Truncate(plan.BaseStep)) / period
		garbage := total - allocated[look]
		allocated[look] = total

		spare := max(leastSpareHeap, min(garbage*collectEvery.Seconds()/plan.BaseStep.Seconds(), live*mostSpareShare))
		if percent := int(min(400, 100*spare/live)); percent > current+2 || percent < current-2 { // Setting it stops the world.
			debug.SetGCPercent(percent)
			current = percent
		}
		switch room := usableShare * spare; {
		case look != lull:
		case free > 2*spare: // Left alone, the runtime takes a minute to give back what a backfill has used.
			debug.FreeOSMemory()
		case garbage < spare && used-live+garbage > room:
			runtime.GC()
		}
	}
}
