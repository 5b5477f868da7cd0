package lease

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// The first node acknowledges, and is never paused. The last has a lease, and from its tick on hears only those that are paused with it.
func TestMostNodesThatWerePausedTogetherHaveNoLease(t *testing.T) {
	const tick = 2 * Term
	for seed := range uint64(200) {
		rng := rand.New(rand.NewPCG(seed, 0))
		size := 3 + rng.IntN(5)
		running, pauseAt, pause := 1+rng.IntN(size-1), tick+time.Duration(rng.Int64N(int64(Term))), time.Duration(rng.Int64N(int64(4*Term)))
		var names []string
		var nodes []*Contacts
		for i := range size {
			names = append(names, fmt.Sprint(i))
			nodes = append(nodes, NewContacts(names[i], 0, time.Duration(rng.Int64N(1<<62))))
		}
		clocks, reader, released := make([]time.Duration, size), size-1, Always
		for now := time.Duration(0); now < tick+pause+2*Term; now += HeartbeatEvery {
			awake := size
			if pauseAt <= now && now < pauseAt+pause {
				awake = running
			}
			for i := range awake {
				clocks[i] += HeartbeatEvery
			}
			for i := range 2 * awake * awake { // The second round has the echoes.
				from, to := i/awake%awake, i%awake
				if cut := now > tick && max(from, to) == reader && min(from, to) < running; from != to && !cut {
					nodes[to].Hear(nodes[from].Heartbeat(nodes[to].name, nil, clocks[from]), clocks[to])
				}
			}
			if min(clocks[0], nodes[0].Lapsed(names)) >= tick+Term+Margin {
				released = min(released, now)
			}
			if now >= released && awake == size && tick > nodes[reader].Spans(names).Within(Term, clocks[reader]) {
				t.Fatalf("seed %d: %v after a revision was acknowledged, a node answers without it", seed, now-released)
			}
		}
		due := tick + Term + Margin + HeartbeatEvery
		if size-running > size/2 {
			due += pause + HeartbeatEvery
		}
		if released > due {
			t.Fatalf("seed %d: with %d of %d running, a revision waits until %v and not %v", seed, running, size, released, due)
		}
	}
}
