package lease

import (
	"testing"
	"time"
)

// relayRound has the first node get echoes for the reader, whose clock is behind the others' by what it has missed. It returns the hub's answer.
func (n *network) relayRound(missed time.Duration) Heartbeat {
	n.now += step
	hub, began := n.nodes[0], n.now
	hub.Hear(n.nodes[1].Heartbeat(began), began) // The hub was paused with it.
	question := hub.Heartbeat(began)
	question.Relayed = hub.Relay([]string{"reader"})
	for _, witness := range n.nodes[2:] {
		witness.Hear(question, began+missed)
		hub.Hear(witness.Heartbeat(began+missed), began)
	}
	answer := hub.Heartbeat(began)
	answer.Relayed = hub.Relay(hub.Spans(n.names).Witnesses(n.names[2:], began))
	return answer
}

func settledNetwork() *network {
	n := newNetwork(1, 4)
	for n.now < 2*Silence {
		n.step()
	}
	return n
}

func TestAHubThatWasPausedWithItsClientGivesItNoLease(t *testing.T) {
	const term = 500 * time.Millisecond
	for _, missed := range []time.Duration{0, term, Term} {
		n := settledNetwork()
		tick, reader := n.now, n.nodes[1]
		answer := n.relayRound(missed)
		reader.Hear(answer, n.now)
		if leased := tick > reader.Spans(n.names).Within(term, n.now); leased != (missed == 0) {
			t.Errorf("after a pause of %v, the lease holds: %t", missed, leased)
		}
	}
}

func TestWhatAFrozenHubRelaysLateCostsNoLease(t *testing.T) {
	for _, frozen := range []time.Duration{2 * HeartbeatEvery, 2 * Term} {
		n := settledNetwork()
		late, reader := n.relayRound(0), n.nodes[1]
		for until := n.now + frozen; n.now < until; {
			n.step()
		}
		tick := n.now
		answer := n.relayRound(0)
		answer.Relayed = append(answer.Relayed, late.Relayed...)
		reader.Hear(answer, n.now)
		if tick <= reader.Spans(n.names).Within(Term, n.now) {
			t.Errorf("echoes from %v ago have ended the lease", frozen)
		}
	}
}
