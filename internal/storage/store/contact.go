package store

import (
	"context"
	"encoding/json"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
)

const heartbeatTopic = "heartbeat"

// contacts gives lease.Contacts its clock and its network.
type contacts struct {
	spans   atomic.Pointer[lease.Spans]
	changed signal

	mu    sync.Mutex // guards known, and orders the readings of the clock that it is given
	known *lease.Contacts
}

// tickAfter says after when a published tick must have been sent, to answer a query that began at a time.
func (s *Store) tickAfter(began time.Duration) time.Duration {
	after := began - lease.Term
	if len(s.cfg.Log.Members()) != 1 {
		after = s.contacts.spans.Load().TickAfter(began)
	}
	return max(after, s.suspensions.last())
}

func (s *Store) sendHeartbeats(ctx context.Context) {
	for running := true; running; running = pause.For(ctx, lease.HeartbeatEvery) {
		s.suspensions.last() // So that a query does not wait for one that is long past.
		s.contacts.mu.Lock()
		heartbeat := s.contacts.known.Heartbeat(now())
		s.contacts.mu.Unlock()
		data, _ := json.Marshal(heartbeat) // Plain values cannot fail.
		s.cfg.Log.Announce(s.topic(heartbeatTopic), data)
	}
}

// hearHeartbeat is given this node's own too.
func (s *Store) hearHeartbeat(data []byte) {
	var heartbeat lease.Heartbeat
	if json.Unmarshal(data, &heartbeat) != nil {
		return
	}
	// Others may not know yet of a member that is joining, and may already have forgotten one that is leaving.
	var members, settled []string
	for _, m := range s.cfg.Log.Members() {
		members = append(members, m.Name)
		if !m.Joining && !m.Leaving {
			settled = append(settled, m.Name)
		}
	}
	c, revoked := &s.contacts, map[string]time.Duration{}
	c.mu.Lock()
	if heartbeat.From != s.cfg.Name {
		c.known.Hear(heartbeat, now())
	}
	c.spans.Store(new(c.known.Spans(settled)))
	c.known.Revoked(members, now(), func(name string, through time.Duration) { revoked[name] = through })
	c.mu.Unlock()
	c.changed.raise()
	for name, through := range revoked {
		for _, t := range s.handles {
			t.replica.peers.revoke(name, through)
		}
	}
}
