package store

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"vouch/internal/storage/lease"
	"vouch/internal/storage/store/contact"
	"vouch/internal/storage/store/uptime"
)

// awaitEchoes has clients on each node query it one time after another, and returns how many got all their echoes.
func awaitEchoes(t *testing.T, nodes []*node, clientsEach, queries int) int64 {
	var confirmed atomic.Int64
	var clients sync.WaitGroup
	for i := range clientsEach * len(nodes) {
		s := nodes[i%len(nodes)].store.Load()
		clients.Go(func() {
			for range queries {
				asked := now()
				s.contacts.AwaitEcho(t.Context(), asked)
				if s.contacts.Spans().Echoed() >= asked {
					confirmed.Add(1)
				}
			}
		})
	}
	clients.Wait()
	return confirmed.Load()
}

// countHeartbeats counts those that come to the nodes from now on, and are of a kind.
func countHeartbeats(t *testing.T, nodes []*node, ofKind func(lease.Heartbeat) bool) *atomic.Int64 {
	var count atomic.Int64
	for _, n := range nodes {
		stop, err := n.cfg.Log.Listen(n.store.Load().topic(heartbeatTopic), func(data []byte) {
			var h lease.Heartbeat
			if h.Decode(data) == nil && ofKind(h) {
				count.Add(1)
			}
		})
		must(t, err)
		t.Cleanup(stop)
	}
	return &count
}

func TestManyServersShareRoundsOfEchoesAndOutlastTheirHub(t *testing.T) {
	t.Parallel()
	nodes := startCluster(t, contact.HubFrom, nil)
	hub, others := nodes[0], nodes[1:]
	questions := countHeartbeats(t, others, func(h lease.Heartbeat) bool { return h.Asks && h.From == hub.cfg.Name })
	shared := countHeartbeats(t, others, func(h lease.Heartbeat) bool { return h.Asks && len(h.Relayed) > 1 })
	answers := countHeartbeats(t, others, func(h lease.Heartbeat) bool { return !h.Asks && len(h.Relayed) == contact.HubFrom/2 })
	began := now()
	// A hub that is once slow to answer is left alone for a while, which may be as long as these queries take.
	eventually(t, "queries are confirmed by shared questions and relayed answers", func() bool {
		confirmed := awaitEchoes(t, others, 4, 200)
		rounds := int64((now()-began)/contact.RestPerAsk) + 1
		if most := int64(len(others)) * rounds; questions.Load() > most {
			t.Fatalf("the hub has asked %d questions, want up to %d", questions.Load(), most)
		}
		return confirmed > 0 && shared.Load() > 0 && answers.Load() > 0
	})

	hub.stop()
	if confirmed := awaitEchoes(t, others, 1, 1); confirmed != int64(len(others)) {
		t.Errorf("of the first %d queries without the hub, %d were confirmed", len(others), confirmed)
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
	if written, err := time.ParseDuration(string(note)); err != nil || written < uptime.Of(asked) {
		n.t.Errorf("%s wrote its note at %s, and it is taken to be from after %v", peer, note, uptime.Of(asked))
	}
}

func TestANoteIsNeverTakenForNewerThanItIs(t *testing.T) {
	t.Parallel()
	notes := &stampedNotes{t: t}
	nodes := startCluster(t, 3, func(cfg *Config) { cfg.Notes = notes })
	eventually(t, "notes have come", func() bool { return notes.dated.Load() > 20 })

	s, asked := nodes[0].store.Load(), now()
	s.suspensions.Gain(time.Minute)
	if at := s.contacts.TimeOf(asked); !at.IsZero() {
		t.Errorf("a question from before a suspension is dated %v ago", time.Since(at))
	}
}
