package contact

import (
	"context"
	"errors"
	"testing"
	"time"

	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/uptime"
)

func TestSuspensionsAreNoticedHoweverTheWallClockWasSetBefore(t *testing.T) {
	s := NewSuspensions(func() (wall, monotonic time.Duration) { return 0, 0 })
	ended, cancel := context.WithCancel(t.Context())
	cancel()
	s.Gain(-time.Hour)
	if s.last() != uptime.Never || s.Outlast(ended) != nil {
		t.Fatal("a step back was taken for a suspension")
	}
	began := uptime.Now()
	for range 3 { // Short ones add up.
		s.Gain(leastSuspension / 2)
		s.last()
	}
	if s.last() < began {
		t.Fatal("it was not noticed")
	}
	if err := s.Outlast(ended); !errors.Is(err, context.Canceled) && uptime.Now() < began+lease.Silence {
		t.Errorf("a query need not wait: %v", err)
	}
}

func TestAThreadThatIsHeldUpBetweenTwoClocksIsNoSuspension(t *testing.T) {
	delays := []time.Duration{0, time.Second, 0, 0}
	s := NewSuspensions(func() (wall, monotonic time.Duration) {
		monotonic, delays = delays[0], delays[1:]
		return 0, monotonic
	})
	s.last()
	if s.last() != uptime.Never {
		t.Error("queries have to wait")
	}
}
