package consensus_test

import (
	"fmt"
	"testing"

	"vouch/internal/log/consensus"
)

// A leader reads its disk while every stream waits. A follower answers many heartbeats before it has synced its first append.
func TestALeaderReadsWhatASlowFollowerLacksAboutOnce(t *testing.T) {
	for seed := range uint64(4) {
		w := newWorld(t, seed, 3)
		w.trimming = false
		w.start(w.Members...)
		w.settle()
		a, b, c := w.Members[0], w.Members[1], w.Members[2]
		w.stop(c)
		before := w.entries
		w.run(40 * second)
		lacked, reads := w.entries-before, a.Reads+b.Reads
		c.SyncTime = 3 * second
		w.start(c)
		w.run(10 * second)
		c.SyncTime = 3
		w.settle()
		if reads = a.Reads + b.Reads - reads; reads == 0 || reads > 2*lacked {
			t.Errorf("seed %d: the leaders made %d reads for %d entries", seed, reads, lacked)
		}
	}
}

func TestOneSlowDiskOfThreeHoldsUpNeitherAcksNorItsOwnReaders(t *testing.T) {
	for slow := range 3 {
		w := started(t, 1, 3)
		w.trimming = false
		w.run(15 * second) // The first owner leads by then. An election does wait for disks.
		m := w.Members[slow]
		m.SyncTime = 800
		for i := range 20 {
			var position uint64
			m.Propose(0, consensus.Proposal{Kind: consensus.Append, Data: fmt.Append(nil, "own ", i)}, second, func(r consensus.Result) { position = r.Position })
			w.run(20 * w.Delay)
			if read, _ := m.Read(0, max(1, position)); position == 0 || len(read) == 0 {
				t.Fatalf("%s, whose disk is slow, has its entry at %d, and reads %d from there", m, position, len(read))
			}
		}
	}
}

func TestTwoSlowDisksOfThreeHoldUpEveryAck(t *testing.T) {
	for quick := range 3 {
		w := started(t, 1, 3)
		for i, m := range w.Members {
			if i != quick {
				m.SyncTime = 1 << 40
			}
		}
		w.run(100) // What was being written is.
		for _, m := range w.Members {
			m.Propose(0, consensus.Proposal{Kind: consensus.Append, Data: []byte(m.String())}, second, func(consensus.Result) { t.Error("one disk was enough for ", m) })
		}
		w.run(second)
	}
}
