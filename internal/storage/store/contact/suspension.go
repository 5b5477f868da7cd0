package contact

import (
	"context"
	"errors"
	"sync"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/uptime"
)

// leastSuspension is well inside the margins that leases leave for a slow clock.
const leastSuspension = 30 * time.Millisecond

// Suspensions notices that this machine has been paused. Its monotonic clock then stood still, so its leases seem younger than
// they are. The only sign is that the wall clock has gained on it. A wall clock that is set ahead looks the same, and costs a short wait.
//
// Uptime stays monotonic all the same: were it to follow the wall clock, a step would cut short our wait for the others' leases.
type Suspensions struct {
	mu     sync.Mutex // guards the rest, and orders the readings
	source clock.Source
	lead   time.Duration // the least that the wall clock has had over the monotonic one, since the last was noticed
	ended  time.Duration
}

func NewSuspensions(source clock.Source) *Suspensions {
	wall, monotonic := source()
	return &Suspensions{source: source, lead: wall - monotonic, ended: uptime.Never}
}

// last returns a time by which the last suspension had ended, or never.
func (s *Suspensions) last() time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	wall, monotonic := s.source()
	if wall-monotonic < s.lead-leastSuspension/2 { // The thread may only have been held up between the two clocks.
		wall, monotonic = s.source()
	}
	if lead := wall - monotonic; lead > s.lead+leastSuspension {
		s.lead, s.ended = lead, uptime.Now()
	} else {
		s.lead = min(s.lead, lead)
	}
	return s.ended
}

// Outlast waits until no contact that was promised before a suspension can seem to hold.
func (s *Suspensions) Outlast(ctx context.Context) error {
	if wait := s.last() + lease.Silence - uptime.Now(); wait > 0 && !pause.For(ctx, wait) {
		return ctx.Err()
	}
	return nil
}

var errWoken = errors.New("its machine may have been suspended, and it has yet to hear from most servers")

// Doubt is errWoken while the cluster's time, as this server has it, may still be that of the moment at which it was paused.
func (s *Suspensions) Doubt(c *clock.Clock) error {
	if ended := s.last(); ended != uptime.Never && c.MayHaveSlept(uptime.Now()-ended) {
		return errWoken
	}
	return nil
}

// Gain is for tests. It has the wall clock gain on the monotonic one, as it does while a machine is suspended.
func (s *Suspensions) Gain(by time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.source
	s.source = func() (wall, monotonic time.Duration) {
		wall, monotonic = before()
		return wall + by, monotonic
	}
}
