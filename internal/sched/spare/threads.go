package spare

import (
	"context"
	"math"
	"runtime"
	"time"

	"vouch/internal/sched/pause"
)

// AddThreads doubles the threads that Go runs, for as long as there has lately been long work, until ctx ends.
//
// Prometheus's engine never offers its core to others. Once a few such evaluations and a collection hold all of Go's
// threads, an acknowledgement waits 10 ms at each of its hops. Given a thread of its own, it is the kernel that
// chooses, which runs at once whoever has slept. No budget grows with the threads, so no more work is done.
// They are not there always, because a collection takes every thread that it finds idle.
//
// Under a CPU quota there are never more threads than that has cores. They would spend it early, and the kernel
// would then stop the whole process for the rest of each tenth of a second.
func AddThreads(ctx context.Context, longWork func() bool) { addThreads(ctx, longWork, quotaCores) }

// quotaCores is read before anything else can look at the number of threads.
var quotaCores = readQuota()

// readQuota returns the CPU quota of the process's control group, as Go has found it, or a number above any.
func readQuota() (cores int) {
	given := runtime.GOMAXPROCS(0)
	runtime.SetDefaultGOMAXPROCS()
	cores = runtime.GOMAXPROCS(0)
	if cores != given { // The environment names another number.
		runtime.GOMAXPROCS(given)
	}
	if cores == runtime.NumCPU() {
		return math.MaxInt
	}
	return cores
}

func addThreads(ctx context.Context, longWork func() bool, quota int) {
	const lookEvery, keepFor = 100 * time.Millisecond, 30 * time.Second
	usual := runtime.GOMAXPROCS(0)
	until := time.Time{}
	set := func(threads int) {
		if threads != runtime.GOMAXPROCS(0) { // Setting it stops the world.
			runtime.GOMAXPROCS(threads)
		}
	}
	defer set(usual)
	for pause.Beat(ctx, lookEvery) {
		if longWork() {
			until = time.Now().Add(keepFor)
			set(max(usual, min(2*usual, quota)))
		} else if time.Now().After(until) {
			set(usual)
		}
	}
}
