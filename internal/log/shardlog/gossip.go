package shardlog

import (
	"slices"
	"sync"

	"vouch/internal/log/mesh"
	"vouch/internal/wire/codec"
)

// maxPendingGossip is what a slow listener may have waiting before it starts to miss messages.
const maxPendingGossip = 1024

// gossip is this member's listeners.
type gossip struct {
	mu     sync.RWMutex
	topics map[string][]chan []byte
	closed bool
}

// Announce sends data to the topic's listeners on every member of this history, this one
// included. It waits a few milliseconds for other messages, is not stored, and may be lost.
// The caller must not change data afterwards.
func (l *Log) Announce(topic string, data []byte) {
	l.gossip.deliver(topic, data)
	l.Tell("", topic, data)
}

// AnnounceEach is Announce with data of its own for each member.
func (l *Log) AnnounceEach(topic string, dataFor func(member string) []byte) {
	l.gossip.deliver(topic, dataFor(l.cfg.Name))
	if l.mesh != nil {
		for _, member := range l.mesh.Listeners() {
			l.Tell(member, topic, dataFor(member))
		}
	}
}

// Tell is Announce for one other member.
func (l *Log) Tell(member, topic string, data []byte) { l.tell(member, topic, data, mesh.Routine) }

// TellNow is Tell without the wait.
func (l *Log) TellNow(member, topic string, data []byte) { l.tell(member, topic, data, mesh.Urgent) }

// Remind is Tell for what the member has most likely heard already. It may wait for the next beat.
func (l *Log) Remind(member, topic string, data []byte) { l.tell(member, topic, data, mesh.Spare) }

func (l *Log) tell(member, topic string, data []byte, class mesh.Class) {
	if l.mesh != nil {
		l.mesh.Send(member, class, func(dst []byte) []byte {
			return append(append(appendNumbers(l.wrap(dst, gossipFrame), uint64(len(topic))), topic...), data...)
		})
	}
}

// Listen calls f with each announcement on the topic, one at a time, until stop or Close.
// Calls for what has come by then may outlast them. f may keep data, and must not change it.
func (l *Log) Listen(topic string, f func(data []byte)) (stop func(), err error) {
	return l.ListenAll(topic, func(all [][]byte) {
		for _, data := range all {
			f(data)
		}
	})
}

// ListenAll is Listen with one call for all that are waiting. f must not keep the list.
func (l *Log) ListenAll(topic string, f func(all [][]byte)) (stop func(), err error) {
	g := &l.gossip
	pending := make(chan []byte, maxPendingGossip)
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.closed {
		return nil, ErrClosed
	}
	if g.topics == nil {
		g.topics = map[string][]chan []byte{}
	}
	g.topics[topic] = append(g.topics[topic], pending)
	go func() {
		var all [][]byte
		for data := range pending {
			all = append(all[:0], data)
			for range len(pending) {
				all = append(all, <-pending)
			}
			f(all)
			clear(all)
		}
	}()
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		if i := slices.Index(g.topics[topic], pending); i >= 0 {
			g.topics[topic] = slices.Delete(g.topics[topic], i, i+1)
			close(pending)
		}
	}, nil
}

func (g *gossip) hear(frame []byte) {
	d := codec.NewDecoder(frame)
	topic := d.Text()
	if d.Err() == nil {
		g.deliver(topic, d.Rest())
	}
}

func (g *gossip) deliver(topic string, data []byte) {
	g.mu.RLock()
	defer g.mu.RUnlock()
	for _, pending := range g.topics[topic] {
		select {
		case pending <- data:
		default:
		}
	}
}

func (g *gossip) close() {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, listeners := range g.topics {
		for _, pending := range listeners {
			close(pending)
		}
	}
	g.topics = nil
	g.closed = true
}
