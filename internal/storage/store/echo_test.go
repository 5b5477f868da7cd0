package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/storage/lease"
)

func TestQueriesShareRoundsOfEchoesAtABoundedRate(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, 6, nil)
	var asks atomic.Int64
	for _, n := range nodes[1:] {
		stop, err := n.cfg.Log.Listen(n.store.Load().topic(heartbeatTopic), func(data []byte) {
			var h lease.Heartbeat
			if h.Decode(data) == nil && h.Asks {
				asks.Add(1)
			}
		})
		must(t, err)
		defer stop()
	}
	s, began := nodes[0].store.Load(), now()
	var confirmed atomic.Int64
	var clients sync.WaitGroup
	for range 20 {
		clients.Go(func() {
			for range 200 {
				asked := now()
				s.awaitEcho(t.Context(), asked)
				if s.contacts.spans.Load().Echoed() >= asked {
					confirmed.Add(1)
				}
			}
		})
	}
	clients.Wait()
	const asked = 4 // Three make a majority with the first, and one is spare.
	rounds := int64((now()-began)/((asked-freeAsks)*restPerAsk)) + 2
	if got := asks.Load(); got == 0 || got > asked*rounds || confirmed.Load() == 0 {
		t.Errorf("%d questions for %d confirmed queries, want up to %d", got, confirmed.Load(), asked*rounds)
	}
}

// stampedNotes say when they were written.
type stampedNotes struct {
	t     *testing.T
	dated atomic.Int64
}

func (*stampedNotes) Note() []byte { return []byte(now().String()) }

func (n *stampedNotes) HearNote(peer string, note []byte, asked time.Time) {
	if asked.IsZero() {
		return
	}
	n.dated.Add(1)
	if written, err := time.ParseDuration(string(note)); err != nil || written < asked.Sub(started) {
		n.t.Errorf("%s wrote its note at %s, and it is taken to be from after %v", peer, note, asked.Sub(started))
	}
}

func TestANoteIsNeverTakenForNewerThanItIs(t *testing.T) {
	t.Parallel()
	notes := &stampedNotes{t: t}
	nodes := startCluster(t, 3, func(cfg *Config) { cfg.Notes = notes })
	eventually(t, "notes have come", func() bool { return notes.dated.Load() > 20 })

	s, asked := nodes[0].store.Load(), now()
	s.suspensions.gain(time.Minute)
	if at := s.timeOf(asked); !at.IsZero() {
		t.Errorf("a question from before a suspension is dated %v ago", time.Since(at))
	}
}
