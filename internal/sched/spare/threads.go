package spare

import (
	"context"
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
func AddThreads(ctx context.Context, longWork func() bool) {
	const lookEvery, keepFor = 100 * time.Millisecond, 30 * time.Second
	usual, until := runtime.GOMAXPROCS(0), time.Time{}
	set := func(threads int) {
		if threads != runtime.GOMAXPROCS(0) { // Setting it stops the world.
			runtime.GOMAXPROCS(threads)
		}
	}
	defer set(usual)
	for pause.Beat(ctx, lookEvery) {
		if longWork() {
			until = time.Now().Add(keepFor)
			set(2 * usual)
		} else if time.Now().After(until) {
			set(usual)
		}
	}
}
