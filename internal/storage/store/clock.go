package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"vouch/internal/clock"
	"vouch/internal/sched/pause"
	"vouch/internal/wire/refusal"
)

// A shard's clock is the latest time on any of its records, and never goes back. So a record bears the
// cluster's time, which one wrong clock cannot move, and never that of the log's leader.

// checkClock refuses while the time is in doubt. Staleness cannot be judged then, and a timely sample
// could be refused for good as too far ahead.
func (s *Store) checkClock() error {
	if doubt := cmp.Or(s.suspensions.Doubt(s.cfg.Clock), s.cfg.Clock.Doubt(), s.overtaken()); doubt != nil {
		return refusal.New(refusal.Unavailable, "%s does not know the time: %v; retry, or ask another server", s.cfg.Name, doubt)
	}
	return nil
}

var errOvertaken = errors.New("the other servers' is far ahead of its own, as after a pause of its machine")

// overtaken is for a machine whose wall clock has stood still too. The log tells it so sooner than its next poll of the others.
func (s *Store) overtaken() error {
	limit := s.cfg.Clock.Now().Add(clock.Misdating).UnixMilli()
	if slices.ContainsFunc(s.handles, func(t *handle) bool { return t.replica.othersTime.Load() > limit }) {
		return errOvertaken
	}
	return nil
}

// awaitClock keeps a store that is starting from writing records with no date.
func (s *Store) awaitClock(ctx context.Context) {
	for s.cfg.Clock.Doubt() != nil && pause.For(ctx, 5*time.Millisecond) {
	}
}
