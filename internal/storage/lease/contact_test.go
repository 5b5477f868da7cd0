package lease

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"
)

// A network is nodes that send heartbeats. The first acknowledges, and the second answers queries.
type network struct {
	rng      *rand.Rand
	now      time.Duration
	names    []string
	nodes    []*Contacts
	underWay []delivery
	delay    func(from, to int) time.Duration // negative if the heartbeat is lost
	relays   bool                             // each heartbeat carries all that its sender has heard
}

type delivery struct {
	Heartbeat
	to int
	at time.Duration
}

const step = 20 * time.Millisecond

func newNetwork(seed uint64, size int) *network {
	n := &network{rng: rand.New(rand.NewPCG(seed, 0)), names: []string{"writer", "reader", "c", "d"}[:size], nodes: make([]*Contacts, size)}
	n.delay = func(int, int) time.Duration { return 0 }
	for i := range size {
		n.restart(i)
	}
	return n
}

func (n *network) restart(i int) {
	n.nodes[i] = NewContacts(n.names[i], n.now, time.Duration(n.rng.Int64N(1<<62)))
}

func (n *network) step() {
	n.now += step
	for from, node := range n.nodes {
		for to := range n.nodes {
			if to == from || (n.now+time.Duration(from)*step)%HeartbeatEvery != 0 {
				continue
			}
			if delay := n.delay(from, to); delay >= 0 {
				h := node.Heartbeat(n.names[to], n.names, n.now)
				if n.relays {
					h.Asks = true
					h.Relayed = slices.Concat(node.Questions(n.names), node.Answers(n.names[to], n.names))
					n.rng.Shuffle(len(h.Relayed), reflect.Swapper(h.Relayed))
				}
				n.underWay = append(n.underWay, delivery{h, to, n.now + delay})
			}
		}
	}
	n.underWay = slices.DeleteFunc(n.underWay, func(d delivery) bool {
		if d.at <= n.now {
			n.nodes[d.to].Hear(d.Heartbeat, n.now)
		}
		return d.at <= n.now
	})
}

func (n *network) leased(tick time.Duration) bool {
	return tick > n.nodes[1].Spans(n.names).TickAfter(n.now)
}

func (n *network) revoked(tick time.Duration) (so bool) {
	n.nodes[0].Revoked(n.names, n.now, func(name string, through time.Duration) { so = so || name == "reader" && tick <= through })
	return so
}

func TestALeaseOutlastsAnotherNodeAndNotItsHolder(t *testing.T) {
	for _, dead := range []int{1, 2} {
		n := newNetwork(1, 4)
		for n.now < 2*Silence {
			n.step()
		}
		tick := n.now
		n.delay = func(from, to int) time.Duration {
			if from == dead || to == dead {
				return -1
			}
			return 0
		}
		for n.leased(tick) || dead == 1 && !n.revoked(tick) && n.now < tick+Term {
			n.step()
		}
		if took := n.now - tick; dead == 1 && took > Silence+HeartbeatEvery || dead == 2 && took != Term {
			t.Errorf("with %s dead, the lease ended after %v", n.names[dead], took)
		}
	}
}

// Links lose heartbeats or hold them for seconds, one way or both, and nodes restart.
func TestARevokedTickNeverGivesALease(t *testing.T) {
	var leases, revocations int
	for seed := range uint64(240) {
		n := newNetwork(seed, 2+int(seed%3))
		n.relays = seed >= 150
		var delays [4][4]time.Duration
		n.delay = func(from, to int) time.Duration { return delays[from][to] }
		revoked := map[time.Duration]bool{} // by the time of each tick of the reader's
		for n.now < time.Minute {
			n.step()
			from, to := n.rng.IntN(len(n.nodes)), n.rng.IntN(len(n.nodes))
			delay := []time.Duration{-1, 0, 0, time.Duration(n.rng.Int64N(int64(4 * time.Second)))}[n.rng.IntN(4)]
			switch event := n.rng.IntN(1000); {
			case event < 30:
				revoked[n.now] = false
			case event < 70:
				delays[from][to] = delay
			case event < 90:
				for i := range n.nodes {
					delays[1][i] = delay
				}
			case event < 93:
				n.restart(from)
			}
			for tick, was := range revoked {
				if revoked[tick] = was || n.revoked(tick); revoked[tick] && !was {
					revocations++
				}
				if n.leased(tick) {
					leases++
					if revoked[tick] {
						t.Fatalf("seed %d: at %v the tick of %v is revoked, and gives a lease", seed, n.now, tick)
					}
				} else if n.now > tick+Term {
					delete(revoked, tick)
				}
			}
		}
	}
	if leases == 0 || revocations == 0 {
		t.Fatalf("%d reads under a lease and %d revocations: the test proves nothing", leases, revocations)
	}
}

func TestNodesThatAreRemovedAsTheyAreCutOffKeepTheirLeases(t *testing.T) {
	n := newNetwork(1, 4)
	for n.now < 2*Silence {
		n.step()
	}
	tick, members := n.now, []string{"writer", "c"}
	n.delay = func(from, to int) time.Duration { return -time.Duration((from + to) % 2) } // The reader still hears d.
	for ; n.leased(tick); n.step() {
		n.nodes[0].Revoked(members, n.now, func(name string, through time.Duration) {
			if name == "reader" && tick <= through {
				t.Fatalf("after %v the tick is revoked, and gives a lease", n.now-tick)
			}
		})
	}
	if n.now < tick+Term {
		t.Fatal("the lease ended early: the test proves nothing")
	}
}

// The reader's machine is paused for up to seconds at a time, and its clock with it. Each of its queries asks for an echo.
func TestNoPauseOfAllClocksLetsALeaseOutlastItsTerm(t *testing.T) {
	var leases int
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		var now, missed time.Duration
		reader, peer := NewContacts("reader", 0, 1<<50), NewContacts("peer", 0, 1<<40)
		type tick struct{ own, real time.Duration }
		var ticks []tick
		for now < time.Minute {
			now += time.Duration(rng.Int64N(int64(HeartbeatEvery)))
			if rng.IntN(10) == 0 {
				pause := time.Duration(rng.Int64N(int64(Silence << (seed % 3))))
				now, missed = now+pause, missed+pause
			}
			began, trueBeginning := now-missed, now
			if since := reader.Spans([]string{"peer"}).Within(Term, began+1); since != began+1 {
				t.Fatalf("seed %d: a query has a lease before its echo", seed)
			}
			peer.Hear(reader.Heartbeat(peer.name, nil, began), now)
			echo := peer.Heartbeat(reader.name, nil, now)
			now += time.Duration(rng.Int64N(int64(step)))
			reader.Hear(echo, now-missed)
			since := reader.Spans([]string{"peer"}).Within(Term, began)
			for _, tick := range ticks {
				if tick.own > since {
					leases++
					if age := trueBeginning - tick.real; age > Term {
						t.Fatalf("seed %d: a tick that is %v old gives a lease", seed, age)
					}
				}
			}
			ticks = append(ticks, tick{now - missed, now})
		}
	}
	if leases == 0 {
		t.Fatal("there was no lease: the test proves nothing")
	}
}

func TestTwoNodesThatWerePausedTogetherHaveNoLease(t *testing.T) {
	n := newNetwork(1, 4)
	for n.now < 2*Silence {
		n.step()
	}
	// However long the others go on, it is still the same time for these two.
	tick, reader, peer := n.now, n.nodes[1], n.nodes[2]
	began := tick + step
	peer.Hear(reader.Heartbeat(peer.name, nil, began), began)
	reader.Hear(peer.Heartbeat(reader.name, nil, began), began)
	if spans := reader.Spans(n.names); tick > spans.Within(Term, began) || len(spans.Awaited(began, began)) != 2 {
		t.Error("the echo of one peer in three gives a lease, or ends the wait")
	}
	for missed, third := range map[time.Duration]*Contacts{0: n.nodes[0], Term: n.nodes[3]} {
		third.Hear(reader.Heartbeat(third.name, nil, began), began+missed)
		reader.Hear(third.Heartbeat(reader.name, nil, began+missed), began)
		spans := reader.Spans([]string{reader.name, peer.name, third.name, "silent"})
		if leased := tick > spans.Within(Term, began); leased != (missed == 0) {
			t.Errorf("after a pause of %v, the lease holds: %t", missed, leased)
		}
	}
}
