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
// free for garbage, and we keep a quarter.
//
// But Go starts a collection as late as it dares. If garbage then comes faster, as it does at each step, it has
// every goroutine that allocates help with the marking, and all queries stall until that is done. So we start each
// collection ourselves, and leave Go a goal so far off that it is in no hurry. That goal and the memory limit still hold.
//
// A busy server is slow while it collects, and every push and every dashboard waits for all servers. If each chose its
// own moment, one of them would nearly always be at it. So they collect together. See journal/decisions/storage/collecting-together.md.
const (
	spareShare     = 0.25 // of the live heap
	leastSpareHeap = 64 << 20
	lookEvery      = 100 * time.Millisecond
	// A collection takes about a core-second for each GiB that is live, and takes it just when cores are short. So the
	// larger the heap, the longer the pause before the next.
	// The pause is a step, or a half or a quarter of one, so that the moments of a large heap are also those of a small one.
	pauseForGiB, mostInStep = 6 * time.Second, 4

	looksInStep = 6
)

// A HeapMonitor sizes the room for garbage, times its collection, and measures what stays.
type HeapMonitor struct {
	Size    Size
	Account func() Account

	kept, requests, caches atomic.Int64
}

// Kept is the memory of series, summaries and caches: the live heap without that of requests. It is the least
// of the last step, so that a checkpoint or a merge costs no sample. Only a rise too steep for those counts at once.
func (k *HeapMonitor) Kept() int64 {
	return max(k.kept.Load(), int64(readHeap().live)-max(k.Account().Requests, k.requests.Load())-k.Size.heap()/12)
}

// Pressing is what counts against the soft and the hard limit. That is Kept, but for what is kept for readers beyond
// a third of it. Otherwise a reader could fill the caches, and so have a server with few series refuse new ones.
func (k *HeapMonitor) Pressing() int64 {
	kept := k.Kept()
	return min(kept, (kept-k.caches.Load())/2*3)
}

// A requestPeak is the most that requests can have had in the live heap. That was measured by the last
// collection, and the requests that it saw may have ended since.
type requestPeak struct {
	collections   float64
	before, since int64 // that collection's end
}

func (p *requestPeak) note(collections float64, held int64) int64 {
	if collections != p.collections {
		p.collections = collections
		p.before = p.since
		p.since = 0
	}
	p.since = max(p.since, held)
	return max(p.before, p.since)
}

// Run is for one goroutine of a process, until ctx ends. GOGC and GOMEMLIMIT,
// if they are set, have the last word.
func (k *HeapMonitor) Run(ctx context.Context, step time.Duration) {
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(k.Size.heap() / 100 * 92) // It is soft, and a burst of large allocations passes it by up to 5%.
	}
	var kept [looksInStep]int64
	var peak requestPeak
	pacer := pacer{percent: 100, size: k.Size, step: step}
	for began := time.Now(); pause.Beat(ctx, lookEvery); {
		h := readHeap()
		look := time.Since(began) / (step / looksInStep) % looksInStep
		account := k.Account()
		k.requests.Store(peak.note(h.collections, account.Requests))
		k.caches.Store(account.caches())
		kept[look] = max(0, int64(h.live)-k.requests.Load())
		k.kept.Store(slices.Min(kept[:]))
		if os.Getenv("GOGC") == "" {
			pacer.pace(h)
		}
	}
}

// Live is the heap that the last collection found in use.
func Live() int64 { return int64(readHeap().live) }

type heap struct{ live, used, free, collections float64 }

func readHeap() heap {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/memory/classes/heap/free:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"},
	}
	metrics.Read(samples)
	value := func(i int) float64 { return float64(samples[i].Value.Uint64()) }
	return heap{max(1, value(0)), value(1), value(2), value(3)}
}

type pacer struct {
	size    Size
	percent int
	step    time.Duration
	looked  time.Time // the end of the last look, and of its collection
}

// pauseFor is the time between two collections of so much live heap.
func (p *pacer) pauseFor(live float64) time.Duration {
	pause := p.step
	for wanted := time.Duration(live / (1 << 30) * float64(pauseForGiB)); pause > p.step/mostInStep && wanted < pause*3/4; {
		pause /= 2
	}
	return pause
}

// mostGarbage is so much that it is collected at once. A server that reaches it leaves the beat, which costs most with a large heap.
func (p *pacer) mostGarbage(live float64) float64 {
	most := live
	if p.pauseFor(live) == p.step {
		most = 2 * live
	}
	return min(most, float64(p.size.Garbage(int64(live))))
}

// isOnBeat reports whether a moment for collecting has come since the last look.
func (p *pacer) isOnBeat(now time.Time, live float64) bool {
	pause := p.pauseFor(live)
	lull := p.step * 2 / 3 // by when a step's summaries and rules are done
	return !now.Add(-lull).Truncate(pause).Equal(p.looked.Add(-lull).Truncate(pause))
}

func (p *pacer) pace(h heap) {
	defer func() { p.looked = time.Now() }()
	spare := max(leastSpareHeap, h.live*spareShare)
	most := max(spare, p.mostGarbage(h.live))
	if percent := int(min(400, 100*(most+spare)/h.live)); percent > p.percent+10 || percent < p.percent-10 { // Setting it stops the world.
		debug.SetGCPercent(percent)
		p.percent = percent
	}
	garbage := h.used - h.live
	if garbage < spare || (garbage < most && !p.isOnBeat(time.Now(), h.live)) {
		return
	}
	// Left alone, the runtime takes a minute to give back what a backfill has used. But doing so keeps a core
	// for some 100 ms without a break, splits nearly every huge page, and a burst would take the memory again at once.
	if h.free > max(spare, h.live)/2 && garbage < 1.5*spare {
		debug.FreeOSMemory()
	} else {
		runtime.GC()
	}
}
