package ruler

import (
	"context"
	"time"

	"vouch/internal/ruler/alert"
	"vouch/internal/sched/pause"
	"vouch/internal/storage/shard"
)

// A server can send heartbeats and yet decide nothing, as when its reads of a disk hang. Its rules are not taken from it
// for that: overload looks the same, and would then be piled on ever fewer servers. Instead, the servers that would own
// a rule next stand in for an owner that has left it undecided, with time that their own rules do not want. The owner
// goes on trying, and the first decision on a step counts.

const (
	// standIns is how many servers watch a rule besides its owner.
	standIns = 2
	// standInAfter is the least that each of them leaves to the one before it.
	standInAfter = 15 * time.Second
	// standInPoll is how often a stand-in looks at a step that is overdue.
	standInPoll = time.Second
	// One that waits for its producers is looked at less often. When a whole fleet is late, that is so of every rule at each of its stand-ins.
	incompletePoll = standInAfter / 3
	// A stand-in has so few workers that it adds little to the load of the servers whose shards it reads.
	standInWorkers, exactStandInWorkers = 2, 1
)

// neglected reports whether a stand-in is to take a step. A rule that is behind but moving, or that waits for its producers,
// is not neglected. Once a stand-in has begun, it takes each step that is overdue, until another server takes one first.
func (r *Ruler) neglected(s *slot, shards []shard.Reader, now int64) bool {
	state := r.state(s.rule.ID)
	if state == nil {
		return false
	}
	delay := time.Duration(s.rank) * (standInAfter + 2*time.Duration(state.Took)*time.Microsecond) // A costly rule is slow anywhere.
	s.due = s.rule.Next(state.Last) + s.rule.Group.Offset + delay.Milliseconds()
	if s.due > now {
		return false
	} else if r.rationed.len() > 0 { // It would give way to those, and a backlog makes even a look dear.
		s.excused, s.due = time.Now(), now+incompletePoll.Milliseconds()
		return false
	} else if s.watch.Load() == nil {
		return true // Only now is it worth finding its producers.
	}
	before := s.last
	due := r.isDue(s, now)
	if due && !s.task.Watch.Complete(shards, s.step()) {
		s.excused = time.Now().Add(incompletePoll - standInPoll) // It may stay so until the next look.
		s.due = now + incompletePoll.Milliseconds()
		return false
	}
	if ready := due && r.inTurn(s, s.step()); !ready || s.last != before || !r.confirmedLately() {
		s.excused = time.Now()
	}
	s.due = now + standInPoll.Milliseconds()
	return time.Since(s.excused) >= delay
}

// fastIsWanted and exactIsWanted report whether a stand-in would take a turn from work that is this server's own.
func (r *Ruler) fastIsWanted() bool {
	return r.fast.len()+r.far.len()+r.mending.len()+r.rationed.len() > 0
}

func (r *Ruler) exactIsWanted() bool {
	return r.fastIsWanted() || r.slow.len()+r.slowOnUp.len()+r.late.len() > 0 || r.cfg.Engine.RecurringWait()
}

// giveWay reports false once ctx has ended.
func giveWay(ctx context.Context, wanted func() bool) bool {
	for wanted() && pause.For(ctx, shortestPoll) {
	}
	return ctx.Err() == nil
}

// noteStandIn says at most once a minute that a server is unwell, since no alert on its rules will.
func (r *Ruler) noteStandIn(s *slot) {
	if last := r.stoodIn.Load(); last != nil && time.Since(*last) < time.Minute {
		return
	}
	r.stoodIn.Store(new(time.Now()))
	r.mu.RLock()
	_, able := r.ledger.Live()
	r.mu.RUnlock()
	r.cfg.Logger.Warn("standing in for a server that leaves its rules undecided, so their pages are late; check its disk and its load",
		"owner", alert.Owner(s.rule.Home, able), "rule", s.rule.Name)
}
