package store

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"vouch/internal/sched/pause"
	"vouch/internal/storage/lease"
)

const heartbeatTopic = "heartbeat"

// Notes travel with a server's regular heartbeats. Neither method may wait, since the leases would.
type Notes interface {
	Note() []byte
	// HearNote takes a peer's, which that wrote at some moment after asked. That is zero if nothing is known.
	HearNote(peer string, note []byte, asked time.Time)
}

// contacts gives lease.Contacts its clock and its network.
type contacts struct {
	spans   atomic.Pointer[lease.Spans]
	changed pause.Signal
	echoes  echoes

	mu    sync.Mutex // guards known, and orders the readings of the clock that it is given, and the heartbeats that are sent
	known *lease.Contacts
}

// tickAfter says after when a published tick must have been sent, to answer a query that began at a time.
func (s *Store) tickAfter(began time.Duration) time.Duration {
	after := began - lease.Term
	if s.needsEchoes() {
		after = s.contacts.spans.Load().Within(lease.Term, began)
	} else if len(s.cfg.Log.Members()) != 1 {
		after = s.contacts.spans.Load().TickAfter(began)
	}
	return max(after, s.suspensions.last())
}

func (s *Store) needsEchoes() bool {
	return !s.cfg.BarrierReads && len(s.cfg.Log.Members()) != 1
}

// Awake is for other leases than the shards'. It returns a time from which on this machine's clock has not missed so much
// in a pause that a lease of that term could be over. That is the time of the request if no other server answers.
func (s *Store) Awake(ctx context.Context, term time.Duration) time.Time {
	if !s.needsEchoes() {
		return time.Time{}
	}
	began := lease.Asked(ctx).Sub(started)
	s.awaitEcho(ctx, began)
	return started.Add(s.contacts.spans.Load().Within(term, began))
}

// An errand is what a heartbeat that is sent out of turn is for. The zero one is an echo.
type errand struct {
	asks, delegates bool
	relays          []string // the peers whose last heartbeats it carries
}

// sendHeartbeat returns when that was. No other was sent since then and before it.
func (s *Store) sendHeartbeat(e errand, peers ...string) (sent time.Duration) {
	s.contacts.mu.Lock()
	defer s.contacts.mu.Unlock()
	sent = now()
	heartbeat := s.contacts.known.Heartbeat(sent)
	heartbeat.Asks = e.asks
	heartbeat.Delegates = e.delegates
	heartbeat.Relayed = s.contacts.known.Relay(e.relays)
	topic, data := s.topic(heartbeatTopic), heartbeat.Encode()
	for _, peer := range peers {
		s.cfg.Log.TellNow(peer, topic, data)
	}
	return sent
}

func (s *Store) sendHeartbeats(ctx context.Context) {
	for running := true; running; running = pause.Beat(ctx, lease.HeartbeatEvery) {
		s.suspensions.last() // So that a query does not wait for one that is long past.
		s.contacts.mu.Lock()
		heartbeat := s.contacts.known.Heartbeat(now())
		if s.cfg.Notes != nil {
			heartbeat.Note = s.cfg.Notes.Note()
		}
		s.cfg.Log.Announce(s.topic(heartbeatTopic), heartbeat.Encode())
		s.contacts.mu.Unlock()
	}
}

// timeOf returns what time.Now was at a reading of now. That is zero if it is negative, or the wall clock has gained since.
func (s *Store) timeOf(reading time.Duration) time.Time {
	at := time.Now()
	if reading < 0 || reading <= s.suspensions.last() {
		return time.Time{}
	}
	return at.Add(reading - at.Sub(started))
}

// hearHeartbeat is given this node's own too.
func (s *Store) hearHeartbeat(data []byte) {
	var heartbeat lease.Heartbeat
	if heartbeat.Decode(data) != nil {
		return
	}
	// Others may not know yet of a member that is joining, and may already have forgotten one that is leaving.
	all := s.cfg.Log.Members()
	members := make([]string, 0, len(all))
	settled := make([]string, 0, len(all))
	for _, m := range all {
		members = append(members, m.Name)
		if !m.Joining && !m.Leaving {
			settled = append(settled, m.Name)
		}
	}
	c, revoked := &s.contacts, map[string]time.Duration{}
	echoed := never
	c.mu.Lock()
	if heartbeat.From != s.cfg.Name {
		echoed = c.known.Hear(heartbeat, now())
	}
	spans := c.known.Spans(settled)
	before := c.spans.Swap(&spans)
	c.known.Revoked(members, now(), func(name string, through time.Duration) { revoked[name] = through })
	c.mu.Unlock()
	if heartbeat.Asks {
		s.sendHeartbeat(errand{}, heartbeat.From)
	}
	if heartbeat.Delegates {
		c.echoes.addClient(heartbeat.From)
	}
	c.changed.Raise()
	if spans.Echoed() != before.Echoed() {
		c.echoes.came.Raise()
	}
	if len(heartbeat.Note) > 0 && s.cfg.Notes != nil {
		s.cfg.Notes.HearNote(heartbeat.From, heartbeat.Note, s.timeOf(echoed))
	}
	for name, through := range revoked {
		for _, t := range s.handles {
			t.replica.peers.revoke(name, through)
		}
	}
}
