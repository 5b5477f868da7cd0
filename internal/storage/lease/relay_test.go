package lease

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

// relayRound has the first node get echoes for the reader, whose clock is behind the others' by what it has missed. It returns the hub's answer.
func (n *network) relayRound(missed time.Duration) Heartbeat {
	n.now += step
	hub, began := n.nodes[0], n.now
	hub.Hear(n.nodes[1].Heartbeat(hub.name, nil, began), began) // The hub was paused with it.
	for _, witness := range n.nodes[2:] {
		question := hub.Heartbeat(witness.name, nil, began)
		question.Asks, question.Relayed = true, hub.Questions([]string{"reader"})
		witness.Hear(question, began+missed)
		hub.Hear(witness.Heartbeat(hub.name, nil, began+missed), began)
	}
	answer := hub.Heartbeat("reader", nil, began)
	answer.Relayed = hub.Answers("reader", hub.Spans(n.names).Witnesses(n.names[2:], began))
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

func TestAHeartbeatDoesNotGrowWithTheNodes(t *testing.T) {
	size := func(nodes int) int {
		own, names := NewContacts("own", 0, 0), []string{"own"}
		for i := range nodes {
			names = append(names, fmt.Sprint(i))
			own.Hear(Heartbeat{From: fmt.Sprint(i)}, 0)
		}
		return len(own.Heartbeat("0", names, 0).Encode())
	}
	if few, many := size(2), size(47); many != few {
		t.Errorf("it has %d bytes, and among three nodes %d", many, few)
	}
}

// The echo of a relayed question is a promise like any other, though the client may say nothing more directly.
func TestAWitnessKeepsContactForAsLongAsItsRelayedEchoSays(t *testing.T) {
	n := settledNetwork()
	n.now += Silence / 2
	reader := n.nodes[1]
	reader.Hear(n.relayRound(0), n.now)
	spans := reader.Spans(n.names)
	if spans.Echoed() != n.now {
		t.Fatal("the round has brought no echoes: the test proves nothing")
	}
	for _, span := range spans.all {
		if n.nodes[slices.Index(n.names, span.Peer)].Heartbeat("writer", n.names, span.Until).Lost.has("reader") {
			t.Errorf("%s gives the reader up while that still counts on it", span.Peer)
		}
	}
}
