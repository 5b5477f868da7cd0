package store

import (
	"context"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/store/inventory"
)

// A replica that was stopped, frozen or cut off has the log again before it has the summaries that were computed meanwhile. If it
// counted as whole then, it would at once be the writer and get queries, which would wait for it. See journal/decisions/replication/zones.md.

const (
	// shortestReturn lets it notice the gap in the writer's stream.
	shortestReturn = 2 * time.Second
	// longestReturn is for a plan that changes so often that some view is always being backfilled.
	longestReturn = 30 * time.Second
)

// A comeback follows one replica.
type comeback struct {
	underWay bool
	opening  bool          // it is the first, which does not wait for the views that clients keep bringing
	behindAt time.Duration // when it was last seen to lack the log
}

// review compares the replica with a whole one elsewhere. If that is zero, there is nobody better.
func (c *comeback) review(own, whole inventory.ReplicaInfo, now time.Duration) {
	c.opening = c.opening && c.underWay
	lacksHistory := own.Status.Warming || (own.Status.Backfilling && !c.opening)
	summarized := !lacksHistory && own.Status.Summarized >= whole.Status.Summarized
	switch since := now - c.behindAt; {
	case !whole.Whole():
		c.underWay = false
	case !own.Serving:
		c.underWay = true
		c.behindAt = now
	case since >= longestReturn, since >= shortestReturn && summarized:
		c.underWay = false
	}
}

func (s *summarizer) watchReturns(ctx context.Context) {
	defer s.returning.Store(false)
	// One that has just opened has no gap to notice, and lacks nothing if there are no views.
	c := comeback{underWay: len(s.store.plan.Load().Entries) > 0, opening: true, behindAt: now() - shortestReturn}
	for running := true; running; running = pause.Beat(ctx, inventory.Every) {
		own := inventory.ReplicaInfo{Serving: s.serving()}
		if own.Serving && !c.underWay {
			continue
		}
		own.Status = s.core.Status()
		own.Status.Backfilling = own.Status.Backfilling || s.summaries.HasGap()
		var whole inventory.ReplicaInfo
		for name, other := range s.store.directory.Replicas(s.handle.index) {
			if name != s.store.cfg.Name && other.Whole() {
				whole = other
			}
		}
		c.review(own, whole, now())
		s.returning.Store(c.underWay)
	}
}

// Returning reports whether some replica has been away, and another still answers better.
func (s *Store) Returning() bool {
	for _, t := range s.handles {
		if t.replica.returning.Load() {
			return true
		}
	}
	return false
}
