package server

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"vouch/internal/storage/lease"
)

func TestAPeerIsProbedSeldomOnlyWhileItsHeartbeatsReassure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		pace := newProbePace()
		var probes atomic.Int64
		go func() {
			for pace.await(ctx, 2) {
				probes.Add(1)
			}
		}()
		// want counts the probes in a time, in which something happens at every beat.
		want := func(count int64, during time.Duration, what string, happen func()) {
			t.Helper()
			before := probes.Load()
			for range during / lease.HeartbeatEvery {
				happen()
				time.Sleep(lease.HeartbeatEvery)
				synctest.Wait()
			}
			if got := probes.Load() - before; got != count {
				t.Errorf("%s: %d probes in %v, want %d", what, got, during, count)
			}
		}
		nothing := func() {}
		want(4, time.Second, "before any heartbeat", nothing)
		want(11, 10*time.Second, "in calm", pace.reassure)
		want(1, lease.HeartbeatEvery, "as a heartbeat is missed", nothing)
		want(3, 4*lease.HeartbeatEvery, "in the silence", nothing)
		want(3, 2*time.Second, "in calm again", pace.reassure)
		want(1, lease.HeartbeatEvery, "as one tells of trouble", pace.alert)
		want(8, 2*time.Second, "just after the trouble", pace.reassure)
	})
}
