package store

import (
	"context"
	"errors"
	"testing"
	"time"

	"vouch/internal/storage/lease"
)

// gain has the wall clock gain on the monotonic one, as it does while a machine is suspended.
func (s *suspensions) gain(by time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.source
	s.source = func() (wall, monotonic time.Duration) {
		wall, monotonic = before()
		return wall + by, monotonic
	}
}

func TestANodeThatWasSuspendedNeedsANewTick(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 3, nil)
	for _, n := range nodes[1:] { // The lease of the first has seconds to run, and no later tick can come back.
		n.stop()
		must(t, n.cfg.Log.Close())
	}
	s := nodes[0].store.Load()
	s.suspensions.gain(10 * time.Second)
	woke := now()
	if after := s.tickAfter(now()); after < woke {
		t.Errorf("a tick from %v before it woke gives a lease", woke-after)
	}
	wantUnavailable(t, nodes[0])
}

func TestSuspensionsAreNoticedHoweverTheWallClockWasSetBefore(t *testing.T) {
	s := newSuspensions(func() (wall, monotonic time.Duration) { return 0, 0 })
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	s.gain(-time.Hour)
	if s.last() != never || s.outlast(ended) != nil {
		t.Fatal("a step back was taken for a suspension")
	}
	began := now()
	for range 3 { // Short ones add up.
		s.gain(leastSuspension / 2)
		s.last()
	}
	if s.last() < began {
		t.Fatal("it was not noticed")
	}
	if err := s.outlast(ended); !errors.Is(err, context.Canceled) && now() < began+lease.Silence {
		t.Errorf("a query need not wait: %v", err)
	}
}
