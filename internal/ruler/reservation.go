package ruler

import (
	"runtime"
	"sync"
	"time"

	"vouch/internal/promql/engine"
)

// Saved rules may not fit a server, as after --memory has been lowered. So a rule needs a reservation before its query is prepared.
// Those that get none overflow: they take turns at a little more room, for one step at a time. They are late, and not lost.

const (
	// overflowPart is how many times the rules' share is the room of those that overflow.
	overflowPart = 10
	// roomPoll is how often one of those looks for room, once its step is due.
	roomPoll = 200 * time.Millisecond
)

// reservations count the memory of the prepared rules. They are safe for concurrent use.
type reservations struct {
	mu            sync.Mutex // guards the rest
	own, patterns int64
	users         map[uint64]int // of each pattern
}

// A reservation is given back once no slot has it.
type reservation struct {
	isForOneStep bool
	after        int64  // the rule's last step when it was made, if it is for one step
	leave        func() // at once
}

type reservedSize struct {
	own      int64
	patterns []engine.Pattern
}

// take returns nil if the reservations have reached a limit.
func (all *reservations) take(size reservedSize, limit int64) *reservation {
	all.mu.Lock()
	defer all.mu.Unlock()
	if all.own+all.patterns >= limit {
		return nil
	}
	all.count(size, 1)
	s := new(reservation)
	cleanup := runtime.AddCleanup(s, all.giveBack, size)
	s.leave = func() {
		cleanup.Stop()
		runtime.KeepAlive(s)
		all.giveBack(size)
	}
	return s
}

func (all *reservations) giveBack(size reservedSize) {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.count(size, -1)
}

func (all *reservations) count(size reservedSize, more int) {
	if all.users == nil {
		all.users = map[uint64]int{}
	}
	all.own += int64(more) * size.own
	for _, p := range size.patterns {
		before := all.users[p.Key]
		all.users[p.Key] += more
		if before == 0 {
			all.patterns += p.Bytes
		} else if all.users[p.Key] == 0 {
			all.patterns -= p.Bytes
			delete(all.users, p.Key)
		}
	}
}

// Bytes is the memory of the rules, but for their patterns and their part of the plan.
func (r *Ruler) Bytes() (bytes int64) {
	if rules := r.rules.Load(); rules != nil {
		bytes = int64(len(rules.Rules)) * ruleBytes / 2
	}
	r.reservations.mu.Lock()
	defer r.reservations.mu.Unlock()
	return bytes + r.reservations.own
}

// reserve returns 0 once a slot has one, and otherwise how long to rest.
func (r *Ruler) reserve(s *slot, shards int) time.Duration {
	memory := r.cfg.Engine.Memory()
	if s.reservation != nil || memory == 0 {
		return 0
	}
	expr := r.weigher.sizeOf(s.rule.Expr)
	size := reservedSize{int64(ruleBytes/2 + exprByteBytes/2*len(s.rule.Expr) + expr.Selectors*(selectorBytes/3+scopeBytes*shards)), expr.Patterns}
	if s.reservation = r.reservations.take(size, memory.Rules()); s.reservation != nil {
		return 0
	}
	r.warnOfRoom.Do(func() {
		r.cfg.Logger.Warn("the rules do not fit this server's memory, so some of them take turns and may be late; delete some, or raise --memory")
	})
	state := r.state(s.rule.ID)
	if state == nil {
		return retryAfter
	} else if wait := s.rule.Next(state.Last) + s.rule.Group.Offset - r.now(); wait > 0 {
		return millis(wait)
	} else if s.reservation = r.reservations.take(size, memory.Rules()+memory.Rules()/overflowPart); s.reservation == nil {
		return roomPoll
	}
	s.reservation.isForOneStep, s.reservation.after = true, state.Last
	return 0
}

// makeWay gives up a reservation for one step, once that is taken.
func (s *slot) makeWay() {
	if s.reservation != nil && s.reservation.isForOneStep && s.last > s.reservation.after {
		s.reservation.leave()
		s.reservation, s.task.Watch = nil, nil
		s.watch.Store(nil)
	}
}

// inherit takes the reservation and the watch of a slot that has both, unless they are for one step.
func (s *slot) inherit(former *slot) {
	if former.reservation == nil || !former.reservation.isForOneStep {
		s.reservation = former.reservation
		s.equip(former.watch.Load().Another())
	}
}
