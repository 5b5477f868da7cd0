package testkit

import "runtime"

// LiveHeap returns how many bytes the whole process can still reach.
func LiveHeap() int64 {
	var stats runtime.MemStats
	runtime.GC()
	runtime.GC() // This one empties the pools.
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}
