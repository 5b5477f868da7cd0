// Package lease decides when a revision may be acknowledged, given that other nodes answer
// queries from their own replicas or mirrors of a shard.
//
// A node appends a tick to the shard's log, and once it has published that tick it may answer
// queries until Term after it sent it. A revision is safe to acknowledge when each other node has
// published it, has promised to answer no later query without it, or cannot be holding a lease from a tick that
// precedes it: a lease from a later tick already implies the revision. A node that falls silent loses its lease sooner: see Contacts.
//
// The package has no clock. Its times are readings of the caller's monotonic one, and no two
// nodes' clocks need agree on anything but their rate.
package lease

import "time"

const (
	// Term is how long a lease lasts, from just before its tick was sent.
	Term = 6 * time.Second
	// Margin is how much longer others wait, in case the holder's clock runs slow.
	Margin = 250 * time.Millisecond
)

// Holders is what one node knows of the others' leases on one shard. The zero value knows of none.
type Holders struct {
	nodes []holder // only ever appended to, so that a Hold can refer to them by index
}

type holder struct {
	name      string
	expires   time.Duration
	revoked   time.Duration // the leases that would expire up to then have ended
	published uint64
}

func (h *Holders) find(name string) *holder {
	for i := range h.nodes {
		if h.nodes[i].name == name {
			return &h.nodes[i]
		}
	}
	h.nodes = append(h.nodes, holder{name: name})
	return &h.nodes[len(h.nodes)-1]
}

// Ticked records that a node's tick was read from the log at now, so was sent no later.
func (h *Holders) Ticked(name string, now time.Duration) {
	n := h.find(name)
	n.expires = max(n.expires, now+Term+Margin)
}

// Published records a node's report that it has published position. That stays good even if the
// node restarts from an older checkpoint, because its next lease needs a new tick.
func (h *Holders) Published(name string, position uint64) {
	n := h.find(name)
	n.published = max(n.published, position)
}

// Revoke ends the leases of a node's ticks that were read up to a time, and reports whether one may have been running.
func (h *Holders) Revoke(name string, through time.Duration) bool {
	n := h.find(name)
	running := n.revoked < n.expires
	n.revoked = max(n.revoked, through+Term+Margin)
	return running
}

// A Hold is when each lease that is known at some moment will have run out.
type Hold []time.Duration

// Hold returns the leases that records read so far must wait for. Later ticks do not extend it,
// or a node whose reports are lost would hold acknowledgements up for ever.
func (h *Holders) Hold() Hold {
	hold := make(Hold, len(h.nodes))
	for i, n := range h.nodes {
		hold[i] = n.expires
	}
	return hold
}

// ReleaseTime says from when a verdict that depends on position may be given, unless further
// reports bring that forward.
func (h *Holders) ReleaseTime(hold Hold, position uint64) time.Duration {
	_, at := h.Last(hold, position)
	return at
}

// Last is ReleaseTime, and names the node whose lease ends then. No news of another can bring that forward.
func (h *Holders) Last(hold Hold, position uint64) (name string, at time.Duration) {
	for i, expires := range hold {
		if n := h.nodes[i]; n.holdsUp(position, expires) && expires > at {
			name, at = n.name, expires
		}
	}
	return name, at
}

// Lagging names the nodes that keep such a verdict waiting now.
func (h *Holders) Lagging(hold Hold, position uint64, now time.Duration) (names []string) {
	for i, expires := range hold {
		if n := h.nodes[i]; n.holdsUp(position, expires) && expires > now {
			names = append(names, n.name)
		}
	}
	return names
}

func (n holder) holdsUp(position uint64, expires time.Duration) bool {
	return n.published < position && n.revoked < expires
}
