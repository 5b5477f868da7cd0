package memory

import (
	"context"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
)

// Nearly all of a server's heap is series and summaries, which stay. Go's default would keep as much again
// free for garbage, and we keep a little over a quarter. Only a burst gets as much as Go would give, since that room is
// slow to come back: what the burst allocates to last is scattered over all of it.
//
// Most garbage comes just after each step, when the cores are busiest, and Go would collect it then.
// So a collection that is due before the next trough is made in this one, if a step's garbage fits.
const (
	collectEvery                    = 4 * time.Second
	burstShare                      = 0.7 // of the live heap, as garbage in one step
	burstSpareHeap                  = 1536 << 20
	leastSpareHeap                  = 64 << 20
	leastSpareShare, mostSpareShare = 0.25, 0.3 // of the live heap
	// usableShare of that room is sure to be filled before Go starts a collection.
	usableShare = 0.75

	looksInStep, trough = 6, 3 // the trough is at that look
)

// A HeapMonitor sizes the room for garbage, times its collection, and measures what stays.
type HeapMonitor struct {
	Size     Size
	Requests func() int64 // the memory that they hold now

	kept atomic.Int64
}

// Kept is the memory of series, summaries and caches: the live heap without that of requests. It is the least
// of the last step, so that a checkpoint or a merge costs no sample. Only a rise too steep for those counts at once.
func (k *HeapMonitor) Kept() int64 {
	return max(k.kept.Load(), int64(readHeap().live)-k.Requests()-k.Size.heap()/12)
}

// Run is for one goroutine of a process, until ctx ends. GOGC and GOMEMLIMIT,
// if they are set, have the last word.
func (k *HeapMonitor) Run(ctx context.Context, step time.Duration) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(k.Size.heap())
	}
	var (
		period    = step / looksInStep
		allocated [looksInStep]float64 // by each look of the last step
		kept      [looksInStep]int64
		pacer     = pacer{percent: 100}
	)
	for {
		next := time.Now().Truncate(period).Add(period)
		if !pause.For(ctx, time.Until(next)) {
			return
		}
		h, look := readHeap(), next.Sub(next.Truncate(step))/period
		kept[look] = max(0, int64(h.live)-k.Requests())
		k.kept.Store(slices.Min(kept[:]))
		if os.Getenv("GOGC") == "" {
			pacer.pace(h, h.allocated-allocated[look], step, look == trough)
		}
		allocated[look] = h.allocated
	}
}

type heap struct{ live, allocated, used, free float64 }

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
	}
	metrics.Read(samples)
	value := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
	return heap{max(1, value(0)), value(1), value(2), value(3)}
}

type pacer struct{ percent int }

// pace is given the garbage of the last step.
func (p *pacer) pace(h heap, garbage float64, step time.Duration, inTrough bool) {
	spare := max(leastSpareHeap, h.live*leastSpareShare, min(garbage*collectEvery.Seconds()/step.Seconds(), h.live*mostSpareShare))
	if garbage > h.live*burstShare { // Collecting would take the cores just when they are short. The memory limit still holds.
		spare = max(spare, min(h.live, burstSpareHeap))
	}
	if percent := int(min(400, 100*spare/h.live)); percent > p.percent+2 || percent < p.percent-2 { // Setting it stops the world.
		debug.SetGCPercent(percent)
		p.percent = percent
	}
	switch room := usableShare * spare; {
	case !inTrough:
	case h.free > 2*spare: // Left alone, the runtime takes a minute to give back what a backfill has used.
		debug.FreeOSMemory()
	case garbage < spare && h.used-h.live+garbage > room:
		runtime.GC()
	}
}
