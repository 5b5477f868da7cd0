package testkit

import (
	"runtime"
	"runtime/metrics"
)

// LiveHeap returns how many bytes the whole process can still reach. What earlier tests have left may go only after
// a chain of cleanups, and must not go between two calls. So it collects until no more of those come due.
func LiveHeap() int64 {
	const mostRounds = 10 // Other goroutines may never stop making them.
	runtime.GC()          // The next one empties the pools.
	for range mostRounds {
		before := awaitCleanups()
		runtime.GC()
		if awaitCleanups() == before {
			break
		}
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

// awaitCleanups returns how many have come due so far, once as many have run.
func awaitCleanups() uint64 {
	counts := []metrics.Sample{{Name: "/gc/cleanups/queued:cleanups"}, {Name: "/gc/cleanups/executed:cleanups"}}
	metrics.Read(counts)
	due := counts[0].Value.Uint64()
	for looks := 0; counts[1].Value.Uint64() < due && looks < 1<<20; looks++ { // The counts are only estimates.
		runtime.Gosched()
		metrics.Read(counts)
	}
	return due
}
