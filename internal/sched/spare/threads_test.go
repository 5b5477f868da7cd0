package spare

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestThreadsAreDoubledOnlyAroundLongWork(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		usual, began := runtime.GOMAXPROCS(0), time.Now()
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { AddThreads(ctx, func() bool { return time.Since(began)/time.Second == 15 }) })
		for i, want := range []int{usual, 2 * usual, 2 * usual, 2 * usual, usual} {
			time.Sleep(10 * time.Second)
			if got := runtime.GOMAXPROCS(0); got != want {
				t.Errorf("after %d0 s there are %d threads, want %d", i+1, got, want)
			}
		}
		stop()
		running.Wait()
	})
}
