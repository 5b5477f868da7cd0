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
//	the hub       relays those answers to a, b and c
//
// The hub vouches for nothing. It only carries heartbeats, which may be lost, delayed or overtaken on any way.
// So the nodes need not agree on who it is.

// Relay returns the last heartbeats of some peers, for Heartbeat.Relayed.
func (c *Contacts) Relay(peers []string) (relayed [][]byte) {
	for _, name := range peers {
		if p := c.peers[name]; p != nil {
			bare := Heartbeat{From: name, Sent: p.last.Sent, Hears: p.last.Hears, Young: p.last.Young}
			relayed = append(relayed, bare.Encode())
		}
	}
	return relayed
}

// hearRelayed takes only those that follow closely on what their senders have said directly. An old one, from a hub
// that was frozen, would be safe. But it would look like a pause of this node's clock, and cost it its leases.
func (c *Contacts) hearRelayed(relayed [][]byte, now time.Duration) {
	for _, data := range relayed {
		var h Heartbeat
		if h.Decode(data) != nil {
			continue
		}
		if p := c.peers[h.From]; p.inContact(now) && p.last.Sent < h.Sent && h.Sent < p.last.Sent+Silence {
			c.hear(h, now)
		}
	}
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
