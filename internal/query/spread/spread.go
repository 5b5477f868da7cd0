// Package spread runs one query's work on many shards, here and on other servers, and shows their raw stores as one.
package spread

import (
	"context"
	"sync"
	"time"

	"vouch/internal/sched/exact"
	"vouch/internal/sched/meter"
)

const (
	// borrowEvery is how often a query with jobs left tries to borrow more.
	borrowEvery = 5 * time.Millisecond
	// remoteJobs is how many of one query's jobs may be with other servers at once.
	remoteJobs = 64
)

// Do does n jobs, and returns the first error, at which it cancels the rest. Those that other
// servers do run side by side. This server's run one after another on the caller's own slot, and
// beside that on what the helper, which may be nil, can spare. The caller has no slot while it waits for the others.
func Do(ctx context.Context, n int, elsewhere func(int) bool, helper *exact.Budget, job func(context.Context, int) error) error {
	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	here := make(chan int, n)
	there := make(chan int, n)
	for i := range n {
		if elsewhere(i) {
			there <- i
		} else {
			here <- i
		}
	}
	close(here)
	close(there)
	take := func(jobs chan int) bool {
		// net/http recovers only on the request's own goroutine, and no query may end the process.
		defer func() {
			if bug := recover(); bug != nil {
				fail(NewBug(bug))
			}
		}()
		i, ok := <-jobs
		if ok && ctx.Err() == nil {
			if err := job(ctx, i); err != nil {
				fail(err)
			}
		}
		return ok
	}

	var askers, workers sync.WaitGroup
	asks := len(there)
	for range min(asks, remoteJobs) {
		askers.Go(func() {
			for take(there) {
			}
		})
	}
	allTaken := make(chan struct{})
	if helper != nil && len(here) > 1 && !exact.IsFlooding(ctx) {
		borrow(helper, len(here)-1, here, &workers, take)
		again := time.NewTicker(borrowEvery)
		defer again.Stop()
		workers.Go(func() {
			for {
				select {
				case <-allTaken:
					return
				case <-again.C:
					borrow(helper, len(here), here, &workers, take)
				}
			}
		})
	}
	for take(here) {
	}
	close(allTaken)
	workers.Wait()
	if asks > 0 {
		meter.Of(ctx).Aside(askers.Wait)
	}
	return context.Cause(ctx)
}

// borrow starts a worker on each core that it can borrow, up to some. A worker gives its core back between jobs.
func borrow(helper *exact.Budget, most int, jobs chan int, workers *sync.WaitGroup, take func(chan int) bool) {
	for range most {
		release, ok := helper.Borrow()
		if !ok {
			return
		}
		workers.Go(func() {
			for ok {
				take(jobs)
				release()
				if len(jobs) == 0 {
					return
				}
				release, ok = helper.Borrow()
			}
		})
	}
}
