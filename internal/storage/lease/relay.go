package lease

import (
	"slices"
	"time"
)

// If every node asked a majority for echoes, the messages would grow with the square of the nodes. But one heartbeat
// echoes all the nodes at once. So they may delegate the asking to one of them, the hub:
//
//	a, b and c    each send the hub a heartbeat that Delegates
//	the hub       relays the three with its own question to a majority
//	each of those hears all four, and answers the hub with one heartbeat
//	the hub       relays to each of a, b and c what those answers say of it
//
// The hub vouches for nothing. It only carries heartbeats, which may be lost, delayed or overtaken on any way.
// So the nodes need not agree on who it is.

// Questions returns the last heartbeats of some clients, for Heartbeat.Relayed.
func (c *Contacts) Questions(clients []string) (relayed [][]byte) {
	for _, name := range clients {
		if p := c.peers[name]; p != nil {
			relayed = append(relayed, Heartbeat{From: name, Sent: p.sent, Bare: true}.Encode())
		}
	}
	return relayed
}

// Answers likewise returns those of some witnesses that echo a client, each with that echo alone.
func (c *Contacts) Answers(client string, witnesses []string) (relayed [][]byte) {
	for _, name := range witnesses {
		if p := c.peers[name]; p != nil {
			if echo, ok := p.last.Hears.of(client); ok {
				answer := Heartbeat{From: name, Sent: p.last.Sent, Hears: Echoes{}.with(client, echo), Lost: p.last.Lost, Young: p.last.Young}
				relayed = append(relayed, answer.Encode())
			}
		}
	}
	return relayed
}

// hearRelayed takes only those that follow closely on what their senders have said directly. An old one, from a hub
// that was frozen, would be safe. But it would look like a pause of this node's clock, and cost it its leases.
// It returns whose questions there were.
func (c *Contacts) hearRelayed(relayed [][]byte, now time.Duration) (clients []string) {
	for _, data := range relayed {
		var h Heartbeat
		if h.Decode(data) != nil {
			continue
		}
		p := c.peers[h.From]
		if h.Bare {
			clients = append(clients, h.From)
		}
		switch {
		case !p.inContact(now) || h.Sent >= p.sent+Silence:
		case h.Bare && p.sent < h.Sent:
			p.sent, p.heard = h.Sent, now
		case !h.Bare && p.last.Sent < h.Sent:
			newest := max(p.sent, h.Sent)
			c.hear(h, now)
			p.sent = newest
		}
	}
	return clients
}

// Hub returns the first by name of a node and the peers that it is in contact with.
func (s Spans) Hub(self string, now time.Duration) string {
	hub := self
	for _, span := range s.all {
		if now < span.Until {
			hub = min(hub, span.Peer)
		}
	}
	return hub
}

// Witnesses returns enough of some peers to make a majority, who have echoed what this node sent at a time, or else nil.
func (s Spans) Witnesses(among []string, sent time.Duration) (peers []string) {
	for _, span := range s.all {
		if span.Echoed >= sent && slices.Contains(among, span.Peer) {
			peers = append(peers, span.Peer)
		}
		if len(peers) == max(1, s.others) {
			return peers
		}
	}
	return nil
}
