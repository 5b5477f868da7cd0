package spare

import (
	"context"
	"math"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestThreadsAreDoubledOnlyAroundLongWorkAndWithinAQuota(t *testing.T) {
	usual := runtime.GOMAXPROCS(0)
	for quota, most := range map[int]int{math.MaxInt: 2 * usual, usual + 1: usual + 1, usual: usual, 1: usual} {
		synctest.Test(t, func(t *testing.T) {
			began := time.Now()
			ctx, stop := context.WithCancel(t.Context())
			var running sync.WaitGroup
			running.Go(func() { addThreads(ctx, func() bool { return time.Since(began)/time.Second == 15 }, quota) })
			for i, want := range []int{usual, most, most, most, usual} {
				time.Sleep(10 * time.Second)
				if got := runtime.GOMAXPROCS(0); got != want {
					t.Errorf("under a quota of %d, after %d0 s there are %d threads, want %d", quota, i+1, got, want)
				}
			}
			stop()
			running.Wait()
		})
	}
}
